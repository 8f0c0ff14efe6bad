package io.orthant.testkit.simulator;

import io.orthant.bitmap.IdInterval;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * The users and tags of a run. Each producer owns its tags and, in each of a few chunks, eight users. A <em>cell</em> is
 * one producer's users in one chunk: a range holds all or none of it.
 */
final class Users {
    static final int PRODUCER_COUNT = 3;

    /** The owner of the shared tags, which several clients change at once. */
    static final int SHARED_PRODUCER = PRODUCER_COUNT;

    private static final int OWNER_COUNT = PRODUCER_COUNT + 1;

    static final int TAGS_PER_PRODUCER = 4;
    static final int USERS_PER_CELL = 8;

    /** Adjacent chunks, gaps, a chunk above 2^32 and the last chunk of the ID space. */
    private static final long[] CHUNK_INDEXES = {0, 1, 2, 3, 5, 8, 70_000, Long.MAX_VALUE >>> IdInterval.CHUNK_BITS};

    static final int CHUNK_COUNT = CHUNK_INDEXES.length;
    static final int CELL_COUNT = OWNER_COUNT * CHUNK_COUNT;

    private Users() {}

    static int getCell(int producer, int chunk) {
        return producer * CHUNK_COUNT + chunk;
    }

    static int getProducer(int cell) {
        return cell / CHUNK_COUNT;
    }

    static long getChunkFirstId(int chunk) {
        return CHUNK_INDEXES[chunk] << IdInterval.CHUNK_BITS;
    }

    /** The producers' users interleave and include the first and the last ID of the chunk. */
    static long getUserId(int cell, int user) {
        int position = user * OWNER_COUNT + getProducer(cell);
        return getChunkFirstId(cell % CHUNK_COUNT) + position * 0xFFFFL / (USERS_PER_CELL * OWNER_COUNT - 1);
    }

    static String getTagPrefix(int producer) {
        return "p" + producer + ":";
    }

    static String getTagName(int producer, int tag) {
        return getTagPrefix(producer) + (char) ('a' + tag);
    }

    /** Returns a bit for each user of {@code cell} that lies in {@code interval}. */
    static int getUserMask(int cell, IdInterval interval) {
        int mask = 0;
        for (int user = 0; user < USERS_PER_CELL; user++) {
            mask |= interval.contains(getUserId(cell, user)) ? 1 << user : 0;
        }
        return mask;
    }

    /** Returns the IDs that {@code masksByChunk}, one byte per chunk, selects among the users of {@code producer}. */
    static long[] toUserIds(int producer, long masksByChunk) {
        return IntStream.range(0, Long.SIZE)
                .filter(bit -> (masksByChunk >>> bit & 1) != 0)
                .mapToLong(bit -> getUserId(getCell(producer, bit / USERS_PER_CELL), bit % USERS_PER_CELL))
                .toArray();
    }

    static long drawSplitId(RandomGenerator random) {
        return random.nextInt(4) == 0
                ? random.nextLong(1, 11) << IdInterval.CHUNK_BITS
                : getChunkFirstId(random.nextInt(1, CHUNK_COUNT));
    }

    static IdInterval drawInterval(RandomGenerator random) {
        if (random.nextBoolean()) {
            return IdInterval.ALL;
        }
        long first = getUserId(random.nextInt(CELL_COUNT), random.nextInt(USERS_PER_CELL));
        long second = getUserId(random.nextInt(CELL_COUNT), random.nextInt(USERS_PER_CELL));
        return new IdInterval(Math.min(first, second), Math.max(first, second));
    }
}
