package io.orthant.kafka;

import io.orthant.client.api.StreamChange;
import io.orthant.client.api.StreamPosition;
import java.util.List;
import org.apache.kafka.common.KafkaException;

/**
 * Topics have a cleanup policy that deletes records between others. Their gaps look like transaction markers once the policy is set
 * back, so the consumer records the topics in the cluster before it exits.
 */
final class CompactionException extends KafkaException {
    /** Takes the place of a partition's index in the name of the stream that holds that record. */
    static final String STREAM_NAME = "compacted";

    private static final long serialVersionUID = 1;

    private final transient List<String> topicIds;

    CompactionException(String message, List<String> topicIds) {
        super(message);
        this.topicIds = topicIds;
    }

    static String getStream(String groupId, String topicId) {
        return KafkaGroup.formatStreamPrefix(groupId) + topicId + "/" + STREAM_NAME;
    }

    /** Blocks until all ranges have the record. */
    void recordTopics(String groupId, StreamSender sender) {
        List<StreamChange> seeks = topicIds.stream()
                .map(topicId -> StreamChange.ofSeek(getStream(groupId, topicId), new StreamPosition(1, 0, "")))
                .toList();
        new RetriedCall<>("Recording the compaction in all ranges again", () -> sender.changeStreams(seeks))
                .awaitResult();
    }
}
