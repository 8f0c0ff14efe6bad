package io.orthant.testkit;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
    /** Each package may depend only on later ones. */
    private static final List<String> LAYERS = List.of(
            "cli",
            "kafka",
            "benchmarks",
            "server.node",
            "server.http",
            "server.backup",
            "server.security",
            "server.recovery",
            "server.ingest",
            "server.coordinator",
            "server.placement",
            "server.replica",
            "server.wal",
            "server.rpc",
            "server.transport",
            "server.codec",
            "server.trace",
            "server.storage",
            "server.runtime",
            "client",
            "raft",
            "bitmap");

    /** The subpackages of a package. Each may depend only on later ones, and not on the classes of the package itself. */
    private static final Map<String, List<String>> SUBLAYERS = Map.of(
            "cli.command", List.of("bench", "admin", "write", "query", "support"),
            "cli.importing", List.of("source", "parquet"),
            "server.ingest", List.of("format", "batch"),
            "server.http", List.of("endpoint", "exchange", "parameter"),
            "server.coordinator", List.of("definitions", "retention", "streams", "tags", "read", "write"),
            "server.coordinator.write", List.of("admission", "service", "locks", "dispatch", "protocol"),
            "server.coordinator.read",
                    List.of(
                            "breakdown",
                            "export",
                            "admission",
                            "context",
                            "fanout",
                            "quorum",
                            "service",
                            "repeats",
                            "encoding",
                            "rpc",
                            "protocol"),
            "server.placement", List.of("controller", "admin", "agent", "membership", "directory", "cluster", "policy"),
            "server.replica",
                    List.of(
                            "recovery",
                            "voters",
                            "snapshot",
                            "maintenance",
                            "group",
                            "store",
                            "limits",
                            "protocol",
                            "state",
                            "range",
                            "definitions",
                            "tags",
                            "erasures",
                            "streams"));

    private static final String[] DETERMINISTIC_PACKAGES = toPatterns(List.of(
            "server.recovery",
            "server.coordinator",
            "server.placement",
            "server.replica",
            "server.wal",
            "server.rpc",
            "raft",
            "bitmap"));

    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .withImportOption(location -> !location.contains("/simulated/"))
            .importPackages("io.orthant");

    @Test
    void dependenciesPointDownTheLayers() {
        checkOrder(LAYERS);
    }

    @Test
    void dependenciesPointDownTheSublayers() {
        SUBLAYERS.forEach((parent, names) -> {
            List<String> sublayers =
                    names.stream().map(name -> parent + "." + name).toList();
            checkOrder(sublayers);
            noClasses()
                    .that()
                    .resideInAnyPackage(toPatterns(sublayers))
                    .should()
                    .dependOnClassesThat()
                    .resideInAPackage("io.orthant." + parent)
                    .check(CLASSES);
        });
    }

    private static void checkOrder(List<String> layers) {
        for (int index = 1; index < layers.size(); index++) {
            noClasses()
                    .that()
                    .resideInAnyPackage(toPatterns(layers.subList(index, index + 1)))
                    .should()
                    .dependOnClassesThat()
                    .resideInAnyPackage(toPatterns(layers.subList(0, index)))
                    .check(CLASSES);
        }
    }

    @Test
    void everyPackageOfTheServerHasALayer() {
        noClasses()
                .that()
                .resideInAPackage("io.orthant.server..")
                .should()
                .resideOutsideOfPackages(toPatterns(LAYERS))
                .check(CLASSES);
    }

    @Test
    void packagesHaveNoCycles() {
        slices().matching("io.orthant.(**)").should().beFreeOfCycles().check(CLASSES);
    }

    @Test
    void simulatedCodeUsesNoRealClockThreadRandomnessOrIo() {
        noClasses()
                .that()
                .resideInAnyPackage(DETERMINISTIC_PACKAGES)
                .should()
                .callMethod(System.class, "nanoTime")
                .orShould()
                .callMethod(System.class, "currentTimeMillis")
                .orShould()
                .callMethod(Math.class, "random")
                .orShould()
                .callConstructor(SplittableRandom.class)
                .orShould()
                .dependOnClassesThat()
                .haveNameMatching(
                        "java\\.lang\\.Thread|java\\.time\\.(Clock|Instant)|java\\.net\\..*Socket.*|java\\.nio\\.file\\.Files"
                                + "|java\\.util\\.concurrent\\.(Executors|ForkJoinPool|ThreadLocalRandom)|io\\.netty\\.channel\\..*")
                .check(CLASSES);
    }

    private static String[] toPatterns(List<String> packages) {
        return packages.stream().map(name -> "io.orthant." + name + "..").toArray(String[]::new);
    }
}
