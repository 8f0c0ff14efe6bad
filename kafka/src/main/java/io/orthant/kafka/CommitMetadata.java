package io.orthant.kafka;

import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.jspecify.annotations.Nullable;

/** The fields in the metadata of a committed offset. An offset that an operator has set has none. */
record CommitMetadata(Map<String, String> values) {
    static final String TOPIC_KEY = "topic";
    static final String KAFKA_CLUSTER_KEY = "kafka-cluster";

    /** A hash of the options and the time zone by which a running consumer turns records into updates. */
    static final String MAPPING_KEY = "mapping";

    private static final String NAMESPACE_KEY = "namespace";

    /** Marks the commit of an orderly exit, after which no range has applied a record. */
    private static final String FINAL_KEY = "final";

    static CommitMetadata of(@Nullable OffsetAndMetadata commit) {
        Map<String, String> values = new HashMap<>();
        for (String field : (commit == null ? "" : commit.metadata()).split(" ", -1)) {
            String[] parts = field.split("=", 2);
            if (parts.length == 2) {
                values.put(parts[0], parts[1]);
            }
        }
        return new CommitMetadata(values);
    }

    /**
     * Returns what a commit says of its author.
     *
     * @param namespace null if it is unknown
     */
    static String formatText(TopicBinding topics, String topic, @Nullable String namespace) {
        return TOPIC_KEY + "=" + topics.getTopicId(topic) + " " + KAFKA_CLUSTER_KEY + "=" + topics.getKafkaClusterId()
                + (namespace == null ? "" : " " + NAMESPACE_KEY + "=" + namespace);
    }

    /** Returns the field that a consumer appends: that it has exited in order, or else with which mapping it runs. */
    static String formatState(boolean isFinal, String mappingHash) {
        return " " + (isFinal ? FINAL_KEY + "=true" : MAPPING_KEY + "=" + mappingHash);
    }

    /** Returns whether the commit is known to follow other streams than those of {@code namespace}. */
    boolean isFromOtherNamespace(@Nullable String namespace) {
        return namespace != null && differsFrom(NAMESPACE_KEY, namespace);
    }

    boolean isFinal() {
        return values.containsKey(FINAL_KEY);
    }

    @Nullable
    String findValue(String key) {
        String value = values.get(key);
        return value == null ? null : URLDecoder.decode(value, StandardCharsets.UTF_8);
    }

    /** Returns whether the field exists and has another value. */
    boolean differsFrom(String key, String expectedValue) {
        return values.containsKey(key) && !expectedValue.equals(findValue(key));
    }
}
