package io.orthant.server.coordinator.read.quorum;

import io.orthant.bitmap.IdInterval;
import io.orthant.raft.Member;
import io.orthant.server.coordinator.read.protocol.Evaluation;
import io.orthant.server.coordinator.read.protocol.Job;
import io.orthant.server.coordinator.read.protocol.JobResult;
import io.orthant.server.coordinator.read.protocol.OperationDigest;
import io.orthant.server.coordinator.read.protocol.Request;
import io.orthant.server.coordinator.read.protocol.Response;
import io.orthant.server.coordinator.read.protocol.RestoreVersions;
import io.orthant.server.coordinator.read.protocol.Tile;
import io.orthant.server.placement.Route;
import io.orthant.server.replica.RangeDescriptor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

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

    private static final class FrameDraft {
        final List<Request.Target> targets = new ArrayList<>();
        final List<RangeRead> reads = new ArrayList<>();
        boolean hasEvaluator;
    }

    private record Piece(RangeRead read, IdInterval interval) {}

    private final QuorumReader reader;
    private final Batch batch;
    private final Tiling tiling;
    private final Hop.Attempts attempts;
    private final Evidence evidence = new Evidence();
    private final Map<Long, RangeRead> readsByRangeId = new HashMap<>();

    /** Evaluations that lacked attestations when they arrived. */
    private final Map<Long, List<Tile>> candidatesByRangeId = new HashMap<>();

    private final Map<String, List<Tile>> candidatesByVoterNodeId = new HashMap<>();

    private long nextPassNanos = Long.MAX_VALUE;
    private long lastPassNanos = -1;
    private boolean isFinished;

    Round(QuorumReader reader, Batch batch) {
        this.reader = reader;
        this.batch = batch;
        tiling = new Tiling(batch.getScope());
        attempts = reader.hop.createAttempts(batch);
    }

    /** Returns the number of frames sent. */
    int start() {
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
        return attempts.getCount();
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
        lastPassNanos = reader.ticker.getObservedNanos();
        nextPassNanos = lastPassNanos + REPAIR_PERIOD_NANOS;
        planFrames();
    }

    private void planFrames() {
        EvaluatorChoice choice = reader.createChoice();
        List<Piece> pieces = listMissingPieces();
        if (!pieces.isEmpty() && pieces.stream().allMatch(piece -> piece.read().hasLostMajority(choice))) {
            finish(
                    JobResult.Status.UNAVAILABLE,
                    pieces.stream().map(Piece::interval).toList());
            return;
        }
        if (pieces.stream().anyMatch(piece -> piece.read().isStalled(choice))) {
            batch.reportStall();
        }
        pieces.removeIf(piece -> piece.read().isBackingOff());
        List<@Nullable String> evaluators = chooseEvaluators(pieces, choice);
        Map<String, FrameDraft> drafts = new LinkedHashMap<>();
        for (int index = 0; index < pieces.size(); index++) {
            addTargets(pieces.get(index), evaluators.get(index), choice, drafts);
        }
        drafts.forEach(this::sendFrame);
    }

    /** Returns the gaps of the tiling, cut at the bounds of the current routes. */
    private List<Piece> listMissingPieces() {
        List<Piece> pieces = new ArrayList<>();
        for (IdInterval gap : tiling.getGaps()) {
            for (Route route : reader.view.getRoutes(gap)) {
                RangeRead read =
                        readsByRangeId.computeIfAbsent(route.getRangeId(), _ -> new RangeRead(reader, evidence, route));
                read.setRoute(route);
                pieces.add(new Piece(read, route.getInterval().intersect(gap)));
            }
        }
        return pieces;
    }

    private List<@Nullable String> chooseEvaluators(List<Piece> pieces, EvaluatorChoice choice) {
        List<Route> newRoutes = pieces.stream()
                .filter(piece -> !piece.read().isRetry())
                .map(piece -> piece.read().getRoute())
                .toList();
        Iterator<String> firstEvaluators = choice.assignRanges(newRoutes).iterator();
        List<@Nullable String> evaluators = new ArrayList<>(pieces.size());
        for (Piece piece : pieces) {
            RangeRead read = piece.read();
            evaluators.add(
                    read.isRetry()
                            ? read.chooseNextEvaluator(!getCandidates(read).isEmpty(), choice)
                            : firstEvaluators.next());
        }
        return evaluators;
    }

    private void addTargets(
            Piece piece, @Nullable String evaluator, EvaluatorChoice choice, Map<String, FrameDraft> drafts) {
        RangeRead read = piece.read();
        Route route = read.getRoute();
        List<String> nodeIds = read.chooseAttesters(getCandidates(read), choice);
        if (evaluator != null && !nodeIds.contains(evaluator)) {
            nodeIds.add(evaluator);
        }
        for (String nodeId : nodeIds) {
            FrameDraft draft = drafts.computeIfAbsent(nodeId, _ -> new FrameDraft());
            boolean isEvaluator = nodeId.equals(evaluator);
            draft.hasEvaluator |= isEvaluator;
            draft.reads.add(read);
            draft.targets.add(new Request.Target(
                    piece.interval(),
                    route.descriptor().getGeneration(),
                    isEvaluator,
                    nodeId.equals(route.leaderNodeId()),
                    read.isRetry()));
        }
        if (!nodeIds.isEmpty()) {
            read.finishPass();
        }
    }

    private void sendFrame(String nodeId, FrameDraft draft) {
        Request.Frame frame = new Request.Frame(
                draft.hasEvaluator ? batch.getJobs() : List.of(),
                batch.getScope().getBounds(),
                batch.getMode().isBulk(),
                draft.targets,
                batch.getMode() == Query.Mode.SHARED && lastPassNanos < 0
                        ? batch.getJobs().size()
                        : 0);
        Hop.Attempt attempt = attempts.sendRequest(
                nodeId, frame, draft.hasEvaluator, response -> handleResponse(nodeId, draft, response));
        for (int index = 0; index < draft.reads.size(); index++) {
            draft.reads.get(index).addAttempt(attempt, draft.targets.get(index).isEvaluator());
        }
    }

    private void handleResponse(String nodeId, FrameDraft draft, Response response) {
        if (response instanceof Response.FrameResult result) {
            evidence.addReply(nodeId, result.attestations());
            for (Route route : result.routes()) {
                reader.view.learnRoute(route.descriptor(), route.leaderNodeId());
            }
            for (Tile candidate : candidatesByVoterNodeId.getOrDefault(nodeId, List.of())) {
                acceptIfFresh(candidate);
            }
            for (Evaluation evaluation : result.evaluations()) {
                reader.followerCounter.increment(evaluation.leaderTerm() == 0 ? 1 : 0);
                Tile tile = new Tile(nodeId, evaluation);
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
        attempts.cancelAll(status == JobResult.Status.COMPLETE);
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
            results.add(new JobResult(
                    status, values, missingOperands, unavailable, jobTiles, restoreVersion, digests[results.size()]));
            valueOffset += job.getValueCount();
            operandOffset += job.operandCount();
        }
        batch.complete(results);
    }

    private static List<Tile> selectValues(List<Tile> tiles, int offset, int valueCount) {
        return tiles.stream()
                .map(tile -> new Tile(tile.nodeId(), tile.evaluation().selectValues(offset, valueCount)))
                .toList();
    }
}
