package io.orthant.kafka;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import io.orthant.bitmap.expression.TagNames;
import io.orthant.client.api.TableColumns;
import io.orthant.client.api.Update;
import io.orthant.server.ingest.batch.IdScheme;
import io.orthant.server.ingest.format.IgnoredColumn;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Decodes the value of a record. It checks all that the server would, so that one record cannot fail a whole request. */
final class UpdateRecords {
    /** The limit of one update request, which a record never spans. */
    static final int MAX_USER_ID_COUNT = 1_000_000;

    private static final JsonFactory JSON = new JsonFactory();

    /** Confluent's wire format: a zero byte and a schema ID of four bytes precede the payload. */
    private static final int SCHEMA_REGISTRY_HEADER_BYTES = 5;

    static final int MAX_CACHED_FIELD_COUNT = 1000;

    private final Map<String, IgnoredColumn> fieldKinds = new ConcurrentHashMap<>();
    private final IdScheme scheme;
    private final Set<String> ignoredFields;
    private final @Nullable RowRecords rows;

    UpdateRecords(IdScheme scheme, Set<String> ignoredFields) {
        this(scheme, ignoredFields, TableColumns.DEFAULT);
    }

    /**
     * @param ignoredFields unknown fields that never make a record invalid
     * @param columns if they name tags, each record is a row instead of an update
     */
    UpdateRecords(IdScheme scheme, Set<String> ignoredFields, TableColumns columns) {
        rows = columns.namesTags() ? new RowRecords(columns, scheme, ignoredFields) : null;
        this.scheme = scheme;
        this.ignoredFields = ignoredFields;
    }

    /**
     * Returns the record's update, or those of a row, which all have one user.
     *
     * @throws IllegalArgumentException with the cause if {@code value} is invalid
     */
    List<Update> decodeUpdates(byte @Nullable [] value) {
        if (value == null) {
            throw new IllegalArgumentException("the value is null");
        }
        try {
            return decodeJson(value);
        } catch (IllegalArgumentException e) {
            check(
                    value.length <= SCHEMA_REGISTRY_HEADER_BYTES || value[0] != 0,
                    "the value starts with a zero byte, like the framing of a Schema Registry serializer (Avro, Protobuf or JSON Schema); write plain JSON");
            throw e;
        }
    }

    private List<Update> decodeJson(byte[] value) {
        try (JsonParser json = JSON.createParser(value)) {
            check(json.nextToken() == JsonToken.START_OBJECT, "the value is not a JSON object");
            if (rows != null) {
                List<Update> updates = rows.readRow(json);
                check(json.nextToken() == null, "data follows the JSON object");
                return updates;
            }
            Update.Op op = null;
            String tag = null;
            boolean hasTag = false;
            JsonToken suppressToken = null;
            long[] userIds = null;
            List<String> stringIds = List.of();
            String unknownField = null;
            String removalField = null;
            boolean hasPayload = false;
            ValueFields valueFields = new ValueFields();
            for (String field = json.nextFieldName(); field != null; field = json.nextFieldName()) {
                JsonToken token = json.nextToken();
                switch (field) {
                    case "op" -> {
                        check(op == null, "op occurs twice");
                        op = decodeOp(json.getText());
                    }
                    case "tag" -> {
                        check(
                                !hasTag && (token == JsonToken.VALUE_STRING || token == JsonToken.VALUE_NULL),
                                "tag must be one string");
                        hasTag = true;
                        tag = token == JsonToken.VALUE_NULL ? null : TagNames.normalize(json.getText());
                    }
                    case "suppress" -> {
                        // A deletion refuses a repetition like any other value that is no Boolean.
                        suppressToken = suppressToken == null ? token : JsonToken.NOT_AVAILABLE;
                        json.skipChildren();
                    }
                    case "user_id", "user_ids" -> {
                        check(userIds == null, "user_id or user_ids occurs twice");
                        if (scheme.hasStrings()) {
                            userIds = new long[0];
                            stringIds = decodeStringIds(json, scheme);
                        } else {
                            userIds = token == JsonToken.START_ARRAY
                                    ? decodeUserIds(json)
                                    : new long[] {decodeUserId(json)};
                        }
                    }
                    default -> {
                        hasPayload |= field.equals("payload");
                        if (token != JsonToken.VALUE_NULL && !ignoredFields.contains(field)) {
                            unknownField = unknownField == null ? field : unknownField;
                            removalField = token.isScalarValue() && marksRemoval(field, json) ? field : removalField;
                        }
                        if (token != JsonToken.VALUE_NULL && ValueFields.isValueField(field)) {
                            valueFields.readField(field, json);
                        }
                        json.skipChildren();
                    }
                }
            }
            check(json.nextToken() == null, "data follows the JSON object");
            check(
                    op != null || !hasPayload,
                    "the update is inside \"payload\", as in the envelope of Kafka Connect's JsonConverter; set value.converter.schemas.enable=false");
            check(
                    op == null || op == Update.Op.DELETE || suppressToken != JsonToken.VALUE_TRUE,
                    "suppress needs op delete");
            if (op == Update.Op.DELETE) {
                if (unknownField != null) {
                    throw createFieldError("op delete removes users from every tag, and does not take", unknownField);
                }
                check(tag == null, "op delete removes users from every tag, and takes no tag; for one tag, use remove");
                check(
                        suppressToken == null || suppressToken == JsonToken.VALUE_NULL || suppressToken.isBoolean(),
                        "suppress must be one Boolean");
                op = suppressToken == JsonToken.VALUE_TRUE ? Update.Op.SUPPRESS : op;
                tag = "";
            }
            tag = op == Update.Op.ASSIGN && tag == null ? "" : tag;
            if (op == null || tag == null || userIds == null) {
                throw new IllegalArgumentException(
                        (op == null ? "op" : tag == null ? "tag" : "user_ids") + " is missing");
            }
            Update update = valueFields.createUpdate(op, tag, userIds, stringIds, scheme);
            if (update.addsUsers() && removalField != null) {
                throw createFieldError(
                        "op is " + op.name().toLowerCase(Locale.ROOT) + ", but a removal is marked by", removalField);
            }
            return List.of(update);
        } catch (IOException e) {
            throw new IllegalArgumentException(
                    "invalid JSON: "
                            + (e instanceof JsonProcessingException json ? json.getOriginalMessage() : e.getMessage()),
                    e);
        }
    }

    private boolean marksRemoval(String field, JsonParser json) throws IOException {
        if (fieldKinds.size() > MAX_CACHED_FIELD_COUNT) {
            fieldKinds.clear();
        }
        IgnoredColumn kind = fieldKinds.computeIfAbsent(field, name -> IgnoredColumn.classifyName(name, false));
        return kind.contradictsAddition(json.getText());
    }

    static IllegalArgumentException createFieldError(String problem, String field) {
        return new IllegalArgumentException(problem + " the field " + TagNames.describe(field)
                + "; if it does not change the meaning, name it in --ignore-field");
    }

    private static Update.Op decodeOp(String text) {
        return switch (text) {
            case "add" -> Update.Op.ADD;
            case "remove" -> Update.Op.REMOVE;
            case "delete" -> Update.Op.DELETE;
            case "put" -> Update.Op.PUT;
            case "increment" -> Update.Op.INCREMENT;
            case "assign" -> Update.Op.ASSIGN;
            default ->
                throw new IllegalArgumentException("op is " + TagNames.describe(text)
                        + "; expected add, remove, delete, put, increment or assign");
        };
    }

    private static long[] decodeUserIds(JsonParser json) throws IOException {
        long[] userIds = new long[1];
        int count = 0;
        while (json.nextToken() != JsonToken.END_ARRAY) {
            checkIdCount(count + 1);
            if (count == userIds.length) {
                userIds = Arrays.copyOf(userIds, count * 2);
            }
            userIds[count++] = decodeUserId(json);
        }
        return count == userIds.length ? userIds : Arrays.copyOf(userIds, count);
    }

    private static List<String> decodeStringIds(JsonParser json, IdScheme scheme) throws IOException {
        if (!json.hasToken(JsonToken.START_ARRAY)) {
            return List.of(scheme.readStringId(json).toString());
        }
        List<String> userIds = new ArrayList<>();
        while (json.nextToken() != JsonToken.END_ARRAY) {
            userIds.add(scheme.readStringId(json).toString());
            checkIdCount(userIds.size());
        }
        return userIds;
    }

    private static void checkIdCount(int count) {
        check(count <= MAX_USER_ID_COUNT, "user_ids has more than " + MAX_USER_ID_COUNT + " elements");
    }

    static long decodeUserId(JsonParser json) throws IOException {
        long userId = -1;
        if (json.hasToken(JsonToken.VALUE_NUMBER_INT)) {
            userId = json.getLongValue();
        } else if (json.hasToken(JsonToken.VALUE_STRING)
                && json.getText().chars().allMatch(character -> character >= '0' && character <= '9')) {
            try {
                userId = Long.parseLong(json.getText());
            } catch (NumberFormatException e) {
                // Empty or too large: reported below.
            }
        }
        if (userId < 0) {
            throw new IllegalArgumentException(
                    "user ID " + TagNames.describe(json.getText()) + " is not an integer from 0 to " + Long.MAX_VALUE);
        }
        return userId;
    }

    private static void check(boolean condition, String problem) {
        if (!condition) {
            throw new IllegalArgumentException(problem);
        }
    }
}
