package io.orthant.testkit.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.client.OrthantClient;
import io.orthant.client.api.IdType;
import io.orthant.client.api.ImportFormat;
import io.orthant.client.api.QueryOptions;
import io.orthant.client.api.RetentionRule;
import io.orthant.client.api.Update;
import io.orthant.testkit.cluster.Waits;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** The writes that produce a fixture, and their result. Existing fixtures hold that result, so it must not change. */
record FixtureContent(IdType idType) {
    private static final int USER_COUNT = 6000;
    private static final long FIRST_BOUND = 1L << 62;
    private static final long SECOND_BOUND = FIRST_BOUND + 65_536;
    private static final RetentionRule RULE =
            new RetentionRule("saved-", Duration.ofDays(90).toSeconds());

    /** The writes of round 0 end in base files, those of round 1 in a delta file, and those of round 2 in the log. */
    private static final int ROUND_COUNT = 3;

    /** By user index, tags that cover every encoding. */
    private static final Map<String, IntPredicate> UPDATED_TAGS = Map.of(
            "runs", _ -> true,
            "bitset", index -> index % 4 != 0,
            "list", index -> index % 11 == 0,
            "naïve tag", index -> index < 3);

    void writeContent(OrthantClient client) {
        client.getAdmin().setRetention(RULE.prefix(), Duration.ofSeconds(RULE.maxIdleSeconds()));
        UPDATED_TAGS.forEach((tag, members) -> client.update(List.of(Update.add(tag, listIds(members)))));
        for (int round = 0; round < ROUND_COUNT; round++) {
            client.update(List.of(Update.add("dropped-" + round, List.of(getId(0), getId(1)))));
        }
        writeRound(client, 0);
        splitAndAwaitCompactions(client, FIRST_BOUND, 3);
        writeRound(client, 1);
        // The right half gets all users of its parent, so it keeps that base file and adds a delta file.
        splitAndAwaitCompactions(client, SECOND_BOUND, 4);
        writeRound(client, 2);
        checkClusterState(client);
        checkUsers(client);
    }

    /** Checks what only a data directory holds. */
    void checkClusterState(OrthantClient client) {
        assertThat(client.getIdType()).isEqualTo(idType);
        assertThat(client.getRanges()).hasSize(3);
        assertThat(client.getAdmin().listRetentionRules()).containsExactly(RULE);
        for (int round = 0; round < ROUND_COUNT; round++) {
            assertThatThrownBy(client.updateAsync(
                            List.of(Update.add("stale", listIds(_ -> true))), "producer-" + round, 6)::join)
                    .hasMessageContaining("conflict");
        }
    }

    /** Checks every member of every tag, and the suppression list. */
    void checkUsers(OrthantClient client) {
        Map<String, IntPredicate> expected = new HashMap<>(UPDATED_TAGS);
        expected.merge("bitset", index -> index % 7 >= ROUND_COUNT, IntPredicate::and);
        IntStream.range(0, ROUND_COUNT).forEach(round -> {
            expected.put("empty-" + round, _ -> false);
            expected.put("saved-" + round, index -> index % 11 == 0 && index >= 3);
            expected.put("replaced-" + round, index -> index % 13 == round);
        });
        assertThat(client.listTags("", null, 100).tags()).hasSize(expected.size() + 1);
        expected.put("NOT appended", _ -> true);
        expected.forEach((tag, members) -> assertThat(readIds(client, tag.startsWith("NOT ") ? tag : '"' + tag + '"'))
                .as(tag)
                .isEqualTo(listIds(members.and(index -> !isDeleted(index) && !isSuppressed(index)))));
        assertThat(readIds(client, "appended")).containsExactlyInAnyOrderElementsOf(listAppendedIds(0, ROUND_COUNT));

        client.update(List.of(Update.add("runs", listIds(FixtureContent::isSuppressed))));
        assertThat(readIds(client, "ALL")).doesNotContainAnyElementsOf(listIds(FixtureContent::isSuppressed));
    }

    private void writeRound(OrthantClient client, int round) {
        List<Update> updates = List.of(
                Update.remove("bitset", listIds(index -> index % 7 == round)),
                Update.add("appended", listAppendedIds(round, round + 1)),
                Update.add("empty-" + round, List.of(getId(1))),
                Update.remove("empty-" + round, List.of(getId(1))));
        client.updateAsync(updates, "producer-" + round, 7).join();
        client.saveTag("saved-" + round, "list AND NOT 'naïve tag'");
        String lines = String.join("\n", listIds(index -> index % 13 == round && !isDeleted(index)));
        client.importData(ImportFormat.IDS, "replaced-" + round, true, lines.getBytes(StandardCharsets.UTF_8));
        client.dropTag("dropped-" + round);
        client.deleteUsers(listIds(index -> index % 100 == 10 + round));
        client.suppressUsers(listIds(index -> index % 100 == 20 + round));
    }

    private static void splitAndAwaitCompactions(OrthantClient client, long atId, int totalCount) {
        client.getAdmin().split(atId);
        String metricLine = "orthant_checkpoint_seconds_count{kind=\"compaction\"} " + totalCount;
        String url = client.getNodes().getFirst().httpUrl();
        Waits.waitUntil(
                metricLine,
                Duration.ofMinutes(1),
                () -> client.getMetricsAsync(url).join().contains(metricLine));
    }

    private static boolean isDeleted(int index) {
        return index % 100 >= 10 && index % 100 < 10 + ROUND_COUNT;
    }

    private static boolean isSuppressed(int index) {
        return index % 100 >= 20 && index % 100 < 20 + ROUND_COUNT;
    }

    private static List<String> readIds(OrthantClient client, String expression) {
        return client.listStringUsers(expression, 2 * USER_COUNT, QueryOptions.DEFAULT).userIds().stream()
                .sorted()
                .toList();
    }

    private List<String> listIds(IntPredicate members) {
        return IntStream.range(0, USER_COUNT)
                .filter(members)
                .mapToObj(this::getId)
                .sorted()
                .toList();
    }

    /** Returns the ten new users of each round. */
    private List<String> listAppendedIds(int fromRound, int toRound) {
        return IntStream.range(USER_COUNT + 10 * fromRound, USER_COUNT + 10 * toRound)
                .mapToObj(this::getId)
                .toList();
    }

    /** Integers are dense in the first range, dense in the last range, or hashed. */
    private String getId(int index) {
        if (idType == IdType.STRING) {
            return "üser-" + index;
        }
        return Long.toString(
                switch (index % 3) {
                    case 0 -> index / 3;
                    case 1 -> SECOND_BOUND + index / 3;
                    default -> (index * 0x9E3779B97F4A7C15L) >>> 1;
                });
    }
}
