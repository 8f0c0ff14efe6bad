package io.orthant.benchmarks.peers;

import io.orthant.benchmarks.workload.Dataset;
import io.orthant.benchmarks.workload.Profile;
import io.orthant.benchmarks.workload.Query;
import io.orthant.benchmarks.workload.QueryGenerator;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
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

    @Option(names = "--profile", description = "${COMPLETION-CANDIDATES}. LOCAL needs 40 GB of memory.")
    Profile profile = Profile.LOCAL;

    @Option(names = "--users", description = "Overrides the profile's number of users.")
    @Nullable
    Long userCount;

    @Option(names = "--archive", description = "A ZIP file of real-roaring-datasets, instead of a profile.")
    @Nullable
    Path archive;

    @Option(names = "--peers", split = ",", description = "${COMPLETION-CANDIDATES}.")
    Set<Peer> peers = EnumSet.complementOf(EnumSet.of(Peer.NONE));

    @Option(names = "--update-seconds", description = "Seconds of the reference update stream to apply first.")
    int updateSeconds = 90;

    @Option(names = "--range-bits", description = "A range holds 2 to the power of this many IDs.")
    int rangeBits = 20;

    @Option(names = "--analyst-queries", description = "Also times wide unions, AT_LEAST, overlaps and a breakdown.")
    boolean timesAnalystQueries;

    @Option(names = "--queries", description = "Queries per shape and tag distribution.")
    int queriesPerKind = 16;

    @Option(names = "--rounds", description = "Timed rounds.")
    int roundCount = 5;

    @Option(names = "--warm-up-rounds", description = "Small data sets need hundreds.")
    int warmUpRoundCount = 1;

    @Option(
            names = "--threads",
            split = ",",
            description = "Also measures Orthant's throughput with these thread counts.")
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
        TagSource source = createSource();
        QueryGenerator queries = new QueryGenerator(seed, source.tagCount());
        Comparison comparison = new Comparison(queries, queriesPerKind);
        OrthantEngine orthant = new OrthantEngine(source, rangeBits);
        output.println(source.name());
        orthant.printStorageReport(output);
        List<Engine> engines = new ArrayList<>(List.of(orthant, new OperandLoader(orthant)));
        try {
            addPeers(source, comparison, engines);
            System.gc();
            for (int round = -warmUpRoundCount; round < roundCount; round++) {
                for (Engine engine : engines) {
                    comparison.runRound(engine, round >= 0);
                }
            }
            output.println();
            comparison.printTable(output, roundCount);
            output.print("| Data bytes per pair (peers: queried tags only) |");
            engines.forEach(engine -> output.printf(" %.2f |", engine.getBytesPerPair()));
            output.printf("%n%n");
            threadCounts.forEach(threadCount -> printThroughput(output, orthant, queries, threadCount));
            if (timesAnalystQueries) {
                new AnalystQueries(output, orthant.getVersions(), roundCount).printTable();
            }
        } finally {
            engines.forEach(Engine::close);
        }
        return 0;
    }

    private TagSource createSource() throws IOException {
        if (archive != null) {
            return TagSource.readArchive(archive);
        }
        Dataset dataset = profile.createDataset(seed);
        if (userCount != null) {
            dataset = new Dataset(seed, userCount, dataset.tagCount(), dataset.densityFactor());
        }
        return TagSource.generate(dataset, updateSeconds * 100);
    }

    private void addPeers(TagSource source, Comparison comparison, List<Engine> engines) throws IOException {
        if (peers.contains(Peer.NONE)) {
            return;
        }
        Set<Integer> ranks = comparison.getCases().stream()
                .flatMap(testCase -> Arrays.stream(testCase.query().listRanks()).boxed())
                .collect(Collectors.toSet());
        PeerData data = new PeerData(source.readFinalMembers(ranks), source.chunkCount());
        Path conda = directory.resolve("conda");
        for (Peer peer : peers) {
            engines.add(
                    switch (peer) {
                        case CROARING ->
                            new LibraryEngine<>(
                                    "CRoaring",
                                    new NativeRoaring(conda.resolve("lib").resolve(System.mapLibraryName("roaring"))),
                                    NativeRoaring.BUCKET_BITS,
                                    data);
                        case CLICKHOUSE -> new ClickHouseEngine(directory.resolve("npm"), data);
                        case VALKEY -> new ValkeyEngine(conda.resolve("bin/valkey-server"), data);
                        case ROARING, NONE ->
                            new LibraryEngine<>("RoaringBitmap", new JavaRoaring(), JavaRoaring.BUCKET_BITS, data);
                    });
        }
    }

    /** Each thread evaluates its own queries of the reference mix; every pass size must give the same counts. */
    private void printThroughput(PrintWriter output, OrthantEngine orthant, QueryGenerator generator, int threadCount) {
        List<List<Query>> queries = LongStream.range(0, (long) threadCount * THROUGHPUT_QUERIES_PER_THREAD)
                .mapToObj(generator::generateQuery)
                .gather(Gatherers.windowFixed(THROUGHPUT_QUERIES_PER_THREAD))
                .toList();
        Comparison checker = new Comparison(generator, 0);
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
