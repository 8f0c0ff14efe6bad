package io.orthant.bitmap.ids;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A string user ID and its position in the ID space. The order is by position, then by bytes. */
public final class StringId implements Comparable<StringId> {
    public static final int MAX_BYTES = 256;

    private final long position;
    private final byte[] utf8;

    /** Wraps an ID that {@link #parse} has accepted before, without copying it. */
    public StringId(long position, byte[] utf8) {
        if (utf8.length == 0 || utf8.length > MAX_BYTES) {
            throw new IllegalArgumentException(
                    "a user ID must have 1 to " + MAX_BYTES + " bytes of UTF-8, but has " + utf8.length);
        }
        this.position = position;
        this.utf8 = utf8;
    }

    /** Throws {@link IllegalArgumentException}, with a message for users, unless {@code text} is a valid ID. */
    public static StringId parse(String text, IdHash hash) {
        byte[] utf8 = text.getBytes(UTF_8);
        StringId id = new StringId(hash.computePosition(utf8), utf8);
        if (isVisibleAscii(text)) {
            return id;
        }
        for (int index = 0; index < text.length(); ) {
            int codePoint = text.codePointAt(index);
            if (Character.isISOControl(codePoint)
                    || (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE)) {
                throw new IllegalArgumentException(
                        "a user ID must not contain a control character or an unpaired surrogate, but has U+%04X at index %d"
                                .formatted(codePoint, index));
            }
            index += Character.charCount(codePoint);
        }
        if (Character.isSpaceChar(text.charAt(0)) || Character.isSpaceChar(text.charAt(text.length() - 1))) {
            throw new IllegalArgumentException("a user ID must not start or end with a space, but is '" + text + "'");
        }
        return id;
    }

    private static boolean isVisibleAscii(String text) {
        int signs = 0;
        for (int index = 0; index < text.length(); index++) {
            signs |= (text.charAt(index) - '!') | ('~' - text.charAt(index));
        }
        return signs >= 0;
    }

    /** Like {@link #parse(String, IdHash)}, and also refuses malformed UTF-8. */
    public static StringId parse(byte[] utf8, IdHash hash) {
        StringId id = parse(new String(utf8, UTF_8), hash);
        if (!Arrays.equals(id.utf8, utf8)) {
            throw new IllegalArgumentException("a user ID must be valid UTF-8, but is '" + id + "'");
        }
        return id;
    }

    public long getPosition() {
        return position;
    }

    /** Returns the bytes, not a copy; the caller must not change them. */
    public byte[] getUtf8() {
        return utf8;
    }

    @Override
    public int compareTo(StringId other) {
        return position != other.position
                ? Long.compare(position, other.position)
                : Arrays.compareUnsigned(utf8, other.utf8);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof StringId id && compareTo(id) == 0;
    }

    @Override
    public int hashCode() {
        return Long.hashCode(position);
    }

    @Override
    public String toString() {
        return new String(utf8, UTF_8);
    }
}
