package io.orthant.server.http.parameter;

import com.fasterxml.jackson.core.JsonParser;
import io.orthant.client.api.StreamChange;
import io.orthant.client.api.StreamChange.ExpectedOffset;
import io.orthant.client.api.StreamChange.Op;
import io.orthant.client.api.StreamPosition;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Reads the {@code changes} of {@code /v1/streams}. */
public final class StreamChangesReader {
    public static final Field<List<StreamChange>> CHANGES =
            new Field<>("changes", false, StreamChangesReader::readChanges);

    public static final Field<String> FROM_STREAM = new Field<>("from_stream", true, JsonValues::readText);

    /** Every range stores the name and the metadata. */
    private static final int MAX_TEXT_BYTES = 512;

    private static final Field<Op> OP = Field.ofEnum("op", Op.class);
    private static final Field<String> STREAM = new Field<>("stream", true, StreamChangesReader::readShortText);
    private static final Field<StreamPosition> POSITION =
            new Field<>("position", false, StreamChangesReader::readPosition);
    private static final Field<List<ExpectedOffset>> EXPECTED = new Field<>(
            "expected", false, parser -> JsonValues.readList(parser, StreamChangesReader::readExpectedOffset));
    private static final Field<Long> EPOCH = new Field<>("epoch", false, JsonValues::readId);
    private static final Field<Long> OFFSET = new Field<>("offset", false, JsonValues::readId);
    private static final Field<String> METADATA = new Field<>("metadata", true, StreamChangesReader::readShortText);

    private StreamChangesReader() {}

    private static List<StreamChange> readChanges(JsonParser parser) throws IOException {
        List<StreamChange> changes = JsonValues.readList(parser, StreamChangesReader::readChange);
        Set<String> streams = new HashSet<>();
        if (changes.isEmpty() || !changes.stream().allMatch(change -> streams.add(change.stream()))) {
            throw new IllegalArgumentException("expected at least one change, and at most one per stream");
        }
        return changes;
    }

    private static StreamChange readChange(JsonParser parser) throws IOException {
        Parameters fields = Parameters.readNestedObject(parser, List.of(OP, STREAM, POSITION, EXPECTED));
        Op op = fields.require(OP);
        StreamPosition position = fields.getOrDefault(POSITION, StreamPosition.ABSENT);
        if (op != Op.READ && position.epoch() == 0) {
            throw new IllegalArgumentException("the position needs an epoch of at least 1");
        }
        List<ExpectedOffset> expected = op == Op.ADVANCE ? fields.require(EXPECTED) : List.of();
        long previousId = -1;
        for (ExpectedOffset offset : expected) {
            if (offset.fromId() <= previousId) {
                throw new IllegalArgumentException("each expected from_id must be above the previous one");
            }
            previousId = offset.fromId();
        }
        if (op == Op.ADVANCE && (expected.isEmpty() || expected.getFirst().fromId() != 0)) {
            throw new IllegalArgumentException("the expected offsets must start with from_id 0");
        }
        return new StreamChange(op, fields.require(STREAM), position, expected);
    }

    private static StreamPosition readPosition(JsonParser parser) throws IOException {
        Parameters fields = Parameters.readNestedObject(parser, List.of(EPOCH, OFFSET, METADATA));
        return new StreamPosition(
                fields.require(EPOCH), fields.getOrDefault(OFFSET, 0L), fields.getOrDefault(METADATA, ""));
    }

    private static ExpectedOffset readExpectedOffset(JsonParser parser) throws IOException {
        Parameters fields = Parameters.readNestedObject(parser, List.of(Fields.FROM_ID, OFFSET));
        return new ExpectedOffset(fields.require(Fields.FROM_ID), fields.require(OFFSET));
    }

    private static String readShortText(JsonParser parser) throws IOException {
        String text = JsonValues.readText(parser);
        if (text.getBytes(StandardCharsets.UTF_8).length > MAX_TEXT_BYTES) {
            throw JsonValues.createMismatch(parser, "at most " + MAX_TEXT_BYTES + " bytes");
        }
        return text;
    }
}
