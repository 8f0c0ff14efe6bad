package io.orthant.server.http.parameter;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.server.ingest.batch.IdScheme;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ParametersTest {
    private static final Field<Updates> UPDATES = Fields.createUpdates(() -> IdScheme.INTEGER);
    private static final List<Field<?>> FIELDS = List.of(
            UPDATES,
            Fields.EXPRESSION,
            Fields.FROM_ID,
            Fields.LAST_ID,
            Fields.LIMIT,
            Fields.PREFIX,
            Fields.ALLOW_UNKNOWN_TAGS);

    @Test
    void readsUpdatesInOrderWithAnyFieldOrder() {
        Updates updates = parse("""
                {"updates": [{"user_ids": [3, "9223372036854775807", 3], "tag": "e\u0301", "op": "add"},
                             {"op": "remove", "tag": "b", "user_ids": []}]}""").require(UPDATES);
        UpdateBatch expected = new UpdateBatch.Builder()
                .append(UpdateBatch.Kind.ADD, "\u00e9", IdSet.of(3, Long.MAX_VALUE))
                .append(UpdateBatch.Kind.REMOVE, "b")
                .build();
        assertThat(updates.batch().getBytes()).isEqualTo(expected.getBytes());
        assertThat(updates.submittedPairCount()).isEqualTo(3);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {"expresion": "a"}                       | expresion: unknown field; did you mean "expression"?
            {"fromId": 1}                            | did you mean "from_id"?
            {"limit": 1, "limit": 1}                 | limit: the field occurs more than once
            {"from_id": 1.0}                         | but found 1.0
            {"from_id": 1e3}                         | but found 1e3
            {"from_id": -1}                          | from_id: expected an integer in [0, 2^63)
            {"from_id": 9223372036854775808}         | but found 9223372036854775808
            {"from_id": "18446744073709551617"}      | but found "18446744073709551617"
            {"from_id": "+1"}                        | but found "+1"
            {"from_id": "١"}                         | but found "١"
            {"from_id": 2, "to_id": 1}               | from_id 2 is greater than to_id 1
            {"limit": 0}                             | limit: expected an integer of at least 1 but found 0
            {"expression": 1}                        | expression: expected a string but found 1
            {"allow_unknown_tags": "true"}           | expected true or false
            [1]                                      | body: expected a JSON object but found an array
            {} {}                                    | more content
            {"updates": [                            | not valid JSON at line 1, column 14
            expression=a                             | not valid JSON
            {"updates": [null]}                      | updates[0]: expected an object but found null
            {"updates": [{"op": "ADD"}]}             | updates[0].op: expected "add", "remove", "delete", "put", "increment" or "assign" but found "ADD"
            {"updates": [{"op": "add", "tag": "a"}]} | updates[0]: the field "user_ids" is required
            {"updates": [{"user_id": 1}]}            | updates[0].user_id: unknown field; did you mean "user_ids"?
            {"updates": [{"tag": null, "tag": "b"}]} | updates[0].tag: the field occurs more than once
            {"updates": [{"op": "add", "tag": null}]} | updates[0]: the field "tag" is required
            {"updates": [{"tag": "a", "tag": "b"}]}  | updates[0].tag: the field occurs more than once
            {"updates": [{"tag": ""}]}               | updates[0].tag: tag name is empty
            {"updates": [{"user_ids": [1, 2.5]}]}    | updates[0].user_ids[1]: expected an integer
            {"updates": [{"values": [1, 1e12]}]}     | updates[0].values[1]: "1e12" is out of range
            {"updates": [{"values": ["1,5"]}]}       | updates[0].values[0]: "1,5" is not a number
            {"updates": [{"values": [null]}]}        | updates[0].values[0]: expected a number or a decimal string but found null
            {"updates": [{"op": "add", "values": []}]} | updates[0]: the field "values" needs op "put" or "increment"
            {"updates": [{"op": "add", "prefix": "a"}]} | updates[0]: the field "prefix" needs op "assign"
            {"updates": [{"op": "put", "tag": "a", "user_ids": []}]} | updates[0]: the field "values" is required
            {"updates": [{"op": "put", "tag": "a", "user_ids": [1], "values": []}]} | "values" has 0 elements, but "user_ids" has 1
            {"updates": [{"op": "assign", "prefix": "", "user_ids": [1]}]} | updates[0]: the prefix is empty
            {"updates": [{"op": "assign", "prefix": "b", "tag": "a", "user_ids": []}]} | the tag "a" does not start with the prefix "b"
            """)
    void namesFieldAndValueInError(String body, String expectedDetail) {
        OrthantException error =
                catchThrowableOfType(OrthantException.class, () -> parse(body).getInterval());
        assertThat(error.getCode()).isEqualTo(ErrorCode.INVALID_REQUEST);
        assertThat(error.getDetail()).contains(expectedDetail).doesNotContain("REDACTED");
    }

    @Test
    void readsNullFieldOfAnUpdateAsAbsent() {
        Updates updates = parse("""
                {"updates": [{"op": "add", "tag": "a", "user_ids": [1], "suppress": null},
                             {"op": "delete", "tag": null, "user_ids": [2], "suppress": null}]}""").require(UPDATES);
        UpdateBatch expected = new UpdateBatch.Builder()
                .append(UpdateBatch.Kind.ADD, "a", IdSet.of(1))
                .append(UpdateBatch.Kind.DELETE_USERS, UpdateBatch.NO_TAG, IdSet.of(2))
                .build();
        assertThat(updates.batch().getBytes()).isEqualTo(expected.getBytes());
    }

    @Test
    void readsIntervalBounds() {
        assertThat(parse("{\"to_id\": null}").getInterval()).isEqualTo(IdInterval.ALL);
        assertThat(parse("{\"to_id\": 9223372036854775808}").getInterval()).isEqualTo(IdInterval.ALL);
        assertThat(parse("{\"to_id\": 0}").getInterval().isEmpty()).isTrue();
        assertThat(parse("{\"from_id\": \"5\", \"to_id\": 7}").getInterval()).isEqualTo(new IdInterval(5, 6));
    }

    @Test
    void limitsPairCountAcrossUpdates() {
        String half = "{\"op\":\"add\",\"tag\":\"a\",\"user_ids\":[" + "1,".repeat(499_999) + "1]}";
        String full = "{\"updates\":[" + half + "," + half;
        assertThat(parse(full + "]}").require(UPDATES).submittedPairCount()).isEqualTo(1_000_000);
        assertThatThrownBy(() -> parse(full + ",{\"user_ids\":[1]}]}")).hasMessageStartingWith("limit_exceeded");
    }

    @Test
    void refusesLongStringWhileReadingIt() {
        assertThatThrownBy(() -> parse("{\"expression\": \"" + "a".repeat(3 << 20) + "\"}"))
                .hasMessageStartingWith("limit_exceeded")
                .hasMessageContaining("2097152")
                .hasMessageNotContaining("`");
    }

    @Test
    void readsQueryStringByFieldType() {
        Parameters parameters = Parameters.parseQuery(
                Map.of("prefix", List.of("007"), "limit", List.of("5"), "allow_unknown_tags", List.of("true")), FIELDS);
        assertThat(parameters.require(Fields.PREFIX)).isEqualTo("007");
        assertThat(parameters.require(Fields.LIMIT)).isEqualTo(5);
        assertThat(parameters.require(Fields.ALLOW_UNKNOWN_TAGS)).isTrue();
        assertThatThrownBy(() -> Parameters.parseQuery(Map.of("from_id", List.of("18446744073709551617")), FIELDS))
                .hasMessageContaining("from_id: expected an integer");
        assertThatThrownBy(() -> Parameters.parseQuery(Map.of("limit", List.of("1", "2")), FIELDS))
                .hasMessageContaining("more than once");
    }

    @Test
    void mutatedBodyParsesOrGivesClientError() {
        byte[] original = """
                {"updates":[{"op":"add","tag":"é","user_ids":[1,"22"]}],"to_id":5,"limit":7,"expression":"a"}""".getBytes(StandardCharsets.UTF_8);
        SplittableRandom random = new SplittableRandom(1);
        int errorCount = 0;
        for (int iteration = 0; iteration < 50_000; iteration++) {
            byte[] body = original.clone();
            for (int mutation = random.nextInt(3); mutation >= 0; mutation--) {
                body[random.nextInt(body.length)] =
                        random.nextBoolean() ? (byte) random.nextInt() : original[random.nextInt(body.length)];
            }
            try {
                Parameters.parseJson(body, body.length - random.nextInt(4) / 3 * random.nextInt(body.length), FIELDS);
            } catch (OrthantException e) {
                errorCount++;
                assertThat(e.getCode()).isIn(ErrorCode.INVALID_REQUEST, ErrorCode.LIMIT_EXCEEDED);
            }
        }
        assertThat(errorCount).isBetween(40_000, 49_900);
    }

    private static Parameters parse(String body) {
        byte[] bytes = body.getBytes(StandardCharsets.UTF_8);
        return Parameters.parseJson(bytes, bytes.length, FIELDS);
    }
}
