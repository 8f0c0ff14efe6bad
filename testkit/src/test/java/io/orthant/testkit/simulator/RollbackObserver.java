package io.orthant.testkit.simulator;

import io.orthant.server.replica.ReplicaMessages.RaftFrame;
import io.orthant.server.simulated.Simulation;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a rollback with a reboot is the one that docs/guarantees.md calls undetectable. It looks at the time and at the
 * messages, never at the node's reaction, so a node that ignores evidence or reports too late is not exempt.
 */
final class RollbackObserver {
    /** The promised time within which a reachable witness stores a position. */
    private static final long WITNESS_NANOS = TimeUnit.SECONDS.toNanos(3);

    private final Simulation simulation;
    private final SimulatedNode node;
    private final long snapshotPosition;
    private long faultEndNanos;
    private boolean mayBeUndetectable;

    /** Must be created together with the snapshot of the disk. */
    RollbackObserver(Simulation simulation, SimulatedNode node) {
        this.simulation = simulation;
        this.node = node;
        snapshotPosition = node.getMachine().loadValue();
    }

    void markEndOfFaults() {
        faultEndNanos = simulation.getNanoTime();
    }

    /** Must directly precede the reboot. */
    void observeEvidence(@Nullable String unreachableNodeId) {
        long lostPosition = node.getMachine().loadValue();
        mayBeUndetectable = lostPosition > snapshotPosition && simulation.getNanoTime() - faultEndNanos < WITNESS_NANOS;
        // The network's observer belongs to the caller of the run.
        simulation.getNetwork().setRewriter((senderNodeId, receiverNodeId, message) -> {
            if (message instanceof RaftFrame frame
                    && receiverNodeId.equals(node.getNodeId())
                    && !senderNodeId.equals(unreachableNodeId)
                    && frame.seenPosition() > snapshotPosition
                    && frame.seenPosition() <= lostPosition) {
                mayBeUndetectable = false;
            }
            return message;
        });
    }

    /** Ends the observation; the node must have started. */
    boolean isUndetectable() {
        simulation.getNetwork().setRewriter(null);
        return mayBeUndetectable;
    }
}
