package io.orthant.testkit.writes;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.cli.cluster.LocalCluster;
import io.orthant.cli.cluster.LocalClusterOptions;
import io.orthant.client.OrthantClient;
import io.orthant.client.api.QueryOptions;
import io.orthant.client.api.StreamChange;
import io.orthant.client.api.StreamPosition;
import io.orthant.client.api.StreamSegment;
import io.orthant.client.api.TableColumns;
import io.orthant.client.api.Update;
import io.orthant.kafka.GroupSeeker;
import io.orthant.kafka.GroupSeeker.Target;
import io.orthant.kafka.GroupSettings;
import io.orthant.kafka.KafkaIngest;
import io.orthant.kafka.StreamSender;
import io.orthant.testkit.cluster.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.function.UnaryOperator;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.RegisterExtension;

/** One broker and one cluster of two ranges for all Kafka tests. Each test has its own topic, whose name is also that of its group and its tag. */
@Timeout(120)
abstract class KafkaTestBase {

    /** The first user ID of the second range. */
    static final int SPLIT_ID = 65_536;

    static final StreamSender CRASHING_SENDER = interceptUpdates((_, _) -> createCrash());

    static KafkaBroker broker;
    static LocalCluster cluster;
    static OrthantClient client;

    @RegisterExtension
    static final BeforeAllCallback SERVERS = context ->
            context.getRoot().getStore(ExtensionContext.Namespace.GLOBAL).getOrComputeIfAbsent(Servers.class);

    /** JUnit closes it after the last test. */
    static final class Servers implements AutoCloseable {
        private final Path directory = Files.createTempDirectory("orthant-kafka");

        @SuppressWarnings("StaticAssignmentInConstructor") // JUnit creates one instance.
        Servers() throws Exception {
            broker = new KafkaBroker(directory);
            cluster = startCluster(directory.resolve("cluster"), options -> options);
            client = cluster.createClientBuilder().build();
            client.getAdmin().split(SPLIT_ID);
        }

        @Override
        public void close() throws IOException {
            client.close();
            cluster.close();
            broker.close();
            TestCluster.deleteDirectory(directory);
        }
    }

    /** Configures and runs a consumer in this process. */
    static final class Ingest {
        private final List<String> topics;
        private final Properties properties = new Properties();
        private String address = broker.address;
        private OrthantClient target = client;
        private StreamSender sender = client::changeStreamsAsync;
        private Path deadLetterFile;
        private Set<String> ignoredFields = Set.of();
        private TableColumns columns = TableColumns.DEFAULT;
        private boolean allowsExpiredStart;
        private boolean allowsCompaction;
        private boolean allowsAddedPartitions;

        /** The group is named like the first topic. */
        Ingest(String... topics) {
            this.topics = List.of(topics);
            // A consumer's close waits for its pending fetch.
            properties.put("fetch.max.wait.ms", "50");
        }

        Ingest withAddress(String newAddress) {
            address = newAddress;
            return this;
        }

        Ingest withClient(OrthantClient newTarget) {
            target = newTarget;
            return withSender(newTarget::changeStreamsAsync);
        }

        Ingest withSender(StreamSender newSender) {
            sender = newSender;
            return this;
        }

        Ingest withProperty(String key, String value) {
            properties.put(key, value);
            return this;
        }

        Ingest withDeadLetters(Path file) {
            deadLetterFile = file;
            return this;
        }

        Ingest withIgnoredFields(String... fields) {
            ignoredFields = Set.of(fields);
            return this;
        }

        Ingest withColumns(TableColumns newColumns) {
            columns = newColumns;
            return this;
        }

        Ingest allowExpiredStart() {
            allowsExpiredStart = true;
            return this;
        }

        Ingest allowCompaction() {
            allowsCompaction = true;
            return this;
        }

        Ingest allowAddedPartitions() {
            allowsAddedPartitions = true;
            return this;
        }

        GroupSeeker createSeeker() {
            return new GroupSeeker(createGroupSettings(), target, sender);
        }

        long runToEnd() throws IOException {
            return createConsumer(true).ingestRecords();
        }

        RunningIngest startThread(boolean stopsAtEnd) throws IOException {
            KafkaIngest ingest = createConsumer(stopsAtEnd);
            FutureTask<Long> run = new FutureTask<>(ingest::ingestRecords);
            Thread.ofPlatform().start(run);
            return new RunningIngest(ingest, run);
        }

        private GroupSettings createGroupSettings() {
            return new GroupSettings(address, topics, topics.getFirst(), properties);
        }

        private KafkaIngest createConsumer(boolean stopsAtEnd) throws IOException {
            return new KafkaIngest(
                    new KafkaIngest.Settings(
                            createGroupSettings(),
                            deadLetterFile,
                            ignoredFields,
                            columns,
                            stopsAtEnd,
                            allowsExpiredStart,
                            allowsCompaction,
                            allowsAddedPartitions),
                    target,
                    sender);
        }
    }

    /** A consumer on its own thread. Closing stops it, and throws its failure. */
    record RunningIngest(KafkaIngest ingest, FutureTask<Long> run) implements AutoCloseable {
        /** Returns the number of applied pairs. */
        long stopConsumer() {
            ingest.stopAndAwait();
            assertThat(run).succeedsWithin(Duration.ofSeconds(60));
            return run.resultNow();
        }

        @Override
        public void close() {
            stopConsumer();
        }
    }

    static LocalCluster startCluster(Path directory, UnaryOperator<LocalClusterOptions> change) throws IOException {
        return LocalCluster.start(
                directory, change.apply(LocalClusterOptions.ofFreePorts(1).withHeap("256m")));
    }

    static long ingestToEnd(String topic) throws IOException {
        return new Ingest(topic).runToEnd();
    }

    static void ingestToEnd(String topic, StreamSender sender) throws IOException {
        new Ingest(topic).withSender(sender).runToEnd();
    }

    static Map<TopicPartition, Long> seekGroup(String topic, Target target, Integer... partitionIndexes)
            throws IOException {
        return new Ingest(topic).createSeeker().seekGroup(List.of(partitionIndexes), target, false);
    }

    /** Passes the requests with updates to {@code updateSender}, and the others to the cluster. */
    static StreamSender interceptUpdates(StreamSender updateSender) {
        return (changes, updates) -> updates.isEmpty()
                ? client.changeStreamsAsync(changes, updates)
                : updateSender.changeStreams(changes, updates);
    }

    static <T> CompletableFuture<T> createCrash() {
        return CompletableFuture.failedFuture(new IllegalStateException("crash"));
    }

    /** Returns the name of the stream of partition 0. */
    static String getStream(String topic) throws Exception {
        return "kafka/" + topic + "/" + getTopicId(topic) + "/0";
    }

    static List<StreamSegment> readSegments(String prefix) {
        return changeStream(StreamChange.ofRead(prefix));
    }

    static List<StreamSegment> changeStream(StreamChange change, Update... updates) {
        return client.changeStreamsAsync(List.of(change), List.of(updates))
                .join()
                .segments();
    }

    /** Returns the position that all ranges have in partition 0. */
    static StreamPosition readPosition(String topic) throws Exception {
        List<StreamSegment> segments = readSegments(getStream(topic));
        assertThat(segments).hasSize(1);
        return segments.getFirst().position();
    }

    /** Gives all ranges {@code position} in partition 0, as a rollback does. */
    static void restorePosition(String topic, StreamPosition position) throws Exception {
        for (StreamSegment segment : readSegments(getStream(topic))) {
            changeStream(
                    StreamChange.ofDelete(segment.stream(), segment.position().epoch()));
        }
        if (position.epoch() > 0) {
            changeStream(StreamChange.ofSeek(getStream(topic), position));
        }
    }

    static void setCommit(String topic, OffsetAndMetadata commit) throws Exception {
        broker.admin
                .alterConsumerGroupOffsets(topic, Map.of(new TopicPartition(topic, 0), commit))
                .all()
                .get();
    }

    static String getTopicId(String topic) throws Exception {
        return broker.admin
                .describeTopics(List.of(topic))
                .allTopicNames()
                .get()
                .get(topic)
                .topicId()
                .toString();
    }

    static void sendSignal(String signal, Process process) throws Exception {
        assertThat(new ProcessBuilder("sh", "-c", "kill -" + signal + " " + process.pid())
                        .start()
                        .waitFor())
                .isZero();
    }

    /** Creates {@code topic} with one partition. Single quotes in {@code values} stand for double ones. */
    static void produceRecords(String topic, String... values) throws Exception {
        broker.createTopic(topic, 1);
        appendRecords(topic, values);
    }

    static void appendRecords(String topic, String... values) throws Exception {
        for (String value : values) {
            broker.produceValue(topic, 0, value.replace('\'', '"'));
        }
        broker.flushRecords();
    }

    static long[] listUsers(String tag) {
        return client.listUsers(tag, 1000, QueryOptions.DEFAULT).userIds();
    }
}
