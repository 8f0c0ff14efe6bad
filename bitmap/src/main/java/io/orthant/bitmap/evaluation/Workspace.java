package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.kernel.BitsetUnion;
import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.kernel.FusedPass;
import io.orthant.bitmap.kernel.Prefetcher;
import io.orthant.bitmap.kernel.RowLists;
import io.orthant.bitmap.memory.MemoryAccount;
import io.orthant.bitmap.memory.MemoryLimitException;
import io.orthant.bitmap.memory.MemoryPoison;
import io.orthant.bitmap.memory.Scratch;
import io.orthant.bitmap.names.SelectionScan;
import io.orthant.bitmap.names.TagDictionary;
import io.orthant.bitmap.names.TagSelection;
import io.orthant.bitmap.storage.RangeVersion;
import io.orthant.bitmap.storage.TagView;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The memory and open tags of one evaluation. Scratch memory, reservations and all other resources are stacks, which a {@link Mark}
 * releases together. Threads reuse workspaces, so that a count allocates little.
 */
final class Workspace implements MemoryAccount {
    /** A state of the stacks. */
    record Mark(int resourceCount, long scratchPosition, long reservedBytes, long heapBytes) {}

    /** Memory for bitsets of a whole pass. */
    record Register(long address, long byteCount) {}

    /** The tags whose cache misses overlap. */
    static final int BATCH_TAGS = 32;

    /** The Java heap of an open tag, with its share of a node. */
    private static final int OPERAND_BYTES = 96;

    /** One for a paused evaluation, and one for the counts between its slices. */
    private static final int MAX_POOLED_WORKSPACES = 2;

    private static final ThreadLocal<ArrayDeque<Workspace>> POOLS = ThreadLocal.withInitial(ArrayDeque::new);

    /** Enough to amortize the latency of the first load, and few enough for the L1 cache. */
    private static final int PREFETCHED_LINES = 384;

    /** Loading this much together with a block's header saves a short list a memory latency. */
    private static final int PREFETCHED_START_BYTES = 256;

    final Scratch scratch = new Scratch();
    final BitsetUnion bitsetUnion = new BitsetUnion();
    final Prefetcher prefetcher = new Prefetcher(PREFETCHED_LINES);
    final int[] tagIds = new int[BATCH_TAGS];

    /** The sum of the {@link Costs} so far. */
    long cost;

    @SuppressWarnings("unused") // Keeps the JIT from removing loads that only fill the CPU caches.
    private int prefetchSink;

    /** Each releases one resource. */
    private final List<Runnable> resources = new ArrayList<>();

    /** The open views that hold the only copy of a cold tag. Later operands of that tag share it. */
    private final Map<Integer, TagView> coldViews = new HashMap<>();

    /** Registers outlive what they replace on the stacks, so they have memory of their own. */
    private final Scratch registerMemory = new Scratch();

    private final List<Register> freeRegisters = new ArrayList<>();
    /** Nested intersections need one each. */
    private final ArrayDeque<FusedPass> freeFusedPasses = new ArrayDeque<>();

    private TagView view = new TagView();
    private MemoryAccount account = MemoryAccount.UNLIMITED;
    private long reservedBytes;

    /** The part of {@link #reservedBytes} that is on the Java heap. */
    private long heapBytes;

    private Workspace() {}

    static Workspace acquire(MemoryAccount account) {
        Workspace workspace = Objects.requireNonNullElseGet(POOLS.get().poll(), Workspace::new);
        workspace.cost = 0;
        workspace.account = account;
        workspace.scratch.setAccount(account);
        workspace.registerMemory.setAccount(account);
        return workspace;
    }

    /** Returns the distance between two runs of {@code tileCount} bitsets that keeps them in different sets of the L1 cache. */
    static long computeStride(int tileCount) {
        return (long) tileCount * Bitsets.BYTES + Scratch.PADDING_BYTES;
    }

    /** Releases all resources, and gives this workspace to the calling thread. */
    void release() {
        releaseTo(new Mark(0, 0, 0, 0));
        account = MemoryAccount.UNLIMITED;
        bitsetUnion.reset();
        freeRegisters.clear();
        registerMemory.releaseAll(false);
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

    /** Like {@link #reserveBytes}, and throws {@link MemoryLimitException} above the limit of the account. */
    void reserveHeapBytes(long byteCount) {
        if (heapBytes + byteCount > account.getMaxHeapBytes()) {
            throw new MemoryLimitException(account.getMaxHeapBytes());
        }
        reserveBytes(byteCount);
        heapBytes += byteCount;
    }

    long getReservedBytes() {
        return reservedBytes;
    }

    long allocateBitsets(int tileCount) {
        return scratch.allocate((long) tileCount * Bitsets.BYTES);
    }

    long allocateRows(long rowCount) {
        return scratch.allocate(rowCount * Integer.BYTES);
    }

    /** Returns {@code rowCount} clear marks; see {@link RowLists}. */
    long allocateMarks(int rowCount) {
        long marks = allocateRows(rowCount);
        RowLists.clearMarks(marks, rowCount);
        return marks;
    }

    FusedPass acquireFusedPass() {
        FusedPass fusedPass = freeFusedPasses.pollLast();
        return fusedPass == null ? new FusedPass() : fusedPass;
    }

    void releaseFusedPass(FusedPass fusedPass) {
        fusedPass.reset();
        freeFusedPasses.addLast(fusedPass);
    }

    /** The caller passes the result to {@link #addRegister} when the stacks are in the state that is to own it. */
    Register acquireRegister(long byteCount) {
        for (int index = 0; index < freeRegisters.size(); index++) {
            if (freeRegisters.get(index).byteCount == byteCount) {
                return freeRegisters.remove(index);
            }
        }
        return new Register(registerMemory.allocate(byteCount), byteCount);
    }

    void addRegister(Register register) {
        addResource(() -> {
            MemoryPoison.fillMemory(register.address, register.byteCount);
            freeRegisters.add(register);
        });
    }

    void addResource(Runnable releaseAction) {
        resources.add(releaseAction);
    }

    /** Loads the slots of the first {@code count} of {@link #tagIds}, and then the starts of their blocks, with overlapping misses. */
    void prefetchTags(RangeVersion version, int count) {
        prefetchSink += version.prefetchSlots(tagIds, count);
        for (int index = 0; index < count; index++) {
            if (!version.isCold(tagIds[index])) {
                view.open(version, tagIds[index], this);
                if (view.getEncoding() != TagView.EMPTY) {
                    prefetcher.addExtent(view.getAddress() - Integer.BYTES, PREFETCHED_START_BYTES);
                }
            }
        }
        prefetcher.loadExtents();
    }

    /** Loads what searching {@code rows} in the first {@code count} operands will read, with overlapping misses. */
    void prefetchSearches(Operand[] operands, int count, long rows, int rowCount) {
        for (int index = 0; index < count; index++) {
            prefetchSink += operands[index].prefetchSearches(rows, rowCount);
        }
    }

    /** Runs one step of {@code scan}, and returns its result, or null if it needs another. */
    @Nullable
    TagSelection advanceScan(SelectionScan scan) {
        cost += scan.runStep() * Costs.TESTED_NAME;
        TagSelection selection = scan.findResult();
        if (selection != null) {
            cost += Costs.NAME_SEARCH + Math.min(selection.getTagCount() * Costs.SELECTED_NAME, Costs.SLICE / 2);
        }
        return selection;
    }

    /** Returns a tag, which is empty if the version lacks it. It is valid until an earlier mark is released. */
    Operand openTag(RangeVersion version, int tagId) {
        return Operand.of(openTemporaryView(version, tagId));
    }

    /** Like {@link #openTag}. */
    TagView openView(RangeVersion version, int tagId) {
        TagView opened = openTemporaryView(version, tagId);
        view = opened.equals(view) ? new TagView() : view;
        return opened;
    }

    /** Returns the memory of the last view from {@link #openView}, which the caller drops. It must not own a cold tag. */
    void releaseLastView() {
        releaseBytes(OPERAND_BYTES);
        heapBytes -= OPERAND_BYTES;
    }

    Mark createMark() {
        return new Mark(resources.size(), scratch.getPosition(), reservedBytes, heapBytes);
    }

    void releaseTo(Mark mark) {
        // Closing a tag may free memory that was requested.
        prefetcher.reset();
        while (resources.size() > mark.resourceCount) {
            resources.removeLast().run();
        }
        scratch.releaseTo(mark.scratchPosition);
        releaseBytes(reservedBytes - mark.reservedBytes);
        heapBytes = mark.heapBytes;
    }

    private TagView openTemporaryView(RangeVersion version, int tagId) {
        reserveHeapBytes(OPERAND_BYTES);
        TagView coldView = coldViews.isEmpty() ? null : coldViews.get(tagId);
        if (coldView != null) {
            return coldView;
        }
        TagView opened = view;
        opened.open(version, tagId, this);
        cost += opened.wasCold() ? Costs.COLD_LOAD : Costs.OPEN;
        if (opened.getOwnedId() != TagDictionary.NO_TAG) {
            view = new TagView();
            coldViews.put(tagId, opened);
            addResource(() -> Objects.requireNonNull(coldViews.remove(tagId)).close());
        }
        return opened;
    }
}
