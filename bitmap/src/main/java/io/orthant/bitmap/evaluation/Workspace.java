package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.expression.Expression;
import io.orthant.bitmap.kernel.BitsetUnion;
import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.kernel.FusedPass;
import io.orthant.bitmap.kernel.Prefetcher;
import io.orthant.bitmap.kernel.SampleFilter;
import io.orthant.bitmap.memory.MemoryAccount;
import io.orthant.bitmap.memory.Scratch;
import io.orthant.bitmap.memory.ThreadCaches;
import io.orthant.bitmap.storage.RangeVersion;
import io.orthant.bitmap.storage.TagKey;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The memory and open tags of one evaluation, as stacks. Threads reuse workspaces, so that a count allocates little. Its own reservations are a stack too. */
final class Workspace implements MemoryAccount {
    /** A state of the stacks. */
    record Mark(int operandCount, long scratchPosition, long reservedBytes) {}

    private record PatternKey(Expression.TagMatcher matcher, int threshold) {}

    /** The Java heap of an operand, with its share of a union and a scan. */
    private static final int OPERAND_BYTES = 512;

    /** What remains of that in a pooled workspace. */
    private static final int POOLED_OPERAND_BYTES = 128;

    /** Enough for a shared pass of typical queries, if the heap allows. */
    private static final long MAX_POOLED_OPERANDS = Math.min(8192, ThreadCaches.MAX_BYTES / POOLED_OPERAND_BYTES);

    /** The limit for {@link #keptOperands}. A further cold tag is loaded again for each window. */
    private static final long MAX_KEPT_OPERAND_BYTES = 64 << 20;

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

    /** The open operands that hold the only copy of a cold tag. Later operands of that tag share it. */
    private final Map<TagKey, Operand> coldOperands = new HashMap<>();

    /** Those of the current pass. They outlive its steps, so they are on no stack. */
    private final Map<PatternKey, ColdMatchCounts> coldCountsByPattern = new HashMap<>();

    /** The cold tags that stay open for the later windows of the current pass. They are on no stack either. */
    private final Map<TagKey, Operand> keptOperands = new HashMap<>();

    private long keptOperandBytes;
    private boolean keepsColdTags;
    private long coldCountBytes;
    private MemoryAccount account = MemoryAccount.UNLIMITED;
    private long reservedBytes;
    private int operandCount;
    private long blocks;

    private Workspace() {}

    static Workspace acquire(MemoryAccount account) {
        Workspace workspace = Objects.requireNonNullElseGet(POOLS.get().poll(), Workspace::new);
        workspace.cost = 0;
        workspace.account = account;
        workspace.scratch.setAccount(account);
        workspace.blocks = workspace.scratch.allocate(FusedPass.MAX_OPERANDS * BLOCK_STRIDE);
        return workspace;
    }

    /** Closes all tags, and gives this workspace to the calling thread. */
    void release() {
        closeOperands(0);
        beginPass(false);
        if (operands.size() > MAX_POOLED_OPERANDS) {
            operands.clear();
        }
        releaseBytes(reservedBytes);
        account = MemoryAccount.UNLIMITED;
        bitsetUnion.reset();
        fusedPass.reset();
        ArrayDeque<Workspace> pool = POOLS.get();
        boolean isPooled = pool.size() < MAX_POOLED_WORKSPACES;
        scratch.releaseAll(isPooled);
        if (isPooled) {
            pool.push(this);
        }
    }

    @Override
    public void reserveBytes(long byteCount) {
        account.reserveBytes(byteCount);
        reservedBytes += byteCount;
    }

    @Override
    public void releaseBytes(long byteCount) {
        account.releaseBytes(byteCount);
        reservedBytes -= byteCount;
    }

    /** Returns one of {@link FusedPass#MAX_OPERANDS} spans of bitsets. All operations share them, so they stay in the CPU cache. */
    long getBlock(int index) {
        return blocks + index * BLOCK_STRIDE;
    }

    Operand acquireOperand() {
        reserveBytes(OPERAND_BYTES);
        if (operandCount == operands.size()) {
            operands.add(new Operand());
        }
        return operands.get(operandCount++);
    }

    Operand openTag(RangeVersion version, TagKey key) {
        Operand operand = acquireOperand();
        Operand owner = coldOperands.isEmpty() ? null : coldOperands.get(key);
        if (owner == null && !keptOperands.isEmpty()) {
            owner = keptOperands.get(key);
        }
        long earlierBytes = reservedBytes;
        cost += owner == null ? operand.openTag(version, key, this) : operand.shareTag(owner);
        if (operand.findOwnedKey() != null) {
            long byteCount = reservedBytes - earlierBytes + OPERAND_BYTES;
            if (keepsColdTags && keptOperandBytes + byteCount <= MAX_KEPT_OPERAND_BYTES) {
                // The operand leaves the stack with its reservation, and another one shares its tag.
                operands.set(--operandCount, new Operand());
                reservedBytes -= byteCount;
                keptOperandBytes += byteCount;
                keptOperands.put(key, operand);
                return openTag(version, key);
            }
            coldOperands.put(key, operand);
        }
        operand.requestStart(prefetcher);
        return operand;
    }

    @Nullable
    ColdMatchCounts findColdCounts(Expression.TagMatcher matcher, int threshold) {
        return coldCountsByPattern.isEmpty() ? null : coldCountsByPattern.get(new PatternKey(matcher, threshold));
    }

    /** Returns null if new counts would exceed {@link ColdMatchCounts#MAX_TOTAL_BYTES}. */
    @Nullable
    ColdMatchCounts tryProvideColdCounts(Window window, Expression.TagMatcher matcher, int threshold) {
        ColdMatchCounts counts = findColdCounts(matcher, threshold);
        if (counts == null
                && coldCountBytes + ColdMatchCounts.computeBytes(window, threshold)
                        <= ColdMatchCounts.MAX_TOTAL_BYTES) {
            counts = new ColdMatchCounts(window, account, threshold);
            coldCountsByPattern.put(new PatternKey(matcher, threshold), counts);
            coldCountBytes += counts.getByteCount();
        }
        return counts;
    }

    /** Releases what the previous pass has kept for its windows. */
    void beginPass(boolean hasSeveralWindows) {
        keepsColdTags = hasSeveralWindows;
        if (coldCountBytes + keptOperandBytes > 0) {
            prefetcher.reset();
            keptOperands.values().forEach(Operand::close);
            keptOperands.clear();
            account.releaseBytes(keptOperandBytes);
            keptOperandBytes = 0;
            coldCountsByPattern.values().forEach(ColdMatchCounts::release);
            coldCountsByPattern.clear();
            coldCountBytes = 0;
        }
    }

    Mark createMark() {
        return new Mark(operandCount, scratch.getPosition(), reservedBytes);
    }

    void releaseTo(Mark mark) {
        closeOperands(mark.operandCount());
        scratch.releaseTo(mark.scratchPosition());
        releaseBytes(reservedBytes - mark.reservedBytes());
    }

    private void closeOperands(int keptCount) {
        // Closing a tag may free memory that was requested.
        prefetcher.reset();
        while (operandCount > keptCount) {
            Operand operand = operands.get(--operandCount);
            if (operand.findOwnedKey() != null) {
                coldOperands.remove(operand.findOwnedKey());
            }
            operand.close();
        }
    }
}
