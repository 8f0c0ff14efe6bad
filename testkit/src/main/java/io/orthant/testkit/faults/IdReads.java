package io.orthant.testkit.faults;

import io.orthant.client.OrthantClient;
import io.orthant.client.api.ExportFormat;
import io.orthant.client.api.QueryOptions;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.LongStream;

/** Reads user IDs through each endpoint that returns them. */
final class IdReads {
    private static final int MAX_PAGE_SIZE = 1_000_000;

    private IdReads() {}

    /** Uses one page, a text stream or a parallel export, at random. The result must fit in a page. */
    static long[] readUserIds(OrthantClient client, String expression, QueryOptions options) {
        return switch (ThreadLocalRandom.current().nextInt(3)) {
            case 0 -> client.listUsers(expression, MAX_PAGE_SIZE, options).userIds();
            case 1 -> readTextStream(client, expression, options);
            default -> {
                LongStream.Builder userIds = LongStream.builder();
                client.export(expression, options).forEach(userIds);
                yield userIds.build().toArray();
            }
        };
    }

    private static long[] readTextStream(OrthantClient client, String expression, QueryOptions options) {
        try (BufferedReader reader = new BufferedReader(new InputStreamReader(
                client.openExportStream(expression, ExportFormat.TEXT, options), StandardCharsets.US_ASCII))) {
            return reader.lines().mapToLong(Long::parseLong).toArray();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
