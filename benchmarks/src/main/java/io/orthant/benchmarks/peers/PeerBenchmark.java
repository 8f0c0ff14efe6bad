package io.orthant.benchmarks.peers;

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
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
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

    /** The numbers of queries per shared pass that the throughput is measured at. */
    private static final int[] PASS_SIZES = {1, 16, 128};

    private static final int THROUGHPUT_QUERIES_PER_THREAD = 256;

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

    @Option(names = "--warm-up-rounds", description = "Small data sets need hundreds.")
    int warmUpRoundCount = 1;

    @Option(
            names = "--threads",
            split = ",",
            description = "Also measures Orthant's throughput on reference data with these thread counts.")
    List<Integer> threadCounts = new ArrayList<>();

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
        if (isAnalyst && (archive != null || timesAnalystQueries || !threadCounts.isEmpty())) {
            throw new CommandLine.ParameterException(
                    spec.commandLine(), "--archive, --analyst-queries and --threads exclude --profile " + profile);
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
                }
            }
            output.println();
            comparison.printTable(output, isAnalyst ? "Analyst mix" : "Reference mix", roundCount);
            output.print("| Data bytes per pair (peers: queried tags only) |");
            engines.forEach(engine -> output.printf(" %.2f |", engine.getBytesPerPair()));
            output.printf("%n%n");
            comparison.printStrategies(output);
            threadCounts.forEach(threadCount -> printThroughput(output, orthant, queries, threadCount));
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

    /** Each thread evaluates its own queries of the reference mix; every pass size must give the same counts. */
    private void printThroughput(PrintWriter output, OrthantEngine orthant, QueryGenerator generator, int threadCount) {
        List<List<PeerQuery>> queries = LongStream.range(0, (long) threadCount * THROUGHPUT_QUERIES_PER_THREAD)
                .mapToObj(index -> PeerQuery.of(generator.generateQuery(index)))
                .gather(Gatherers.windowFixed(THROUGHPUT_QUERIES_PER_THREAD))
                .toList();
        Comparison checker = new Comparison(List.of());
        for (int passSize : PASS_SIZES) {
            long start = System.nanoTime();
            queries.stream()
                    .map(own -> CompletableFuture.runAsync(
                            () -> own.stream()
                                    .gather(Gatherers.windowFixed(passSize))
                                    .forEach(pass -> {
                                        long[] counts = orthant.countAll(pass);
                                        for (int index = 0; index < counts.length; index++) {
                                            checker.checkCount("a pass of " + passSize, pass.get(index), counts[index]);
                                        }
                                    }),
                            Thread.ofPlatform()::start))
                    .toList()
                    .forEach(CompletableFuture::join);
            double seconds = (double) (System.nanoTime() - start) / 1e9;
            output.printf(
                    "%d threads, %d queries per pass: %.0f counts/s%n",
                    threadCount, passSize, threadCount * THROUGHPUT_QUERIES_PER_THREAD / seconds);
        }
    }
}
