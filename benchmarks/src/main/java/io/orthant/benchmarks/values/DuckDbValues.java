package io.orthant.benchmarks.values;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** In-memory tables of integers: one with a row per user and a column per tag, and one with a row per pair. */
final class DuckDbValues implements ValueEngine {
    private final Connection connection;
    private final int columnCount;

    DuckDbValues(Data data) throws SQLException {
        connection = DriverManager.getConnection("jdbc:duckdb:");
        List<Column> columns = data.columns();
        columnCount = columns.size();
        String units = IntStream.range(0, columnCount)
                .mapToObj(index -> "t%d.units AS c%1$d".formatted(index))
                .collect(Collectors.joining(", "));
        String joins = IntStream.range(0, columnCount)
                .mapToObj(index -> " POSITIONAL JOIN t" + index)
                .collect(Collectors.joining());
        try (Statement statement = connection.createStatement()) {
            statement.execute("CREATE TABLE pairs (user_id INTEGER, audience BOOLEAN, units INTEGER)");
            statement.execute("CREATE TABLE audience AS SELECT user_id, units > 0 AS audience FROM ("
                    + data.audience().formatQuery(data.userCount()) + ")");
            for (int index = 0; index < columnCount; index++) {
                statement.execute("CREATE TABLE t" + index + " AS SELECT units FROM ("
                        + columns.get(index).formatQuery(data.userCount()) + ")");
                statement.execute("INSERT INTO pairs FROM audience POSITIONAL JOIN t" + index + " WHERE units > 0");
            }
            statement.execute("CREATE TABLE users AS SELECT audience.audience, " + units + " FROM audience" + joins);
            statement.execute("SET threads = 1");
        }
    }

    @Override
    public Map<String, LongSupplier> prepareCounts(long threshold) {
        String sum = IntStream.range(0, columnCount)
                .mapToObj(index -> columnCount == 1 ? "c0" : "c" + index + "::INTEGER")
                .collect(Collectors.joining(" + "));
        return prepareQueries(
                "SELECT count(*) FROM users WHERE " + sum + " >= " + threshold,
                columnCount == 1
                        ? "SELECT count(*) FROM pairs WHERE units >= " + threshold
                        : "SELECT count(*) FROM (SELECT 1 FROM pairs GROUP BY user_id HAVING sum(units) >= " + threshold
                                + ")");
    }

    @Override
    public Map<String, LongSupplier> prepareSums() {
        return prepareQueries(
                "SELECT sum(c0) FROM users WHERE audience", "SELECT sum(units) FROM pairs WHERE audience");
    }

    @Override
    public void close() {
        try {
            connection.close();
        } catch (SQLException e) {
            throw new IllegalStateException("cannot close DuckDB", e);
        }
    }

    private Map<String, LongSupplier> prepareQueries(String usersQuery, String pairsQuery) {
        return Map.of(
                "DuckDB, row per user", () -> runQuery(usersQuery), "DuckDB, row per pair", () -> runQuery(pairsQuery));
    }

    private long runQuery(String query) {
        try (Statement statement = connection.createStatement();
                ResultSet result = statement.executeQuery(query)) {
            result.next();
            return result.getLong(1);
        } catch (SQLException e) {
            throw new IllegalStateException("the query failed: " + query, e);
        }
    }
}
