package io.orthant.server.replica;

import io.orthant.raft.Configuration;
import io.orthant.raft.Leader;
import io.orthant.raft.Member;
import io.orthant.server.replica.ReplicaMessages.LimitReport;
import io.orthant.server.runtime.Environment;
import io.orthant.server.transport.Transport;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/**
 * Tells the other members of a node's ranges which of its limits it is near, and keeps their reports. A leader then refuses
 * what one of them has no space for; a follower cannot, since every later entry of the range waits for the one that it drops.
 */
final class LimitExchange {
    private static final LimitReport UNLIMITED =
            new LimitReport(false, 0, Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE);

    private static final int REPORT_TICKS = Replica.TICKS_PER_SECOND / 2;

    /** Ends a report whose revocation was lost, or whose sender has restarted. */
    private static final int EXPIRY_TICKS = 6 * REPORT_TICKS;

    private record ReceivedReport(LimitReport report, long tick) {}

    private final MemoryBudget memory;
    private final Map<String, ReceivedReport> reportsByNodeId = new HashMap<>();
    private LimitReport sentReport = UNLIMITED;
    private long tickCount;

    LimitExchange(MemoryBudget memory) {
        this.memory = memory;
    }

    void handleReport(String nodeId, LimitReport report) {
        reportsByNodeId.put(nodeId, new ReceivedReport(report, tickCount));
    }

    void tick(Environment environment, Transport transport, Collection<Replica> replicas) {
        tickCount++;
        reportsByNodeId.values().removeIf(received -> tickCount - received.tick() > EXPIRY_TICKS);
        LimitReport own = createOwnReport();
        boolean isNearLimit = own.isDiskLow()
                || own.producerUsagePercent() >= ProducerBudget.NEW_PRODUCER_PERCENT
                || memory.getTagBudget().isHalfFull();
        LimitReport report = isNearLimit ? own : UNLIMITED;
        if (!report.equals(sentReport) || (isNearLimit && tickCount % REPORT_TICKS == 0)) {
            sentReport = report;
            replicas.stream()
                    .flatMap(replica -> replica.getRaft().getLog().getLatestConfiguration().members().stream())
                    .map(Member::nodeId)
                    .filter(nodeId -> !nodeId.equals(environment.nodeId()))
                    .distinct()
                    .forEach(nodeId -> transport.send(nodeId, Transport.Lane.INTERACTIVE, report));
        }
    }

    /** Returns the strictest of the limits of this node and of the live members of {@code configuration}. */
    LimitReport combineReports(Configuration configuration, Leader leader) {
        LimitReport combined = createOwnReport();
        for (Member member : configuration.members()) {
            ReceivedReport received = reportsByNodeId.get(member.nodeId());
            if (received != null && leader.isLive(member.replicaId())) {
                LimitReport report = received.report();
                combined = new LimitReport(
                        combined.isDiskLow() || report.isDiskLow(),
                        Math.max(combined.producerUsagePercent(), report.producerUsagePercent()),
                        Math.min(combined.freeTagBytes(), report.freeTagBytes()),
                        Math.min(combined.freeTagReferenceBytes(), report.freeTagReferenceBytes()),
                        Math.min(combined.freeTagRecoveryBytes(), report.freeTagRecoveryBytes()));
            }
        }
        return combined;
    }

    private LimitReport createOwnReport() {
        return new LimitReport(
                memory.isDiskLow(),
                memory.getProducerBudget().getUsagePercent(),
                memory.getTagBudget().getFreeBytes(),
                memory.getTagBudget().getFreeReferenceBytes(),
                memory.getTagBudget().getFreeRecoveryBytes());
    }
}
