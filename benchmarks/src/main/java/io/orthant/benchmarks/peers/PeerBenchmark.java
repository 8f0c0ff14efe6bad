package io.orthant.benchmarks.peers;

import io.orthant.benchmarks.analyst.AudienceGenerator;
import io.orthant.benchmarks.analyst.AudienceKey;
import io.orthant.benchmarks.analyst.DayHistory;
import io.orthant.benchmarks.analyst.Population;
import io.orthant.benchmarks.workload.Dataset;
import io.orthant.benchmarks.workload.Profile;
import io.orthant.benchmarks.workload.QueryGenerator;
import io.orthant.benchmarks.workload.Workload;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The command behind {@code benchmarks/peers}. */
@Command(
        name = "peers",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        description = "Compare the evaluator with other bitmap engines on one thread, and check that all counts agree.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
public final class PeerBenchmark implements Callable<Integer> {
    enum Peer {
        NONE,
        ROARING,
        CROARING,
        BITMAGIC,
        CLICKHOUSE,
        VALKEY
    }

    @Spec
    CommandSpec spec;

    @Option(names = "--work-dir", required = true, description = "Holds the peers' packages.")
    Path directory;

    @Option(
            names = "--profile",
            description =
                    "${COMPLETION-CANDIDATES}. LOCAL needs about 60 GB of memory; give ANALYST_LOCAL fewer --users.")
    Profile profile = Profile.LOCAL;

    @Option(names = "--users", description = "Overrides the profile's number of users.")
    @Nullable
    Long userCount;

    @Option(names = "--archive", description = "A ZIP file of real-roaring-datasets, instead of a profile.")
    @Nullable
    Path archive;

    @Option(
            names = "--peers",
            split = ",",
            description = "${COMPLETION-CANDIDATES}. ClickHouse and Valkey run no analyst profile.")
    Set<Peer> peers = EnumSet.complementOf(EnumSet.of(Peer.NONE));

    @Option(
            names = "--croaring-library",
            paramLabel = "FILE",
            description = "Adds another build of CRoaring's shared library as a peer. Repeatable.")
    List<Path> croaringLibraries = new ArrayList<>();

    @Option(names = "--update-seconds", description = "Seconds of the workload's update stream to apply first.")
    int updateSeconds = 90;

    @Option(names = "--range-bits", description = "A range holds 2 to the power of this many IDs.")
    int rangeBits = 20;

    @Option(
            names = "--analyst-queries",
            description = "Also times wide unions, AT_LEAST, overlaps and a breakdown on reference data.")
    boolean timesAnalystQueries;

    @Option(
            names = "--reuse",
            paramLabel = "COUNTS",
            description =
                    "Also times this many counts of an analyst profile with shared passes, stored sets and updated counts.")
    int reusingCountCount;

    @Option(names = "--queries", description = "Queries per row of the table.")
    int queriesPerKind = 16;

    @Option(names = "--rounds", description = "Timed rounds.")
    int roundCount = 5;

    @Option(
            names = "--warm-up-rounds",
            description =
                    "From 2 on, each engine also repeats its fastest queries until the JIT has compiled its code.")
    int warmUpRoundCount = 1;

    @Option(
            names = "--threads",
            split = ",",
            description =
                    "Also measures the CPU time of the workload's mix, with stored sets, on this many threads at once.")
    List<Integer> threadCounts = new ArrayList<>();

    @Option(names = "--pass-sizes", split = ",", description = "The counts per shared pass for --threads.")
    List<Integer> passSizes = List.of(1, 8, 32, 128);

    @Option(names = "--seed")
    long seed = 1;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new PeerBenchmark())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(arguments));
    }

    @Override
    public Integer call() throws IOException {
        PrintWriter output = spec.commandLine().getOut();
        Dataset dataset = profile.createDataset(seed);
        dataset = userCount == null ? dataset : dataset.withUserCount(userCount);
        boolean isAnalyst = dataset.workload() == Workload.ANALYST;
        if (isAnalyst && (archive != null || timesAnalystQueries)) {
            throw new CommandLine.ParameterException(
                    spec.commandLine(), "--archive and --analyst-queries exclude --profile " + profile);
        }
        if (!isAnalyst && reusingCountCount > 0) {
            throw new CommandLine.ParameterException(spec.commandLine(), "--reuse excludes --profile " + profile);
        }
        TagSource source =
                archive == null ? TagSource.generate(dataset, updateSeconds) : TagSource.readArchive(archive);
        QueryGenerator queries = new QueryGenerator(seed, source.tags().lastTag());
        Comparison comparison = new Comparison(
                isAnalyst
                        ? QueryKind.listAnalystKinds(new Population(dataset), seed, queriesPerKind)
                        : QueryKind.listReferenceKinds(queries, queriesPerKind));
        OrthantEngine orthant = new OrthantEngine(source, rangeBits);
        output.println(source.name());
        orthant.printStorageReport(output);
        List<Engine> engines = new ArrayList<>(List.of(orthant, new OperandLoader(orthant)));
        try {
            addPeers(source, comparison, isAnalyst, engines);
            System.gc();
            for (int round = -warmUpRoundCount; round < roundCount; round++) {
                if (round == 0) {
                    output.println("Timing " + roundCount + " rounds");
                }
                for (Engine engine : engines) {
                    comparison.runRound(engine);
                    // A further round then displaces the repeated queries' tags from the CPU caches.
                    if (round == -2) {
                        comparison.warmUpCallers(engine);
                    }
                }
            }
            output.println();
            comparison.printTable(output, isAnalyst ? "Analyst mix" : "Reference mix", roundCount);
            output.print("| Data bytes per pair (peers: queried tags only) |");
            engines.forEach(engine -> output.printf(" %.2f |", engine.getBytesPerPair()));
            output.printf("%n%n");
            comparison.printStrategies(output);
            if (!threadCounts.isEmpty()) {
                new PassBenchmark(orthant, createMix(dataset, queries), roundCount)
                        .printTable(output, threadCounts, passSizes);
            }
            if (reusingCountCount > 0) {
                new ReuseBenchmark(orthant, dataset, source.updates().size(), reusingCountCount).printTable(output);
            }
            if (timesAnalystQueries) {
                new AnalystQueries(output, orthant.getVersions(), roundCount).printTable();
            }
        } finally {
            engines.forEach(Engine::close);
        }
        return 0;
    }

    private void addPeers(TagSource source, Comparison comparison, boolean isAnalyst, List<Engine> engines)
            throws IOException {
        if (peers.contains(Peer.NONE) && croaringLibraries.isEmpty()) {
            return;
        }
        PeerData data = new PeerData(source.readFinalMembers(comparison.streamTags()), source.chunkCount());
        Path libraries = directory.resolve("conda/lib");
        if (peers.contains(Peer.ROARING)) {
            engines.add(new LibraryEngine<>(new JavaRoaring(), data));
        }
        if (peers.contains(Peer.CROARING)) {
            Path file = libraries.resolve(System.mapLibraryName("roaring"));
            engines.add(new LibraryEngine<>(new NativeLibrary.CRoaring(file), data));
        }
        for (Path file : croaringLibraries) {
            engines.add(new LibraryEngine<>(new NativeLibrary.CRoaring(file), data));
        }
        if (peers.contains(Peer.BITMAGIC)) {
            engines.add(new LibraryEngine<>(new NativeLibrary.BitMagic(directory.resolve("libbitmagic.so")), data));
        }
        // These two engines evaluate no threshold.
        if (peers.contains(Peer.CLICKHOUSE) && !isAnalyst) {
            engines.add(new ClickHouseEngine(directory.resolve("npm"), data));
        }
        if (peers.contains(Peer.VALKEY) && !isAnalyst) {
            engines.add(new ValkeyEngine(directory.resolve("conda/bin/valkey-server"), data));
        }
    }

    private Supplier<PeerQuery> createMix(Dataset dataset, QueryGenerator referenceQueries) {
        SplittableRandom seeds = new SplittableRandom(~seed);
        if (dataset.workload() != Workload.ANALYST) {
            return () -> PeerQuery.of(referenceQueries.generateQuery(seeds.nextLong(Long.MAX_VALUE)));
        }
        Population population = new Population(dataset);
        AudienceGenerator generator = new AudienceGenerator(population);
        return () -> PeerQuery.of(
                generator.generateAudience(new AudienceKey(seeds.nextLong(), 0), DayHistory.LOADED.findToday()),
                population.getCatalog());
    }
}
