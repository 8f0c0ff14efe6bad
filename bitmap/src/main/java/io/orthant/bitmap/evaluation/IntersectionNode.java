package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.kernel.FusedPass;
import io.orthant.bitmap.kernel.RowLists;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * An intersection, which makes the planner's choices. It orders its factors by their cost per eliminated row. If one factor is a few
 * short lists, its members may be the <em>driver</em>'s rows, which probe all other factors. Otherwise it scans each span in
 * <em>stages</em>, each one fused pass over several factors. After a stage it knows how many rows remain: it then stops if there are
 * none, probes the remaining factors if that is cheaper, or runs the next stage.
 */
final class IntersectionNode extends Node {
    record Factor(Node node, boolean isExcluded) {
        double getSelectivity() {
            return isExcluded ? 1 - node.getDensity() : node.getDensity();
        }
    }

    /** What a scan needs of a factor. */
    private static final class Step {
        final Node node;
        final boolean isExcluded;
        final boolean startsStage;

        /** The most operands that the factor may add to its stage. */
        final int maxWidth;

        // The earlier decisions before this step's stage, in rows of the whole pass.
        float maxProbedCount = -1;
        float minScannedCount = Float.POSITIVE_INFINITY;

        Step(Factor factor, boolean startsStage, int maxWidth) {
            node = factor.node;
            isExcluded = factor.isExcluded;
            this.startsStage = startsStage;
            this.maxWidth = maxWidth;
        }
    }

    /** A stage repeats an earlier decision for this many times as many or as few rows. */
    private static final float DECISION_TOLERANCE = 1.2f;

    /** The driver's rows of one batch then fit the L1 cache, and a plan with many keeps pace with the scans of its pass. */
    private static final int BATCH_ROWS = 512;

    /** Estimates of cardinalities are rough, so a stage ends wherever probing could pay with this share of the estimated rows. */
    private static final double MIN_SHARE_OF_ESTIMATE = 0.25;

    /** Bounds the planning time of an intersection of hundreds of factors. */
    private static final int MAX_LOOKAHEAD = 8;

    private final Factor[] factors;
    private final @Nullable UnionNode driver;

    /** One for each factor. They are allocated together, so that a scan touches few cache lines. */
    private Step[] steps = {};

    /** For each factor, the cost of scanning it and all later ones. */
    private final long[] remainingScanCosts;

    /** Takes over {@code factors}, of which one must be included and no condition. */
    IntersectionNode(Pass pass, Factor[] factors) {
        super(pass);
        this.factors = factors;
        sortFactors(factors);
        double density = 1;
        boolean isEmpty = false;
        int driverIndex = -1;
        for (int index = 0; index < factors.length; index++) {
            Node node = factors[index].node;
            probeCost += (long) Math.ceil(node.probeCost * density);
            usesCandidates |= node.usesCandidates;
            density *= factors[index].getSelectivity();
            if (!factors[index].isExcluded) {
                isEmpty |= node.cardinality == 0;
                if (node instanceof UnionNode union
                        && union.isEnumerated()
                        && (driverIndex < 0 || node.cardinality < factors[driverIndex].node.cardinality)) {
                    driverIndex = index;
                }
            }
        }
        cardinality = isEmpty ? 0 : Math.max(1, (long) (density * pass.getTileCount() * Bitsets.BITS));
        remainingScanCosts = new long[factors.length + 1];
        for (int index = factors.length - 1; index >= 0; index--) {
            remainingScanCosts[index] = remainingScanCosts[index + 1] + factors[index].node.scanCost;
        }
        scanCost = estimateScanCost(0, (double) pass.getTileCount() * Bitsets.BITS);
        long drivenCost = driverIndex < 0 ? Long.MAX_VALUE : estimateDrivenCost(driverIndex);
        if (drivenCost <= scanCost) {
            Factor driving = factors[driverIndex];
            System.arraycopy(factors, 0, factors, 1, driverIndex);
            factors[0] = driving;
            driver = (UnionNode) driving.node;
            scanCost = drivenCost;
            usesCandidates = false;
        } else {
            driver = null;
        }
    }

    /** Returns how many tiles {@link #countTiles} should take at once: a multiple of the span. */
    int getBatchTiles() {
        if (driver == null) {
            return pass.spanTiles;
        }
        long batchCount = Math.max(driver.cardinality / BATCH_ROWS, scanCost / Costs.UNIT);
        return (int) Math.ceilDiv(pass.getTileCount(), (batchCount + 1) * pass.spanTiles) * pass.spanTiles;
    }

    /** Returns the operand if this node is one operand and nothing else. */
    @Nullable
    Operand findOnlyOperand() {
        return factors.length == 1 && factors[0].node instanceof UnionNode union ? union.findOnlyOperand() : null;
    }

    /** Returns the cardinality in one span, or in a {@link #getBatchTiles batch}. */
    long countTiles(int fromTile, int toTile) {
        return evaluateTiles(0, fromTile, toTile, Candidates.ALL_ROWS);
    }

    @Override
    void writeSpan(long target, int fromTile, int toTile, Candidates candidates) {
        evaluateTiles(target, fromTile, toTile, candidates);
    }

    @Override
    void markRows(long rows, long marks, int rowCount, int fromTile, int toTile) {
        long position = workspace.scratch.getPosition();
        long subset = workspace.allocateRows(rowCount);
        RowLists.copyRows(subset, rows, rowCount);
        RowLists.markSubset(rows, marks, rowCount, subset, filterRows(subset, rowCount, 0, fromTile, toTile));
        workspace.scratch.releaseTo(position);
    }

    @Override
    void arrangeOperands() {
        for (int index = 0; index < factors.length && isScanned(); index++) {
            factors[index].node.arrangeOperands();
        }
    }

    @Override
    void prepareOwnScans() {
        if (!isScanned()) {
            return;
        }
        for (int index = factors.length - 1; index >= 0; index--) {
            Node node = factors[index].node;
            node.prepareScans();
            remainingScanCosts[index] = remainingScanCosts[index + 1] + getEffectiveScanCost(node);
        }
        steps = new Step[factors.length];
        double rowCount = (double) pass.getTileCount() * Bitsets.BITS;
        // The first stage reserves an operand for the parent's candidates only if a later factor gains from them.
        for (int index = 0, freeWidth = FusedPass.MAX_OPERANDS - (usesCandidates ? 1 : 0);
                index < factors.length;
                index++) {
            Node node = factors[index].node;
            int width = Math.max(1, node.getWidth());
            boolean startsStage = index == 0
                    || freeWidth == 0
                    || factors[index - 1].isExcluded
                    || (!node.isShared() && node.gainsFromCandidates(rowCount / pass.getTileCount() / Bitsets.BITS))
                    || isProbingCheaper(index, rowCount * MIN_SHARE_OF_ESTIMATE);
            freeWidth = startsStage && index > 0 ? FusedPass.MAX_OPERANDS - 1 : freeWidth;
            // Uniting a wide factor first leaves room for the others, and saves a stage.
            int reservedWidth = Math.min(factors.length - index - 1, freeWidth - 1);
            width = width <= freeWidth - reservedWidth ? width : 1;
            steps[index] = new Step(factors[index], startsStage, width);
            freeWidth -= width;
            rowCount *= factors[index].getSelectivity();
        }
    }

    private boolean isScanned() {
        return driver == null && cardinality > 0;
    }

    /** Returns the cardinality, and writes the result to {@code target} unless that is 0. */
    private long evaluateTiles(long target, int fromTile, int toTile, Candidates candidates) {
        long position = workspace.scratch.getPosition();
        long count;
        if (cardinality == 0) {
            count = writeRows(target, 0, 0, fromTile, toTile);
        } else if (driver == null) {
            count = scanSpan(target, fromTile, toTile, usesCandidates ? candidates : Candidates.ALL_ROWS);
        } else if (target == 0 && factors.length == 1 && driver.enumerated.length == 1) {
            count = driver.countRows(fromTile, toTile);
        } else {
            long rows = workspace.allocateRows(driver.countRows(fromTile, toTile));
            int rowCount = filterRows(rows, driver.appendRows(rows, fromTile, toTile), 1, fromTile, toTile);
            if (target == 0 && rowCount > 1 && driver.enumerated.length > 1) {
                rowCount = RowLists.removeDuplicates(rows, rowCount, workspace.scratch::allocate);
            }
            count = writeRows(target, rows, rowCount, fromTile, toTile);
        }
        workspace.cost += Costs.TURN;
        workspace.scratch.releaseTo(position);
        return count;
    }

    private long scanSpan(long target, int fromTile, int toTile, Candidates parentCandidates) {
        int tileCount = toTile - fromTile;
        long result = target != 0 ? target : workspace.allocateBitsets(tileCount);
        long position = workspace.scratch.getPosition();
        Candidates candidates = parentCandidates;
        for (int index = 0; ; ) {
            int end = index;
            do {
                steps[end++].node.requestSpan(fromTile, toTile);
            } while (end < steps.length && !steps[end].startsStage);
            workspace.prefetcher.loadExtents();
            FusedPass fusedPass = workspace.acquireFusedPass();
            boolean mayHaveRows = appendStage(fusedPass, index, end, fromTile, toTile, candidates);
            long count = mayHaveRows
                    ? fusedPass.execute(end < steps.length ? result : target, tileCount)
                    : writeRows(target, 0, 0, fromTile, toTile);
            workspace.releaseFusedPass(fusedPass);
            workspace.cost += tileCount * Costs.SCRATCH_TILE;
            workspace.scratch.releaseTo(position);
            if (end == steps.length || count == 0) {
                return count;
            }
            if (decideProbing(end, (float) count * pass.getTileCount() / tileCount)) {
                long rows = workspace.allocateRows(count);
                int rowCount = RowLists.expandBitsets(rows, result, tileCount, fromTile * Bitsets.BITS);
                workspace.cost += rowCount * Costs.SET_BIT;
                return writeRows(target, rows, filterRows(rows, rowCount, end, fromTile, toTile), fromTile, toTile);
            }
            candidates = new Candidates(result, count);
            index = end;
        }
    }

    /** Fills the fused pass with {@code candidates} and the factors {@code [from, to)}. Returns false if the result is empty. */
    private boolean appendStage(
            FusedPass fusedPass, int from, int to, int fromTile, int toTile, Candidates candidates) {
        if (candidates.bitsets() != 0) {
            fusedPass.addOperand(candidates.bitsets());
            fusedPass.endClause(false);
        }
        for (int index = from; index < to; index++) {
            int earlierCount = fusedPass.getOperandCount();
            Step step = steps[index];
            step.node.appendSpan(fusedPass, step.maxWidth, fromTile, toTile, candidates);
            if (fusedPass.getOperandCount() > earlierCount) {
                fusedPass.endClause(step.isExcluded);
            } else if (!step.isExcluded) {
                return false;
            }
        }
        return true;
    }

    /** Keeps the rows that pass the factors from {@code from} on, and returns their count. */
    private int filterRows(long rows, int rowCount, int from, int fromTile, int toTile) {
        long marks = workspace.allocateMarks(rowCount);
        int count = rowCount;
        for (int index = from; index < factors.length && count > 0; index++) {
            factors[index].node.markRows(rows, marks, count, fromTile, toTile);
            count = RowLists.retainRows(rows, marks, count, !factors[index].isExcluded);
        }
        return count;
    }

    private int writeRows(long target, long rows, int rowCount, int fromTile, int toTile) {
        if (target != 0) {
            Bitsets.clear(target, toTile - fromTile);
            RowLists.setBits(target - (long) fromTile * Bitsets.BYTES, rows, rowCount);
            workspace.cost += (toTile - fromTile) * Costs.SCRATCH_TILE;
        }
        return rowCount;
    }

    /** Like {@link #isProbingCheaper}, but it usually reads no node. */
    private boolean decideProbing(int from, float rowCount) {
        Step step = steps[from];
        if (rowCount > step.maxProbedCount && rowCount < step.minScannedCount) {
            if (isProbingCheaper(from, rowCount)) {
                step.maxProbedCount = rowCount * DECISION_TOLERANCE;
            } else {
                step.minScannedCount = rowCount / DECISION_TOLERANCE;
            }
        }
        return rowCount <= step.maxProbedCount;
    }

    /** @param rowCount the rows before factor {@code from}, scaled to the whole pass */
    private boolean isProbingCheaper(int from, double rowCount) {
        long switchCost = estimateSwitchCost(from, rowCount, remainingScanCosts[from]);
        return switchCost < remainingScanCosts[from] && switchCost < estimateScanCost(from, rowCount);
    }

    /** Returns the cost of listing the rows of a stage and probing the factors from {@code from} on, or at least {@code maxCost}. */
    private long estimateSwitchCost(int from, double rowCount, long maxCost) {
        long cost = (long) (rowCount * Costs.SET_BIT) + pass.getTileCount() * Costs.SCRATCH_TILE;
        double remainingCount = rowCount;
        for (int index = from; index < factors.length && cost < maxCost; index++) {
            cost += factors[index].node.estimateProbeCost(remainingCount);
            remainingCount *= factors[index].getSelectivity();
        }
        return cost;
    }

    /** Returns the cost of scanning factor {@code from}, and the later ones until probing is cheapest. */
    private long estimateScanCost(int from, double rowCount) {
        long minCost = remainingScanCosts[from];
        double remainingCount = rowCount;
        for (int index = from + 1; index < Math.min(factors.length, from + MAX_LOOKAHEAD); index++) {
            remainingCount *= factors[index - 1].getSelectivity();
            long scannedCost = remainingScanCosts[from] - remainingScanCosts[index];
            minCost = Math.min(minCost, scannedCost + estimateSwitchCost(index, remainingCount, minCost - scannedCost));
        }
        return minCost;
    }

    private long estimateDrivenCost(int driverIndex) {
        UnionNode union = (UnionNode) factors[driverIndex].node;
        double rowCount = union.cardinality;
        long cost = union.cardinality * Costs.VALUE * factors.length / 2;
        for (int index = 0; index < factors.length; index++) {
            if (index != driverIndex) {
                cost += factors[index].node.estimateProbeCost(rowCount);
                rowCount *= factors[index].getSelectivity();
            }
        }
        return cost + (union.enumerated.length > 1 ? (long) (rowCount * Costs.SEARCH) : 0);
    }

    private long getEffectiveScanCost(Node node) {
        return node.isShared()
                ? node.scanCost / node.useCount + pass.getTileCount() * Costs.SHARED_TILE
                : node.scanCost;
    }

    /** The included factors come first, then the excluded ones, then the conditions; within each, by cost per eliminated row. */
    private static void sortFactors(Factor[] factors) {
        if (factors.length > 1) {
            Arrays.sort(factors, IntersectionNode::compareFactors);
        }
    }

    private static int compareFactors(Factor left, Factor right) {
        int classOrder = Integer.compare(getOrderClass(left), getOrderClass(right));
        return classOrder != 0 ? classOrder : Double.compare(getRank(left), getRank(right));
    }

    private static int getOrderClass(Factor factor) {
        return factor.node instanceof ConditionNode ? 2 : factor.isExcluded ? 1 : 0;
    }

    private static double getRank(Factor factor) {
        return factor.node.scanCost / -Math.log(Math.clamp(factor.getSelectivity(), 1e-9, 0.999));
    }
}
