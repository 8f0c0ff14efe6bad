package io.orthant.cli.command.write;

import io.orthant.cli.command.support.ConnectionOptions;
import io.orthant.cli.command.support.TextFiles;
import io.orthant.client.OrthantClient;
import io.orthant.client.api.TableColumns;
import io.orthant.kafka.GroupSeeker;
import io.orthant.kafka.GroupSeeker.Target;
import io.orthant.kafka.GroupSettings;
import io.orthant.kafka.KafkaIngest;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.Callable;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "ingest",
        description = "Apply a stream of updates.",
        subcommands = {IngestCommand.KafkaCommand.class, IngestCommand.SeekCommand.class})
public final class IngestCommand {
    static final class GroupOptions {
        @Option(names = "--bootstrap-servers", required = true, paramLabel = "HOST:PORT", description = "The brokers.")
        private String bootstrapServers = "";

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

        /** Also configures the logging of Kafka's client. */
        GroupSettings createSettings(List<String> topics) throws IOException {
            System.getProperties().putIfAbsent("org.slf4j.simpleLogger.log.org.apache.kafka", "warn");
            // This logger only adds a stack trace to an error that the command reports.
            System.getProperties()
                    .putIfAbsent(
                            "org.slf4j.simpleLogger.log.org.apache.kafka.clients.consumer.internals.ConsumerRebalanceListenerInvoker",
                            "off");
            // This one reports each poll that ends at its limit of bytes as an error.
            System.getProperties()
                    .putIfAbsent(
                            "org.slf4j.simpleLogger.log.org.apache.kafka.clients.consumer.internals.CompletedFetch",
                            "off");
            Properties properties = new Properties();
            if (consumerConfigFile != null) {
                properties.load(new StringReader(TextFiles.readText(consumerConfigFile)));
            }
            return new GroupSettings(
                    bootstrapServers, topics.stream().distinct().toList(), groupId, properties);
        }
    }

    @Command(
            name = "kafka",
            description = {
                "Apply the records of Kafka topics, in order within each partition.",
                "A record is JSON: {\"op\": \"add\", \"tag\": \"a\", \"user_ids\": [1, 2]}",
                "With --tag-columns, --value-columns or --tag-template, its fields are the columns of a row instead."
            })
    static final class KafkaCommand implements Callable<Integer> {
        @Mixin
        private GroupOptions group = new GroupOptions();

        @Option(names = "--topic", required = true, split = ",", paramLabel = "TOPIC", description = "Repeatable.")
        private List<String> topics = List.of();

        @Option(
                names = "--dead-letter-file",
                paramLabel = "FILE",
                description = "Append invalid records to this file and go on. Default: stop at the first one.")
        private @Nullable Path deadLetterFile;

        @Option(
                names = "--ignore-field",
                split = ",",
                paramLabel = "NAME",
                description = "A field that does not change a record's meaning, such as a timestamp. Repeatable.")
        private List<String> ignoredFields = List.of();

        @Mixin
        private RowOptions rows = new RowOptions();

        @Option(names = "--stop-at-end", description = "Exit once the assigned partitions have no more records.")
        private boolean stopsAtEnd;

        @Option(
                names = "--allow-expired-start",
                description = "Let a new group start although the first records are deleted or over a day old.")
        private boolean allowsExpiredStart;

        @Option(
                names = "--allow-compaction",
                description =
                        "Read compacted topics. Correct only without increments, and if each key stands for one user and one tag.")
        private boolean allowsCompaction;

        @Option(
                names = "--allow-added-partitions",
                description = "Continue although a topic has more partitions than before and the group has lag.")
        private boolean allowsAddedPartitions;

        @Mixin
        private ConnectionOptions connection = new ConnectionOptions();

        @Override
        public Integer call() throws IOException {
            TableColumns columns = rows.createColumns();
            if (columns.idColumn() != null && !columns.namesTags()) {
                throw new IllegalArgumentException(
                        "--id-column needs --tag-columns, --value-columns or --tag-template");
            }
            KafkaIngest.Settings settings = new KafkaIngest.Settings(
                    group.createSettings(topics),
                    deadLetterFile,
                    Set.copyOf(ignoredFields),
                    columns,
                    stopsAtEnd,
                    allowsExpiredStart,
                    allowsCompaction,
                    allowsAddedPartitions);
            try (OrthantClient client = connection.connect()) {
                KafkaIngest ingest = new KafkaIngest(settings, client, client::changeStreamsAsync);
                Runtime.getRuntime().addShutdownHook(new Thread(ingest::stopAndAwait, "ingest-shutdown"));
                System.out.println("Applied " + ingest.ingestRecords() + " updates.");
            }
            return 0;
        }
    }

    @Command(
            name = "seek",
            description = {
                "Set where a stopped Kafka group continues, or delete its positions.",
                "Records after an earlier position apply again, and those before a later one are skipped."
            })
    static final class SeekCommand implements Callable<Integer> {
        static final class Action {
            @Option(names = "--to-earliest", description = "The first record that Kafka still has.")
            private boolean isEarliest;

            @Option(
                    names = "--to-datetime",
                    paramLabel = "TIME",
                    description = "The first record from this time on, such as 2027-01-31T01:00Z.")
            private @Nullable OffsetDateTime time;

            @Option(names = "--to-offset", paramLabel = "OFFSET", description = "This offset.")
            private @Nullable Long offset;

            @Option(names = "--to-group-offsets", description = "The group's committed offsets in Kafka.")
            @SuppressWarnings("UnusedVariable") // Exactly one option is set, and this one is the last case of toTarget.
            private boolean isGroupOffset;

            @Option(
                    names = "--skip-deleted",
                    description = "Skip only the records that Kafka has deleted, and repeat none.")
            private boolean skipsDeleted;

            @Option(names = "--delete", description = "Delete the positions of a retired group.")
            private boolean isDeletion;

            Target toTarget() {
                if (time != null) {
                    return new Target.Time(time.toInstant());
                }
                if (offset != null) {
                    return new Target.Offset(offset);
                }
                return isEarliest ? new Target.Earliest() : new Target.GroupOffset();
            }
        }

        @Mixin
        private GroupOptions group = new GroupOptions();

        @Option(
                names = "--topic",
                split = ",",
                paramLabel = "TOPIC",
                description = "Repeatable. Without it, --delete covers all topics of the group, also deleted ones.")
        private List<String> topics = List.of();

        @Option(
                names = "--partition",
                split = ",",
                paramLabel = "INDEX",
                description = "Repeatable. Default: all partitions.")
        private List<Integer> partitionIndexes = List.of();

        @Option(
                names = "--repeat-increments",
                description =
                        "Apply the increments after an earlier position again. By default they are invalid records.")
        private boolean repeatsIncrements;

        @ArgGroup(multiplicity = "1")
        private Action action = new Action();

        @Mixin
        private ConnectionOptions connection = new ConnectionOptions();

        @Override
        public Integer call() throws IOException {
            if (action.isDeletion ? !partitionIndexes.isEmpty() : topics.isEmpty()) {
                throw new IllegalArgumentException(
                        action.isDeletion
                                ? "--delete takes no --partition"
                                : "--topic is required, except with --delete");
            }
            GroupSettings settings = group.createSettings(topics);
            try (OrthantClient client = connection.connect()) {
                GroupSeeker seeker = new GroupSeeker(settings, client, client::changeStreamsAsync);
                if (action.isDeletion) {
                    System.out.println("Deleted the positions in " + seeker.deleteGroup() + " partitions.");
                } else {
                    Map<TopicPartition, Long> offsets = action.skipsDeleted
                            ? seeker.skipDeletedRecords(partitionIndexes)
                            : seeker.seekGroup(partitionIndexes, action.toTarget(), repeatsIncrements);
                    offsets.forEach((partition, offset) ->
                            System.out.println(partition + " continues at offset " + offset + "."));
                    if (offsets.isEmpty()) {
                        System.out.println("The group needs no deleted record, so nothing was changed.");
                    }
                }
            }
            return 0;
        }
    }
}
