package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.kernel.FusedPass;

/**
 * A {@link Term} with its tags open, for the tiles of one {@link Pass}. Every node can be evaluated in two ways: a <em>scan</em>
 * computes bitsets for a span of tiles, and a <em>probe</em> tests listed rows. Its estimates let an intersection choose.
 *
 * <p>A method may leave temporary memory on the workspace's scratch stack, for its caller to release.
 */
abstract class Node {
    /** The rows that matter in a span, as contiguous bitsets. A scan may return anything for the other rows. */
    record Candidates(long bitsets, long count) {
        static final Candidates ALL_ROWS = new Candidates(0, Long.MAX_VALUE);
    }

    final Pass pass;
    final Workspace workspace;

    /** An estimate for all tiles of the pass, which is 0 only if the node is empty. */
    long cardinality;

    /** For all tiles of the pass. */
    long scanCost;

    /** For one row. */
    long probeCost;

    /** Whether a scan is cheaper with few candidates. */
    boolean usesCandidates;

    /** What the node and its children keep open, in operands and in bytes of memory. */
    int operandCount;

    long byteCount;

    /** The number of parents. */
    int useCount = 1;

    private int preparedGeneration = -1;

    /** The result of the span at {@link #sharedTile}, if computing it once for all parents pays. Otherwise 0. */
    private long sharedBitsets;

    private int sharedTile;

    Node(Pass pass) {
        this.pass = pass;
        workspace = pass.workspace;
    }

    /**
     * Does the part of {@link #prepareScans} that reads the tags, which are in the CPU cache right after their plan was bound. The scratch memory
     * that it takes must stay until the last scan.
     */
    void arrangeOperands() {}

    /** Must precede scans. It takes scratch memory, so it is due again in each {@link Pass#generation}. */
    final void prepareScans() {
        if (preparedGeneration != pass.generation) {
            preparedGeneration = pass.generation;
            prepareOwnScans();
            long savedCost = (useCount - 1) * scanCost / (usesCandidates ? 2 : 1);
            boolean isShared = canShareScans()
                    && savedCost > (useCount + 1L) * pass.getTileCount() * Costs.SHARED_TILE
                    && (useCount > 2 || !usesCandidates);
            sharedBitsets = isShared ? workspace.allocateBitsets(pass.spanTiles) : 0;
            sharedTile = -1;
        }
    }

    /** Returns how many operands {@link #appendSpan} would add without a limit. */
    final int getWidth() {
        return sharedBitsets != 0 ? 1 : getOwnWidth();
    }

    final boolean isShared() {
        return sharedBitsets != 0;
    }

    /** Adds to the prefetcher what {@link #appendSpan} would otherwise wait for. */
    final void requestSpan(int fromTile, int toTile) {
        if (sharedTile != fromTile) {
            requestOwnSpan(fromTile, toTile);
        }
    }

    /**
     * Adds up to {@code maxWidth} operands to the current clause of {@code target}. Their union is this node in the span, so an empty
     * node may add none.
     */
    final void appendSpan(FusedPass target, int maxWidth, int fromTile, int toTile, Candidates candidates) {
        if (sharedBitsets == 0) {
            appendOwnSpan(target, maxWidth, fromTile, toTile, candidates);
        } else {
            target.addOperand(provideSpan(0, fromTile, toTile, candidates));
        }
    }

    /** Returns the address of this node's bitsets in the span. They are at {@code block} unless they exist already. */
    final long provideSpan(long block, int fromTile, int toTile, Candidates candidates) {
        if (sharedBitsets == 0) {
            writeSpan(block, fromTile, toTile, candidates);
            return block;
        }
        if (sharedTile != fromTile) {
            writeSpan(sharedBitsets, fromTile, toTile, Candidates.ALL_ROWS);
            sharedTile = fromTile;
        }
        return sharedBitsets;
    }

    /** Returns the estimated share of the rows that this node selects. */
    final double getDensity() {
        return Math.min(1, cardinality / ((double) pass.getTileCount() * Bitsets.BITS));
    }

    /** Returns the cost of probing {@code rowCount} rows that are spread over the pass. */
    long estimateProbeCost(double rowCount) {
        return (long) (rowCount * probeCost);
    }

    /** Overwrites {@code target} with one bitset per tile of the span, and releases the scratch memory that it takes. */
    abstract void writeSpan(long target, int fromTile, int toTile, Candidates candidates);

    /** Marks the members among {@code rows}, which lie in the given tiles, and keeps the earlier marks. */
    abstract void markRows(long rows, long marks, int rowCount, int fromTile, int toTile);

    /** Returns the number of bitsets per tile that {@link #writePartialResult} writes. */
    int getPartialDigitCount() {
        return 1;
    }

    /** Writes what stands for all children so far, if more are still to be added to them. */
    void writePartialResult(Operand register, int fromTile, int toTile) {
        writeSpan(register.getBitset(fromTile), fromTile, toTile, Candidates.ALL_ROWS);
    }

    abstract void prepareOwnScans();

    /** Returns whether a scan should wait for candidates that are the share {@code selectivity} of the rows. */
    boolean gainsFromCandidates(double selectivity) {
        return usesCandidates;
    }

    boolean canShareScans() {
        return true;
    }

    int getOwnWidth() {
        return 1;
    }

    void requestOwnSpan(int fromTile, int toTile) {}

    void appendOwnSpan(FusedPass target, int maxWidth, int fromTile, int toTile, Candidates candidates) {
        long block = workspace.allocateBitsets(toTile - fromTile);
        writeSpan(block, fromTile, toTile, candidates);
        target.addOperand(block);
    }
}
