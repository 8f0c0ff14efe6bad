package io.orthant.benchmarks.definitions;

import io.orthant.client.OrthantClient;
import io.orthant.client.api.DefineRequest;
import io.orthant.client.api.Update;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * Compares counts that differ only in a definition, or in the check for missing days, on a cluster that it fills. The data is tiny,
 * so that fixed costs are as large a share as they can be. The arguments are the URL of an empty cluster and a number of definitions.
 */
public final class DefinitionBenchmark {
    private static final int RANGE_COUNT = 8;
    private static final int DAY_COUNT = 90;
    private static final int ROUND_COUNT = 4;
    private static final long ROUND_NANOS = Duration.ofSeconds(3).toNanos();
    private static final LocalDate FIRST_DAY = LocalDate.of(2027, 1, 1);

    private record Variant(String name, String expression, long expectedCount) {}

    private DefinitionBenchmark() {}

    public static void main(String[] arguments) throws Exception {
        try (OrthantClient client = OrthantClient.connect(arguments[0])) {
            loadTags(client);
            measureChanges(client, Integer.parseInt(arguments[1]));
            String plain = "n:0 OR n:1 OR n:2";
            client.putDefinition("measured", plain);
            List<Variant> variants = List.of(
                    new Variant("plain", plain, 3 * RANGE_COUNT),
                    new Variant("definition", "@measured", 3 * RANGE_COUNT),
                    new Variant("90 numbers", "ANY(n:0 TO n:" + (DAY_COUNT - 1) + ")", DAY_COUNT * RANGE_COUNT),
                    new Variant(
                            "90 days",
                            "ANY(d:" + FIRST_DAY + " TO d:" + FIRST_DAY.plusDays(DAY_COUNT - 1) + ")",
                            DAY_COUNT * RANGE_COUNT));
            // The first round warms the JVMs up.
            for (int round = 0; round < ROUND_COUNT; round++) {
                for (int threadCount : new int[] {32, 1}) {
                    for (Variant variant : variants) {
                        System.out.printf(
                                Locale.ROOT,
                                "round %d, %2d in flight, %-10s %6.0f counts/s%n",
                                round,
                                threadCount,
                                variant.name,
                                measureCounts(client, variant, threadCount));
                    }
                }
            }
        }
    }

    private static void loadTags(OrthantClient client) {
        List<Update> updates = new ArrayList<>();
        for (long rangeIndex = 0; rangeIndex < RANGE_COUNT; rangeIndex++) {
            if (rangeIndex > 0) {
                client.getAdmin().split(rangeIndex << 16);
            }
            for (int day = 0; day < DAY_COUNT; day++) {
                updates.add(Update.add("n:" + day, (rangeIndex << 16) + day));
                updates.add(Update.add("d:" + FIRST_DAY.plusDays(day), (rangeIndex << 16) + day));
            }
        }
        client.update(updates);
    }

    /** Adds definitions of about 200 bytes one by one, and prints the median time of each thousand. */
    private static void measureChanges(OrthantClient client, int definitionCount) {
        SplittableRandom random = new SplittableRandom(1);
        long[] durations = new long[1000];
        for (int index = 0; index < definitionCount; index++) {
            List<String> tags =
                    random.ints(20, 0, DAY_COUNT).mapToObj(day -> "n:" + day).toList();
            long startNanos = System.nanoTime();
            client.putDefinition(new DefineRequest("audience-" + index, String.join(" OR ", tags))
                    .withDescription("campaign " + random.nextLong()));
            durations[index % durations.length] = System.nanoTime() - startNanos;
            if ((index + 1) % durations.length == 0) {
                Arrays.sort(durations);
                System.out.printf(
                        Locale.ROOT,
                        "up to %d definitions: %.1f ms per change%n",
                        index + 1,
                        durations[durations.length / 2] / 1e6);
            }
        }
    }

    private static double measureCounts(OrthantClient client, Variant variant, int threadCount) throws Exception {
        long endNanos = System.nanoTime() + ROUND_NANOS;
        List<Future<Long>> results = new ArrayList<>();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int index = 0; index < threadCount; index++) {
                results.add(threads.submit(() -> countUntil(client, variant, endNanos)));
            }
        }
        long total = 0;
        for (Future<Long> result : results) {
            total += result.get();
        }
        return total * 1e9 / ROUND_NANOS;
    }

    private static long countUntil(OrthantClient client, Variant variant, long endNanos) {
        long answerCount = 0;
        for (; System.nanoTime() < endNanos; answerCount++) {
            long count = client.count(variant.expression);
            if (count != variant.expectedCount) {
                throw new IllegalStateException(variant + " gave " + count);
            }
        }
        return answerCount;
    }
}
