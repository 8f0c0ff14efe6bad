package io.orthant.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.orthant.client.api.Update;
import io.orthant.server.ingest.batch.IdScheme;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** In the values, a backtick stands for a double quote. */
class UpdateRecordsTest {
    private final UpdateRecords decoder = new UpdateRecords(IdScheme.INTEGER, Set.of("trace_id", "was_deleted"));

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {`op`:`delete`,`user_id`:1,`tags`:[`golf`]}                | does not take the field "tags"
            {`tag_name`:`golf`,`op`:`delete`,`user_id`:1}              | does not take the field "tag_name"
            {`op`:`delete`,`user_id`:1,`supress`:true}                 | does not take the field "supress"
            {`op`:`remove`,`tag`:`a`,`user_id`:1,`suppress`:true}      | suppress needs op delete
            {`op`:`add`,`tag`:`a`,`user_id`:1,`__deleted`:`true`}      | removal is marked by the field "__deleted"
            {`isDeleted`:true,`op`:`add`,`tag`:`a`,`user_id`:1}        | removal is marked by the field "isDeleted"
            {`op`:`add`,`tag`:`a`,`user_id`:1,`deleted_at`:1799559400} | removal is marked by the field "deleted_at"
            {`op`:`add`,`tag`:`a`,`user_id`:1,`__op`:`d`}              | removal is marked by the field "__op"
            {`op`:`put`,`tag`:`a`,`user_id`:1}                         | each of the 1 user IDs, but has 0 values
            {`op`:`put`,`tag`:`a`,`user_ids`:[1,2],`value`:3}          | each of the 2 user IDs, but has 1 values
            {`op`:`put`,`tag`:`a`,`user_id`:1,`value`:0.1234567}       | "0.1234567" has more than 6 decimal places
            {`op`:`put`,`tag`:`a`,`user_id`:1,`values`:[null]}         | "null" is not a number
            {`op`:`put`,`tag`:`a`,`user_id`:1,`value`:1,`__op`:`d`}    | op is put, but a removal is marked
            {`op`:`increment`,`tag`:`a`,`user_ids`:[1,1],`values`:[9e11,9e11]} | user 1 add up to 1800000000000
            {`op`:`assign`,`tag`:`a`,`user_id`:1}                      | needs one prefix
            {`op`:`assign`,`prefix`:``,`user_id`:1}                    | the prefix is empty
            {`op`:`assign`,`prefix`:`b`,`tag`:`a`,`user_id`:1}         | does not start with the prefix
            {`schema`:{},`payload`:{`op`:`add`,`tag`:`a`,`user_id`:1}} | Kafka Connect
            """)
    void refusesARecordWhoseMeaningIsInDoubt(String value, String cause) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> decodeValue(value))
                .withMessageContaining(cause);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {`op`:`delete`,`user_id`:1,`trace_id`:`x`,`tags`:null}                         | DELETE
            {`op`:`add`,`tag`:`a`,`user_id`:1,`__deleted`:`false`,`deleted_at`:null}       | ADD
            {`op`:`add`,`tag`:`a`,`user_id`:1,`__op`:`c`,`was_deleted`:true}               | ADD
            {`op`:`add`,`tag`:`a`,`user_id`:1,`reason`:`deleted`,`payload`:{`op`:`drop`}}  | ADD
            {`op`:`add`,`tag`:`a`,`user_id`:1,`action`:`remove_from_cart`,`op_code`:12}    | ADD
            {`op`:`add`,`tag`:`a`,`user_id`:1,`value`:{`x`:[]},`values`:[[1]],`prefix`:7}  | ADD
            {`op`:`assign`,`prefix`:`a`,`user_id`:1,`__deleted`:`true`}                    | ASSIGN
            {`value`:`19.99`,`op`:`increment`,`tag`:`a`,`user_id`:1}                       | INCREMENT
            {`op`:`remove`,`tag`:`a`,`user_id`:1,`__deleted`:`true`,`suppress`:false}      | REMOVE
            """)
    void ignoresFieldsThatChangeNothing(String value, Update.Op op) {
        Update update = decodeValue(value);

        assertThat(update.op()).isEqualTo(op);
        assertThat(update.userIds()).containsExactly(1);
    }

    /** A JSON Schema payload, and an Avro one. */
    @ParameterizedTest
    @ValueSource(strings = {"{`op`:`add`,`tag`:`a`,`user_id`:1}", "\6add\2a\2"})
    void namesTheFramingOfASchemaRegistry(String payload) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> decodeValue("\0\0\0\0\7" + payload))
                .withMessageContaining("Schema Registry");
    }

    private Update decodeValue(String value) {
        return decoder.decodeUpdates(value.replace('`', '"').getBytes(UTF_8)).getFirst();
    }
}
