package io.orthant.cli.command.admin;

import io.orthant.client.OrthantClient;
import io.orthant.client.api.DefineRequest;
import io.orthant.client.api.ImportFormat;
import io.orthant.client.api.ImportParameters;
import io.orthant.client.api.RowRules;
import io.orthant.client.api.TableColumns;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.SplittableRandom;

/** The profile table, orders and page views of the first users of {@link SampleData}, as CSV files. The events end on the current day. */
final class SampleTables {
    static final int CUSTOMER_COUNT = 20_000;
    static final String DEFINITION = "target";
    static final String QUESTION = """
            gender:f AND age >= 25 AND age <= 34
              AND SUM(spend:{today-89} TO spend:{today}) > 200
              AND SUM(visits:sports:{today-29} TO visits:sports:{today}) >= 3""";

    private final StringBuilder profiles = new StringBuilder("user_id,gender,age\n");
    private final StringBuilder orders = new StringBuilder("user_id,ts,amount\n");
    private final StringBuilder views = new StringBuilder("user_id,ts,section\n");

    SampleTables(SampleData users, LocalDate today) {
        SplittableRandom random = new SplittableRandom(2);
        for (int userId = 0; userId < CUSTOMER_COUNT; userId++) {
            profiles.append(
                    userId + "," + (random.nextBoolean() ? "f" : "m") + "," + users.drawAge(userId, random) + "\n");
            for (int count = random.nextInt(7); count > 0; count--) {
                orders.append(userId + "," + drawTime(today, 90, random) + ","
                        + BigDecimal.valueOf(random.nextInt(500, 15_000), 2) + "\n");
            }
            double sportsShare = users.hasTag(userId, "sports") ? 0.8 : 0.2;
            for (int count = random.nextInt(9); count > 0; count--) {
                views.append(userId + "," + drawTime(today, 30, random) + ","
                        + (random.nextDouble() < sportsShare ? "sports" : "news") + "\n");
            }
        }
    }

    private static String drawTime(LocalDate today, int dayCount, SplittableRandom random) {
        return today.minusDays(random.nextInt(dayCount)) + " " + random.nextInt(10, 24) + ":" + random.nextInt(10, 60);
    }

    /** Writes the files into {@code directory}, imports them, and defines {@link #QUESTION}. */
    void loadTables(OrthantClient client, Path directory) throws IOException {
        loadTable(
                client,
                directory.resolve("profiles.csv"),
                profiles,
                TableColumns.parse(null, "gender").withRules(RowRules.ofProfiles(List.of("age"), false, null)));
        loadTable(
                client,
                directory.resolve("orders.csv"),
                orders,
                TableColumns.DEFAULT.withRules(RowRules.ofEvents("spend:{ts:date}", "amount", false)));
        loadTable(
                client,
                directory.resolve("views.csv"),
                views,
                TableColumns.DEFAULT.withRules(RowRules.ofEvents("visits:{section}:{ts:date}", null, true)));
        client.putDefinition(new DefineRequest(DEFINITION, QUESTION)
                .withDescription(
                        "Women of 25 to 34 who spent over 200 in 90 days and visited sports three times in 30 days"));
    }

    /** Replaces, so that the demo can run again in its directory. */
    private static void loadTable(OrthantClient client, Path file, StringBuilder rows, TableColumns columns)
            throws IOException {
        Files.writeString(file, rows);
        client.importData(
                new ImportParameters(ImportFormat.CSV, null, true, false, columns, true), Files.readAllBytes(file));
    }
}
