package io.orthant.testkit.writes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.cli.cluster.LocalCluster;
import io.orthant.client.OrthantClient;
import io.orthant.client.api.RowRules;
import io.orthant.client.api.TableColumns;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a process does before it joins its group. */
class KafkaStartTest extends KafkaTestBase {
    @Test
    void processWithOtherColumnsJoinsOnlyAStoppedGroup() throws Exception {
        String topic = "other_columns";
        produceRecords(topic, "{'user_id':51,'amount':2}");
        Ingest counting =
                new Ingest(topic).withColumns(TableColumns.DEFAULT.withRules(RowRules.ofEvents(topic, null, true)));
        Ingest summing = new Ingest(topic)
                .withColumns(TableColumns.DEFAULT.withRules(RowRules.ofEvents(topic, "amount", false)));

        try (RunningIngest _ = counting.startThread(false)) {
            broker.awaitCommittedOffsets(topic, 1);
            assertThatThrownBy(summing::runToEnd).hasMessageContaining("have other options");
        }

        appendRecords(topic, "{'user_id':51,'amount':2}");
        summing.runToEnd();
        assertThat(client.count("other_columns == 3")).isOne();
    }

    @Test
    void startWaitsForTheCluster(@TempDir Path directory) throws Exception {
        String topic = "late_cluster";
        broker.createTopic(topic, 1);
        broker.produceAdds(topic, 0, 1);
        try (LocalCluster target = startCluster(directory, options -> options);
                OrthantClient writer =
                        target.createClientBuilder().retries(false).build()) {
            target.killNode("n1");
            FutureTask<Long> run = new FutureTask<>(new Ingest(topic).withClient(writer)::runToEnd);
            Thread.ofPlatform().start(run);

            target.startNode("n1");

            assertThat(run).succeedsWithin(Duration.ofMinutes(1)).isEqualTo(1L);
        }
    }
}
