package io.orthant.server.coordinator.read.quorum;

import io.orthant.bitmap.IdInterval;
import io.orthant.raft.Member;
import io.orthant.server.coordinator.read.protocol.Evaluation;
import io.orthant.server.coordinator.read.protocol.Job;
import io.orthant.server.coordinator.read.protocol.JobResult;
import io.orthant.server.coordinator.read.protocol.OperationDigest;
import io.orthant.server.coordinator.read.protocol.ReadFailure;
import io.orthant.server.coordinator.read.protocol.Request;
import io.orthant.server.coordinator.read.protocol.Response;
import io.orthant.server.coordinator.read.protocol.RestoreVersions;
import io.orthant.server.coordinator.read.protocol.Tile;
import io.orthant.server.placement.cluster.Route;
import io.orthant.server.replica.range.RangeDescriptor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Collects fresh evaluations of one batch until they tile its scope.
 *
 * <p>A planning pass looks at the gaps of the tiling and sends each node one frame for whatever they lack. Normally the
 * first pass is the only one. A hedge, a stale route and a failed read rule are all repaired by another pass, and a late
 * reply still counts. All work here is per range and batch; only the final sums are per query.
 */
final class Round {
    /** The longest wait between passes while ranges back off or wait for their majority. */
    private static final long REPAIR_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** Rounds that miss the latency target are logged at debug level, with the times of their requests. */
    private static final long SLOW_ROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** The size of a bulk job or of a whole burst is unknown. As this many counts, it spreads over all voters. */
    private static final int LARGE_JOB_COUNT = 1_000;

    /**
     * A round spreads its ranges as if its choice also served this multiple of the jobs in flight. Balancing each batch by itself
     * moves most ranges in every round, so that rounds share few passes. See journal/compact-profile.md.
     */
    private static final int OPEN_JOB_WEIGHT = 6;

    /** Planning and checking this many ranges costs the event loop as much as a message and its reply. See journal/count-costs.md. */
    private static final int RANGES_PER_MESSAGE = 8;

    private static final Logger LOG = LoggerFactory.getLogger(Round.class);

    private static final class FrameDraft {
        final String nodeId;
        final List<Request.Target> targets = new ArrayList<>();
        final List<RangeRead> reads = new ArrayList<>();
        int evaluationCount;
        NodeScores.@Nullable Work work;

        FrameDraft(String nodeId) {
            this.nodeId = nodeId;
        }
    }

    private record Piece(RangeRead read, IdInterval interval) {}

    private final QuorumReader reader;
    private final Batch batch;
    private final Runnable stallListener;
    private final Tiling tiling;
    private final HedgePolicy.Attempts attempts;
    private final List<NodeScores.Work> works = new ArrayList<>();
    private final Set<String> pinningNodeIds = new LinkedHashSet<>();
    private final Evidence evidence = new Evidence();
    private final Map<Long, RangeRead> readsByRangeId = new HashMap<>();

    /** Evaluations that lacked attestations when they arrived. */
    private final Map<Long, List<Tile>> candidatesByRangeId = new HashMap<>();

    private final Map<String, List<Tile>> candidatesByVoterNodeId = new HashMap<>();
    private final BitSet deferredJobs = new BitSet(0);
    private final long startNanos;
    private long nextPassNanos = Long.MAX_VALUE;
    private long lastPassNanos = -1;
    private boolean isFinished;
    private @Nullable ReadFailure failure;

    Round(QuorumReader reader, Batch batch, Runnable stallListener) {
        this.reader = reader;
        this.stallListener = stallListener;
        this.batch = batch;
        startNanos = reader.loop.getNanoTime();

        tiling = new Tiling(batch.getScope());
        attempts = reader.hedgePolicy.createAttempts(batch);
    }

    /** Returns the round's cost to the event loop, in messages. */
    int start() {
        reader.openJobCount += batch.getJobs().size();
        reader.roundCounter.increment();
        if (tiling.isComplete()) {
            finish(JobResult.Status.COMPLETE, List.of());
        } else {
            planFrames();
            if (attempts.getCount() == 0) {
                // This node has no routes yet.
                nextPassNanos = 0;
            }
            reader.ticker.addPoller(this::poll);
        }
        // With few jobs in flight the loop has time to spare, and a longer pause would only delay the next count.
        return Math.max(
                attempts.getCount(), Math.min(2 * reader.openJobCount, readsByRangeId.size() / RANGES_PER_MESSAGE));
    }

    private boolean poll() {
        if (isFinished) {
            return false;
        }
        if (batch.isAbandoned(reader.loop.getNanoTime())) {
            finish(JobResult.Status.TIMEOUT, List.of());
        } else if (attempts.markHedges() || reader.ticker.getObservedNanos() >= nextPassNanos) {
            repairGaps();
        }
        return !isFinished;
    }

    private void repairGaps() {
        batch.releaseSlot();
        lastPassNanos = reader.ticker.getObservedNanos();
        nextPassNanos = lastPassNanos + REPAIR_PERIOD_NANOS;
        planFrames();
    }

    private void planFrames() {
        List<Piece> pieces = new ArrayList<>();
        List<IdInterval> unavailable = new ArrayList<>();
        int pieceCount = 0;
        boolean isStalled = false;

        for (IdInterval gap : tiling.getGaps()) {
            for (Route route : reader.view.getRoutes(gap)) {
                pieceCount++;
                RangeRead read =
                        readsByRangeId.computeIfAbsent(route.getRangeId(), _ -> new RangeRead(reader, evidence, route));
                read.setRoute(route);
                if (read.isOnSchedule()) {
                    continue;
                }
                IdInterval piece = route.getInterval().intersect(gap);
                isStalled = isStalled || read.isStalled();
                if (read.detectLostMajority()) {
                    unavailable.add(piece);
                }
                if (!read.isBackingOff()) {
                    pieces.add(new Piece(read, piece));
                }
            }
        }
        // The notice precedes the error, so that a caller knows that this node's links may be its cause.
        if (isStalled) {
            stallListener.run();
        }
        if (pieceCount > 0 && unavailable.size() == pieceCount) {
            finish(JobResult.Status.UNAVAILABLE, unavailable);
            return;
        }
        @Nullable String[] evaluators = chooseEvaluators(pieces);
        // Attesters are chosen after all evaluators, so that attestations ride in frames that are sent anyway.
        Map<String, FrameDraft> drafts = new LinkedHashMap<>();
        for (String evaluator : evaluators) {
            if (evaluator != null) {
                drafts.computeIfAbsent(evaluator, FrameDraft::new);
            }
        }
        for (int index = 0; index < evaluators.length; index++) {
            addTargets(pieces.get(index), evaluators[index], drafts);
        }
        drafts.values().forEach(this::sendFrame);
    }

    private @Nullable String[] chooseEvaluators(List<Piece> pieces) {
        long toleratedSilenceNanos =
                ReplicaHedgeRule.getToleratedSilenceNanos(batch, reader.hedgePolicy.getTypicalNanos());
        @Nullable String[] evaluators = new String[pieces.size()];
        List<Route> routes = new ArrayList<>(pieces.size());
        for (Piece piece : pieces) {
            evaluators[routes.size()] =
                    piece.read().chooseEvaluator(!getCandidates(piece.read()).isEmpty(), toleratedSilenceNanos);
            routes.add(piece.read().getRoute());
        }
        if (lastPassNanos < 0) {
            boolean isLarge =
                    batch.getMode() == Query.Mode.BULK || batch.getMode() == Query.Mode.WIDE || batch.isInBurst();
            int ownJobCount = batch.getJobs().size();
            int jobCount = ownJobCount + OPEN_JOB_WEIGHT * (reader.openJobCount - ownJobCount);
            reader.assignEvaluators(routes, evaluators, Math.max(isLarge ? LARGE_JOB_COUNT : 0, jobCount));
        }
        return evaluators;
    }

    private void addTargets(Piece piece, @Nullable String evaluator, Map<String, FrameDraft> drafts) {
        RangeRead read = piece.read();
        Route route = read.getRoute();
        List<String> nodeIds = read.chooseAttesters(drafts.keySet(), getCandidates(read));
        if (evaluator != null && !nodeIds.contains(evaluator)) {
            nodeIds.add(evaluator);
        }
        for (String nodeId : nodeIds) {
            FrameDraft draft = drafts.computeIfAbsent(nodeId, FrameDraft::new);
            boolean isEvaluator = nodeId.equals(evaluator);
            draft.evaluationCount += isEvaluator ? 1 : 0;
            draft.reads.add(read);
            draft.targets.add(new Request.Target(
                    piece.interval(),
                    route.descriptor().getGeneration(),
                    isEvaluator,
                    nodeId.equals(route.leaderNodeId()),
                    read.needsAttestedIndex(nodeId)));
        }
        if (!nodeIds.isEmpty()) {
            read.finishPass();
        }
    }

    private void sendFrame(FrameDraft draft) {
        boolean hasEvaluator = draft.evaluationCount > 0;
        if (hasEvaluator && batch.getMode() == Query.Mode.SHARED) {
            draft.work = reader.scores.startWork(
                    draft.nodeId, draft.evaluationCount, batch.getJobs().size());
            works.add(draft.work);
        }
        if (hasEvaluator && getPinId() != Job.NO_PIN) {
            pinningNodeIds.add(draft.nodeId);
        }
        Request.Frame frame = new Request.Frame(
                hasEvaluator ? batch.getJobs() : List.of(),
                batch.getScope().getBounds(),
                batch.getMode().getCostClass(),
                draft.targets);
        HedgePolicy.Attempt attempt =
                attempts.sendRequest(draft.nodeId, frame, hasEvaluator, response -> handleResponse(draft, response));
        for (int index = 0; index < draft.reads.size(); index++) {
            draft.reads.get(index).addAttempt(attempt, draft.targets.get(index).isEvaluator());
        }
    }

    private void handleResponse(FrameDraft draft, Response response) {
        String nodeId = draft.nodeId;
        if (draft.work != null) {
            draft.work.close();
        }
        failure = response.findFailure();
        if (failure != null) {
            // A coordinator that does not know the failure repeats each job in a round of its own, as the others do.
            finish(JobResult.Status.DEFERRED, List.of());
            return;
        }
        if (response instanceof Response.FrameResult result) {
            if (draft.work != null && !result.evaluations().isEmpty()) {
                draft.work.recordCost(result.evaluations().stream()
                        .mapToLong(Evaluation::costNanos)
                        .sum());
            }
            deferredJobs.or(BitSet.valueOf(result.deferredJobs()));
            evidence.addReply(nodeId, result.attestations());
            if (result.attestations().isEmpty()
                    || (result.evaluations().size() < draft.evaluationCount
                            && draft.targets.stream().noneMatch(Request.Target::isPresumedLeader))) {
                reader.scores.recordDecline(nodeId);
            }

            for (Route route : result.routes()) {
                reader.view.learnRoute(route.descriptor(), route.leaderNodeId());
            }
            for (Tile candidate : candidatesByVoterNodeId.getOrDefault(nodeId, List.of())) {
                if (tiling.overlapsGap(candidate.getInterval())) {
                    acceptIfFresh(candidate);
                }
            }
            for (Evaluation evaluation : result.evaluations()) {
                Tile tile = new Tile(nodeId, evaluation);
                if (evaluation.leaderTerm() == 0) {
                    reader.followerCounter.increment();
                }
                if (!acceptIfFresh(tile)) {
                    addCandidate(tile);
                }
            }
        }
        if (tiling.isComplete()
                || (batch.getMode() == Query.Mode.TAG_CHECK
                        && findMissingOperands().isEmpty())) {
            finish(JobResult.Status.COMPLETE, List.of());
        } else if (needsRepair(draft)) {
            // A pass costs time in proportion to the gaps, so a series of replies shares one per tick.
            if (lastPassNanos != reader.ticker.getObservedNanos()) {
                repairGaps();
            } else {
                nextPassNanos = lastPassNanos;
            }
        }
    }

    private boolean needsRepair(FrameDraft draft) {
        for (int index = 0; index < draft.reads.size(); index++) {
            if (!draft.reads.get(index).isAwaitingResponse()
                    && tiling.overlapsGap(draft.targets.get(index).interval())) {
                return true;
            }
        }
        return false;
    }

    private boolean acceptIfFresh(Tile tile) {
        if (!ReadRules.isFresh(tile.evaluation(), evidence)) {
            return false;
        }
        if (lastPassNanos >= 0 && tile.evaluation().leaderTerm() == 0 && tiling.overlapsGap(tile.getInterval())) {
            reader.fallbackEvaluators.put(tile.evaluation().descriptor().getRangeId(), tile.nodeId());
        }
        tiling.addTile(tile);
        return true;
    }

    private void addCandidate(Tile tile) {
        RangeDescriptor descriptor = tile.evaluation().descriptor();
        candidatesByRangeId
                .computeIfAbsent(descriptor.getRangeId(), _ -> new ArrayList<>(1))
                .add(tile);
        for (Member member : descriptor.configuration().members()) {
            if (member.isVoter()) {
                candidatesByVoterNodeId
                        .computeIfAbsent(member.nodeId(), _ -> new ArrayList<>())
                        .add(tile);
            }
        }
    }

    private List<Tile> getCandidates(RangeRead read) {
        return candidatesByRangeId.getOrDefault(read.getRoute().getRangeId(), List.of());
    }

    /** Returns the operands that no accepted evaluation knows. */
    private BitSet findMissingOperands() {
        int operandCount = 0;
        for (Job job : batch.getJobs()) {
            operandCount += job.operandCount();
        }
        BitSet missing = new BitSet(operandCount);
        missing.set(0, operandCount);
        for (Iterator<Tile> tiles = tiling.getTiles().iterator(); tiles.hasNext() && !missing.isEmpty(); ) {
            missing.and(BitSet.valueOf(tiles.next().evaluation().missingOperands()));
        }
        return missing;
    }

    private void finish(JobResult.Status status, List<IdInterval> unavailable) {
        isFinished = true;
        reader.openJobCount -= batch.getJobs().size();
        works.forEach(NodeScores.Work::close);
        long elapsedNanos = reader.loop.getNanoTime() - startNanos;
        if (elapsedNanos > SLOW_ROUND_NANOS) {
            LOG.debug(
                    "A round of {} jobs took {} ms: {}",
                    batch.getJobs().size(),
                    TimeUnit.NANOSECONDS.toMillis(elapsedNanos),
                    attempts);
        }
        attempts.cancelAll(status == JobResult.Status.COMPLETE);
        releaseUnusedPins();
        int valueCount = 0;
        for (Job job : batch.getJobs()) {
            valueCount += job.getValueCount();
        }
        long[] sums = new long[valueCount];
        BitSet missing = findMissingOperands();
        long restoreVersion = RestoreVersions.NO_RANGE;
        for (Tile tile : tiling.getTiles()) {
            restoreVersion =
                    RestoreVersions.merge(restoreVersion, tile.evaluation().restoreVersion());
            long[] values = tile.evaluation().values();
            for (int index = 0; index < valueCount; index++) {
                sums[index] += values[index];
            }
        }
        List<Tile> tiles = batch.getMode() == Query.Mode.SHARED ? List.of() : List.copyOf(tiling.getTiles());
        OperationDigest[] digests = tiling.mergeDigests(batch.getJobs().size());
        List<JobResult> results = new ArrayList<>(batch.getJobs().size());
        int valueOffset = 0;
        int operandOffset = 0;
        for (Job job : batch.getJobs()) {
            long[] values = Arrays.copyOfRange(sums, valueOffset, valueOffset + job.getValueCount());
            long[] missingOperands = missing.get(operandOffset, operandOffset + job.operandCount())
                    .toLongArray();
            List<Tile> jobTiles = batch.getMode() == Query.Mode.SHARED_BULK
                    ? selectValues(tiles, valueOffset, job.getValueCount())
                    : tiles;
            JobResult.Status jobStatus = status == JobResult.Status.COMPLETE && deferredJobs.get(results.size())
                    ? JobResult.Status.DEFERRED
                    : status;
            results.add(new JobResult(
                    jobStatus,
                    values,
                    missingOperands,
                    unavailable,
                    jobTiles,
                    restoreVersion,
                    digests[results.size()],
                    failure));
            valueOffset += job.getValueCount();
            operandOffset += job.operandCount();
        }
        batch.complete(results);
    }

    /** A job with a pin has a round of its own. */
    private long getPinId() {
        return batch.getJobs().getFirst().pinId();
    }

    /** The caller learns only of accepted evaluations. Until any other pin expired, updates would copy all that it holds. */
    private void releaseUnusedPins() {
        if (!pinningNodeIds.isEmpty()) {
            tiling.getTiles().forEach(tile -> pinningNodeIds.remove(tile.nodeId()));
            pinningNodeIds.forEach(nodeId -> reader.rpc.releasePin(nodeId, getPinId()));
        }
    }

    private static List<Tile> selectValues(List<Tile> tiles, int offset, int valueCount) {
        return tiles.stream()
                .map(tile -> new Tile(tile.nodeId(), tile.evaluation().selectValues(offset, valueCount)))
                .toList();
    }
}
