package io.orthant.server.http.parameter;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.server.ingest.batch.IdScheme;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import org.junit.jupiter.api.Test;

/** The scanner may refuse any body, but must read each one that it takes as the tokenizer does. */
class UpdatesScannerTest {
    private static final Field<Updates> UPDATES = Fields.createUpdates(() -> IdScheme.INTEGER);
    private static final List<Field<?>> FIELDS = List.of(UPDATES, Fields.PREFIX);
    private static final byte[] MUTATIONS = "\"\\{}[],: \t\0019-.e\177é".getBytes(UTF_8);

    private final SplittableRandom random = new SplittableRandom(5);

    @Test
    void takesPlainUpdatesWithSpacesAndOtherElements() {
        assertThat(compareParsers("""
                        {"prefix": "p", "updates" : [ {"op": "add", "tag": "a b", "user_ids": [70000, 0, 9223372036854775807]},
                          {"op": "delete", "user_ids": [1]}, {"tag": "é", "op": "add", "user_ids": ["2"]},
                          {"op":"remove","tag":"c","user_ids":[3]} ] }""".getBytes(UTF_8))).isTrue();
    }

    @Test
    void agreesWithTheTokenizerOnRandomAndMutatedBodies() {
        int takenCount = 0;
        for (int round = 0; round < 30_000; round++) {
            byte[] body = createBody().getBytes(UTF_8);
            switch (round % 3) {
                case 0 -> body[random.nextInt(body.length)] = MUTATIONS[random.nextInt(MUTATIONS.length)];
                case 1 -> body = Arrays.copyOf(body, round % 2 == 0 ? body.length : random.nextInt(body.length));
                default -> {}
            }
            takenCount += compareParsers(body) ? 1 : 0;
        }
        assertThat(takenCount).isBetween(5_000, 25_000);
    }

    /** Returns whether the scanner has taken {@code body}. */
    private static boolean compareParsers(byte[] body) {
        Parameters scanned = Parameters.tryScanUpdates(body, body.length, FIELDS);
        if (scanned != null) {
            Parameters expected = Parameters.parseTokens(body, body.length, FIELDS);
            assertThat(scanned.summarize()).as(new String(body, UTF_8)).isEqualTo(expected.summarize());
            assertThat(scanned.require(UPDATES).batch().getBytes())
                    .as(new String(body, UTF_8))
                    .isEqualTo(expected.require(UPDATES).batch().getBytes());
        }
        return scanned != null;
    }

    private String createBody() {
        StringJoiner updates = new StringJoiner(choose(",", " ,\n"), "[", "]");
        for (int count = random.nextInt(4); count >= 0; count--) {
            StringJoiner userIds = new StringJoiner(choose(",", ", "), "[", "]");
            for (int idCount = random.nextInt(3); idCount >= 0; idCount--) {
                userIds.add(choose(
                        Long.toString(random.nextLong(Long.MAX_VALUE) >>> random.nextInt(63)),
                        "9223372036854775808",
                        "18446744073709551617",
                        "01",
                        "-1",
                        "1.0",
                        "\"7\"",
                        ""));
            }
            updates.add("{\"op\":\"%s\",\"tag\":%s\"%s\",\"user_ids\":%s%s}"
                    .formatted(
                            choose(random.nextBoolean() ? "add" : "remove", "put", "delete", "Add"),
                            choose("", " "),
                            choose(
                                    "t" + random.nextInt(9),
                                    " a",
                                    "a ",
                                    "",
                                    "e\u0301",
                                    "\\u0041",
                                    "a\\\"",
                                    "x".repeat(256),
                                    "x".repeat(257)),
                            userIds,
                            choose("", ",\"values\":[1]", ",\"suppress\":null", ",\"op\":\"add\"")));
        }
        return choose(
                        "{",
                        "{\"prefix\":\"updates\",",
                        "{\"prefix\":\"\\\"updates\\\":[\",",
                        "{\"prefix\":{",
                        "{\"updates\":[],")
                + "\"updates\":" + updates
                + choose("}", ",\"prefix\":\"p\"}", ",\"updates\":[]}", "}}");
    }

    private String choose(String usual, String... others) {
        return random.nextInt(10) > 0 ? usual : others[random.nextInt(others.length)];
    }
}
