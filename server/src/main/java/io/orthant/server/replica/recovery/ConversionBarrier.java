package io.orthant.server.replica.recovery;

import io.orthant.raft.Configuration;
import io.orthant.raft.Member;
import io.orthant.server.replica.protocol.ReplicaMessages.ConversionReport;
import io.orthant.server.replica.range.RangeDescriptor;
import io.orthant.server.replica.store.StoredNode;
import io.orthant.server.runtime.Environment;
import io.orthant.server.transport.Transport;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delays the first log write on a data directory of release 0.1.0, after which that release refuses the directory, until all
 * members of every range have converted their segment files. So one of the two versions can always serve all ranges.
 *
 * <p>A majority is not enough: a converted disk has a new incarnation, so each range waits for all of its replicas.
 *
 * <p>A node without replicas, such as a new learner, passes only after another node. Afterwards it cannot answer for itself, because
 * a node that has lost its disk looks the same.
 */
public final class ConversionBarrier {
    private static final Logger LOGGER = LoggerFactory.getLogger(ConversionBarrier.class);

    private static final long REPORT_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final int REPORTS_PER_WARNING = 60;

    private final Environment environment;
    private final Transport transport;
    private final Supplier<List<RangeDescriptor>> routedRanges;
    private final BooleanSupplier hasOpenReplicas;
    private final Set<String> preparedNodeIds = new TreeSet<>();
    private List<Configuration> storedConfigurations = List.of();
    private @Nullable Runnable pendingCallback;
    private boolean hasIntactReplica;
    private int reportCount;

    public ConversionBarrier(
            Environment environment,
            Transport transport,
            Supplier<List<RangeDescriptor>> routedRanges,
            BooleanSupplier hasOpenReplicas) {
        this.environment = environment;
        this.transport = transport;
        this.routedRanges = routedRanges;
        this.hasOpenReplicas = hasOpenReplicas;
    }

    /** Runs {@code callback} once the log of {@code stored}, whose files are converted, may be rewritten. */
    void awaitMembers(StoredNode stored, Runnable callback) {
        storedConfigurations = stored.replicas().stream()
                .map(replica -> replica.log.getLatestConfiguration())
                .toList();
        hasIntactReplica = stored.replicas().stream().anyMatch(replica -> replica.state != null);
        preparedNodeIds.add(environment.nodeId());
        pendingCallback = callback;
        pollMembers();
    }

    public void handleReport(String nodeId, ConversionReport report) {
        if (pendingCallback != null && report.isCommitted()) {
            releaseBarrier();
        } else if (pendingCallback != null) {
            preparedNodeIds.add(nodeId);
        } else if (!report.isCommitted() && hasOpenReplicas.getAsBoolean()) {
            transport.send(nodeId, Transport.Lane.INTERACTIVE, new ConversionReport(true));
        }
    }

    private void pollMembers() {
        if (pendingCallback == null) {
            return;
        }
        List<Configuration> configurations = new ArrayList<>(storedConfigurations);
        routedRanges.get().forEach(descriptor -> configurations.add(descriptor.configuration()));
        Set<String> peerNodeIds = new TreeSet<>();
        for (Configuration configuration : configurations) {
            configuration.members().stream().map(Member::nodeId).forEach(peerNodeIds::add);
        }
        Set<String> missingNodeIds = new TreeSet<>(peerNodeIds);
        missingNodeIds.removeAll(preparedNodeIds);
        peerNodeIds.remove(environment.nodeId());
        if (missingNodeIds.isEmpty() && (hasIntactReplica || peerNodeIds.isEmpty())) {
            releaseBarrier();
            return;
        }
        // A node may wait for this one although this one's routes lack it.
        preparedNodeIds.stream()
                .filter(nodeId -> !nodeId.equals(environment.nodeId()))
                .forEach(peerNodeIds::add);
        peerNodeIds.forEach(nodeId -> transport.send(nodeId, Transport.Lane.INTERACTIVE, new ConversionReport(false)));
        if (!missingNodeIds.isEmpty() && reportCount++ % REPORTS_PER_WARNING == 0) {
            LOGGER.warn(
                    "The upgrade from release 0.1.0 waits for nodes {}, which hold replicas. Start them, or"
                            + " stop all nodes and start release 0.1.0 again. If they are lost, remove them with that release",
                    missingNodeIds);
        }
        environment.loop().schedule(REPORT_PERIOD_NANOS, this::pollMembers);
    }

    /** Also for a recovery, whose operator has given up the missing nodes. */
    void releaseBarrier() {
        Runnable callback = pendingCallback;
        pendingCallback = null;
        if (callback != null) {
            callback.run();
        }
    }
}
