package io.orthant.cli.command;

import io.orthant.cli.kafka.KafkaIngest;
import io.orthant.client.OrthantClient;
import io.orthant.client.api.ClusterResponse;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "ingest", description = "Apply a stream of updates.", subcommands = IngestCommand.KafkaCommand.class)
public final class IngestCommand {
    @Command(
            name = "kafka",
            description = {
                "Apply the records of Kafka topics, in order within each partition.",
                "A record is JSON: {\"op\": \"add\", \"tag\": \"a\", \"user_ids\": [1, 2]}"
            })
    static final class KafkaCommand implements Callable<Integer> {
        @Option(names = "--bootstrap-servers", required = true, paramLabel = "HOST:PORT", description = "The brokers.")
        private String bootstrapServers = "";

        @Option(names = "--topic", required = true, split = ",", paramLabel = "TOPIC", description = "Repeatable.")
        private List<String> topics = List.of();

        @Option(
                names = "--group",
                required = true,
                paramLabel = "GROUP",
                description = "The consumer group. Use one per Orthant cluster; its processes share the partitions.")
        private String groupId = "";

        @Option(
                names = "--consumer-config",
                paramLabel = "FILE",
                description = "Properties for the Kafka client, such as TLS and SASL settings.")
        private @Nullable Path consumerConfigFile;

        @Option(
                names = "--dead-letter-file",
                paramLabel = "FILE",
                description = "Append invalid records to this file and go on. Default: stop at the first one.")
        private @Nullable Path deadLetterFile;

        @Option(names = "--stop-at-end", description = "Exit once the assigned partitions have no more records.")
        private boolean stopsAtEnd;

        @Option(
                names = "--allow-expired-start",
                description =
                        "Let a group without offsets start although the first records are deleted or over a day old, or repeat a request that was interrupted over 29 days ago.")
        private boolean allowsExpiredStart;

        @Option(
                names = "--allow-compaction",
                description = "Read compacted topics. Correct only if each record key stands for one user and one tag.")
        private boolean allowsCompaction;

        @Option(
                names = "--allow-added-partitions",
                description = "Continue although a topic has more partitions than before and the group has lag.")
        private boolean allowsAddedPartitions;

        @Mixin
        private ConnectionOptions connection = new ConnectionOptions();

        @Override
        public Integer call() throws IOException {
            System.getProperties().putIfAbsent("org.slf4j.simpleLogger.log.org.apache.kafka", "warn");
            // This logger only adds a stack trace to an error that the command reports.
            System.getProperties()
                    .putIfAbsent(
                            "org.slf4j.simpleLogger.log.org.apache.kafka.clients.consumer.internals.ConsumerRebalanceListenerInvoker",
                            "off");
            Properties properties = new Properties();
            if (consumerConfigFile != null) {
                properties.load(new StringReader(TextFiles.readText(consumerConfigFile)));
            }
            try (OrthantClient client = connection.connect()) {
                KafkaIngest ingest = new KafkaIngest(
                        new KafkaIngest.Settings(
                                bootstrapServers,
                                topics,
                                groupId,
                                properties,
                                deadLetterFile,
                                stopsAtEnd,
                                allowsExpiredStart,
                                allowsCompaction,
                                allowsAddedPartitions),
                        client.getIdType(),
                        client::updateAsync,
                        client::proposeCursorAsync,
                        () -> client.getAsync("/v1/cluster", ClusterResponse.class)
                                .thenApply(ClusterResponse::clusterId));
                Runtime.getRuntime().addShutdownHook(new Thread(ingest::stopAndAwait, "ingest-shutdown"));
                System.out.println("Applied " + ingest.ingestRecords() + " updates.");
            }
            return 0;
        }
    }
}
