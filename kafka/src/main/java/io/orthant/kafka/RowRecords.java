package io.orthant.kafka;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.orthant.bitmap.Decimals;
import io.orthant.bitmap.expression.TagNames;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.client.api.TableColumns;
import io.orthant.client.api.Update;
import io.orthant.server.ingest.batch.IdScheme;
import io.orthant.server.ingest.batch.RowSink.Target;
import io.orthant.server.ingest.format.ColumnSelection;
import io.orthant.server.ingest.format.IgnoredColumn;
import io.orthant.server.ingest.format.RowMapping;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Decodes records that are rows: JSON objects whose fields are the columns of a {@link RowMapping}. Thread-safe. */
final class RowRecords {
    /** @param inputIndex -1 unless the mapping reads the field */
    private record Field(boolean isId, int inputIndex, IgnoredColumn kind) {}

    private final Map<String, Field> fieldsByName = new ConcurrentHashMap<>();
    private final TableColumns columns;
    private final RowMapping mapping;
    private final int inputCount;
    private final IdScheme scheme;
    private final Set<String> ignoredFields;

    RowRecords(TableColumns columns, IdScheme scheme, Set<String> ignoredFields) {
        this.columns = columns;
        this.scheme = scheme;
        this.ignoredFields = ignoredFields;
        mapping = new RowMapping(columns);
        inputCount = mapping.listInputColumns().size();
    }

    /** Reads the object that starts at the current token, and throws {@link IllegalArgumentException} if it is invalid. */
    List<Update> readRow(JsonParser json) throws IOException {
        @Nullable String[] cells = new String[inputCount];
        long[] userIds = {};
        List<String> stringIds = List.of();
        for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
            JsonToken token = json.nextToken();
            Field field = findField(name);
            if (field.isId()
                    ? userIds.length + stringIds.size() > 0
                    : field.inputIndex() >= 0 && cells[field.inputIndex()] != null) {
                throw new IllegalArgumentException("the field " + TagNames.describe(name) + " occurs twice");
            }
            if (field.isId() && scheme.hasStrings()) {
                stringIds = List.of(scheme.readStringId(json).toString());
            } else if (field.isId()) {
                userIds = new long[] {UpdateRecords.decodeUserId(json)};
            } else if (field.inputIndex() >= 0) {
                cells[field.inputIndex()] = token == JsonToken.START_ARRAY && mapping.isTagColumn(field.inputIndex())
                        ? readList(json, name)
                        : readScalar(json, name);
            } else if (token.isScalarValue()
                    && token != JsonToken.VALUE_NULL
                    && !ignoredFields.contains(name)
                    && field.kind().indicatesRemoval(json.getText())
                    && !(mapping.hasEvents() && field.kind().namesEvent(json.getText()))) {
                throw UpdateRecords.createFieldError("the row would add, but a removal is marked by", name);
            }
            json.skipChildren();
        }
        if (userIds.length + stringIds.size() == 0) {
            throw new IllegalArgumentException(
                    "the field " + TagNames.describe(columns.getIdColumnName()) + " is missing");
        }
        if (inputCount > 0 && Arrays.stream(cells).allMatch(Objects::isNull)) {
            throw new IllegalArgumentException("the record has none of the fields " + mapping.listInputColumns());
        }
        return createUpdates(cells, userIds, stringIds);
    }

    private Field findField(String name) {
        if (fieldsByName.size() > UpdateRecords.MAX_CACHED_FIELD_COUNT) {
            fieldsByName.clear();
        }
        return fieldsByName.computeIfAbsent(name, this::createField);
    }

    /** Names match whatever their case and punctuation, so an ignored field is read only if an option has exactly its name. */
    private Field createField(String name) {
        boolean isRead = !ignoredFields.contains(name)
                || name.equals(columns.getIdColumnName())
                || mapping.listInputColumns().contains(name);
        return new Field(
                isRead && ColumnSelection.isIdColumn(columns, name),
                isRead ? mapping.findInput(name) : -1,
                IgnoredColumn.classifyName(name, true));
    }

    private static String readList(JsonParser json, String name) throws IOException {
        StringJoiner items = new StringJoiner(RowMapping.ITEM_SEPARATOR);
        while (json.nextToken() != JsonToken.END_ARRAY) {
            items.add(readScalar(json, name));
        }
        return items.toString();
    }

    private static String readScalar(JsonParser json, String name) throws IOException {
        if (!json.currentToken().isScalarValue()) {
            throw new IllegalArgumentException(
                    "the field " + TagNames.describe(name) + " holds an object or an array instead of one value");
        }
        return json.hasToken(JsonToken.VALUE_NULL) ? "" : json.getText().strip();
    }

    private List<Update> createUpdates(@Nullable String[] cells, long[] userIds, List<String> stringIds) {
        List<Update> updates = new ArrayList<>();
        mapping.mapRow(cells, false, (target, value) -> updates.add(createUpdate(target, value, userIds, stringIds)));
        if (updates.size() > PartitionWriter.MAX_REQUEST_PAIRS) {
            throw new IllegalArgumentException(
                    "the record gives more than " + PartitionWriter.MAX_REQUEST_PAIRS + " tags");
        }
        return updates;
    }

    private static Update createUpdate(Target target, long value, long[] userIds, List<String> stringIds) {
        Update.Op op = switch (target.kind()) {
            case ADD -> Update.Op.ADD;
            case REMOVE -> Update.Op.REMOVE;
            case PUT -> Update.Op.PUT;
            case INCREMENT -> Update.Op.INCREMENT;
            case ASSIGN, UNASSIGN -> Update.Op.ASSIGN;
            default -> throw new IllegalStateException("a row cannot give the kind " + target.kind());
        };
        return new Update(
                op,
                target.kind() == UpdateBatch.Kind.UNASSIGN ? "" : target.tag(),
                userIds,
                stringIds,
                op.hasValues()
                        ? List.of(BigDecimal.valueOf(value, Decimals.MAX_SCALE).stripTrailingZeros())
                        : List.of(),
                target.prefix());
    }
}
