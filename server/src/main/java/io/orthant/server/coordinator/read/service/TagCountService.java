package io.orthant.server.coordinator.read.service;

import io.orthant.bitmap.storage.RangeVersion;
import io.orthant.server.coordinator.read.protocol.PinnedVersion;
import io.orthant.server.coordinator.read.protocol.ReadFailure;
import io.orthant.server.coordinator.read.protocol.Request;
import io.orthant.server.coordinator.read.protocol.Response;
import io.orthant.server.coordinator.read.rpc.RpcClient;
import io.orthant.server.coordinator.read.rpc.RpcServer;
import io.orthant.server.runtime.Account;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.Scheduler;
import io.orthant.server.runtime.Workers;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sums tag counts over pinned versions, for breakdowns and tag listings. The nodes form a reduction tree, so none receives
 * more than {@link #FAN_IN} values per tag, however many ranges there are. The root splits a subtree that fails, down
 * to single nodes, so only its own links must work. Only the event loop may call it.
 */
public final class TagCountService {
    /** Three levels cover 585 nodes, and merging 8 lists of 60,000 tags takes about as long as evaluating one range. */
    private static final int FAN_IN = 8;

    /** Bounds the responses that a root holds after it has split failed subtrees (I8). */
    private static final int MAX_ACTIVE_SUBTREES = 3 * FAN_IN;

    /** Each range in progress holds its audience and a count for every tag (I8). */
    private static final int MAX_PARALLEL_RANGES = 4;

    /** One client gets two of them. */
    private static final int MAX_WIDE_EVALUATIONS = 3;

    /** A query for at most this many tags has a small result, and does not queue behind wide ones. */
    public static final int MAX_NARROW_TAG_COUNT = 2_048;

    private final Environment environment;
    private final PinTable pins;
    private final RpcClient rpc;
    private final Scheduler scheduler;
    private final AsyncSemaphore wideEvaluations;

    public TagCountService(Environment environment, PinTable pins, RpcClient rpc) {
        this.environment = environment;
        this.pins = pins;
        this.rpc = rpc;
        scheduler = environment.workers().getScheduler();
        wideEvaluations = new AsyncSemaphore(environment.loop(), MAX_WIDE_EVALUATIONS);
    }

    public void handleRequest(Request.CountTags request, RpcServer.ActiveCall call) {
        Reduction reduction = new Reduction(request, call);
        if (request.query().limit() <= MAX_NARROW_TAG_COUNT) {
            reduction.start(() -> {});
        } else {
            // The permit covers only local work: holding it while waiting for other nodes could deadlock.
            wideEvaluations.acquirePermit(
                    request.clientId(), () -> reduction.start(() -> wideEvaluations.releasePermit(request.clientId())));
        }
    }

    /** One node of the tree. */
    private final class Reduction {
        private final Request.CountTags request;
        private final Request.TagQuery query;
        private final RpcServer.ActiveCall call;
        private final ArrayDeque<PinnedVersion> waitingVersions;
        private final ArrayDeque<List<Request.Share>> waitingSubtrees = new ArrayDeque<>();
        private final Account account;
        private final TagSums sums;
        private final AtomicInteger uncountedRangeCount;
        private Response.TagTotals totals = TagTotalsBuilder.EMPTY;
        private Runnable permitReleaser = () -> {};
        private int pendingInputCount;
        private int activeRangeCount;
        private int activeSubtreeCount;
        private volatile boolean hasFailed;
        private volatile @Nullable ReadFailure failure;

        Reduction(Request.CountTags request, RpcServer.ActiveCall call) {
            this.request = request;
            this.call = call;
            query = request.query();
            account = scheduler.createAccount(Workers.Priority.BULK, request.clientId());
            waitingVersions = new ArrayDeque<>(request.shares().getFirst().versions());
            sums = new TagSums(query);
            uncountedRangeCount = new AtomicInteger(waitingVersions.size());
        }

        void start(Runnable releaser) {
            permitReleaser = releaser;
            pendingInputCount = 1;
            queueSubtrees(request.shares().subList(1, request.shares().size()));
            sendSubtrees();
            startRanges();
        }

        private void queueSubtrees(List<Request.Share> shares) {
            int subtreeSize = Math.ceilDiv(shares.size(), FAN_IN);
            for (int start = 0; start < shares.size(); start += subtreeSize) {
                waitingSubtrees.add(List.copyOf(shares.subList(start, Math.min(shares.size(), start + subtreeSize))));
            }
        }

        private void sendSubtrees() {
            while (activeSubtreeCount < MAX_ACTIVE_SUBTREES && !waitingSubtrees.isEmpty() && !isAbandoned()) {
                List<Request.Share> subtree = waitingSubtrees.remove();
                activeSubtreeCount++;
                pendingInputCount++;
                rpc.sendUnhedgedRequest(
                        subtree.getFirst().nodeId(),
                        new Request.CountTags(request.pinId(), query, subtree, request.clientId()),
                        call.getDeadlineNanos(),
                        this::isAbandoned,
                        false,
                        response -> addSubtree(subtree, response));
            }
        }

        private boolean isAbandoned() {
            return hasFailed || call.isAbandoned();
        }

        private void addSubtree(List<Request.Share> subtree, Response response) {
            if (response instanceof Response.TagTotals subtotals) {
                account.execute(() -> {
                    addTotals(() -> subtotals);
                    environment.loop().execute(this::finishSubtree);
                });
                return;
            }
            // The nodes of a subtree may be cut off from each other, but the root has just heard from all of them.
            boolean isRoot = call.getSenderNodeId().equals(environment.nodeId());
            if (isRoot
                    && response.findFailure() == null
                    && subtree.size() > 1
                    && subtree.stream().noneMatch(share -> rpc.getDetector().isStopped(share.nodeId()))) {
                queueSubtrees(subtree);
            } else {
                recordRefusal(response.findFailure());
            }
            finishSubtree();
        }

        private void finishSubtree() {
            activeSubtreeCount--;
            sendSubtrees();
            finishInput();
        }

        private void startRanges() {
            while (activeRangeCount < MAX_PARALLEL_RANGES && !waitingVersions.isEmpty() && !isAbandoned()) {
                PinnedVersion key = waitingVersions.remove();
                RangeVersion version = pins.findVersion(request.pinId(), key);
                if (version == null) {
                    hasFailed = true;
                    break;
                }
                activeRangeCount++;
                account.submitTask(new TagCountTask(
                        environment.metrics(),
                        account.createReservation(),
                        query,
                        sums,
                        version.retain(),
                        key.interval(),
                        this::isAbandoned,
                        this::finishRange));
            }
            if (activeRangeCount == 0) {
                permitReleaser.run();
                finishInput();
            }
        }

        /** Runs on a worker. */
        private void finishRange(Response response) {
            if (response instanceof Response.TagTotals rangeTotals) {
                addTotals(() -> rangeTotals);
                if (uncountedRangeCount.decrementAndGet() == 0) {
                    addTotals(sums::buildTotals);
                }
            } else {
                recordRefusal(response.findFailure());
            }
            environment.loop().execute(() -> {
                activeRangeCount--;
                startRanges();
            });
        }

        private synchronized void addTotals(Supplier<Response.TagTotals> addend) {
            try {
                totals = TagTotalsBuilder.merge(totals, addend.get(), query.limit());
            } catch (RuntimeException e) {
                recordRefusal(ReadFailures.recordFailure(e, environment.metrics()));
            }
        }

        private void recordRefusal(@Nullable ReadFailure cause) {
            if (cause != null) {
                failure = cause;
            }
            hasFailed = true;
        }

        /** Being abandoned is permanent, so totals that lack a part are never sent. */
        private void finishInput() {
            if (--pendingInputCount == 0) {
                call.respond(isAbandoned() ? new Response.Refusal(failure) : totals);
            }
        }
    }
}
