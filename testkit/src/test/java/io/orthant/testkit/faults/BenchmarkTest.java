package io.orthant.testkit.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.benchmarks.load.BenchmarkRun;
import io.orthant.benchmarks.load.ClientGroup;
import io.orthant.benchmarks.load.DatasetLoader;
import io.orthant.benchmarks.result.BenchmarkResult;
import io.orthant.benchmarks.result.LoadSettings;
import io.orthant.benchmarks.result.RequestKind;
import io.orthant.benchmarks.workload.Dataset;
import io.orthant.cli.cluster.Ports;
import io.orthant.client.OrthantClient;
import io.orthant.client.api.Update;
import io.orthant.testkit.cluster.TestCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the benchmark's loader, load generator and checker on a real cluster. It asserts no timing. */
class BenchmarkTest {
    private static final Dataset DATASET = new Dataset(3, 1 << 19, 500, 5);
    private static final LoadSettings SETTINGS = new LoadSettings(0.5, 2, 50, 20_000, 10, 10, 2, 1);

    @Test
    void checksTheAnswersOfSeveralClientsAndOfLaterRuns(@TempDir Path directory) throws IOException {
        try (TestCluster cluster = TestCluster.builder(directory).nodeCount(1).start();
                ClientGroup single = ClientGroup.createSingle()) {
            OrthantClient client = cluster.getClient();
            InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), Ports.findFreeBlock(1));
            CompletableFuture<BenchmarkResult> second =
                    CompletableFuture.supplyAsync(() -> loadAndRun(client, 1, address), Thread.ofPlatform()::start);
            loadAndRun(client, 0, address).writeFile(directory.resolve("result.json"));

            BenchmarkResult result =
                    BenchmarkResult.readFile(directory.resolve("result.json")).checkAnswers();
            assertThat(result.check()).isEqualTo(second.join().checkAnswers().check());
            assertThat(result.check().examples()).isEmpty();
            assertThat(result.check().answerCount()).isGreaterThan(80);
            assertThat(result.check().checkedTagCount()).isEqualTo(DATASET.tagCount());
            assertThat(result.measurements()
                            .getFirst()
                            .summarize(RequestKind.UPDATE)
                            .requestCount())
                    .isPositive();
            assertThat(result.measurements().getFirst().nodes().getFirst().cpuCores())
                    .isPositive();

            client.update(List.of(Update.add("t499", 1L << 40)));
            BenchmarkRun laterRun = new BenchmarkRun(client, single, 2);
            assertThat(laterRun.checkAnswers().check().examples())
                    .singleElement()
                    .asString()
                    .startsWith("tag t499 ends with");
        }
    }

    private static BenchmarkResult loadAndRun(OrthantClient client, int clientIndex, InetSocketAddress address) {
        try (ClientGroup group = ClientGroup.joinGroup(clientIndex, 2, address)) {
            new DatasetLoader(client, group, DATASET).loadDataset(2);
            BenchmarkRun run = new BenchmarkRun(client, group, 1);
            run.measureLoad(SETTINGS);
            return run.finishRun();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
