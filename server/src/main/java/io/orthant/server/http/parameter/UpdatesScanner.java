package io.orthant.server.http.parameter;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import io.orthant.bitmap.expression.TagNames;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.client.OrthantException;
import io.orthant.server.ingest.batch.IdScheme;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Reads the {@code updates} array of a body with integer IDs from its bytes, several times as fast as a general tokenizer (journal/edit-cost.md).
 *
 * <p>It understands only <em>plain</em> updates: an add or a remove with the fields {@code op}, {@code tag} and {@code user_ids} in this order, an
 * ASCII tag without escapes, and numbers as IDs. It passes each other element to {@link UpdatesReader}. It reports no errors: the caller
 * parses a body again if the scanner refuses it.
 */
final class UpdatesScanner {
    private static final byte[] UPDATES = "\"updates\"".getBytes(US_ASCII);
    private static final byte[] OP = "\"op\"".getBytes(US_ASCII);
    private static final byte[] ADD = "\"add\"".getBytes(US_ASCII);
    private static final byte[] REMOVE = "\"remove\"".getBytes(US_ASCII);
    private static final byte[] TAG = "\"tag\"".getBytes(US_ASCII);
    private static final byte[] USER_IDS = "\"user_ids\"".getBytes(US_ASCII);

    /** 19 digits fit an unsigned long, so an overflow is negative. */
    private static final int MAX_DIGIT_COUNT = 19;

    /** Each other element takes a tokenizer of its own, which pays only while most are plain. */
    private static final int MIN_PLAIN_COUNT_PER_OTHER = 4;

    private static final int MAX_INITIAL_OTHER_COUNT = 16;

    /** About that for one ID per update, which spares the batch most of its growth. */
    private static final int BODY_BYTES_PER_BATCH_BYTE = 3;

    private static final int MAX_INITIAL_BATCH_BYTES = 256 << 10;

    /** @param remainder the body with an empty array of updates */
    @SuppressWarnings("ArrayRecordComponent")
    record Result(Updates updates, byte[] remainder) {}

    private final byte[] bytes;
    private final int length;
    private final UpdatesReader reader;
    private long[] userIds = new long[16];
    private int position;

    private UpdatesScanner(byte[] bytes, int length) {
        this.bytes = bytes;
        this.length = length;
        reader = new UpdatesReader(
                IdScheme.INTEGER,
                new UpdateBatch.Builder(Math.min(length / BODY_BYTES_PER_BATCH_BYTE, MAX_INITIAL_BATCH_BYTES)));
    }

    /** Returns null unless the first {@code "updates"} in the body is followed by a valid array of mostly plain updates. */
    static @Nullable Result scanBody(byte[] bytes, int length, JsonFactory factory) {
        try {
            return new UpdatesScanner(bytes, length).scanArray(factory);
        } catch (IOException | IllegalArgumentException | OrthantException e) {
            return null;
        }
    }

    private @Nullable Result scanArray(JsonFactory factory) throws IOException {
        while (position < length && !skipToken(UPDATES)) {
            position++;
        }
        if (!skipByte(':') || !skipByte('[')) {
            return null;
        }
        int firstOffset = position;
        int credit = MAX_INITIAL_OTHER_COUNT * MIN_PLAIN_COUNT_PER_OTHER;
        do {
            int offset = position;
            if (scanPlainUpdate()) {
                credit++;
                continue;
            }
            credit -= MIN_PLAIN_COUNT_PER_OTHER;
            position = offset;
            if (credit < 0 || !skipByte('{') || !readOtherUpdate(factory, position - 1)) {
                return null;
            }
        } while (skipByte(','));
        if (!skipByte(']')) {
            return null;
        }
        byte[] remainder = Arrays.copyOf(bytes, firstOffset + length - (position - 1));
        System.arraycopy(bytes, position - 1, remainder, firstOffset, length - (position - 1));
        return new Result(reader.finishUpdates(), remainder);
    }

    private boolean readOtherUpdate(JsonFactory factory, int offset) throws IOException {
        try (JsonParser parser = factory.createParser(bytes, offset, length - offset)) {
            parser.nextToken();
            reader.readUpdate(parser);
            // It is unknown if the tokenizer has taken the bytes for UTF-16.
            long byteCount = parser.currentLocation().getByteOffset();
            position = offset + (int) byteCount;
            return byteCount > 0;
        }
    }

    private boolean scanPlainUpdate() {
        if (!skipByte('{') || !skipToken(OP) || !skipByte(':')) {
            return false;
        }
        boolean isAdd = skipToken(ADD);
        if (!(isAdd || skipToken(REMOVE)) || !skipByte(',') || !skipToken(TAG) || !skipByte(':') || !skipByte('"')) {
            return false;
        }
        int tagOffset = position;
        int tagEnd = tagOffset;
        while (tagEnd < length && isPlainCharacter(bytes[tagEnd])) {
            tagEnd++;
        }
        int tagLength = tagEnd - tagOffset;
        if (tagLength == 0
                || tagLength > TagNames.MAX_UTF8_BYTES
                || tagEnd == length
                || bytes[tagEnd] != '"'
                || bytes[tagOffset] == ' '
                || bytes[tagEnd - 1] == ' ') {
            return false;
        }
        position = tagEnd + 1;
        if (!skipByte(',') || !skipToken(USER_IDS) || !skipByte(':') || !skipByte('[')) {
            return false;
        }
        int idCount = scanIds();
        if (idCount == 0 || !skipByte(']') || !skipByte('}')) {
            return false;
        }
        reader.countPairs(idCount)
                .append(
                        isAdd ? UpdateBatch.Kind.ADD : UpdateBatch.Kind.REMOVE,
                        bytes,
                        tagOffset,
                        tagLength,
                        userIds,
                        idCount);
        return true;
    }

    /** Returns their number, or 0 if one is not a plain ID. */
    private int scanIds() {
        int idCount = 0;
        do {
            skipSpaces();
            int end = position;
            long userId = 0;
            for (; end < length && bytes[end] >= '0' && bytes[end] <= '9'; end++) {
                userId = 10 * userId + (bytes[end] - '0');
            }
            int digitCount = end - position;
            if (digitCount == 0
                    || digitCount > MAX_DIGIT_COUNT
                    || userId < 0
                    || (digitCount > 1 && bytes[position] == '0')
                    || idCount == UpdatesReader.MAX_PAIR_COUNT) {
                return 0;
            }
            position = end;
            if (idCount == userIds.length) {
                userIds = Arrays.copyOf(userIds, 2 * idCount);
            }
            userIds[idCount++] = userId;
        } while (skipByte(','));
        return idCount;
    }

    /** Excludes the brace of a relative date, which the general reader reports. */
    private static boolean isPlainCharacter(byte character) {
        return character >= ' ' && character <= '~' && character != '{' && character != '"' && character != '\\';
    }

    private boolean skipToken(byte[] token) {
        skipSpaces();
        if (length - position < token.length) {
            return false;
        }
        for (int index = 0; index < token.length; index++) {
            if (bytes[position + index] != token[index]) {
                return false;
            }
        }
        position += token.length;
        return true;
    }

    private boolean skipByte(char expected) {
        skipSpaces();
        if (position < length && bytes[position] == expected) {
            position++;
            return true;
        }
        return false;
    }

    private void skipSpaces() {
        while (position < length && bytes[position] <= ' ' && isSpace(bytes[position])) {
            position++;
        }
    }

    private static boolean isSpace(byte character) {
        return character == ' ' || character == '\n' || character == '\r' || character == '\t';
    }
}
