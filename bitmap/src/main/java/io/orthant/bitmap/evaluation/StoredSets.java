package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.expression.Expression;
import io.orthant.bitmap.kernel.BitCodes;
import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.bitmap.names.TagSelection;
import io.orthant.bitmap.storage.EditCursor;
import io.orthant.bitmap.storage.EditPosition;
import io.orthant.bitmap.storage.RangeVersion;
import java.lang.ref.Cleaner;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntFunction;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A node's cache of {@link StoredSet}s and {@link StoredColumn}s, which stand in for the tags that many counts read together, such as a window
 * of days or an age band. Both are called sets here. A set only replaces the work of computing it, so any may be discarded at any time.
 * Thread-safe. See journal/stored-sets.md.
 *
 * <p>Each {@link Candidate} in each range has a <em>score</em>: the cost that its set has saved, or would have saved. Scores
 * halve whenever the node has done a certain amount of work. A pass builds a set once its score has paid for that several times. If the
 * cache is full, the score per byte must also clearly exceed that of the sets which make room.
 */
public final class StoredSets implements AutoCloseable {
    /** Tags that may be worth storing. */
    sealed interface Candidate {
        /** Is equal for candidates whose sets replace each other. */
        long computeHash();
    }

    /** @param maxCount up to which the set must count the tags of a row; 1 for a union */
    record Block(TagBlocks blocks, int index, int maxCount, long savedCost) implements Candidate {
        static long computeHash(TagBlocks blocks, int index, int maxCount) {
            return blocks.getHash(index) + (maxCount > 1 ? 1 : 0);
        }

        @Override
        public long computeHash() {
            return computeHash(blocks, index, maxCount);
        }

        int countDigits() {
            return StoredSet.countDigits(blocks.getTagCount(index), maxCount);
        }
    }

    /** See {@link ColumnTags}. */
    record Family(String prefix) implements Candidate {
        @Override
        public long computeHash() {
            return prefix.hashCode();
        }
    }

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

    /** A pass builds this many sets, and further ones while they cost less than half of its scans. */
    private static final int MIN_BUILDS_PER_PASS = 4;

    private static final int MAX_CANDIDATES_PER_PASS = 32;

    /** The Java heap for the blocks of patterns and tag ranges, and what those take. */
    private static final long MAX_BLOCKS_BYTES =
            Math.min(16 << 20, Runtime.getRuntime().maxMemory() / 128);

    private static final int BYTES_PER_MATCHER = 1024;
    private static final int BYTES_PER_MATCHED_TAG = 40;

    /** Per tile, about the cost of building a column. */
    private static final long COLUMN_TILE_COST = 100_000;

    /** A family that suits no column is examined again after this many periods, or once this many others have been rejected. */
    private static final int REJECTION_PERIODS = 8;

    private static final int MAX_REJECTIONS = 1 << 14;

    /** Bounds the time that choosing among them takes. */
    private static final int MAX_FAMILY_TAGS = 4_096;

    private static final int MIN_SCORE_SLOTS = 1 << 8;
    private static final int MAX_SCORE_SLOTS = 1 << 17;
    private static final int BYTES_PER_SCORE_SLOT = 8 << 10;

    private static final Cleaner CLEANER = Cleaner.create();

    private final LongSupplier maxBytes;
    private final NativeHeap heap = new NativeHeap(Long.MAX_VALUE);
    private final Map<Long, StoredItem> setsByKey = new ConcurrentHashMap<>();
    private final Map<Long, Long> rejectionPeriodsByKey = new ConcurrentHashMap<>();
    private final Map<Expression.TagMatcher, MatchedBlocks> blocksByMatcher = new ConcurrentHashMap<>();

    /** For each family with too many tags, the dictionary's epoch, in which it can only grow. */
    private final Map<String, Integer> epochsByLargeFamily = new ConcurrentHashMap<>();

    private final AtomicLong blocksBytes = new AtomicLong();
    private final AtomicLong totalCost = new AtomicLong();
    private final LongAdder useCount = new LongAdder();

    /** All sets that may not be discarded yet, in an order that depends only on the calls. Guarded by this. */
    private final List<StoredItem> sets = new ArrayList<>();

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
        sets.forEach(StoredItem::discard);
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
            StoredItem victim = sets.get(index);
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

    private static double computeDensity(StoredItem set, long period) {
        return set.isDiscarded() ? 0 : (double) decayScore(set.score, set.scorePeriod, period) / set.getByteCount();
    }

    private void removeSet(int index) {
        StoredItem set = sets.get(index);
        sets.set(index, sets.getLast());
        sets.removeLast();
        setsByKey.remove(set.key, set);
        set.discard();
    }

    private synchronized void addSet(StoredItem set) {
        buildCount++;
        // Each addition examines one set, so discarded ones do not accumulate while there is room.
        if (!sets.isEmpty() && sets.get((int) (buildCount % sets.size())).isDiscarded()) {
            removeSet((int) (buildCount % sets.size()));
        }
        sets.add(set);
        StoredItem replaced = setsByKey.put(set.key, set);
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

        /** Those that the workspace holds. */
        private final Map<String, Column> columnsByFamily = new HashMap<>();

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
            IntFunction<byte[]> namesById = version.getTagDictionary().findSelectedNames(matcher, selection);
            if (namesById == null) {
                return TagBlocks.ofList(selection.toIds());
            }
            matched = new MatchedBlocks(selection, TagBlocks.ofSelection(selection, namesById));
            long byteCount = BYTES_PER_MATCHER + (long) selection.getTagCount() * BYTES_PER_MATCHED_TAG;
            if (blocksBytes.addAndGet(byteCount) > MAX_BLOCKS_BYTES) {
                blocksByMatcher.clear();
                blocksBytes.set(byteCount);
            }
            blocksByMatcher.put(matcher, matched);
            return matched.blocks;
        }

        /** Returns the tags of {@code family}, or none if they are too many for a column. */
        TagSelection selectFamily(String family) {
            if (Objects.equals(epochsByLargeFamily.get(family), dictionaryEpoch)) {
                return TagSelection.EMPTY;
            }
            TagSelection selection = version.getTagDictionary().selectTags(new Expression.Pattern(family));
            if (selection.getTagCount() <= MAX_FAMILY_TAGS) {
                return selection;
            }
            if (epochsByLargeFamily.size() >= MAX_REJECTIONS) {
                epochsByLargeFamily.clear();
            }
            epochsByLargeFamily.put(family, dictionaryEpoch);
            return TagSelection.EMPTY;
        }

        /** Returns the set of a block, which {@code workspace} then holds, or null if none is stored for this version. */
        @Nullable
        Operand findSet(Workspace workspace, TagBlocks blocks, int block, int maxCount, boolean addsScore) {
            StoredSet set = lookUpSet(workspace, blocks, block, maxCount);
            Operand digits = set == null ? null : set.openDigits(workspace, version, dictionaryEpoch);
            if (set != null && digits != null) {
                recordUse(set, addsScore ? set.savedCost : 0);
            }
            return digits;
        }

        /** Like {@link #findSet}. */
        @Nullable
        Column findColumn(Workspace workspace, String family) {
            Column column = columnsByFamily.get(family);
            if (column == null && setsByKey.get(computeKey(new Family(family))) instanceof StoredColumn stored) {
                column = stored.openColumn(workspace, version, dictionaryEpoch);
                if (column != null) {
                    columnsByFamily.put(family, column);
                    workspace.addResource(() -> columnsByFamily.remove(family));
                }
            }
            return column;
        }

        void recordColumnUse(Column column, long savedCost) {
            recordUse(column.source(), savedCost);
        }

        /** Returns the log of {@code family} if it has the edits up to this version. It is discarded once it has cost more than it has saved. */
        @Nullable
        ChangeLog findLog(Workspace workspace, TagBlocks family) {
            if (!(setsByKey.get(computeLogKey(family)) instanceof ChangeLog log)
                    || !Arrays.equals(family.getTagIds(), log.tags.getTagIds())) {
                return null;
            }
            long startCost = workspace.cost;
            boolean isCurrent = log.tryAdvance(workspace, version, dictionaryEpoch);
            log.score -= workspace.cost - startCost;
            if (log.score < 0) {
                log.discard();
            }
            return isCurrent ? log : null;
        }

        /**
         * Reports that a log of {@code family} from {@code since} on would have saved {@code savedCost}. Returns such a log once it has earned
         * its cost.
         *
         * @param editCount about the edits that it would have
         */
        @Nullable
        ChangeLog requestLog(Workspace workspace, TagBlocks family, EditPosition since, int editCount, long savedCost) {
            long key = computeLogKey(family);
            long score = addScore(key, savedCost, period);
            if (score < (long) editCount * family.getTagCount(0) * TagProber.BITSET_COST) {
                return null;
            }
            addScore(key, -score, period);
            int tileCount = version.getTileCount();
            EditCursor edits = version.readEditsSince(since, family.getTagIds(), ChangeLog.getMaxCapacity(tileCount));
            if (edits == null) {
                return null;
            }
            int capacity = ChangeLog.computeCapacity(edits.getEditCount(), tileCount);
            long byteCount = ChangeLog.computeBytes(family, capacity);
            if ((setsByKey.get(key) instanceof ChangeLog existing
                            && !existing.isDiscarded()
                            && existing.getCapacity() >= capacity)
                    || !makeRoom(byteCount, (double) score / byteCount)) {
                return null;
            }
            ChangeLog log = new ChangeLog(heap, key, family, capacity, since, dictionaryEpoch);
            log.score = score;
            log.scorePeriod = period;
            addSet(log);
            return log.tryAdvance(workspace, version, dictionaryEpoch) ? log : null;
        }

        /** @param buildCost that of scanning the block's tags */
        void reportBenefit(Block block, long buildCost) {
            long score = addScore(computeKey(block), block.savedCost, period);
            long writeCost = buildCost - block.savedCost;
            if (score >= MIN_SCORE_PER_BUILD_COST * (buildCost + writeCost)) {
                addCandidate(block, score, block.countDigits());
            }
        }

        /** Reports that a union of tags of {@code family}, which has no column, has cost {@code scanCost}. */
        void reportFamilyCost(String family, long scanCost) {
            long savedCost = scanCost - version.getTileCount() * ColumnNode.MIN_SCAN_TILE_COST;
            Family candidate = new Family(family);
            long key = computeKey(candidate);
            Long rejectionPeriod = rejectionPeriodsByKey.get(key);
            if (savedCost > 0 && (rejectionPeriod == null || period - rejectionPeriod >= REJECTION_PERIODS)) {
                long score = addScore(key, savedCost, period);
                if (score >= version.getTileCount() * COLUMN_TILE_COST) {
                    addCandidate(candidate, score, BitCodes.MAX_DIGITS);
                }
            }
        }

        void rejectFamily(Family family) {
            if (rejectionPeriodsByKey.size() >= MAX_REJECTIONS) {
                rejectionPeriodsByKey.clear();
            }
            rejectionPeriodsByKey.put(computeKey(family), period);
        }

        /**
         * Returns an operation that builds the sets which the scans have made worth storing.
         *
         * @param cost that of the scans
         */
        Operation finishScans(Binder binder, long cost) {
            totalCost.addAndGet(cost);
            if (heap.getUsedBytes() > Math.max(0, maxBytes.getAsLong())) {
                trimSets();
            }
            Workspace workspace = binder.pass.workspace;
            Workspace.Mark mark = workspace.createMark();
            Operation[] building = {Operation.FINISHED};
            long maxCost = workspace.cost + cost / 2;
            int optionalCount = candidates.size() - MIN_BUILDS_PER_PASS;
            return () -> {
                if (building[0].advance()) {
                    return true;
                }
                workspace.releaseTo(mark);
                Candidate candidate =
                        candidates.size() > optionalCount || workspace.cost < maxCost ? candidates.pollLast() : null;
                building[0] = switch (candidate) {
                    case null -> Operation.FINISHED;
                    case Block block -> SetBuilder.start(binder, this, block);
                    case Family family -> ColumnBuilder.start(binder.pass, this, family);
                };
                return candidate != null;
            };
        }

        /** Returns an unwritten set, for the caller to {@link #publishBitsets publish} or discard, or null if it is not admitted. */
        @Nullable
        StoredSet tryCreateSet(Block block) {
            return tryCreateBitsets(
                    block, block.countDigits(), key -> new StoredSet(heap, key, block, version, dictionaryEpoch));
        }

        /** Like {@link #tryCreateSet}. A family that is not admitted loses its score, since examining it is expensive. */
        @Nullable
        StoredColumn tryCreateColumn(Family family, ColumnTags tags, long[] rowCounts) {
            StoredColumn column = tryCreateBitsets(
                    family,
                    tags.countDigits(),
                    key -> new StoredColumn(heap, key, tags, rowCounts, version, dictionaryEpoch));
            if (column == null) {
                long key = computeKey(family);
                addScore(key, -addScore(key, 0, period), period);
            }
            return column;
        }

        void publishBitsets(StoredBitsets set) {
            addSet(set);
        }

        private <T extends StoredBitsets> @Nullable T tryCreateBitsets(
                Candidate candidate, int digitCount, LongFunction<T> constructor) {
            long key = computeKey(candidate);
            long score = addScore(key, 0, period);
            long byteCount = StoredBitsets.computeBytes(digitCount, version.getTileCount());
            StoredItem existing = setsByKey.get(key);
            if ((existing instanceof StoredBitsets bitsets
                            && !bitsets.isDiscarded()
                            && bitsets.digitCount >= digitCount)
                    || score == 0
                    || !makeRoom(byteCount, (double) score / byteCount)) {
                return null;
            }
            // If the set is discarded, its candidate must earn another one.
            addScore(key, -score, period);
            T set = constructor.apply(key);
            set.score = score + (existing == null ? 0 : decayScore(existing.score, existing.scorePeriod, period));
            set.scorePeriod = period;
            return set;
        }

        private void addCandidate(Candidate candidate, long score, int digitCount) {
            double minDensity = Math.scalb(admissionDensity, (int) (admissionPeriod - period));
            if (score > minDensity * StoredBitsets.computeBytes(digitCount, version.getTileCount())
                    && candidates.size() < MAX_CANDIDATES_PER_PASS
                    && candidates.stream().noneMatch(other -> other.computeHash() == candidate.computeHash())) {
                // A column makes the blocks of its tags needless, so it goes first.
                if (candidate instanceof Family) {
                    candidates.addLast(candidate);
                } else {
                    candidates.addFirst(candidate);
                }
            }
        }

        private @Nullable StoredSet lookUpSet(Workspace workspace, TagBlocks blocks, int block, int maxCount) {
            workspace.cost += Costs.SEARCH;
            return setsByKey.get(computeKey(Block.computeHash(blocks, block, maxCount))) instanceof StoredSet set
                            && (maxCount > 1 || set.digitCount == 1)
                            && set.hasCounts(maxCount)
                            && blocks.hasTagIds(block, set.tagIds)
                    ? set
                    : null;
        }

        void recordUse(StoredItem set, long savedCost) {
            useCount.increment();
            if (savedCost > 0) {
                set.score = decayScore(set.score, set.scorePeriod, period) + savedCost;
                set.scorePeriod = period;
            }
        }

        private long computeLogKey(TagBlocks family) {
            return computeKey(family.getHash(0) + 2);
        }

        private long computeKey(Candidate candidate) {
            return computeKey(candidate.computeHash());
        }

        /** A set of another range or replica with the same key differs in its row epoch. */
        private long computeKey(long hash) {
            long range = Long.rotateLeft(version.getInterval().firstId() * 0x9E3779B97F4A7C15L, 29);
            return (hash + range) * 0xD6E8FEB86659FD93L;
        }
    }
}
