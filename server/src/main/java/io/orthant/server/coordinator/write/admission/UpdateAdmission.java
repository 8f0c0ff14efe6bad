package io.orthant.server.coordinator.write.admission;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.server.coordinator.write.dispatch.PeerMonitor;
import io.orthant.server.coordinator.write.dispatch.Permit;
import io.orthant.server.coordinator.write.dispatch.RelaySelector;
import io.orthant.server.coordinator.write.dispatch.WriteDispatcher;
import io.orthant.server.coordinator.write.protocol.WriteBudget;
import io.orthant.server.coordinator.write.protocol.WriteMessages.Completion;
import io.orthant.server.coordinator.write.protocol.WriteMessages.Grant;
import io.orthant.server.coordinator.write.protocol.WriteMessages.PermitProgress;
import io.orthant.server.coordinator.write.protocol.WriteMessages.PermitRelease;
import io.orthant.server.coordinator.write.protocol.WriteMessages.PermitReply;
import io.orthant.server.coordinator.write.protocol.WriteMessages.PermitRequest;
import io.orthant.server.placement.cluster.ClusterView;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.EventLoop;
import io.orthant.server.runtime.MemoryUse;
import io.orthant.server.runtime.Workers;
import io.orthant.server.transport.Transport;
import io.orthant.server.transport.Transport.Lane;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the {@link AdmissionQueue} of an update. Normally that is the entry node's own. But each of 1,000 entry nodes sees one
 * request in seconds, which tells it nothing about the load. So in a cluster with relays, many entry nodes share
 * the queue of an <em>arbiter</em>. It holds no state that an outcome depends on: while it is silent, each entry node
 * uses its own queue. Only the event loop may call it.
 */
public final class UpdateAdmission {
    /** So few requests that even cold nodes queue them only briefly. */
    private static final int MIN_SHARED_WINDOW_COUNT = 4;

    /** The sum of the minimum windows of all entry nodes, of which each has 2 to 8. */
    private static final int MIN_TOTAL_WINDOW_COUNT = 24;

    /** The arbiter is otherwise idle, and an entry node that gives up on it admits without knowing the load. */
    private static final long ARBITER_SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** How long the arbiter's queue counts as full after its reply: a fraction of the time for which it holds requests. */
    private static final long ARBITER_FULL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** Parsing can be the bottleneck too. Its queue has the same overloaded state as an {@link AdmissionQueue}. */
    private static final long OVERLOADED_PARSING_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Keeps the late updates of an entry node that has failed from blocking their ranges for the whole of a long timeout. */
    private static final long MAX_SHARED_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    private record SharedTicket(String nodeId, AdmissionQueue.Ticket ticket) {}

    private final Environment environment;
    private final EventLoop loop;
    private final Transport transport;
    private final ClusterView view;
    private final PeerMonitor peers;
    private final RelaySelector relays;
    private final AdmissionQueue localQueue;
    private final AdmissionQueue sharedQueue;
    private final RecentLatency streamLatency = new RecentLatency();

    /** As an entry node. */
    private final Map<Long, RemotePermit> unansweredPermits = new HashMap<>();

    /** As the arbiter, oldest first. */
    private final LinkedHashMap<Long, SharedTicket> sharedTickets = new LinkedHashMap<>();

    private volatile long arbiterFullEndNanos;
    private volatile long parsingOverloadEndNanos;

    public UpdateAdmission(
            Environment environment, Transport transport, ClusterView view, PeerMonitor peers, RelaySelector relays) {
        this.environment = environment;
        this.transport = transport;
        this.view = view;
        this.peers = peers;
        this.relays = relays;
        loop = environment.loop();
        arbiterFullEndNanos = loop.getNanoTime();
        parsingOverloadEndNanos = arbiterFullEndNanos;
        localQueue = new AdmissionQueue(
                loop,
                () -> Math.clamp(
                        MIN_TOTAL_WINDOW_COUNT / Math.max(1, view.getNodes().size()), 2, 8),
                () -> environment.getPool(MemoryUse.WRITES).getLimitBytes() / 2);
        sharedQueue = new AdmissionQueue(loop, () -> MIN_SHARED_WINDOW_COUNT, () -> Long.MAX_VALUE);
    }

    public void start() {
        transport.register(PermitRequest.class, this::handleRequest);
        transport.register(PermitProgress.class, (_, progress) -> {
            SharedTicket shared = sharedTickets.get(progress.permitId());
            if (shared != null) {
                shared.ticket.reportLateIntervals(progress.intervals());
            }
        });
        transport.register(PermitRelease.class, (_, release) -> {
            SharedTicket shared = sharedTickets.remove(release.permitId());
            if (shared != null) {
                shared.ticket.release(release.completion());
            }
        });
        transport.addDisconnectListener(nodeId -> sharedTickets.values().stream()
                .filter(shared -> shared.nodeId.equals(nodeId))
                .forEach(shared -> shared.ticket.release(Completion.OTHER)));
        transport.register(PermitReply.class, (nodeId, reply) -> {
            peers.recordMessage(nodeId);
            arbiterFullEndNanos = loop.getNanoTime() + (reply.isFull() ? ARBITER_FULL_NANOS : 0);
            RemotePermit permit = unansweredPermits.remove(reply.permitId());
            if (permit != null) {
                permit.grant = reply.grant() == null ? permit.grant : reply.grant();
                permit.request.callback.accept(reply.grant() == null ? null : permit);
            }
        });
    }

    /** Returns whether to refuse an update that has waited {@code waitedNanos} to be parsed. Any thread may call it. */
    public boolean refusesUnparsed(long waitedNanos) {
        long now = loop.getNanoTime();
        long maxWaitNanos =
                now - parsingOverloadEndNanos < 0 ? OVERLOADED_PARSING_WAIT_NANOS : AdmissionQueue.MAX_WAIT_NANOS;
        boolean isRefused = waitedNanos > maxWaitNanos || localQueue.isFull() || now - arbiterFullEndNanos < 0;
        if (isRefused) {
            parsingOverloadEndNanos = now + AdmissionQueue.OVERLOAD_NANOS;
        }
        return isRefused;
    }

    /** Calls {@code callback} once, with null for a refusal. The holder of a permit releases it. */
    public void acquirePermit(UpdateBatch batch, long cost, long deadlineNanos, Consumer<@Nullable Permit> callback) {
        Request request = new Request(batch, cost, deadlineNanos, callback);
        if (batch.getBytes().length > WriteBudget.BULK_BYTES) {
            long[] firstIds = WriteDispatcher.listFirstIds(view, IdInterval.ALL);
            environment.workers().execute(Workers.Priority.WRITE, () -> {
                request.measureFootprint(firstIds);
                loop.execute(request::submitLocally);
            });
            return;
        }
        String arbiterNodeId = relays.hasRelays()
                ? relays.findArbiter(
                        environment.nodeId(), request.getFootprint().rangeCount())
                : null;
        if (arbiterNodeId == null) {
            request.submitLocally();
        } else if (peers.isSilent(arbiterNodeId, ARBITER_SILENCE_NANOS)) {
            peers.pingNode(arbiterNodeId, 0);
            request.submitLocally();
        } else {
            new RemotePermit(arbiterNodeId, request).sendRequest();
        }
    }

    /** Returns the permit for a batch of an import or a Kafka consumer. They wait for their batches, and so need no admission. */
    public Permit createStreamPermit() {
        long startNanos = loop.getNanoTime();
        return Permit.createUntracked(streamLatency.getNanos(), completion -> {
            if (completion == Completion.SUCCESS) {
                streamLatency.recordSuccess(loop.getNanoTime() - startNanos);
            }
        });
    }

    private void handleRequest(String nodeId, PermitRequest request) {
        while (!sharedTickets.isEmpty()
                && sharedTickets.firstEntry().getValue().ticket.hasEnded()) {
            sharedTickets.pollFirstEntry();
        }
        if (!sharedTickets.containsKey(request.permitId())) {
            AdmissionQueue.Ticket ticket = sharedQueue.submitRequest(
                    request::intervals,
                    request.cost(),
                    Math.min(request.timeoutNanos(), MAX_SHARED_TIMEOUT_NANOS),
                    permit -> transport.send(
                            nodeId,
                            Lane.INTERACTIVE,
                            new PermitReply(
                                    request.permitId(),
                                    permit == null ? null : permit.getGrant(),
                                    sharedQueue.isFull())));
            sharedTickets.put(request.permitId(), new SharedTicket(nodeId, ticket));
        }
    }

    /** The ranges that a batch affects. Adjacent ones share an interval. */
    private record Footprint(List<IdInterval> intervals, int rangeCount) {}

    private final class Request {
        private final UpdateBatch batch;
        private final long cost;
        private final long deadlineNanos;
        private final Consumer<@Nullable Permit> callback;
        private @Nullable Footprint footprint;

        Request(UpdateBatch batch, long cost, long deadlineNanos, Consumer<@Nullable Permit> callback) {
            this.batch = batch;
            this.cost = cost;
            this.deadlineNanos = deadlineNanos;
            this.callback = callback;
        }

        void submitLocally() {
            var _ = localQueue.submitRequest(
                    () -> getFootprint().intervals(), cost, deadlineNanos - loop.getNanoTime(), callback);
        }

        Footprint getFootprint() {
            return footprint != null ? footprint : measureFootprint(WriteDispatcher.listFirstIds(view, IdInterval.ALL));
        }

        Footprint measureFootprint(long[] firstIds) {
            long[] byteCounts = batch.measureParts(firstIds);
            List<IdInterval> intervals = new ArrayList<>();
            for (int index = 0; index < firstIds.length; index++) {
                if (byteCounts[index] > 0) {
                    intervals.add(IdInterval.ofHalfOpen(
                            firstIds[index], index + 1 < firstIds.length ? firstIds[index + 1] : null));
                }
            }
            footprint = new Footprint(Permit.joinIntervals(intervals), intervals.size());
            return footprint;
        }
    }

    private final class RemotePermit implements Permit {
        private final long permitId = environment.random().nextLong();
        private final long sentNanos = loop.getNanoTime();
        private final String nodeId;
        private final Request request;
        private Grant grant = new Grant(0, 0);

        RemotePermit(String nodeId, Request request) {
            this.nodeId = nodeId;
            this.request = request;
        }

        @Override
        public Grant getGrant() {
            return grant;
        }

        @Override
        public void reportLateIntervals(List<IdInterval> intervals) {
            sendMessage(new PermitProgress(permitId, intervals));
        }

        @Override
        public void release(Completion completion) {
            sendMessage(new PermitRelease(permitId, completion));
        }

        void sendRequest() {
            unansweredPermits.put(permitId, this);
            sendMessage(new PermitRequest(
                    permitId, request.getFootprint().intervals(), request.cost, request.deadlineNanos - sentNanos));
            loop.schedule(2 * PeerMonitor.CHECK_PERIOD_NANOS, this::checkArbiter);
        }

        private void sendMessage(Record message) {
            if (!transport.send(nodeId, Lane.INTERACTIVE, message, request.deadlineNanos)) {
                peers.recordDisconnect(nodeId);
            }
        }

        private void checkArbiter() {
            if (!unansweredPermits.containsKey(permitId)) {
                return;
            }
            long ageNanos = loop.getNanoTime() - sentNanos;
            boolean isSilent = peers.isSilent(nodeId, ARBITER_SILENCE_NANOS);
            if (isSilent
                    || ageNanos
                            > AdmissionQueue.getMaxWaitNanos(
                                    Math.min(request.deadlineNanos - sentNanos, MAX_SHARED_TIMEOUT_NANOS))) {
                unansweredPermits.remove(permitId);
                release(Completion.OTHER);
                if (isSilent) {
                    request.submitLocally();
                } else {
                    request.callback.accept(null);
                }
            } else {
                // As rarely as for an old request, since all entry nodes wait for the arbiter during an election.
                peers.pingNode(nodeId, Long.MAX_VALUE);
                loop.schedule(PeerMonitor.CHECK_PERIOD_NANOS, this::checkArbiter);
            }
        }
    }
}
