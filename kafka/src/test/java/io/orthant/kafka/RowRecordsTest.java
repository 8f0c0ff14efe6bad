package io.orthant.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.orthant.client.api.RowRules;
import io.orthant.client.api.TableColumns;
import io.orthant.client.api.Update;
import io.orthant.server.ingest.batch.IdScheme;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RowRecordsTest {
    @Test
    void ignoredFieldIsNoColumnUnlessAnOptionHasExactlyItsName() {
        UpdateRecords decoder = new UpdateRecords(
                IdScheme.INTEGER, Set.of("@version", "_id", "country"), TableColumns.parse("id", "country,version"));

        assertThat(decodeTags(decoder, "{`_id`:`x`,`id`:1,`country`:`FR`,`@version`:`1`}"))
                .containsExactly("country:FR");
        assertThat(decodeTags(decoder, "{`id`:1,`version`:`18`,`@version`:`1`}"))
                .containsExactly("version:18");
    }

    @Test
    void eventMayNameWhatWasRemoved() {
        UpdateRecords decoder = new UpdateRecords(
                IdScheme.INTEGER, Set.of(), TableColumns.DEFAULT.withRules(RowRules.ofEvents("cart", null, true)));

        assertThat(decodeTags(decoder, "{`user_id`:1,`action`:`remove_from_cart`}"))
                .containsExactly("cart");
        assertThatIllegalArgumentException().isThrownBy(() -> decodeTags(decoder, "{`user_id`:1,`action`:`delete`}"));
    }

    private static List<String> decodeTags(UpdateRecords decoder, String value) {
        return decoder.decodeUpdates(value.replace('`', '"').getBytes(UTF_8)).stream()
                .map(Update::tag)
                .toList();
    }
}
