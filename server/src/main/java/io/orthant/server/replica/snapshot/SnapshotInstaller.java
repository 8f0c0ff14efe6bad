package io.orthant.server.replica.snapshot;

import io.orthant.bitmap.segment.SegmentFile;
import io.orthant.bitmap.segment.SegmentSource;
import io.orthant.raft.RaftNode;
import io.orthant.server.replica.group.Replica;
import io.orthant.server.replica.group.ReplicaRegistry;
import io.orthant.server.replica.protocol.ReplicaMessages.CommittedHistory;
import io.orthant.server.replica.protocol.ReplicaMessages.SnapshotOffer;
import io.orthant.server.replica.range.RangeDescriptor;
import io.orthant.server.replica.range.RangeImage;
import io.orthant.server.replica.state.RangeState;
import io.orthant.server.replica.store.NodeStore;
import java.util.List;
import java.util.function.Consumer;

/** Decides whether a node needs a snapshot, and creates or replaces a replica with one that has been received. */
final class SnapshotInstaller {
    private final ReplicaRegistry host;

    SnapshotInstaller(ReplicaRegistry host) {
        this.host = host;
    }

    /**
     * Returns whether {@code offer} is addressed to this node and brings it forward. A right half waits until its local parent
     * has split. A parent does not wait, since its split may need this node to commit; see {@code ReplicaReporter#hasStaleBounds}.
     */
    boolean needsSnapshot(SnapshotOffer offer) {
        if (host.isFrozen()) {
            return false;
        }
        RangeImage image = offer.image();
        RangeDescriptor descriptor = image.descriptor();
        host.removeIfObsolete(image);
        Replica replica = host.findReplica(descriptor.getRangeId());
        if (host.getStore().isRemoved(descriptor.getRangeId(), offer.recipientId())
                || host.getStore().isPreserved(descriptor.getRangeId())) {
            return false;
        }
        if ((replica == null || replica.isPreSplit()) && hasUnsplitParent(descriptor)) {
            return false;
        }
        if (replica == null) {
            return true;
        }
        replica.scheduleFlush();
        return replica.getRaft().getReplicaId() == offer.recipientId()
                && replica.getPersistence().isDurable()
                && !replica.hasUnfinishedSplit()
                && !checkForDivergence(replica, offer)
                && replica.getRaft().offerSnapshot(offer.senderTerm(), image.index(), image.term())
                && PreSplitRetainer.retainRightHalf(host, replica, descriptor, CommittedHistory.ofImage(image));
    }

    private boolean hasUnsplitParent(RangeDescriptor descriptor) {
        return host.getReplicas().stream()
                .anyMatch(other -> other.getRangeId() < descriptor.getRangeId()
                        && !other.isPreSplit()
                        && other.getDescriptor().interval().overlaps(descriptor.interval()));
    }

    /** Returns whether the snapshot would overwrite committed entries that it lacks. That stops the range, unless the offer is stale. */
    private static boolean checkForDivergence(Replica replica, SnapshotOffer offer) {
        RangeImage image = offer.image();
        RaftNode raft = replica.getRaft();
        boolean isConflicting = image.index() > raft.getCommitIndex()
                && RemovalChecker.lacksCommittedEntries(CommittedHistory.ofImage(image), replica);
        if (isConflicting && offer.senderTerm() >= raft.getTerm() && !replica.isLeader() && !raft.hasDiverged()) {
            raft.handleDivergence();
        }
        return isConflicting;
    }

    /**
     * Returns the store ID of a replica that a snapshot creates. Unless it replaces a damaged one, this node has promised nothing in
     * that range. After a missed split it continues the store of the pre-split replica around it, as a right half does, and so counts at once.
     */
    private long chooseStoreId(RangeDescriptor descriptor, int replicaId) {
        NodeStore store = host.getStore();
        if (store.mayHaveBeenDamaged(descriptor.getRangeId(), replicaId)) {
            return store.getDiskIdentity().drawId();
        }
        return host.getReplicas().stream()
                .filter(other -> other.isPreSplit()
                        && other.getDescriptor().interval().overlaps(descriptor.interval())
                        && other.getRangeId() < descriptor.getRangeId())
                .map(ancestor -> ancestor.getRaft().getIdentity())
                .reduce(store.getIdentity(), (_, nearer) -> nearer)
                .storeId();
    }

    /** Tells {@code callback} whether the files of {@code state} are in use now. */
    void installSnapshot(SnapshotOffer offer, RangeState state, Consumer<Boolean> callback) {
        RangeDescriptor descriptor = offer.image().descriptor();
        List<SegmentFile> files = SegmentSource.listFiles(state.getStore());
        RangeImage image = offer.image().withFiles(files);
        Replica existing = host.findReplica(descriptor.getRangeId());
        if (existing == null) {
            boolean isNeeded = needsSnapshot(offer);
            if (isNeeded) {
                long storeId = chooseStoreId(descriptor, offer.recipientId());
                host.createReplica(offer.recipientId(), state, offer.senderTerm(), storeId)
                        .getPersistence()
                        .writeImage(image, files);
            }
            callback.accept(isNeeded);
            return;
        }
        existing.getApplier().runExclusively(_ -> {
            boolean isNeeded = needsSnapshot(offer) && !existing.isClosed();
            if (isNeeded) {
                existing.getRaft().restoreSnapshot(image.index(), image.term(), descriptor.configuration());
                existing.getApplier().replaceState(state);
                existing.getPersistence().writeImage(image, files);
            }
            callback.accept(isNeeded);
        });
    }
}
