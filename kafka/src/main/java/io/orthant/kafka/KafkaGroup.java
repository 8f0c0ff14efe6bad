package io.orthant.kafka;

import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ConsumerGroupDescription;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsSpec;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.GroupIdNotFoundException;

/** A consumer group and its topics, as seen from outside the group. Its queries block, and any thread may call them. */
final class KafkaGroup implements AutoCloseable {
    /** Follows the name of a partition's stream in that of its cursor from release 0.3.0, and of its former producer. */
    static final String PRODUCER_SUFFIX = "/long-lived";

    final String groupId;
    final Properties properties = new Properties();
    final Admin admin;
    final TopicBinding topics;
    final FingerprintReader fingerprints;
    final MergingReader mergingReader;
    final TimestampSearch search;
    final LogVerifier verifier;

    KafkaGroup(GroupSettings settings, boolean allowsCompaction) {
        groupId = settings.groupId();
        properties.put(ConsumerConfig.ISOLATION_LEVEL_CONFIG, "read_committed");
        properties.put(ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG, "false");
        properties.putAll(settings.clientProperties());
        fixProperty(ConsumerConfig.BOOTSTRAP_SERVERS_CONFIG, settings.bootstrapServers());
        fixProperty(ConsumerConfig.GROUP_ID_CONFIG, groupId);
        // Automatic commits would precede acknowledgements, and an automatic reset would skip lost records silently.
        fixProperty(ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG, "false");
        fixProperty(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "none");
        TlsCheck.checkProtocol(settings.bootstrapServers(), properties);
        admin = Admin.create(properties);
        try {
            topics = new TopicBinding(admin, settings.topics(), allowsCompaction);
        } catch (KafkaException e) {
            admin.close();
            throw e;
        }
        fingerprints = new FingerprintReader(properties, topics);
        mergingReader = new MergingReader(properties);
        search = new TimestampSearch(admin, mergingReader);
        verifier = new LogVerifier(groupId, allowsCompaction, admin, fingerprints, search);
    }

    static IOException translateFailure(KafkaException failure) {
        Throwable cause = failure.getCause();
        return new IOException(
                "Kafka: " + failure.getMessage() + (cause == null ? "" : ": " + cause.getMessage()), failure);
    }

    private void fixProperty(String key, String value) {
        Object configured = properties.put(key, value);
        if (configured != null && !configured.equals(value)) {
            throw new IllegalArgumentException(
                    "the consumer configuration sets " + key + "=" + configured + "; it must be " + value);
        }
    }

    String getStreamPrefix() {
        return formatStreamPrefix(groupId);
    }

    static String formatStreamPrefix(String groupId) {
        return "kafka/" + groupId + "/";
    }

    String getStreamPrefix(String topic) {
        return getStreamPrefix() + topics.getTopicId(topic) + "/";
    }

    String getStream(TopicPartition partition) {
        return getStreamPrefix(partition.topic()) + partition.partition();
    }

    /** Returns the command that moves this group in {@code partition}, without the option that names the position. */
    String formatSeekCommand(TopicPartition partition) {
        return "orthant ingest seek --group " + groupId + " --topic " + partition.topic() + " --partition "
                + partition.partition();
    }

    boolean hasMembers() {
        try {
            return !describeGroup().members().isEmpty();
        } catch (KafkaException e) {
            if (e.getCause() instanceof GroupIdNotFoundException) {
                return false;
            }
            throw e;
        }
    }

    ConsumerGroupDescription describeGroup() {
        return TopicBinding.awaitResult(
                () -> Objects.requireNonNull(admin.describeConsumerGroups(List.of(groupId))
                        .describedGroups()
                        .get(groupId)),
                "cannot describe group " + groupId);
    }

    /**
     * A partition without a commit maps to null. With {@code group.protocol=consumer}, a consumer's own query would fail once the
     * coordinator has removed its member.
     */
    Map<TopicPartition, OffsetAndMetadata> fetchCommits(Collection<TopicPartition> partitions) {
        String failureMessage = "cannot read the offsets of group " + groupId + " in " + partitions;
        Map<TopicPartition, OffsetAndMetadata> commits = TopicBinding.awaitResult(
                () -> admin.listConsumerGroupOffsets(
                                Map.of(groupId, new ListConsumerGroupOffsetsSpec().topicPartitions(partitions)))
                        .partitionsToOffsetAndMetadata(groupId),
                failureMessage);
        // The admin client logs a partition's error, and omits that partition.
        if (!commits.keySet().containsAll(partitions)) {
            throw new KafkaException(failureMessage + "; check that the topics exist and have the Read permission");
        }
        return commits;
    }

    @Override
    public void close() {
        fingerprints.close();
        mergingReader.close();
        // Queries of an unavailable partition may still be pending.
        admin.close(Duration.ZERO);
    }
}
