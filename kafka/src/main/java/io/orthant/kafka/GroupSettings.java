package io.orthant.kafka;

import java.util.List;
import java.util.Properties;

/**
 * Identifies a consumer group and its topics.
 *
 * @param clientProperties further settings of the Kafka clients
 */
public record GroupSettings(
        String bootstrapServers, List<String> topics, String groupId, Properties clientProperties) {}
