package io.orthant.cli.kafka;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a committed offset tells the partition's next consumer. An offset that an operator has set has none of the fields.
 *
 * @param clusterId the Orthant cluster that acknowledged the records before the offset
 * @param requestLastOffsets the last record of each request that may have been sent but is not acknowledged
 */
record CommitMetadata(@Nullable String clusterId, @Nullable String topicId, List<Long> requestLastOffsets) {
    private static final String CLUSTER_KEY = "orthant-cluster";
    private static final String TOPIC_KEY = "topic";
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
        return new CommitMetadata(values.get(CLUSTER_KEY), values.get(TOPIC_KEY), offsets);
    }

    String formatText() {
        return CLUSTER_KEY + "=" + clusterId + " " + TOPIC_KEY + "=" + topicId + " " + REQUESTS_KEY + "="
                + String.join(
                        ",", requestLastOffsets.stream().map(String::valueOf).toList());
    }
}
