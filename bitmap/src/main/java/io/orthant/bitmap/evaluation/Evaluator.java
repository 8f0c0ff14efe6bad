package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.kernel.Memory;
import io.orthant.bitmap.kernel.ValueLists;
import io.orthant.bitmap.storage.RangeVersion;
import io.orthant.bitmap.storage.TagCache;
import io.orthant.bitmap.storage.TagCursor;
import io.orthant.bitmap.storage.TagKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates plans on versions of ranges. For one thread at a time. Unknown tags read as empty, and each interval is
 * clipped to the version's.
 */
public final class Evaluator {
    /** The plans of one shared pass. More take more memory, and are no faster (journal/shared-passes.md). */
    public static final int MAX_SHARED_PLANS = 160;

    private static final int MAX_SHARED_TAGS = 20 * MAX_SHARED_PLANS;

    /** With more plans, the bitsets of a span would evict each other from the CPU caches. */
    private static final int MAX_PLANS_WITH_SPANS = 48;

    /** The estimated nanoseconds after which a page of a breakdown ends, so that counts can run in between. */
    private static final long MAX_PAGE_COST = 3_000_000;

    /** An audience keeps this many chunks as bitsets (2 MiB), and further ones only where a list would be longer. */
    private static final int MAX_AUDIENCE_BITSETS = 256;

    /** The bitsets of 2^20 IDs, with their headers. */
    private static final int DENSE_SELECTION_BYTES = 129 << 10;

    private static final TagCache SHARED_CACHE = TagCache.createDefault();

    private static final ThreadLocal<Evaluator> EVALUATORS = ThreadLocal.withInitial(Evaluator::new);

    private final Workspace workspace;
    private final long[] words = new long[Bitsets.WORDS];

    /** Uses the tag cache of the process. */
    public Evaluator() {
        this(SHARED_CACHE);
    }

    public Evaluator(TagCache cache) {
        workspace = new Workspace(cache);
    }

    public static long getSharedCacheBytes() {
        return SHARED_CACHE.getAllocatedBytes();
    }

    public static Evaluator getForCurrentThread() {
        return EVALUATORS.get();
    }

    /**
     * Evaluates queries on synthetic data for a second or two, so that the JIT has compiled every path before the first
     * real query. Until it has, the Vector API allocates an object for every vector.
     */
    public static void warmUp() {
        WarmUp.run();
    }

    public long count(Plan plan, RangeVersion version, IdInterval interval) {
        return countAll(List.of(plan), version, interval)[0];
    }

    /** Counts many plans chunk by chunk, so that a bitset which several of them read comes from memory once. */
    public long[] countAll(List<Plan> plans, RangeVersion version, IdInterval interval) {
        long[] counts = new long[plans.size()];
        for (int from = 0, to; from < counts.length; from = to) {
            to = findPassEnd(plans, from);
            try (workspace) {
                countTogether(plans.subList(from, to), version, interval, counts, from);
            }
        }
        return counts;
    }

    /** Returns the symmetric matrix of the cardinalities of all pairwise intersections. */
    public long[][] countOverlaps(List<Plan> plans, RangeVersion version, IdInterval interval) {
        long[][] counts = new long[plans.size()][plans.size()];
        try (workspace) {
            ChunkScan[] scans = openScans(plans, version, interval);
            long[] results = new long[scans.length];
            Arrays.setAll(results, _ -> workspace.scratch.push());
            int[] cardinalities = new int[scans.length];
            for (long chunk = findNextChunk(scans); chunk != TagCursor.NO_CHUNK; chunk = findNextChunk(scans)) {
                for (int row = 0; row < scans.length; row++) {
                    cardinalities[row] =
                            scans[row].getChunkIndex() == chunk ? scans[row].evaluateChunk(results[row]) : 0;
                    counts[row][row] += cardinalities[row];
                    for (int column = 0; column < row && cardinalities[row] > 0; column++) {
                        if (cardinalities[column] > 0) {
                            counts[row][column] += Bitsets.countIntersection(results[row], results[column]);
                            counts[column][row] = counts[row][column];
                        }
                    }
                }
            }
        }
        return counts;
    }

    /** Evaluates a plan once, for any number of later calls to {@code countTags}. */
    public Audience materialize(Plan plan, RangeVersion version, IdInterval interval) {
        LongStream.Builder chunkIndexes = LongStream.builder();
        List<Audience.Chunk> chunks = new ArrayList<>();
        long total = 0;
        try (workspace) {
            long result = workspace.scratch.push();
            for (ChunkScan scan = new ChunkScan(workspace, plan, version, interval); scan.hasChunk(); ) {
                long chunkIndex = scan.getChunkIndex();
                int cardinality = scan.evaluateChunk(result);
                if (cardinality == 0) {
                    continue;
                }
                boolean isBitset = chunks.size() < MAX_AUDIENCE_BITSETS || cardinality > ValueLists.MAX_COUNT;
                Audience.Chunk chunk = new Audience.Chunk(
                        new long[isBitset ? Bitsets.WORDS : 0], new char[isBitset ? 0 : cardinality]);
                if (isBitset) {
                    Memory.read(result, chunk.words());
                } else {
                    Bitsets.copyValues(result, chunk.values(), 0);
                }
                chunkIndexes.add(chunkIndex);
                chunks.add(chunk);
                total += cardinality;
            }
        }
        return new Audience(version, chunkIndexes.build().toArray(), chunks, total);
    }

    /** Returns for each of {@code tags} how many of its members are in the audience. */
    public long[] countTags(Audience audience, List<String> tags) {
        try (workspace) {
            Breakdown breakdown = new Breakdown(audience, workspace);
            return tags.stream().map(TagKey::of).mapToLong(breakdown::countTag).toArray();
        }
    }

    /**
     * Counts the audience in the tags with {@code prefix}, from {@code fromTag} on (inclusive; null for the first). The
     * page ends after {@code limit} tags or a few milliseconds of work.
     */
    public TagCounts countTags(Audience audience, String prefix, @Nullable String fromTag, int limit) {
        return countTags(audience, prefix, fromTag, limit, 0);
    }

    /** Like the other, but omits the tags with a count below {@code minCount}; most of them need not be read. */
    public TagCounts countTags(Audience audience, String prefix, @Nullable String fromTag, int limit, long minCount) {
        long omittedBound = 0;
        List<String> tags = new ArrayList<>();
        LongStream.Builder counts = LongStream.builder();
        Iterator<TagKey> keys = audience.version.streamTags(prefix, fromTag).iterator();
        try (workspace) {
            Breakdown breakdown = new Breakdown(audience, workspace);
            while (tags.size() < limit && breakdown.getCost() < MAX_PAGE_COST && keys.hasNext()) {
                TagKey key = keys.next();
                long count = breakdown.countTag(key, minCount);
                if (count < minCount) {
                    omittedBound = Math.max(omittedBound, count + 1);
                } else {
                    tags.add(key.toString());
                    counts.add(count);
                }
            }
        }
        return new TagCounts(
                tags, counts.build().toArray(), keys.hasNext() ? keys.next().toString() : null, omittedBound);
    }

    /** Returns the first selected IDs: at most {@code maxIds}, and no further chunk once they take {@code maxBytes}. */
    public Selection select(Plan plan, RangeVersion version, IdInterval interval, long maxIds, int maxBytes) {
        // Growing to the size of a dense block would allocate three times as much.
        IdSet.Builder ids = new IdSet.Builder((int) Math.min(Math.min(maxIds, maxBytes), DENSE_SELECTION_BYTES));
        try (workspace) {
            long result = workspace.scratch.push();
            for (ChunkScan scan = new ChunkScan(workspace, plan, version, interval); scan.hasChunk(); ) {
                long chunkIndex = scan.getChunkIndex();
                int cardinality = scan.evaluateChunk(result);
                if (cardinality == 0) {
                    continue;
                }
                Memory.read(result, words);
                boolean isFull = ids.getCardinality() > 0 && ids.getByteCount() >= maxBytes;
                long allowedCount = isFull ? 0 : maxIds - ids.getCardinality();
                if (cardinality > allowedCount) {
                    long nextId = (chunkIndex << IdInterval.CHUNK_BITS) + truncate(words, (int) allowedCount);
                    return new Selection(ids.addChunk(chunkIndex, words).build(), nextId);
                }
                ids.addChunk(chunkIndex, words);
            }
        }
        return new Selection(ids.build(), null);
    }

    /** Keeps the lowest {@code keptCount} bits of {@code words}, which has more, and returns the first cleared value. */
    private static int truncate(long[] words, int keptCount) {
        int index = 0;
        int remaining = keptCount;
        for (; Long.bitCount(words[index]) <= remaining; index++) {
            remaining -= Long.bitCount(words[index]);
        }
        long cleared = Long.expand(-1L << remaining, words[index]);
        words[index] ^= cleared;
        Arrays.fill(words, index + 1, words.length, 0);
        return index * Long.SIZE + Long.numberOfTrailingZeros(cleared);
    }

    /** Bounds the cursors of a pass. A pattern may need all of them, so only the first plan may have one. */
    private static int findPassEnd(List<Plan> plans, int from) {
        int to = from + 1;
        for (int tagCount = plans.get(from).keys.length; to < Math.min(plans.size(), from + MAX_SHARED_PLANS); to++) {
            tagCount += plans.get(to).keys.length;
            if (tagCount > MAX_SHARED_TAGS || plans.get(to).hasPatterns()) {
                break;
            }
        }
        return to;
    }

    /** Adds the result of each plan to {@code counts}, from {@code countOffset} on. */
    private void countTogether(
            List<Plan> plans, RangeVersion version, IdInterval interval, long[] counts, int countOffset) {
        if (plans.size() > 1) {
            workspace.shareCursors();
        }
        int spanChunks = plans.size() <= MAX_PLANS_WITH_SPANS ? Bitsets.MAX_SPAN_CHUNKS : 1;
        ChunkScan[] scans = new ChunkScan[plans.size()];
        long chunk = Math.max(interval.firstId(), version.getInterval().firstId()) >> IdInterval.CHUNK_BITS;
        for (; chunk != TagCursor.NO_CHUNK; chunk = findNextChunk(scans)) {
            long lastWindowChunk = chunk | (TagCursor.WINDOW_CHUNKS - 1);
            for (int index = 0; index < scans.length; index++) {
                // Opening all scans first would evict their cursors from the CPU caches.
                if (scans[index] == null) {
                    scans[index] = new ChunkScan(workspace, plans.get(index), version, interval);
                }
                workspace.deferredCounts.startRecording(countOffset + index);
                while (scans[index].getChunkIndex() <= lastWindowChunk) {
                    counts[countOffset + index] += scans[index].countSpan(spanChunks);
                }
            }
            workspace.deferredCounts.runPrograms(counts);
        }
    }

    private ChunkScan[] openScans(List<Plan> plans, RangeVersion version, IdInterval interval) {
        if (plans.size() > 1) {
            workspace.shareCursors();
        }
        ChunkScan[] scans = new ChunkScan[plans.size()];
        Arrays.setAll(scans, index -> new ChunkScan(workspace, plans.get(index), version, interval));
        return scans;
    }

    private static long findNextChunk(ChunkScan[] scans) {
        long next = TagCursor.NO_CHUNK;
        for (ChunkScan scan : scans) {
            next = Math.min(next, scan.getChunkIndex());
        }
        return next;
    }
}
