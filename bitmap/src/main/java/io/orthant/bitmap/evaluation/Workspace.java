package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.kernel.BitsetUnion;
import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.kernel.FusedPass;
import io.orthant.bitmap.kernel.Prefetcher;
import io.orthant.bitmap.kernel.SampleFilter;
import io.orthant.bitmap.kernel.Scratch;
import io.orthant.bitmap.storage.RangeVersion;
import io.orthant.bitmap.storage.TagKey;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** The memory and open tags of one evaluation, as stacks. Threads reuse workspaces, so that a count allocates little. */
final class Workspace {
    /** A state of the stacks. */
    record Mark(int operandCount, long scratchPosition) {}

    // Enough for a shared pass of typical queries.
    private static final int MAX_POOLED_OPERANDS = 8192;
    private static final int MAX_POOLED_SEGMENT_BYTES = 4 << 20;

    /** One for a paused evaluation, and one for the counts between its slices. */
    private static final int MAX_POOLED_WORKSPACES = 2;

    private static final ThreadLocal<ArrayDeque<Workspace>> POOLS = ThreadLocal.withInitial(ArrayDeque::new);

    private static final long BLOCK_STRIDE = Bitsets.MAX_SPAN_TILES * Bitsets.BYTES + Scratch.PADDING_BYTES;

    /** Enough to amortize the latency of the first load, and few enough for the L1 cache. */
    private static final int PREFETCHED_LINES = 384;

    final Scratch scratch = new Scratch();
    final BitsetUnion bitsetUnion = new BitsetUnion();
    final FusedPass fusedPass = new FusedPass();
    final Prefetcher prefetcher = new Prefetcher(PREFETCHED_LINES);
    final StreamScan.Buffers scanBuffers = new StreamScan.Buffers();
    final int[] sampleLowHalves = new int[SampleFilter.BATCH_IDS];
    final int[] sampleHighHalves = new int[SampleFilter.BATCH_IDS];
    final char[] sampleOffsets = new char[SampleFilter.BATCH_IDS];
    final Operand[] mergedLists = new Operand[Clause.MAX_TAGS];

    /** The sum of the {@link Costs} so far. */
    long cost;

    /** Keeps the JIT from removing loads that only fill the CPU caches. */
    int prefetchSink;

    private final List<Operand> operands = new ArrayList<>();
    private int operandCount;
    private long blocks;

    private Workspace() {}

    static Workspace acquire() {
        Workspace workspace = Objects.requireNonNullElseGet(POOLS.get().poll(), Workspace::new);
        workspace.cost = 0;
        workspace.blocks = workspace.scratch.allocate(FusedPass.MAX_OPERANDS * BLOCK_STRIDE);
        return workspace;
    }

    /** Closes all tags, and gives this workspace to the calling thread. */
    void release() {
        closeOperands(0);
        if (operands.size() > MAX_POOLED_OPERANDS) {
            operands.clear();
        }
        scratch.releaseAll(MAX_POOLED_SEGMENT_BYTES);
        bitsetUnion.reset();
        fusedPass.reset();
        ArrayDeque<Workspace> pool = POOLS.get();
        if (pool.size() < MAX_POOLED_WORKSPACES) {
            pool.push(this);
        }
    }

    /** Returns one of {@link FusedPass#MAX_OPERANDS} spans of bitsets. All operations share them, so they stay in the CPU cache. */
    long getBlock(int index) {
        return blocks + index * BLOCK_STRIDE;
    }

    Operand acquireOperand() {
        if (operandCount == operands.size()) {
            operands.add(new Operand());
        }
        return operands.get(operandCount++);
    }

    Operand openTag(RangeVersion version, TagKey key) {
        Operand operand = acquireOperand();
        cost += operand.openTag(version, key);
        operand.requestStart(prefetcher);
        return operand;
    }

    Mark createMark() {
        return new Mark(operandCount, scratch.getPosition());
    }

    void releaseTo(Mark mark) {
        closeOperands(mark.operandCount());
        scratch.releaseTo(mark.scratchPosition());
    }

    private void closeOperands(int keptCount) {
        // Closing a tag may free memory that was requested.
        prefetcher.reset();
        while (operandCount > keptCount) {
            operands.get(--operandCount).close();
        }
    }
}
