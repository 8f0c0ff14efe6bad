package io.orthant.kafka;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices the changes of a topic that make a consumer skip records without an error. A topic that is deleted and created again
 * restarts its offsets under a new ID, and compaction deletes records between others.
 */
final class TopicBinding {
    private static final Logger LOGGER = LoggerFactory.getLogger(TopicBinding.class);

    /** Limits the load on the brokers while records wait for a check. */
    private static final long BUSY_CHECK_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private static final long IDLE_CHECK_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long POLICY_CHECK_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final Admin admin;
    private final List<String> topics;
    private final boolean allowsCompaction;
    private final Map<String, String> topicIds = new HashMap<>();
    private final Map<String, Integer> partitionCounts = new ConcurrentHashMap<>();
    private final Set<TopicPartition> leaderlessPartitions = new HashSet<>();
    private final Map<TopicPartition, String> leaderAddresses = new ConcurrentHashMap<>();
    private final String kafkaClusterId;
    private CompletableFuture<Map<ConfigResource, Config>> latestConfigs;
    private long nextPolicyCheckNanos = System.nanoTime() + POLICY_CHECK_PERIOD_NANOS;
    private @Nullable CompletableFuture<Map<String, TopicDescription>> pendingDescriptions;
    private long checkStartNanos = System.nanoTime();
    private long requestedCheckNumber;
    private long startedCheckNumber;
    private long finishedCheckNumber;
    private boolean hasFailedCheck;

    TopicBinding(Admin admin, List<String> topics, boolean allowsCompaction) {
        this.admin = admin;
        this.topics = topics;
        this.allowsCompaction = allowsCompaction;
        awaitResult(describeTopics(), "cannot describe the topics " + topics).forEach((topic, description) -> {
            if (description.topicId() == null || description.topicId().equals(Uuid.ZERO_UUID)) {
                throw new KafkaException(
                        "the brokers report no ID for topic " + topic + ", so a recreated topic"
                                + " would go unnoticed; this needs Kafka 2.8 or later, with inter.broker.protocol.version at least 2.8");
            }
            topicIds.put(topic, description.topicId().toString());
            partitionCounts.put(topic, description.partitions().size());
        });
        kafkaClusterId = String.valueOf(
                awaitResult(() -> admin.describeCluster().clusterId(), "cannot describe the Kafka cluster"));
        latestConfigs = describeConfigs();
        requireNoCompaction(latestConfigs);
    }

    String getTopicId(String topic) {
        return Objects.requireNonNull(topicIds.get(topic));
    }

    String getKafkaClusterId() {
        return kafkaClusterId;
    }

    /** Returns the highest count that a description has shown. */
    int getPartitionCount(String topic) {
        return Objects.requireNonNull(partitionCounts.get(topic));
    }

    /** Answers from the latest description. */
    boolean hasLeader(TopicPartition partition) {
        return !leaderlessPartitions.contains(partition);
    }

    /** Answers from the latest description, with host and port. Any thread may call it. */
    @Nullable
    String getLeaderAddress(TopicPartition partition) {
        return leaderAddresses.get(partition);
    }

    static List<TopicPartition> listPartitions(String topic, int partitionCount) {
        return IntStream.range(0, partitionCount)
                .mapToObj(index -> new TopicPartition(topic, index))
                .toList();
    }

    /** Returns the number of a check that starts after this call. Records that were fetched before belong to the known IDs if it finishes. */
    long requestCheck() {
        requestedCheckNumber = startedCheckNumber + 1;
        return requestedCheckNumber;
    }

    boolean hasFinishedCheck(long checkNumber) {
        return finishedCheckNumber >= checkNumber;
    }

    /** Handles finished checks and starts those that are due. Does not block, and ignores brokers that are unreachable. */
    void pollChecks() {
        checkCleanupPolicies();
        if (pendingDescriptions != null) {
            if (!pendingDescriptions.isDone()) {
                return;
            }
            hasFailedCheck = pendingDescriptions.isCompletedExceptionally();
            if (hasFailedCheck) {
                LOGGER.warn(
                        "Cannot describe the topics: {}",
                        pendingDescriptions.exceptionNow().getMessage());
            } else {
                requireSameTopics(pendingDescriptions);
                finishedCheckNumber = startedCheckNumber;
            }
            pendingDescriptions = null;
        }
        boolean isBusy = !hasFailedCheck && requestedCheckNumber > startedCheckNumber;
        if (System.nanoTime() - checkStartNanos >= (isBusy ? BUSY_CHECK_PERIOD_NANOS : IDLE_CHECK_PERIOD_NANOS)) {
            checkStartNanos = System.nanoTime();
            startedCheckNumber++;
            pendingDescriptions = describeTopics();
        }
    }

    private CompletableFuture<Map<String, TopicDescription>> describeTopics() {
        return HedgedQuery.startQuery(() -> admin.describeTopics(topics).allTopicNames());
    }

    void requireSameTopics(CompletableFuture<Map<String, TopicDescription>> descriptions) {
        awaitResult(descriptions, "cannot describe the topics " + topics).forEach((topic, description) -> {
            if (!description.topicId().toString().equals(getTopicId(topic))) {
                throw new KafkaException("topic " + topic + " was deleted and created again, so its unread records are"
                        + " lost; start this command again to read the new topic from its first record");
            }
            partitionCounts.merge(topic, description.partitions().size(), Math::max);
            for (TopicPartitionInfo info : description.partitions()) {
                TopicPartition partition = new TopicPartition(topic, info.partition());
                if (info.leader() == null || info.leader().isEmpty()) {
                    leaderlessPartitions.add(partition);
                    leaderAddresses.remove(partition);
                } else {
                    leaderlessPartitions.remove(partition);
                    leaderAddresses.put(
                            partition,
                            Utils.formatAddress(
                                    info.leader().host(), info.leader().port()));
                }
            }
        });
    }

    /** Blocks until the IDs and the cleanup policies are checked. */
    void checkTopics() {
        requireSameTopics(describeTopics());
        requireNoCompaction(describeConfigs());
    }

    private void checkCleanupPolicies() {
        if (latestConfigs.isDone() && System.nanoTime() - nextPolicyCheckNanos >= 0) {
            if (!latestConfigs.isCompletedExceptionally()) {
                requireNoCompaction(latestConfigs);
            }
            nextPolicyCheckNanos = System.nanoTime() + POLICY_CHECK_PERIOD_NANOS;
            latestConfigs = describeConfigs();
        }
    }

    /** Runs {@code query} as a {@link HedgedQuery}. */
    static <T> T awaitResult(Supplier<KafkaFuture<T>> query, String failureMessage) {
        return awaitResult(HedgedQuery.startQuery(query), failureMessage);
    }

    private static <T> T awaitResult(CompletableFuture<T> future, String failureMessage) {
        try {
            return future.join();
        } catch (CompletionException e) {
            throw new KafkaException(failureMessage, e.getCause());
        }
    }

    private CompletableFuture<Map<ConfigResource, Config>> describeConfigs() {
        if (allowsCompaction) {
            return CompletableFuture.completedFuture(Map.of());
        }
        return HedgedQuery.startQuery(() -> admin.describeConfigs(topics.stream()
                        .map(topic -> new ConfigResource(ConfigResource.Type.TOPIC, topic))
                        .toList())
                .all());
    }

    private void requireNoCompaction(CompletableFuture<Map<ConfigResource, Config>> configs) {
        String failureMessage =
                "cannot read the cleanup.policy of " + topics + ", which needs the DescribeConfigs permission";
        Map<String, String> policiesByTopic = new TreeMap<>();
        awaitResult(configs, failureMessage).forEach((topic, config) -> {
            ConfigEntry policy = config.get(TopicConfig.CLEANUP_POLICY_CONFIG);
            if (policy != null && policy.value().contains(TopicConfig.CLEANUP_POLICY_COMPACT)) {
                policiesByTopic.put(topic.name(), policy.value());
            }
        });
        if (!policiesByTopic.isEmpty()) {
            Map.Entry<String, String> first =
                    policiesByTopic.entrySet().iterator().next();
            throw new CompactionException(
                    "topic " + first.getKey() + " has cleanup.policy=" + first.getValue()
                            + ", so Kafka deletes every update but the last of each record key, and unread ones may be lost already;"
                            + " use a topic with cleanup.policy=delete, or pass --allow-compaction if it has no increments and each"
                            + " key stands for one user and one tag",
                    policiesByTopic.keySet().stream().map(this::getTopicId).toList());
        }
    }
}
