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
 */
record CommitMetadata(
        @Nullable String clusterId,
        @Nullable String topicId,
        @Nullable String kafkaClusterId,
        @Nullable String tagPrefix,
        List<Long> requestLastOffsets) {
    private static final String CLUSTER_KEY = "orthant-cluster";
    private static final String TOPIC_KEY = "topic";
    private static final String KAFKA_CLUSTER_KEY = "kafka-cluster";
    private static final String TAG_PREFIX_KEY = "tag-prefix";
    private static final String REQUESTS_KEY = "requests";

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
        String tagPrefix = values.get(TAG_PREFIX_KEY);
        return new CommitMetadata(
                values.get(CLUSTER_KEY),
                values.get(TOPIC_KEY),
                values.get(KAFKA_CLUSTER_KEY),
                tagPrefix == null ? null : URLDecoder.decode(tagPrefix, StandardCharsets.UTF_8),
                offsets);
    }

    String formatText() {
        return CLUSTER_KEY + "=" + clusterId + " " + TOPIC_KEY + "=" + topicId + " " + KAFKA_CLUSTER_KEY + "="
                + kafkaClusterId + " " + TAG_PREFIX_KEY + "="
                + URLEncoder.encode(Objects.requireNonNull(tagPrefix), StandardCharsets.UTF_8) + " " + REQUESTS_KEY
                + "="
                + String.join(
                        ",", requestLastOffsets.stream().map(String::valueOf).toList());
    }
}
