package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.expression.Expression;
import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.bitmap.names.TagDictionary;
import io.orthant.bitmap.names.TagSelection;
import io.orthant.bitmap.storage.EditPosition;
import io.orthant.bitmap.storage.RangeVersion;
import java.lang.ref.Cleaner;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A node's cache of {@link StoredSet}s: the unions and counts of tags that many counts read together, such as a window of days. A set
 * only replaces the work of computing it, so any may be discarded at any time. Thread-safe. See journal/stored-sets.md.
 *
 * <p>Each {@link TagBlocks block} of tags in each range has a <em>score</em>: the cost that its set has saved, or would have saved. Scores
 * halve whenever the node has done a certain amount of work. A pass builds a set once its score has paid for that several times. If the
 * cache is full, the score per byte must also clearly exceed that of the sets which make room.
 */
public final class StoredSets implements AutoCloseable {
    /** A block of tags that may be worth storing. */
    record Candidate(TagBlocks blocks, int block, boolean isCount, long savedCost) {}

    private record MatchedBlocks(TagSelection selection, TagBlocks blocks) {}

    /** The sets may take this fraction of the memory of the tags, which is about 0.1 byte per pair. */
    private static final int TAG_BYTES_PER_STORED_BYTE = 20;

    private static final long MIN_BYTES = 256 << 10;

    /** Scores halve after each 2^36 ns, about a minute, of scans. */
    private static final int PERIOD_BITS = 36;

    private static final int MIN_SCORE_PER_BUILD_COST = 3;
    private static final double MIN_ADVANTAGE_OVER_VICTIM = 1.5;

    /** An eviction takes the worst of this many sets. */
    private static final int EXAMINED_SET_COUNT = 32;

    /** Bounds the delay of the counts whose pass builds sets. */
    private static final int MAX_BUILDS_PER_PASS = 4;

    /** The Java heap for the blocks of patterns and tag ranges, and what those take. */
    private static final long MAX_BLOCKS_BYTES =
            Math.min(16 << 20, Runtime.getRuntime().maxMemory() / 128);

    private static final int BYTES_PER_MATCHER = 1024;
    private static final int BYTES_PER_MATCHED_TAG = 40;

    private static final int MIN_SCORE_SLOTS = 1 << 8;
    private static final int MAX_SCORE_SLOTS = 1 << 17;
    private static final int BYTES_PER_SCORE_SLOT = 8 << 10;

    private static final Cleaner CLEANER = Cleaner.create();

    private final LongSupplier maxBytes;
    private final NativeHeap heap = new NativeHeap(Long.MAX_VALUE);
    private final Map<Long, StoredSet> setsByKey = new ConcurrentHashMap<>();
    private final Map<Expression.TagMatcher, MatchedBlocks> blocksByMatcher = new ConcurrentHashMap<>();
    private final AtomicLong blocksBytes = new AtomicLong();
    private final AtomicLong totalCost = new AtomicLong();
    private final LongAdder useCount = new LongAdder();

    /** All sets that may not be discarded yet, in an order that depends only on the calls. Guarded by this. */
    private final List<StoredSet> sets = new ArrayList<>();

    private int nextExaminedIndex;
    private long buildCount;

    /** A key, a score and its period per slot, for blocks without a set. Readers race on it, which only distorts scores. */
    private volatile long[] scoreSlots = new long[3 * MIN_SCORE_SLOTS];

    /** The score per byte, as of {@link #admissionPeriod}, that the last candidate had to exceed. */
    private volatile double admissionDensity;

    private volatile long admissionPeriod;

    /** Limits the sets to a share of the memory of the tags in {@code tagHeap}, and to what those leave of its budget. */
    public StoredSets(NativeHeap tagHeap) {
        this(() -> Math.min(
                Math.max(MIN_BYTES, tagHeap.getUsedBytes() / TAG_BYTES_PER_STORED_BYTE),
                tagHeap.getBudgetBytes() - tagHeap.getUsedBytes()));
    }

    public StoredSets(LongSupplier maxBytes) {
        this.maxBytes = maxBytes;
        CLEANER.register(this, heap::close);
    }

    /** Returns the native memory of the sets. */
    public long getByteCount() {
        return heap.getUsedBytes();
    }

    /** Returns how often a set has stood in for its tags. */
    public long getUseCount() {
        return useCount.sum();
    }

    public synchronized long getBuildCount() {
        return buildCount;
    }

    /** Discards the worst sets until the others fit the limit. */
    public synchronized void trimSets() {
        makeRoom(0, Double.POSITIVE_INFINITY);
    }

    /** Frees the memory now, instead of once this is unreachable. Every evaluation that uses the sets must have ended. */
    @Override
    public synchronized void close() {
        sets.forEach(StoredSet::discard);
        sets.clear();
        setsByKey.clear();
        heap.close();
    }

    Reader openReader(RangeVersion version, boolean measuresBenefits) {
        return new Reader(version, measuresBenefits);
    }

    private long getPeriod() {
        return totalCost.get() >>> PERIOD_BITS;
    }

    private static long decayScore(long score, long scorePeriod, long period) {
        return score >> Math.clamp(period - scorePeriod, 0, Long.SIZE - 1);
    }

    /** Returns the new score of {@code key}. A slot goes to another key once the benefits of others outweigh its score. */
    private long addScore(long key, long benefit, long period) {
        long[] slots = scoreSlots;
        int index = 3 * ((int) (key >>> Integer.SIZE) & (slots.length / 3 - 1));
        long score = decayScore(slots[index + 1], slots[index + 2], period);
        if (slots[index] == key) {
            score += benefit;
        } else if (score > benefit / 2) {
            score -= benefit / 2;
        } else {
            slots[index] = key;
            score = benefit;
        }
        slots[index + 1] = score;
        slots[index + 2] = period;
        return slots[index] == key ? score : 0;
    }

    /** Returns whether {@code byteCount} more bytes fit, after evicting sets whose score per byte is well below {@code density}. */
    private synchronized boolean makeRoom(long byteCount, double density) {
        long limit = maxBytes.getAsLong();
        int slotCount =
                Integer.highestOneBit(Math.clamp(limit / BYTES_PER_SCORE_SLOT, MIN_SCORE_SLOTS, MAX_SCORE_SLOTS));
        if (3 * slotCount > scoreSlots.length) {
            scoreSlots = new long[3 * slotCount];
        }
        long period = getPeriod();
        // Readers may still hold the memory of the evicted sets.
        for (long excessBytes = heap.getUsedBytes() + byteCount - limit; excessBytes > 0; ) {
            if (sets.isEmpty() || (byteCount > 0 && byteCount > limit / 2)) {
                return false;
            }
            int index = findVictim(period);
            StoredSet victim = sets.get(index);
            double minDensity = MIN_ADVANTAGE_OVER_VICTIM * computeDensity(victim, period);
            admissionDensity = minDensity;
            admissionPeriod = period;
            if (density <= minDensity) {
                return false;
            }
            excessBytes -= victim.isDiscarded() ? 0 : victim.getByteCount();
            removeSet(index);
        }
        return true;
    }

    private int findVictim(long period) {
        int victimIndex = 0;
        double minDensity = Double.POSITIVE_INFINITY;
        for (int count = 0; count < Math.min(EXAMINED_SET_COUNT, sets.size()); count++) {
            nextExaminedIndex = (nextExaminedIndex + 1) % sets.size();
            double density = computeDensity(sets.get(nextExaminedIndex), period);
            if (density < minDensity) {
                minDensity = density;
                victimIndex = nextExaminedIndex;
            }
        }
        return victimIndex;
    }

    private static double computeDensity(StoredSet set, long period) {
        return set.isDiscarded() ? 0 : (double) decayScore(set.score, set.scorePeriod, period) / set.getByteCount();
    }

    private void removeSet(int index) {
        StoredSet set = sets.get(index);
        sets.set(index, sets.getLast());
        sets.removeLast();
        setsByKey.remove(set.key, set);
        set.discard();
    }

    private synchronized void addSet(StoredSet set) {
        buildCount++;
        // Each addition examines one set, so discarded ones do not accumulate while there is room.
        if (!sets.isEmpty() && sets.get((int) (buildCount % sets.size())).isDiscarded()) {
            removeSet((int) (buildCount % sets.size()));
        }
        sets.add(set);
        StoredSet replaced = setsByKey.put(set.key, set);
        if (replaced != null) {
            replaced.discard();
        }
    }

    /** The use of the sets by one pass over one version. */
    final class Reader {
        final boolean measuresBenefits;

        private final RangeVersion version;
        private final int dictionaryEpoch;
        private final long period = getPeriod();
        private final ArrayDeque<Candidate> candidates = new ArrayDeque<>(0);

        private Reader(RangeVersion version, boolean measuresBenefits) {
            this.version = version;
            this.measuresBenefits = measuresBenefits;
            dictionaryEpoch = version.getTagDictionary().getEpoch();
        }

        /** Returns the blocks of {@code selection}, which {@code matcher} has produced. */
        TagBlocks provideBlocks(Expression.TagMatcher matcher, TagSelection selection) {
            MatchedBlocks matched = blocksByMatcher.get(matcher);
            if (matched != null && matched.selection.equals(selection)) {
                return matched.blocks;
            }
            TagDictionary dictionary = version.getTagDictionary();
            try (TagDictionary.Pin _ = dictionary.pinIds()) {
                if (!dictionary.selectTags(matcher).equals(selection)) {
                    return TagBlocks.ofList(selection.toIds());
                }
                matched = new MatchedBlocks(selection, TagBlocks.ofSelection(dictionary, selection));
            }
            long byteCount = BYTES_PER_MATCHER + (long) selection.getTagCount() * BYTES_PER_MATCHED_TAG;
            if (blocksBytes.addAndGet(byteCount) > MAX_BLOCKS_BYTES) {
                blocksByMatcher.clear();
                blocksBytes.set(byteCount);
            }
            blocksByMatcher.put(matcher, matched);
            return matched.blocks;
        }

        /** Returns the set of a block, which {@code workspace} then holds, or null if none is stored for this version. */
        @Nullable
        Operand findSet(Workspace workspace, TagBlocks blocks, int block, boolean isCount, boolean addsScore) {
            StoredSet set = lookUpSet(workspace, blocks, block, isCount);
            Operand digits = set == null ? null : set.openDigits(workspace, version, dictionaryEpoch);
            if (set != null && digits != null) {
                recordUse(set, addsScore ? set.savedCost : 0);
            }
            return digits;
        }

        /** Returns the {@link ChangeLog changes} of the rows in at least {@code threshold} of all tags, or null if they are unknown. */
        int @Nullable [] readChanges(
                Workspace workspace, TagBlocks blocks, int threshold, EditPosition since, int maxCount) {
            StoredSet set = lookUpSet(workspace, blocks, 0, threshold > 1);
            int[] changes = set == null
                    ? null
                    : set.readChanges(workspace, version, dictionaryEpoch, since, threshold, maxCount);
            if (set != null && changes != null) {
                recordUse(set, set.logSavedCost);
            }
            return changes;
        }

        /** Reports that {@link #readChanges} would have saved {@code savedCost}. */
        void requestChanges(Workspace workspace, TagBlocks blocks, int threshold, long savedCost) {
            StoredSet set = lookUpSet(workspace, blocks, 0, threshold > 1);
            if (set == null || set.isDiscarded()) {
                addScore(computeKey(blocks, 0, threshold > 1), savedCost, period);
            } else {
                set.startLog(workspace, version, dictionaryEpoch, savedCost);
            }
        }

        /** @param buildCost that of scanning the block's tags */
        void reportBenefit(Candidate candidate, long buildCost) {
            long key = computeKey(candidate.blocks, candidate.block, candidate.isCount);
            long score = addScore(key, candidate.savedCost, period);
            double minDensity = Math.scalb(admissionDensity, (int) (admissionPeriod - period));
            long writeCost = buildCost - candidate.savedCost;
            if (score >= MIN_SCORE_PER_BUILD_COST * (buildCost + writeCost)
                    && score > minDensity * computeBytes(candidate)
                    && candidates.size() < MAX_BUILDS_PER_PASS
                    && candidates.stream()
                            .noneMatch(other -> key == computeKey(other.blocks, other.block, other.isCount))) {
                candidates.add(candidate);
            }
        }

        void finishScans(long cost) {
            totalCost.addAndGet(cost);
            if (heap.getUsedBytes() > Math.max(0, maxBytes.getAsLong())) {
                trimSets();
            }
        }

        /** Returns the next candidate, the smaller blocks of a group first, or null after the last. */
        @Nullable
        Candidate takeCandidate() {
            return candidates.pollLast();
        }

        /** Returns an unwritten set, for the caller to {@link #publishSet publish} or discard, or null if it is not admitted. */
        @Nullable
        StoredSet tryCreateSet(Candidate candidate) {
            long key = computeKey(candidate.blocks, candidate.block, candidate.isCount);
            long score = addScore(key, 0, period);
            StoredSet existing = setsByKey.get(key);
            if ((existing != null && !existing.isDiscarded())
                    || score == 0
                    || !makeRoom(computeBytes(candidate), (double) score / computeBytes(candidate))) {
                return null;
            }
            // If the set is discarded, its block must earn another one.
            addScore(key, -score, period);
            StoredSet set = new StoredSet(heap, key, candidate, version, dictionaryEpoch);
            set.score = score;
            set.scorePeriod = period;
            return set;
        }

        void publishSet(StoredSet set) {
            addSet(set);
        }

        private @Nullable StoredSet lookUpSet(Workspace workspace, TagBlocks blocks, int block, boolean isCount) {
            workspace.cost += Costs.SEARCH;
            StoredSet set = setsByKey.get(computeKey(blocks, block, isCount));
            return set != null && set.isCount == isCount && blocks.hasTagIds(block, set.tagIds) ? set : null;
        }

        private void recordUse(StoredSet set, long savedCost) {
            useCount.increment();
            if (savedCost > 0) {
                set.score = decayScore(set.score, set.scorePeriod, period) + savedCost;
                set.scorePeriod = period;
            }
        }

        private long computeBytes(Candidate candidate) {
            return StoredSet.computeBytes(
                    StoredSet.countDigits(candidate.blocks.getTagCount(candidate.block), candidate.isCount),
                    version.getTileCount());
        }

        /** A set of another range or replica with the same key differs in its row epoch. */
        private long computeKey(TagBlocks blocks, int block, boolean isCount) {
            long range = Long.rotateLeft(version.getInterval().firstId() * 0x9E3779B97F4A7C15L, 29);
            return (blocks.getHash(block) + range + (isCount ? 1 : 0)) * 0xD6E8FEB86659FD93L;
        }
    }
}
