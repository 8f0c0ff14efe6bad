package io.orthant.cli.kafka;

import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a committed offset tells the partition's next consumer. An offset that an operator has set has none of the fields.
 *
 * @param clusterId the Orthant cluster that acknowledged the records before the offset
 * @param tagPrefix that of the token, which is part of the producer ID; empty if it has none
 * @param requestLastOffsets the last record of each request that may have been sent but is not acknowledged
 * @param groupId the group that made the commit; an operator can copy a commit to another group, with its metadata
 * @param cursorSequence that of a stored cursor from which the group has read without a skip to the offset, or 0
 * @param acknowledgedOffset the cluster has acknowledged the records before it; above the offset while a request is repeated
 * @param recovery as the cluster last reported it before the commit
 */
record CommitMetadata(
        @Nullable String clusterId,
        @Nullable String topicId,
        @Nullable String kafkaClusterId,
        @Nullable String tagPrefix,
        List<Long> requestLastOffsets,
        @Nullable String groupId,
        long cursorSequence,
        long acknowledgedOffset,
        @Nullable RecoveryState recovery) {
    private static final String CLUSTER_KEY = "orthant-cluster";
    private static final String TOPIC_KEY = "topic";
    private static final String KAFKA_CLUSTER_KEY = "kafka-cluster";
    private static final String TAG_PREFIX_KEY = "tag-prefix";
    private static final String REQUESTS_KEY = "requests";
    private static final String GROUP_KEY = "group";
    private static final String CURSOR_KEY = "cursor";
    private static final String ACKNOWLEDGED_KEY = "acknowledged";
    private static final String RECOVERY_EPOCH_KEY = "recovery-epoch";
    private static final String LOSS_GENERATION_KEY = "loss-generation";

    static CommitMetadata parseText(String text) {
        Map<String, String> values = new HashMap<>();
        for (String field : text.split(" ", -1)) {
            String[] parts = field.split("=", 2);
            if (parts.length == 2) {
                values.put(parts[0], parts[1]);
            }
        }
        List<Long> offsets = Arrays.stream(values.getOrDefault(REQUESTS_KEY, "").split(",", -1))
                .filter(offset -> !offset.isEmpty())
                .map(Long::valueOf)
                .toList();
        String recoveryEpoch = values.get(RECOVERY_EPOCH_KEY);
        return new CommitMetadata(
                values.get(CLUSTER_KEY),
                values.get(TOPIC_KEY),
                values.get(KAFKA_CLUSTER_KEY),
                decodeValue(values.get(TAG_PREFIX_KEY)),
                offsets,
                decodeValue(values.get(GROUP_KEY)),
                Long.parseLong(values.getOrDefault(CURSOR_KEY, "0")),
                Long.parseLong(values.getOrDefault(ACKNOWLEDGED_KEY, "0")),
                recoveryEpoch == null
                        ? null
                        : new RecoveryState(
                                Long.parseLong(recoveryEpoch),
                                Long.parseLong(values.getOrDefault(LOSS_GENERATION_KEY, "0"))));
    }

    /** Returns 0 unless the commit describes the cursor of this group and tag prefix. */
    long getCursorSequence(String expectedGroupId, String expectedTagPrefix) {
        return expectedGroupId.equals(groupId) && expectedTagPrefix.equals(tagPrefix) ? cursorSequence : 0;
    }

    private static @Nullable String decodeValue(@Nullable String value) {
        return value == null ? null : URLDecoder.decode(value, StandardCharsets.UTF_8);
    }

    private static String encodeValue(@Nullable String value) {
        return URLEncoder.encode(Objects.requireNonNull(value), StandardCharsets.UTF_8);
    }

    String formatText() {
        return CLUSTER_KEY + "=" + clusterId + " " + TOPIC_KEY + "=" + topicId + " " + KAFKA_CLUSTER_KEY + "="
                + kafkaClusterId + " " + TAG_PREFIX_KEY + "="
                + encodeValue(tagPrefix) + " " + GROUP_KEY + "=" + encodeValue(groupId) + " " + CURSOR_KEY + "="
                + cursorSequence + " " + ACKNOWLEDGED_KEY + "=" + acknowledgedOffset + " " + RECOVERY_EPOCH_KEY + "="
                + Objects.requireNonNull(recovery).epoch() + " " + LOSS_GENERATION_KEY + "=" + recovery.lossGeneration()
                + " " + REQUESTS_KEY
                + "="
                + String.join(
                        ",", requestLastOffsets.stream().map(String::valueOf).toList());
    }
}
