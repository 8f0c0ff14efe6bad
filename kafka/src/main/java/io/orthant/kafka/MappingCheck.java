package io.orthant.kafka;

import io.orthant.client.api.Json;
import io.orthant.client.api.TableColumns;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;

/** Keeps a process from joining a running group that turns equal records into other updates. The commits name each mapping. */
final class MappingCheck {
    private MappingCheck() {}

    /** {@code columns} must hold the time zone if they need one. */
    static String computeHash(TableColumns columns) {
        return UUID.nameUUIDFromBytes(
                        Json.MAPPER.valueToTree(columns).toString().getBytes(StandardCharsets.UTF_8))
                .toString();
    }

    static void requireSameMapping(KafkaGroup group, List<String> topics, String mappingHash) {
        if (!group.hasMembers()) {
            return;
        }
        List<TopicPartition> partitions = topics.stream()
                .flatMap(topic -> TopicBinding.listPartitions(topic, group.topics.getPartitionCount(topic)).stream())
                .toList();
        if (group.fetchCommits(partitions).values().stream()
                .anyMatch(commit -> CommitMetadata.of(commit).differsFrom(CommitMetadata.MAPPING_KEY, mappingHash))) {
            throw new KafkaException(
                    "the running processes of group " + group.groupId + " have other options for their columns, or"
                            + " have read another time zone, so equal records would give different tags; use the same options, or stop them"
                            + " first. A killed one stays a member for its session.timeout.ms, 45 s by default");
        }
    }
}
