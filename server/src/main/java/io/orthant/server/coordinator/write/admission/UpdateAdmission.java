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
import java.util.Objects;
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

    /** Reading and parsing can be the bottleneck too. Their queue has the same overloaded state as an {@link AdmissionQueue}. */
    private static final long OVERLOADED_PARSING_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Neither an election nor a slow range delays parsing, so this is shorter than the wait in an {@link AdmissionQueue}. */
    private static final long MAX_PARSING_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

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
    private final ImportGate imports;

    /** As an entry node. */
    private final Map<Long, RemotePermit> unansweredPermits = new HashMap<>();

    /** As the arbiter, oldest first. */
    private final LinkedHashMap<Long, SharedTicket> sharedTickets = new LinkedHashMap<>();

    private List<String> silentRelayIds = List.of();
    private long nextProbeNanos;

    /** Those of the last request that the arbiter has answered. */
    private volatile List<IdInterval> arbiterFullIntervals = List.of();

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
        nextProbeNanos = arbiterFullEndNanos;
        localQueue = new AdmissionQueue(
                loop,
                () -> Math.clamp(
                        MIN_TOTAL_WINDOW_COUNT / Math.max(1, view.getNodes().size()), 2, 8),
                () -> environment.getPool(MemoryUse.WRITES).getLimitBytes() / 2);
        imports = new ImportGate(loop, environment.getPool(MemoryUse.STALLED_WRITES));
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
            relays.recordSilentRelays(Objects.requireNonNullElse(reply.silentRelayIds(), List.of()));
            RemotePermit permit = unansweredPermits.remove(reply.permitId());
            if (permit != null) {
                arbiterFullIntervals = permit.request.getFootprint().intervals();
                permit.grant = reply.grant() == null ? permit.grant : reply.grant();
                permit.request.callback.accept(reply.grant() == null ? null : permit);
            }
        });
    }

    /** Returns whether to refuse an update that has waited {@code waitedNanos} to be parsed. Any thread may call it. */
    public boolean refusesUnparsed(long waitedNanos) {
        long now = loop.getNanoTime();
        long maxWaitNanos = now - parsingOverloadEndNanos < 0 || isOverloaded()
                ? OVERLOADED_PARSING_WAIT_NANOS
                : MAX_PARSING_WAIT_NANOS;
        boolean isRefused =
                waitedNanos > maxWaitNanos || getSaturatedIntervals().contains(IdInterval.ALL);
        if (isRefused) {
            parsingOverloadEndNanos = now + AdmissionQueue.OVERLOAD_NANOS;
        }
        return isRefused;
    }

    /** Returns whether to refuse an update of {@code userId} before the rest of it is parsed. Any thread may call it. */
    public boolean refusesUser(long userId) {
        return getSaturatedIntervals().stream()
                .anyMatch(interval -> interval.firstId() <= userId && userId <= interval.lastId());
    }

    /** Returns whether updates get 429 for lack of capacity. Any thread may call it. */
    public boolean isOverloaded() {
        return localQueue.isFull() || loop.getNanoTime() - arbiterFullEndNanos < 0;
    }

    private List<IdInterval> getSaturatedIntervals() {
        return loop.getNanoTime() - arbiterFullEndNanos < 0 ? arbiterFullIntervals : localQueue.getSaturatedIntervals();
    }

    /** Calls {@code callback} once, with null for a refusal. The holder of a permit releases it. */
    public void acquirePermit(
            UpdateBatch batch, long cost, boolean isStream, long deadlineNanos, Consumer<@Nullable Permit> callback) {
        Request request = new Request(batch, cost, isStream, deadlineNanos, callback);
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

    /**
     * Like {@link #acquirePermit}, for a batch of an import. {@code stallListener} runs if the batch becomes stalled, and its {@code cost} is then
     * no longer the caller's.
     */
    public void acquireImportPermit(
            UpdateBatch batch, long cost, Runnable stallListener, Consumer<@Nullable Permit> callback) {
        if (!imports.isBlocked(List.of(IdInterval.ALL))) {
            callback.accept(imports.createPermit(cost, stallListener));
            return;
        }
        long[] firstIds = WriteDispatcher.listFirstIds(view, IdInterval.ALL);
        environment.workers().execute(Workers.Priority.WRITE, () -> {
            Footprint footprint = Footprint.measure(batch, firstIds);
            loop.execute(() -> callback.accept(
                    imports.isBlocked(footprint.intervals()) ? null : imports.createPermit(cost, stallListener)));
        });
    }

    private void handleRequest(String nodeId, PermitRequest request) {
        if (loop.getNanoTime() - nextProbeNanos >= 0) {
            nextProbeNanos = loop.getNanoTime() + PeerMonitor.CHECK_PERIOD_NANOS;
            silentRelayIds = relays.probeRelays();
        }
        while (!sharedTickets.isEmpty()
                && sharedTickets.firstEntry().getValue().ticket.hasEnded()) {
            sharedTickets.pollFirstEntry();
        }
        if (!sharedTickets.containsKey(request.permitId())) {
            AdmissionQueue.Ticket ticket = sharedQueue.submitRequest(
                    request::intervals,
                    request.cost(),
                    request.isStream(),
                    Math.min(request.timeoutNanos(), MAX_SHARED_TIMEOUT_NANOS),
                    permit -> transport.send(
                            nodeId,
                            Lane.INTERACTIVE,
                            new PermitReply(
                                    request.permitId(),
                                    permit == null ? null : permit.getGrant(),
                                    sharedQueue.isFull(),
                                    silentRelayIds)));
            sharedTickets.put(request.permitId(), new SharedTicket(nodeId, ticket));
        }
    }

    /** The ranges that a batch affects. Adjacent ones share an interval. */
    private record Footprint(List<IdInterval> intervals, int rangeCount) {
        static Footprint measure(UpdateBatch batch, long[] firstIds) {
            long[] byteCounts = batch.measureParts(firstIds);
            List<IdInterval> intervals = new ArrayList<>();
            for (int index = 0; index < firstIds.length; index++) {
                if (byteCounts[index] > 0) {
                    intervals.add(IdInterval.ofHalfOpen(
                            firstIds[index], index + 1 < firstIds.length ? firstIds[index + 1] : null));
                }
            }
            return new Footprint(Permit.joinIntervals(intervals), intervals.size());
        }
    }

    private final class Request {
        private final UpdateBatch batch;
        private final long cost;
        private final boolean isStream;
        private final long deadlineNanos;
        private final Consumer<@Nullable Permit> callback;
        private @Nullable Footprint footprint;

        Request(
                UpdateBatch batch,
                long cost,
                boolean isStream,
                long deadlineNanos,
                Consumer<@Nullable Permit> callback) {
            this.batch = batch;
            this.cost = cost;
            this.isStream = isStream;
            this.deadlineNanos = deadlineNanos;
            this.callback = callback;
        }

        void submitLocally() {
            var _ = localQueue.submitRequest(
                    () -> getFootprint().intervals(), cost, isStream, deadlineNanos - loop.getNanoTime(), callback);
        }

        Footprint getFootprint() {
            return footprint != null ? footprint : measureFootprint(WriteDispatcher.listFirstIds(view, IdInterval.ALL));
        }

        Footprint measureFootprint(long[] firstIds) {
            footprint = Footprint.measure(batch, firstIds);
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
                    permitId,
                    request.getFootprint().intervals(),
                    request.cost,
                    request.deadlineNanos - sentNanos,
                    request.isStream));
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
