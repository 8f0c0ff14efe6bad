package io.orthant.server.runtime;

import java.util.Locale;

/**
 * What a node uses memory for: one pool of {@link MemoryPools} per constant. Guarantees and maximums are divisors of the heap's
 * size, and 0 stands for no guarantee. A pool of requests without one still serves one request at a time.
 */
public enum MemoryUse {
    /** Entries and edits that no checkpoint has saved. One batch of the write-ahead log, limited to 2 GiB, must hold them. */
    LOG(Rank.STATE, 6, 4, 1, 0, 1 << 30),
    /** Saved entries that lagging members still need. */
    RETAINED_LOG(Rank.STATE, 0, 16, 1, 0, 256 << 20),
    /** Trimmed entries that wait for their write to a spill file. */
    LOG_SPILL(Rank.STATE, 0, 4, 1, 0, 1 << 30),
    /** Even the smallest heap holds 80,000 tags. */
    TAG_NAMES(Rank.STATE, 0, 6, 1, 8 << 20, Long.MAX_VALUE),
    /** Even the smallest heap remembers 50,000 producers. */
    PRODUCERS(Rank.STATE, 0, 6, 1, 8 << 20, 1 << 30),
    HTTP_CONNECTIONS(Rank.STATE, 0, 8, 1, 0, 128 << 20),

    /** Request bodies, parsed expressions and large responses. Parsing a body needs about as much again. */
    HTTP_BODIES(Rank.REQUESTS, 64, 8, 2, 0, Long.MAX_VALUE),
    /** Unusually many header fields. A sender without a token can use this pool up. */
    HTTP_HEADERS(Rank.REQUESTS, 128, 32),
    /** The writes that entered at this node. Each is on the heap whole and in parts. */
    WRITES(Rank.REQUESTS, 32, 8, 2, 0, Long.MAX_VALUE),
    /** Those above 256 KiB, which thus cannot take the guarantee of the others. */
    BULK_WRITES(Rank.REQUESTS, 0, 16, 2, 0, Long.MAX_VALUE),
    /** Batches of imports that wait for a range. They were bulk writes, and their range gets no further ones. */
    STALLED_WRITES(Rank.REQUESTS, 0, 16, 2, 0, Long.MAX_VALUE),
    /** With one pool, nodes that are full of their own writes would refuse to relay each other's. */
    RELAYED_WRITES(Rank.REQUESTS, 64, 16, 2, 0, Long.MAX_VALUE),
    /** Each part of a write repeats the tag names, so the parts can be many times as large as the write. */
    WRITE_PARTS(Rank.REQUESTS, 0, 16),
    /** The buffers of imports that wait for their turn. */
    UPLOADS(Rank.REQUESTS, 64, 4, 1, 0, 512 << 20),
    IMPORTS(Rank.REQUESTS, 0, 4, 1, 0, 1 << 30),
    /** Imports that wait for their sender or for a range, and have left their turn to another. */
    STALLED_IMPORTS(Rank.REQUESTS, 0, 4),
    EXPORTS(Rank.REQUESTS, 64, 3),
    /** What only the pinned versions of pages, exports and breakdowns hold. */
    PINS(Rank.REQUESTS, 32, 6, 1, 16 << 20, Long.MAX_VALUE),
    /** On the entry node, the values of narrow counts and overlaps, which thus do not wait behind the others. */
    NARROW_RESULTS(Rank.REQUESTS, 0, 8),
    RESULTS(Rank.REQUESTS, 0, 8),
    /** Wide breakdowns and listings, and large pages. */
    LARGE_RESULTS(Rank.REQUESTS, 0, 2, 1, 0, 1 << 30),
    /** The values of the frames that this node evaluates. A query holds its own result while it waits for these. */
    FRAME_RESULTS(Rank.REQUESTS, 0, 8),
    /** The plans that a frame keeps between its ranges, instead of compiling them again. */
    FRAME_PLANS(Rank.REQUESTS, 128, 16),

    /** With a heap of 2 GiB, the plans of about 30,000 repeated audiences. */
    REPEATED_PLANS(Rank.CACHES, 64, 16),
    /** With a heap of 2 GiB and 60 ranges, the last results of 40,000 expressions. */
    REPEATED_COUNTS(Rank.CACHES, 128, 32),
    REPLACED_VERSIONS(Rank.CACHES, 128, 16),

    INTERACTIVE_EVALUATIONS(Rank.NATIVE, 0, 8, 1, 16 << 20, Long.MAX_VALUE),
    BULK_EVALUATIONS(Rank.NATIVE, 0, 8, 1, 16 << 20, Long.MAX_VALUE);

    /** The order in which pools get the shared part of the heap. */
    public enum Rank {
        /** It cannot wait, or its refusal is final, so its limit does not depend on the load. */
        STATE,
        REQUESTS,
        CACHES,
        /** It lies mostly outside the heap, and shares nothing. */
        NATIVE
    }

    final Rank rank;
    /** The bytes of heap that one reserved byte stands for. */
    final int weight;
    /** The limit is never lower. */
    final long floorBytes;

    private final int guaranteeDivisor;
    private final int maxDivisor;
    private final long ceilingBytes;

    MemoryUse(Rank rank, int guaranteeDivisor, int maxDivisor) {
        this(rank, guaranteeDivisor, maxDivisor, 1, 0, Long.MAX_VALUE);
    }

    MemoryUse(Rank rank, int guaranteeDivisor, int maxDivisor, int weight, long floorBytes, long ceilingBytes) {
        this.rank = rank;
        this.guaranteeDivisor = guaranteeDivisor;
        this.maxDivisor = maxDivisor;
        this.weight = weight;
        this.floorBytes = floorBytes;
        this.ceilingBytes = ceilingBytes;
    }

    long computeGuaranteedBytes(long heapBytes) {
        return guaranteeDivisor == 0 ? 0 : Math.min(heapBytes / guaranteeDivisor, ceilingBytes);
    }

    long computeMaxBytes(long heapBytes) {
        return Math.clamp(heapBytes / maxDivisor, floorBytes, ceilingBytes);
    }

    String getLabel() {
        return name().toLowerCase(Locale.ROOT);
    }
}
