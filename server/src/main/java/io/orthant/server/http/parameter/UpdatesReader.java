package io.orthant.server.http.parameter;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.orthant.bitmap.expression.ExpressionExpander;
import io.orthant.bitmap.expression.TagNames;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.IdValues;
import io.orthant.bitmap.ids.StringId;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.server.ingest.batch.IdScheme;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Reads the {@code updates} array straight into a batch, with no object per update. */
final class UpdatesReader {
    /** The reader of the field {@code updates}. */
    record FieldReader(Supplier<IdScheme> scheme) implements Field.ValueReader<Updates> {
        @Override
        public Updates readValue(JsonParser parser) throws IOException {
            return readUpdates(parser, scheme.get());
        }
    }

    static final int MAX_PAIR_COUNT = 1_000_000;
    private static final List<String> FIELD_NAMES = List.of("op", "tag", "user_ids", "suppress", "values", "prefix");

    private final UpdateBatch.Builder batch;
    private final IdScheme scheme;
    private final List<StringId> stringIds = new ArrayList<>();
    private long[] userIds = new long[16];
    private int pairCount;
    private int deletedIdCount;
    private @Nullable String nameWithRelativeDate;

    private UpdatesReader(IdScheme scheme) {
        this(scheme, new UpdateBatch.Builder());
    }

    UpdatesReader(IdScheme scheme, UpdateBatch.Builder batch) {
        this.batch = batch;
        this.scheme = scheme;
    }

    private static Updates readUpdates(JsonParser parser, IdScheme scheme) throws IOException {
        JsonValues.expectToken(parser, JsonToken.START_ARRAY, "an array");
        UpdatesReader reader = new UpdatesReader(scheme);
        while (parser.nextToken() != JsonToken.END_ARRAY) {
            reader.readUpdate(parser);
        }
        return reader.finishUpdates();
    }

    static IdSet readUserIds(JsonParser parser, IdScheme scheme) throws IOException {
        UpdatesReader reader = new UpdatesReader(scheme);
        return reader.takeIds(reader.readIds(parser));
    }

    Updates finishUpdates() {
        return new Updates(batch.build(), pairCount, deletedIdCount, nameWithRelativeDate);
    }

    /** Checks the limit of pairs, and returns the batch to which the caller may append them. */
    UpdateBatch.Builder countPairs(int addedCount) {
        pairCount += addedCount;
        if (pairCount > MAX_PAIR_COUNT) {
            throw new OrthantException(
                    ErrorCode.LIMIT_EXCEEDED, "the limit is " + MAX_PAIR_COUNT + " user IDs in one request");
        }
        return batch;
    }

    void readUpdate(JsonParser parser) throws IOException {
        JsonValues.expectToken(parser, JsonToken.START_OBJECT, "an object");
        UpdateBatch.Kind kind = null;
        String tag = null;
        int idCount = -1;
        Boolean suppresses = null;
        long[] values = null;
        String prefix = null;
        int firstPairCount = pairCount;
        int seenFieldMask = 0;
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
            int fieldIndex = FIELD_NAMES.indexOf(name);
            if (fieldIndex < 0) {
                throw JsonValues.createUnknownFieldError(name, FIELD_NAMES);
            }
            if ((seenFieldMask & (1 << fieldIndex)) != 0) {
                throw JsonValues.createDuplicateFieldError();
            }
            seenFieldMask |= 1 << fieldIndex;
            if (parser.nextToken() == JsonToken.VALUE_NULL) {
                continue;
            }
            switch (name) {
                case "op" -> kind = readKind(parser);
                case "tag" -> tag = JsonValues.readTag(parser);
                case "user_ids" -> idCount = readIds(parser);
                case "suppress" -> suppresses = JsonValues.readBoolean(parser);
                case "values" -> values = readValues(parser);
                case "prefix" -> prefix = JsonValues.readPrefix(parser);
                default -> throw new AssertionError("no reader for the field " + name);
            }
        }
        if (kind == UpdateBatch.Kind.DELETE_USERS) {
            if (tag != null) {
                throw new IllegalArgumentException(
                        "op \"delete\" removes users from every tag, and takes no \"tag\"; for one tag, use \"remove\"");
            }
            tag = UpdateBatch.NO_TAG;
            kind = Boolean.TRUE.equals(suppresses) ? UpdateBatch.Kind.SUPPRESS_USERS : kind;
            deletedIdCount += pairCount - firstPairCount;
        } else if (kind != null && suppresses != null) {
            throw new IllegalArgumentException("the field \"suppress\" needs op \"delete\"");
        }
        kind = requireField(kind, "op");
        if (values != null && !kind.hasValues()) {
            throw new IllegalArgumentException("the field \"values\" needs op \"put\" or \"increment\"");
        }
        if (prefix != null && !kind.hasPrefix()) {
            throw new IllegalArgumentException("the field \"prefix\" needs op \"assign\"");
        }
        String name = kind.hasPrefix() ? requireField(prefix, "prefix") : requireField(tag, "tag");
        if (idCount < 0) {
            throw createMissingFieldError("user_ids");
        }
        String writtenName = tag == null ? name : tag;
        if (ExpressionExpander.hasRelativeDate(writtenName)) {
            nameWithRelativeDate = writtenName;
        }
        if (kind.hasPrefix()) {
            TagNames.checkAssignment(name, tag);
            batch.appendAssignment(name, tag, takeIds(idCount));
        } else if (kind.hasValues()) {
            batch.appendValues(kind, name, takePairs(kind, pairCount - firstPairCount, requireField(values, "values")));
        } else if (scheme.hasStrings()) {
            batch.append(kind, name, takeIds(idCount));
        } else {
            batch.append(kind, name, userIds, idCount);
        }
    }

    private static <T> T requireField(@Nullable T value, String name) {
        if (value == null) {
            throw createMissingFieldError(name);
        }
        return value;
    }

    private static IllegalArgumentException createMissingFieldError(String name) {
        return new IllegalArgumentException("the field \"" + name + "\" is required");
    }

    private IdSet takeIds(int idCount) {
        IdSet ids = scheme.hasStrings() ? IdSet.ofStrings(stringIds) : IdSet.of(Arrays.copyOf(userIds, idCount));
        // The objects take more than the whole body, and the batch is about to grow by as much.
        stringIds.clear();
        return ids;
    }

    private IdValues takePairs(UpdateBatch.Kind kind, int idCount, long[] values) {
        if (values.length != idCount) {
            throw new IllegalArgumentException(
                    "\"values\" has " + values.length + " elements, but \"user_ids\" has " + idCount);
        }
        boolean addsRepeats = kind == UpdateBatch.Kind.INCREMENT;
        IdValues pairs = scheme.hasStrings()
                ? IdValues.ofStrings(stringIds, values, addsRepeats)
                : IdValues.ofIntegers(Arrays.copyOf(userIds, idCount), values, addsRepeats);
        stringIds.clear();
        return pairs;
    }

    private static long[] readValues(JsonParser parser) throws IOException {
        JsonValues.expectToken(parser, JsonToken.START_ARRAY, "an array");
        LongStream.Builder values = LongStream.builder();
        for (int count = 1; parser.nextToken() != JsonToken.END_ARRAY; count++) {
            if (count > MAX_PAIR_COUNT) {
                throw new OrthantException(
                        ErrorCode.LIMIT_EXCEEDED, "the limit is " + MAX_PAIR_COUNT + " values in one request");
            }
            values.add(JsonValues.readDecimal(parser));
        }
        return values.build().toArray();
    }

    private static UpdateBatch.Kind readKind(JsonParser parser) throws IOException {
        return switch (parser.getText()) {
            case "add" -> UpdateBatch.Kind.ADD;
            case "remove" -> UpdateBatch.Kind.REMOVE;
            case "delete" -> UpdateBatch.Kind.DELETE_USERS;
            case "put" -> UpdateBatch.Kind.PUT;
            case "increment" -> UpdateBatch.Kind.INCREMENT;
            case "assign" -> UpdateBatch.Kind.ASSIGN;
            default ->
                throw JsonValues.createMismatch(
                        parser, "\"add\", \"remove\", \"delete\", \"put\", \"increment\" or \"assign\"");
        };
    }

    /** Fills {@code stringIds} or {@code userIds}, and returns the number of elements in the latter. */
    private int readIds(JsonParser parser) throws IOException {
        JsonValues.expectToken(parser, JsonToken.START_ARRAY, "an array");
        int idCount = 0;
        stringIds.clear();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
            countPairs(1);
            if (scheme.hasStrings()) {
                stringIds.add(scheme.readStringId(parser));
                continue;
            }
            if (idCount == userIds.length) {
                userIds = Arrays.copyOf(userIds, 2 * idCount);
            }
            userIds[idCount++] = JsonValues.readId(parser);
        }
        return idCount;
    }
}
