package io.orthant.server.placement.cluster;

import io.orthant.bitmap.IdInterval;
import io.orthant.client.api.IdType;
import org.jspecify.annotations.Nullable;

/** An operation of {@link ClusterAdmin} that the controller carries out. */
public sealed interface AdminCommand {
    record FinishFounding(int expectedNodeCount, IdType idType) implements AdminCommand {}

    record Split(long atId) implements AdminCommand {}

    record Move(long rangeId, String fromNodeId, String toNodeId) implements AdminCommand {}

    record Drain(String nodeId, boolean removesNode) implements AdminCommand {}

    record Resume(String nodeId) implements AdminCommand {}

    /** Changes nothing unless {@code key} has {@code expectedValue}. Either way, the reply has the current metadata. */
    record CompareAndSetMetadata(
            String key,
            @Nullable String expectedValue,
            @Nullable String value) implements AdminCommand {}

    record PrepareImport(IdInterval interval, long byteCount, int tagCount) implements AdminCommand {}
}
