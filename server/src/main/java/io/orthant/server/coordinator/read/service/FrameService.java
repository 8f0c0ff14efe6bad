package io.orthant.server.coordinator.read.service;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.evaluation.StoredSets;
import io.orthant.server.coordinator.read.protocol.Computation;
import io.orthant.server.coordinator.read.protocol.CostClass;
import io.orthant.server.coordinator.read.protocol.Job;
import io.orthant.server.coordinator.read.protocol.PinnedVersion;
import io.orthant.server.coordinator.read.protocol.Request;
import io.orthant.server.coordinator.read.protocol.Response;
import io.orthant.server.coordinator.read.protocol.VersionLimit;
import io.orthant.server.coordinator.read.repeats.RepeatedCounts;
import io.orthant.server.coordinator.read.rpc.RpcServer;
import io.orthant.server.placement.cluster.Route;
import io.orthant.server.replica.range.Attestation;
import io.orthant.server.replica.range.LocalReplica;
import io.orthant.server.replica.range.LocalReplicas;
import io.orthant.server.replica.range.RangeDescriptor;
import io.orthant.server.replica.range.ReadView;
import io.orthant.server.replica.range.ViewLease;
import io.orthant.server.runtime.Account;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.Scheduler;
import io.orthant.server.runtime.Workers;
import io.orthant.server.trace.Stage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Answers frames: attests on the event loop and evaluates on workers. Only the event loop may call it. */
public final class FrameService {
    /** A backstop behind the coordinators' admission control (I8). */
    private static final int MAX_ACTIVE_JOB_COUNT = 32_768;

    /**
     * Rule F fails if the other replicas learn of a commit, and attest, after a follower has taken its version. Taking it
     * a little later costs less than the retry. See journal/evaluator-choice.md.
     */
    private static final long FOLLOWER_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    private record Assignment(LocalReplica replica, long minimumIndex) {}

    private final Environment environment;
    private final LocalReplicas replicas;
    private final PinTable pins;
    private final ReplacedVersions replacedVersions;
    private final CountServices services;
    private final BooleanSupplier isDirect;

    /** By range ID, the latest interactive task, which later frames join while it waits for a worker. */
    private final Map<Long, RangeTask> latestTasks = new HashMap<>();

    /** They are submitted in a later task of the loop, so that all frames of the current one join them. */
    private final List<RangeTask> newTasks = new ArrayList<>();

    private int activeJobCount;

    /** @param isDirect whether every node coordinates its own counts. Otherwise a cell's aggregator has merged them, and frames need not wait */
    public FrameService(
            Environment environment,
            LocalReplicas replicas,
            PinTable pins,
            ReplacedVersions replacedVersions,
            RepeatedCounts repeats,
            BooleanSupplier isDirect) {
        this.isDirect = isDirect;
        this.environment = environment;
        this.replicas = replicas;
        this.pins = pins;
        this.replacedVersions = replacedVersions;
        PlanCache plans = new PlanCache(environment.memory());
        environment
                .loop()
                .execute(() -> environment.loop().repeat(TimeUnit.SECONDS.toNanos(1), plans::evictRepeatedJobs));
        StoredSets storedSets = new StoredSets(environment.nativeHeap());
        environment.metrics().gauge("orthant.read.stored.sets.bytes", storedSets, StoredSets::getByteCount);
        services = new CountServices(
                environment.metrics(),
                new WorkerLoad(environment),
                new PassPacer(environment.loop(), environment.workers().getParallelism()),
                plans,
                repeats,
                storedSets);
    }

    public void handleFrame(Request.Frame frame, RpcServer.ActiveCall call) {
        if (!replicas.isStarted() || activeJobCount + frame.jobs().size() > MAX_ACTIVE_JOB_COUNT) {
            call.respond(
                    replicas.isStarted()
                            ? new Response.Refusal()
                            : new Response.FrameResult(List.of(), List.of(), List.of()));
            return;
        }
        if (!frame.isBulk()) {
            environment.workers().getScheduler().recordCount();
        }
        List<Attestation> attestations = new ArrayList<>(frame.targets().size());
        List<Route> routes = new ArrayList<>(0);
        List<Assignment> evaluators = new ArrayList<>();
        for (Request.Target target : frame.targets()) {
            for (LocalReplica replica : findOverlapping(target.interval())) {
                Attestation attestation = replica.attest();
                if (attestation == null) {
                    continue;
                }
                // A replica that has not split yet overlaps several consecutive targets.
                if (attestations.isEmpty() || attestations.getLast().rangeId() != attestation.rangeId()) {
                    attestations.add(attestation);
                }
                if (target.isEvaluator()
                        && (evaluators.isEmpty()
                                || !evaluators.getLast().replica().equals(replica))) {
                    evaluators.add(new Assignment(replica, target.isRetry() ? attestation.commitIndex() : 0));
                }
                RangeDescriptor descriptor = replica.getDescriptor();
                if (descriptor.getGeneration() != target.generation()
                        || replica.isLeader() != target.isPresumedLeader()
                        || !descriptor.interval().contains(target.interval())) {
                    routes.add(new Route(descriptor, replica.getLeaderNodeId()));
                }
            }
        }
        if (evaluators.isEmpty()) {
            call.respond(new Response.FrameResult(attestations, List.of(), routes));
            return;
        }
        activeJobCount += frame.jobs().size();
        FrameWork work = new FrameWork(
                frame,
                call,
                selectAccount(frame),
                evaluators.size(),
                environment.loop(),
                services,
                (evaluations, deferredJobs, failure) -> {
                    activeJobCount -= frame.jobs().size();
                    // A finished task would keep its replica, and with it deleted files, reachable after a move.
                    latestTasks.values().removeIf(RangeTask::isTaken);
                    call.respond(
                            failure != null
                                    ? new Response.Refusal(failure)
                                    : new Response.FrameResult(attestations, evaluations, routes, deferredJobs));
                });

        if (!isShareable(frame)
                || !isDirect.getAsBoolean()
                || !services.pacer().tryDelay(() -> awaitViews(frame, work, evaluators, false))) {
            awaitViews(frame, work, evaluators, true);
        }
    }

    private void awaitViews(Request.Frame frame, FrameWork work, List<Assignment> evaluators, boolean delaysFollowers) {
        List<Runnable> delayedStarts = new ArrayList<>(0);
        for (int index = 0; index < evaluators.size(); index++) {
            FrameWork.Slot slot = new FrameWork.Slot(work, index);
            Assignment assignment = evaluators.get(index);
            LocalReplica replica = assignment.replica();
            Runnable start =
                    () -> replica.awaitView(assignment.minimumIndex(), view -> prepareView(frame, slot, replica, view));
            if (delaysFollowers && assignment.minimumIndex() == 0 && !replica.isLeader()) {
                delayedStarts.add(start);
            } else {
                start.run();
            }
        }
        if (!delayedStarts.isEmpty()) {
            environment.loop().schedule(FOLLOWER_DELAY_NANOS, () -> delayedStarts.forEach(Runnable::run));
        }
    }

    /** A pinned version must include the staged copies that its job reads. Copying them is too slow for the event loop. */
    private void prepareView(Request.Frame frame, FrameWork.Slot slot, LocalReplica replica, @Nullable ReadView view) {
        slot.work().endStage(Stage.FRESHNESS);
        if (view == null || !view.descriptor().interval().overlaps(frame.bounds())) {
            slot.complete(null);
            return;
        }
        Job job = frame.jobs().getFirst();
        ViewSource freshSource = job.committedIds().isEmpty()
                ? ViewSource.ofNewest(replica, view)
                : ViewSource.ofEarliest(replica, view);
        VersionLimit limit = job.limit();
        ViewSource source = limit == null || frame.jobs().size() > 1
                ? freshSource
                : replacedVersions.limitSource(freshSource, replica, limit);
        if (job.pinId() == Job.NO_PIN) {
            startEvaluation(frame, slot, replica, view, source);
            return;
        }
        Consumer<@Nullable ViewLease> createPin = lease -> {
            ReadView pinned = lease == null ? null : createPinnedView(slot.work(), lease);
            environment.loop().execute(() -> pinView(frame, slot, replica, pinned));
        };
        Account account = slot.work().getAccount();
        account.execute(() -> {
            CompletableFuture<@Nullable ViewLease> lease = source.leaseView();
            if (lease.isDone()) {
                createPin.accept(lease.join());
            } else {
                var _ = lease.thenAccept(granted -> {
                    // The account may have to wait for its next turn.
                    if (granted != null) {
                        granted.releaseLock();
                    }
                    account.execute(() -> createPin.accept(granted));
                });
            }
        });
    }

    private @Nullable ReadView createPinnedView(FrameWork work, ViewLease lease) {
        try (lease) {
            CompiledJobs jobs = work.retainJobs();
            try {
                return jobs.createPinnedView(lease.getView());
            } finally {
                work.releaseJobs();
            }
        } catch (RuntimeException e) {
            work.recordFailure(ReadFailures.recordFailure(e, environment.metrics()));
            return null;
        }
    }

    private void pinView(Request.Frame frame, FrameWork.Slot slot, LocalReplica replica, @Nullable ReadView view) {
        if (view == null) {
            slot.complete(null);
            return;
        }
        if (slot.work().isAbandoned()) {
            // The coordinator may have released the pin already.
            slot.work().getAccount().execute(view.data()::release);
            slot.complete(null);
            return;
        }
        startEvaluation(frame, slot, replica, view, ViewSource.ofExact(view));
        IdInterval interval = view.descriptor().interval().intersect(frame.bounds());
        Job job = frame.jobs().getFirst();
        PinnedVersion key = new PinnedVersion(interval, view.appliedIndex());
        pins.pinVersion(job.pinId(), key, view.data());
        if (job.computation() instanceof Computation.CheckTags) {
            pins.pinView(job.pinId(), key, view);
        }
    }

    private void startEvaluation(
            Request.Frame frame, FrameWork.Slot slot, LocalReplica replica, ReadView view, ViewSource source) {
        IdInterval interval = view.descriptor().interval().intersect(frame.bounds());
        if (!isShareable(frame)) {
            new RangeTask(services, replica, slot, view, source, interval).submit();
            return;
        }
        long rangeId = view.descriptor().getRangeId();
        RangeTask latest = latestTasks.get(rangeId);
        if (latest == null || !latest.tryJoin(slot, view, interval)) {
            RangeTask task = new RangeTask(services, replica, slot, view, source, interval);
            latestTasks.put(rangeId, task);
            if (newTasks.isEmpty()) {
                environment.loop().execute(this::submitNewTasks);
            }
            newTasks.add(task);
        }
    }

    private void submitNewTasks() {
        newTasks.forEach(RangeTask::submit);
        newTasks.clear();
    }

    /** A shared task moves on to later versions, in which a repeated job could meet the next save. */
    private static boolean isShareable(Request.Frame frame) {
        Job job = frame.jobs().getFirst();
        return frame.costClass() == CostClass.NARROW
                && job.pinId() == Job.NO_PIN
                && job.limit() == null
                && job.committedIds().isEmpty();
    }

    /**
     * Cheap counts cost about the same, so those of a client run in order of arrival; a frame that several clients share is
     * charged to the first. So do retries: if they went first, or took passes of their own, hedges would feed the backlog that caused them.
     */
    private Account selectAccount(Request.Frame frame) {
        Scheduler scheduler = environment.workers().getScheduler();
        long clientId = frame.jobs().getFirst().clientId();
        return switch (frame.costClass()) {
            case NARROW -> scheduler.getSharedAccount(Workers.Priority.INTERACTIVE, clientId);
            case WIDE -> scheduler.getWideAccount(clientId);
            case BULK -> scheduler.createAccount(Workers.Priority.BULK, clientId);
        };
    }

    private List<LocalReplica> findOverlapping(IdInterval interval) {
        LocalReplica first = replicas.findReplicaContaining(interval.firstId());
        if (first != null && first.getDescriptor().interval().contains(interval)) {
            return List.of(first);
        }
        List<LocalReplica> overlapping = new ArrayList<>();
        for (LocalReplica replica : replicas.getReplicas()) {
            if (replica.getDescriptor().interval().overlaps(interval)) {
                overlapping.add(replica);
            }
        }
        return overlapping;
    }
}
