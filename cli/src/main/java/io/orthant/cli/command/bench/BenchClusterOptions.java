package io.orthant.cli.command.bench;

import io.orthant.benchmarks.workload.Dataset;
import io.orthant.benchmarks.workload.Workload;
import io.orthant.cli.cluster.LocalCluster;
import io.orthant.cli.cluster.LocalClusterOptions;
import io.orthant.cli.cluster.Ports;
import io.orthant.cli.command.admin.ClusterCommand;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that describe the cluster of {@code bench local}, and its start. */
final class BenchClusterOptions {
    /** The nodes of the analyst profiles have 8 cores and 32 GiB, of which the heap gets a sixteenth. */
    private static final int ANALYST_CORE_COUNT = 8;

    private static final String ANALYST_HEAP = "2g";

    @Option(
            names = "--data-dir",
            required = true,
            description = "For the cluster, which stays there for further runs. The local profile needs 30 GB.")
    Path directory = Path.of("");

    @Option(names = "--nodes", description = "Default: 9, or 3 for an analyst profile.")
    @Nullable
    Integer nodeCount;

    @Option(
            names = "--heap",
            paramLabel = "SIZE",
            description = "Of each node, such as 2g. Default for an analyst profile: " + ANALYST_HEAP + ".")
    @Nullable
    String heap;

    @Option(
            names = "--node-cores",
            paramLabel = "COUNT",
            description = "The cores that each node sizes its threads for. Default: an equal share, and at most "
                    + ANALYST_CORE_COUNT + " for an analyst profile.")
    @Nullable
    Integer coreCount;

    @Option(names = "--secure", description = "Uses TLS and tokens, as an analyst profile always does.")
    boolean isSecure;

    @Option(names = "--base-port", paramLabel = "P", description = "Of a new cluster. Default: any free ports.")
    @Nullable
    Integer basePort;

    @Option(
            names = "--server-program",
            paramLabel = "FILE",
            description = "The bin/orthant of another version, which then starts the nodes with its own JVM options.")
    @Nullable
    Path serverProgram;

    /**
     * The nodes end with this process. They are detached, as the launcher of another version leaves them: Linux shares the
     * cores among sessions, so attached nodes would lose a comparison on a busy machine (journal/analyst-benchmark.md).
     */
    LocalCluster startCluster(Dataset dataset) throws IOException {
        LocalClusterOptions options = createOptions(dataset);
        Runtime.getRuntime().addShutdownHook(new Thread(this::stopCluster));
        return serverProgram == null ? LocalCluster.start(directory, options) : runLauncher(serverProgram, options);
    }

    private void stopCluster() {
        try {
            if (LocalCluster.exists(directory)) {
                LocalCluster.open(directory, List.of()).close();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private LocalClusterOptions createOptions(Dataset dataset) {
        boolean isAnalyst = dataset.workload() == Workload.ANALYST;
        int nodes = Objects.requireNonNullElse(nodeCount, isAnalyst ? 3 : 9);
        List<String> jvmOptions = new ArrayList<>();
        if (coreCount != null) {
            jvmOptions.add("-XX:ActiveProcessorCount=" + coreCount);
        } else if (isAnalyst && Runtime.getRuntime().availableProcessors() > nodes * ANALYST_CORE_COUNT) {
            jvmOptions.add("-XX:ActiveProcessorCount=" + ANALYST_CORE_COUNT);
        }
        jvmOptions.addAll(ClusterCommand.getJvmOptions());
        return new LocalClusterOptions(
                        nodes,
                        basePort == null ? Ports.findFreeBlock(2 * nodes) : basePort,
                        heap == null && isAnalyst ? ANALYST_HEAP : heap,
                        isSecure || isAnalyst,
                        true,
                        _ -> List.of(),
                        jvmOptions)
                .withIdType(dataset.idKind().getIdType());
    }

    private LocalCluster runLauncher(Path program, LocalClusterOptions options) throws IOException {
        List<String> command = new ArrayList<>(List.of(
                program.toAbsolutePath().toString(),
                "cluster",
                "start",
                "--data-dir=" + directory,
                "--id-type=" + Objects.requireNonNull(options.idType()).getWireName()));
        if (!LocalCluster.exists(directory)) {
            command.addAll(List.of("--nodes=" + options.nodeCount(), "--base-port=" + options.basePort()));
        }
        if (options.heap() != null) {
            command.add("--heap=" + options.heap());
        }
        if (options.isSecure()) {
            command.add("--secure");
        }
        ProcessBuilder builder = new ProcessBuilder(command)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .redirectError(ProcessBuilder.Redirect.INHERIT);
        builder.environment().put("ORTHANT_SERVER_JAVA_OPTS", String.join(" ", options.jvmOptions()));
        int exitCode = builder.start().onExit().join().exitValue();
        if (exitCode != 0) {
            throw new IOException(String.join(" ", command) + " exited with " + exitCode);
        }
        return LocalCluster.open(directory, options.jvmOptions());
    }
}
