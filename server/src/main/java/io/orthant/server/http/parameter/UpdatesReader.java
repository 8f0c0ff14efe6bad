package io.orthant.server.http.parameter;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.StringId;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.server.ingest.batch.IdScheme;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Reads the {@code updates} array straight into a batch, with no object per update. */
final class UpdatesReader {
    private static final int MAX_PAIR_COUNT = 1_000_000;
    private static final List<String> FIELD_NAMES = List.of("op", "tag", "user_ids", "suppress");

    private final JsonParser parser;
    private final IdScheme scheme;
    private final List<StringId> stringIds = new ArrayList<>();
    private long[] userIds = new long[16];
    private int pairCount;
    private int deletedIdCount;

    private UpdatesReader(JsonParser parser, IdScheme scheme) {
        this.parser = parser;
        this.scheme = scheme;
    }

    static Updates readUpdates(JsonParser parser, IdScheme scheme) throws IOException {
        JsonValues.expectToken(parser, JsonToken.START_ARRAY, "an array");
        UpdatesReader reader = new UpdatesReader(parser, scheme);
        UpdateBatch.Builder batch = new UpdateBatch.Builder();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
            reader.readUpdate(batch);
        }
        return new Updates(batch.build(), reader.pairCount, reader.deletedIdCount);
    }

    static IdSet readUserIds(JsonParser parser, IdScheme scheme) throws IOException {
        UpdatesReader reader = new UpdatesReader(parser, scheme);
        int idCount = reader.readIds();
        return scheme.hasStrings()
                ? IdSet.ofStrings(reader.stringIds)
                : IdSet.of(Arrays.copyOf(reader.userIds, idCount));
    }

    private void readUpdate(UpdateBatch.Builder batch) throws IOException {
        JsonValues.expectToken(parser, JsonToken.START_OBJECT, "an object");
        UpdateBatch.Kind kind = null;
        String tag = null;
        int idCount = -1;
        Boolean suppresses = null;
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
                case "op" -> kind = readKind();
                case "tag" -> tag = JsonValues.readTag(parser);
                case "user_ids" -> idCount = readIds();
                case "suppress" -> suppresses = JsonValues.readBoolean(parser);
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
        if (kind == null || tag == null || idCount < 0) {
            String missingName = kind == null ? "op" : tag == null ? "tag" : "user_ids";
            throw new IllegalArgumentException("the field \"" + missingName + "\" is required");
        }
        if (scheme.hasStrings()) {
            IdSet ids = IdSet.ofStrings(stringIds);
            // The objects take more than the whole body, and the batch is about to grow by as much.
            stringIds.clear();
            batch.append(kind, tag, ids);
        } else {
            batch.append(kind, tag, userIds, idCount);
        }
    }

    private UpdateBatch.Kind readKind() throws IOException {
        return switch (parser.getText()) {
            case "add" -> UpdateBatch.Kind.ADD;
            case "remove" -> UpdateBatch.Kind.REMOVE;
            case "delete" -> UpdateBatch.Kind.DELETE_USERS;
            default -> throw JsonValues.createMismatch(parser, "\"add\", \"remove\" or \"delete\"");
        };
    }

    /** Fills {@code stringIds} or {@code userIds}, and returns the number of elements in the latter. */
    private int readIds() throws IOException {
        JsonValues.expectToken(parser, JsonToken.START_ARRAY, "an array");
        int idCount = 0;
        stringIds.clear();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
            if (++pairCount > MAX_PAIR_COUNT) {
                throw new OrthantException(
                        ErrorCode.LIMIT_EXCEEDED, "the limit is " + MAX_PAIR_COUNT + " user IDs in one request");
            }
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
