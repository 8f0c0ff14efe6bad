package io.orthant.server.coordinator.read.encoding;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.StringId;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Writes one ID per line. Neighboring integers share all but their last four digits, which come from a table. */
public final class TextEncoder implements ExportEncoder {
    private static final int SUFFIX_MODULUS = 10_000;
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** Four digits and a line feed, as little-endian bytes. */
    private static final long[] SUFFIXES = LongStream.range(0, SUFFIX_MODULUS)
            .map(value -> 0x0A30303030L
                    + value / 1000
                    + (value / 100 % 10 << 8)
                    + (value / 10 % 10 << 16)
                    + (value % 10 << 24))
            .toArray();

    private static final int SUFFIX_BYTES = 5;

    /** The lines of one word of a bitset, and room for the last 8-byte store. */
    private static final int RESERVE_BYTES = Long.SIZE * 20 + 2 * Long.BYTES;

    private IdSet.@Nullable Cursor cursor;

    /** The index of the next value or word in the cursor's chunk, and their number. */
    private int position;

    private int positionCount;
    private List<StringId> strings = List.of();
    private boolean isAtEnd;
    private long prefixBase = -SUFFIX_MODULUS;
    private int prefixLength;
    private long prefixHead;
    private long prefixTail;
    private boolean isMeasuring;
    private @Nullable Long byteCount;

    /** @param measuresFirst whether to read the summary {@code TEXT_LENGTH} before the first output */
    public TextEncoder(boolean measuresFirst) {
        isMeasuring = measuresFirst;
    }

    /** Returns the bytes of the lines of {@code ids}. */
    public static long measureText(IdSet ids) {
        long[] sum = {ids.getCardinality()};
        for (IdSet.Cursor chunk = ids.openCursor(); chunk.next(); ) {
            int digitCount = countDigits(chunk.getBaseId());
            if (chunk.hasStrings()) {
                chunk.readStrings().forEach(id -> sum[0] += id.getUtf8().length);
            } else if (digitCount == countDigits(chunk.getBaseId() + (IdSet.CHUNK_SIZE - 1))) {
                sum[0] += (long) digitCount * chunk.getCardinality();
            } else {
                chunk.forEachId(id -> sum[0] += countDigits(id));
            }
        }
        return sum[0];
    }

    private static int countDigits(long id) {
        return Long.toString(id).length();
    }

    @Override
    public void addSummary(long @Nullable [] summary) {
        isMeasuring = summary != null;
        byteCount = Objects.requireNonNullElse(byteCount, 0L) + (summary == null ? 0 : summary[0]);
    }

    @Override
    public @Nullable Long findByteCount() {
        return byteCount;
    }

    @Override
    public void addIds(@Nullable IdSet ids) {
        isAtEnd = ids == null;
        cursor = ids == null ? null : ids.openCursor();
    }

    @Override
    public Step encodeNext() {
        if (isMeasuring) {
            return Signal.NEEDS_SUMMARY;
        }
        IdSet.Cursor chunk = cursor;
        if (chunk == null || (position == positionCount && !advanceChunk(chunk))) {
            cursor = null;
            return isAtEnd ? Signal.END : Signal.NEEDS_IDS;
        }
        byte[] output = new byte[PIECE_BYTES];
        int offset = 0;
        while (offset <= PIECE_BYTES - RESERVE_BYTES) {
            if (position == positionCount && !advanceChunk(chunk)) {
                cursor = null;
                break;
            }
            if (chunk.hasStrings()) {
                byte[] utf8 = strings.get(position).getUtf8();
                System.arraycopy(utf8, 0, output, offset, utf8.length);
                offset += utf8.length;
                output[offset++] = '\n';
            } else if (chunk.isArray()) {
                offset = writeLine(output, offset, chunk.getBaseId() + chunk.getValue(position));
            } else {
                long baseId = chunk.getBaseId() + (long) position * Long.SIZE;
                for (long word = chunk.getWord(position); word != 0; word &= word - 1) {
                    offset = writeLine(output, offset, baseId + Long.numberOfTrailingZeros(word));
                }
            }
            position++;
        }
        return offset == 0 ? encodeNext() : new Output(ByteBuffer.wrap(output, 0, offset));
    }

    private boolean advanceChunk(IdSet.Cursor chunk) {
        if (!chunk.next()) {
            return false;
        }
        position = 0;
        strings = chunk.readStrings();
        positionCount = chunk.isArray() ? chunk.getCardinality() : IdSet.WORD_COUNT;
        return true;
    }

    private int writeLine(byte[] output, int offset, long userId) {
        if (userId < SUFFIX_MODULUS) {
            int zeroCount = userId < 10 ? 3 : userId < 100 ? 2 : userId < 1000 ? 1 : 0;
            LONGS.set(output, offset, SUFFIXES[(int) userId] >>> (zeroCount * Byte.SIZE));
            return offset + SUFFIX_BYTES - zeroCount;
        }
        if (userId - SUFFIX_MODULUS >= prefixBase) {
            byte[] digits = Long.toString(userId / SUFFIX_MODULUS).getBytes(US_ASCII);
            byte[] padded = Arrays.copyOf(digits, 2 * Long.BYTES);
            prefixBase = userId - userId % SUFFIX_MODULUS;
            prefixLength = digits.length;
            prefixHead = (long) LONGS.get(padded, 0);
            prefixTail = (long) LONGS.get(padded, Long.BYTES);
        }
        LONGS.set(output, offset, prefixHead);
        LONGS.set(output, offset + Long.BYTES, prefixTail);
        LONGS.set(output, offset + prefixLength, SUFFIXES[(int) (userId - prefixBase)]);
        return offset + prefixLength + SUFFIX_BYTES;
    }
}
