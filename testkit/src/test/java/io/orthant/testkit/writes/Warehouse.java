package io.orthant.testkit.writes;

import io.orthant.client.api.IdType;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;

/**
 * A shop's profiles, orders and page views in DuckDB. It is the source of a test's input, and computes the expected answers from the raw
 * rows. The rows are a function of their numbers, and cover 100 days before {@link #FIRST_DAY} and two days from it on.
 */
final class Warehouse implements AutoCloseable {
    static final String TIME_ZONE = "America/New_York";

    /** The windows of the queries include the end of daylight saving time. */
    static final LocalDate FIRST_DAY = LocalDate.of(2026, 11, 20);

    private static final int USER_COUNT = 6_000;

    private final Connection connection = DriverManager.getConnection("jdbc:duckdb:");

    Warehouse(IdType idType) throws SQLException {
        runStatements("""
                SET autoinstall_known_extensions = false; SET threads = 2; SET TimeZone = '%1$s';
                CREATE MACRO draw(number, salt, bound) AS (md5_number_lower(number || salt) %% bound)::BIGINT;
                CREATE MACRO format_id(number) AS %2$s;
                CREATE MACRO draw_user(number, salt) AS format_id(draw(number, salt, %3$d));
                CREATE MACRO draw_time(number, salt) AS
                    to_timestamp(epoch((DATE '%4$s' - 100)::TIMESTAMPTZ) + draw(number, salt, 102 * 86400));
                CREATE TABLE profile_rows AS
                    SELECT format_id(range %% %3$d) AS user_id,
                        ['f', 'm', 'f', NULL][1 + draw(range, 'gender', 4)] AS gender,
                        ['DE', 'FR', 'US'][1 + draw(range, 'country', 3)] AS country,
                        nullif(18 + draw(range, 'age', 30), 40) AS age,
                        DATE '%4$s' + (CASE WHEN range < %3$d THEN -1 ELSE range %% 2 END)::INTEGER AS day
                    FROM range(%3$d * 5 // 4);
                CREATE TABLE orders AS
                    SELECT draw_user(range, 'buyer') AS user_id, draw_time(range, 'order') AS ts, ts::DATE AS day,
                        ((draw(range, 'cents', 9000) - 1000) * 0.01)::DECIMAL(9, 2) AS amount
                    FROM range(%3$d * 7);
                CREATE TABLE views AS
                    SELECT draw_user(range, 'visitor') AS user_id, draw_time(range, 'view') AS ts, ts::DATE AS day,
                        ['sports', 'sports', 'news'][1 + draw(range, 'section', 3)] AS section
                    FROM range(%3$d * 14);
                """.formatted(
                        TIME_ZONE,
                        idType == IdType.STRING
                                ? "md5(number::VARCHAR)::UUID::VARCHAR"
                                : "(number % 4) * (1::BIGINT << 61) + number",
                        USER_COUNT,
                        FIRST_DAY));
    }

    /** Writes the rows of {@code table} from before the first day. */
    Path writeParquet(String table, Path directory) throws SQLException {
        Path file = directory.resolve(table + ".parquet");
        runStatements("COPY (SELECT * EXCLUDE day FROM %s WHERE day < '%s') TO '%s'".formatted(table, FIRST_DAY, file));
        return file;
    }

    List<String> listJsonRecords(String table, LocalDate day) throws SQLException {
        return queryLines("SELECT to_json(record) FROM (SELECT * EXCLUDE day FROM %s WHERE day = '%s') record"
                .formatted(table, day));
    }

    /** Fills the table {@code users} as of the end of {@code today}. Its column {@code matches} is the analyst's question. */
    void summarizeUsers(LocalDate today) throws SQLException {
        runStatements("""
                CREATE OR REPLACE TABLE users AS
                WITH totals AS (SELECT user_id, gender, country, age,
                    (SELECT coalesce(sum(amount), 0) FROM orders
                        WHERE user_id = profile.user_id AND day BETWEEN DATE '%1$s' - 89 AND '%1$s') AS spend,
                    (SELECT count(*) FROM views WHERE user_id = profile.user_id AND section = 'sports'
                        AND day BETWEEN DATE '%1$s' - 29 AND '%1$s') AS visits
                FROM (SELECT DISTINCT ON (user_id) * FROM profile_rows WHERE day <= '%1$s' ORDER BY day DESC) profile)
                SELECT *, coalesce(gender = 'f' AND age BETWEEN 25 AND 34 AND spend > 200 AND visits >= 3, false) AS matches
                FROM totals
                """.formatted(today));
    }

    /** Returns each row as its cells between spaces, with decimals in their shortest form. */
    List<String> queryLines(String sql) throws SQLException {
        List<String> lines = new ArrayList<>();
        try (Statement statement = connection.createStatement();
                ResultSet rows = statement.executeQuery(sql)) {
            while (rows.next()) {
                List<String> cells = new ArrayList<>();
                for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
                    cells.add(
                            rows.getObject(column) instanceof BigDecimal number
                                    ? number.stripTrailingZeros().toPlainString()
                                    : rows.getString(column));
                }
                lines.add(String.join(" ", cells));
            }
        }
        return lines;
    }

    private void runStatements(String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    @Override
    public void close() throws SQLException {
        connection.close();
    }
}
