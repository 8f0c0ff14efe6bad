package io.orthant.benchmarks.values;

/**
 * A tag with values, computed from a hash of the user so that SQL can repeat it. Its values are integers of {@code scale} decimal
 * places, from {@code lowest} to below {@code lowest + span}, and small ones are the most frequent.
 *
 * @param percent the share of the users who are members
 */
record Column(String tag, int salt, int percent, int lowest, int span, int scale) {
    private static final long FIRST_FACTOR = 569_420_461;
    private static final long SECOND_FACTOR = 1_935_289_751;
    private static final long MASK = 0xFFFF_FFFFL;

    /** Returns 0 for a user who is no member. */
    int getUnits(int user) {
        long hash = (user + salt * FIRST_FACTOR) & MASK;
        hash = ((hash ^ (hash >> 16)) * FIRST_FACTOR) & MASK;
        hash = ((hash ^ (hash >> 15)) * SECOND_FACTOR) & MASK;
        long quantile = hash >> 16;
        return (hash ^ (hash >> 15)) % 100 < percent
                ? (int) (lowest + ((((quantile * quantile) >> 16) * span) >> 16))
                : 0;
    }

    /** Returns a query with the columns {@code user_id} and {@code units}, for all users. */
    String formatQuery(int userCount) {
        return """
                SELECT user_id, (CASE WHEN xor(h3, h3 >> 15) %% 100 < %d
                    THEN %d + ((((h3 >> 16) * (h3 >> 16)) >> 16) * %d >> 16) ELSE 0 END)::%s AS units
                FROM (SELECT range::INTEGER AS user_id, (range + %d) & %d AS h1, (xor(h1, h1 >> 16) * %d) & %6$d AS h2,
                    (xor(h2, h2 >> 15) * %d) & %6$d AS h3 FROM range(%d))""".formatted(
                percent, lowest, span, getSqlType(), salt * FIRST_FACTOR, MASK, FIRST_FACTOR, SECOND_FACTOR, userCount);
    }

    private String getSqlType() {
        return lowest + span <= Byte.MAX_VALUE ? "TINYINT" : lowest + span <= Short.MAX_VALUE ? "SMALLINT" : "INTEGER";
    }
}
