package io.orthant.server.placement.membership;

import io.orthant.server.placement.cluster.PlacementMessages.DuplicateNodeNotice;
import io.orthant.server.placement.cluster.PlacementMessages.MemberRecord;
import io.orthant.server.placement.directory.Directory;
import io.orthant.server.runtime.Environment;
import io.orthant.server.transport.Transport;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Stops the later of two processes that have one node ID in one cluster. A copy of a data directory has every stored ID of the
 * original, so only an answer of the running process tells a copy from a move.
 */
public final class DuplicateGuard {
    /** A machine that is gone never answers. A later answer still stops this process, and peers make their own check. */
    private static final long PROBE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** In a notice from a peer's transport, which knows no boot IDs. */
    private static final long ANY_BOOT_ID = 0;

    private final Environment environment;
    private final Transport transport;
    private final Directory directory;
    private final CompletableFuture<Void> check = new CompletableFuture<>();

    public DuplicateGuard(Environment environment, Transport transport, Directory directory) {
        this.environment = environment;
        this.transport = transport;
        this.directory = directory;
    }

    /** The transport must have the stored cluster ID. */
    public void start(boolean hasJoined, List<String> storedAddresses) {
        transport.register(DuplicateNodeNotice.class, (_, notice) -> {
            if ((notice.bootId() == directory.getBootId() || notice.bootId() == ANY_BOOT_ID)
                    && !notice.conflictingAddress().equals(directory.getSelf().address())
                    && !isOutdated(notice)) {
                stopAsDuplicate(notice.conflictingAddress());
            }
        });
        transport.setDuplicateListener(this::sendNotice);
        if (hasJoined) {
            probeOwnAddresses(storedAddresses);
        } else {
            check.complete(null);
        }
    }

    /** Runs {@code task} once this process may act as its node. */
    void runAfterCheck(Runnable task) {
        if (check.isDone()) {
            task.run();
        } else {
            var _ = check.thenRun(() -> environment.loop().execute(task));
        }
    }

    void stopAsDuplicate(String conflictingAddress) {
        DuplicateMarker.writeMarker(environment.disk(), environment.nodeId());
        environment
                .fatalErrorHandler()
                .accept(new IllegalStateException("node ID " + environment.nodeId()
                        + " is in use by the running node at " + conflictingAddress
                        + "; run only one of the two, and keep both data directories until every range is in sync."
                        + " A new node needs its own --node-id"));
    }

    /** Peers may disagree on which process is the node. The newest member record decides, so that only one of the two exits. */
    private boolean isOutdated(DuplicateNodeNotice notice) {
        return notice.memberVersion() < directory.getAcceptedAddressVersion();
    }

    private void sendNotice(String nodeId, String duplicateAddress, String runningAddress) {
        MemberRecord member = directory.findMember(nodeId);
        // Until a record lists the move away from duplicateAddress, other peers may be stopping the process at
        // runningAddress.
        if (member == null || !member.node().address().equals(duplicateAddress)) {
            transport.sendToAddress(
                    duplicateAddress,
                    new DuplicateNodeNotice(ANY_BOOT_ID, runningAddress, directory.getMemberVersion(nodeId)));
        }
    }

    /** A clone of a machine may advertise the address of its original, so the current address is probed too. */
    private void probeOwnAddresses(List<String> storedAddresses) {
        Set<String> pendingAddresses = new TreeSet<>(storedAddresses);
        pendingAddresses.add(directory.getSelf().address());
        transport.setSuspended(true);
        for (String address : List.copyOf(pendingAddresses)) {
            transport.probeNode(environment.nodeId(), address, runningAddress -> {
                if (runningAddress != null) {
                    stopAsDuplicate(runningAddress);
                } else if (pendingAddresses.remove(address) && pendingAddresses.isEmpty()) {
                    finishCheck();
                }
            });
        }
        if (!check.isDone()) {
            environment.loop().schedule(PROBE_TIMEOUT_NANOS, this::finishCheck);
        }
    }

    private void finishCheck() {
        transport.setSuspended(false);
        check.complete(null);
    }
}
