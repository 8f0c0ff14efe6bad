package io.orthant.kafka;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.orthant.bitmap.Decimals;
import io.orthant.bitmap.expression.TagNames;
import io.orthant.bitmap.ids.IdValues;
import io.orthant.bitmap.ids.StringId;
import io.orthant.client.api.Update;
import io.orthant.server.ingest.batch.IdScheme;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The fields {@code value}, {@code values} and {@code prefix} of one record. They are checked only for an op that takes them, since the others ignore them. */
final class ValueFields {
    private final List<String> valueTexts = new ArrayList<>();
    private int valueFieldCount;
    private int prefixFieldCount;
    private @Nullable String prefix;

    static boolean isValueField(String field) {
        return field.equals("value") || field.equals("values") || field.equals("prefix");
    }

    /** Reads the whole content of a field that {@link #isValueField}. */
    void readField(String field, JsonParser json) throws IOException {
        if (field.equals("prefix")) {
            prefixFieldCount++;
            prefix = json.hasToken(JsonToken.VALUE_STRING) ? json.getText() : null;
            json.skipChildren();
            return;
        }
        valueFieldCount++;
        if (!json.hasToken(JsonToken.START_ARRAY)) {
            readValue(json);
            return;
        }
        while (json.nextToken() != JsonToken.END_ARRAY) {
            readValue(json);
        }
    }

    /** Returns an update with the fields that {@code op} takes. */
    Update createUpdate(Update.Op op, String tag, long[] userIds, List<String> stringIds, IdScheme scheme) {
        if (op == Update.Op.ASSIGN) {
            if (prefix == null || prefixFieldCount > 1) {
                throw new IllegalArgumentException("op assign needs one prefix, as a string");
            }
            String normalized = TagNames.normalizePrefix(prefix);
            TagNames.checkAssignment(normalized, tag.isEmpty() ? null : tag);
            return new Update(op, tag, userIds, stringIds, List.of(), normalized);
        }
        if (!op.hasValues()) {
            return new Update(op, tag, userIds, stringIds);
        }
        int userCount = userIds.length + stringIds.size();
        if (valueFieldCount != 1 || valueTexts.size() != userCount) {
            throw new IllegalArgumentException("the op needs one field value or values, with a value for each of the "
                    + userCount + " user IDs, but has " + valueTexts.size() + " values");
        }
        long[] values = valueTexts.stream().mapToLong(ValueFields::parseValue).toArray();
        List<BigDecimal> decimals = Arrays.stream(values)
                .mapToObj(value -> BigDecimal.valueOf(value, Decimals.MAX_SCALE).stripTrailingZeros())
                .toList();
        Update update = new Update(op, tag, userIds, stringIds, decimals, "");
        if (op == Update.Op.INCREMENT && userCount > 1) {
            checkSums(update, values, scheme);
        }
        return update;
    }

    private void readValue(JsonParser json) throws IOException {
        if (valueTexts.size() <= UpdateRecords.MAX_USER_ID_COUNT) {
            valueTexts.add(json.getText());
        }
        json.skipChildren();
    }

    private static long parseValue(String text) {
        try {
            return Decimals.parse(text);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException("the value " + TagNames.describe(text) + " " + e.getMessage(), e);
        }
    }

    /** A node adds up the values of a repeated user, and refuses the whole request if that overflows. */
    private static void checkSums(Update update, long[] values, IdScheme scheme) {
        if (scheme.hasStrings()) {
            List<StringId> userIds = update.stringIds().stream()
                    .map(userId -> StringId.parse(userId, scheme.hash()))
                    .toList();
            IdValues.ofStrings(userIds, values, true);
        } else {
            IdValues.ofIntegers(update.userIds(), values, true);
        }
    }
}
