package io.orthant.server.http.endpoint;

import io.orthant.client.api.RecoveryResponse;
import io.orthant.raft.Member;
import io.orthant.server.http.exchange.Endpoint;
import io.orthant.server.http.parameter.Fields;
import io.orthant.server.placement.cluster.NodeInfo;
import io.orthant.server.recovery.RecoveryCoordinator;
import io.orthant.server.recovery.RecoveryOptions;
import io.orthant.server.recovery.RecoveryPlan;
import io.orthant.server.replica.range.RangeDescriptor;
import io.orthant.server.replica.recovery.RangePlan;
import java.util.List;
import java.util.Set;

/** The recovery from the loss of a majority. It needs no range, and no readiness of this node. */
public final class RecoveryEndpoints {
    private RecoveryEndpoints() {}

    public static List<Endpoint> listEndpoints(RecoveryCoordinator recovery) {
        return List.of(ClusterEndpoints.createCommand(
                "recover",
                (parameters, timeout) -> {
                    RecoveryOptions options = new RecoveryOptions(
                            Set.copyOf(parameters.getOrDefault(Fields.EXCLUDE, List.of())),
                            Set.copyOf(parameters.getOrDefault(Fields.ALLOW_EMPTY_RANGES, List.of())),
                            parameters.getOrDefault(Fields.CONFIRM, false),
                            timeout);
                    return recovery.recover(options).thenApply(plan -> toResponse(plan, options.isConfirmed()));
                },
                Fields.EXCLUDE,
                Fields.ALLOW_EMPTY_RANGES,
                Fields.CONFIRM));
    }

    private static RecoveryResponse toResponse(RecoveryPlan plan, boolean isCommitted) {
        return new RecoveryResponse(
                isCommitted ? Long.toHexString(plan.clusterId()) : null,
                plan.participants().stream().map(NodeInfo::nodeId).toList(),
                plan.ranges().stream()
                        .filter(range -> range.descriptor().getRangeId() != RangeDescriptor.SYSTEM_RANGE_ID)
                        .map(RecoveryEndpoints::toRange)
                        .toList(),
                plan.incompleteTags());
    }

    private static RecoveryResponse.Range toRange(RangePlan range) {
        RangeDescriptor descriptor = range.descriptor();
        return new RecoveryResponse.Range(
                Long.toString(descriptor.getRangeId()),
                descriptor.interval().firstId(),
                descriptor.interval().getToId(),
                range.sourceRangeId() == null ? null : range.getSourceNodeId(),
                descriptor.configuration().members().stream()
                        .map(Member::nodeId)
                        .toList(),
                range.isComplete());
    }
}
