package io.orthant.bitmap.expression;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The tags from {@code fromName} up to but excluding {@code toName}, by code point, whether or not they exist. A bound need not be a valid name. */
public record TagInterval(String fromName, String toName) {
    /** Precedes all valid names, and follows the internal ones that start with U+0001. */
    private static final String FIRST_BOUND = "\u0002";

    /** Follows all valid names, since it is longer than they can be. */
    private static final String LAST_BOUND =
            Character.toString(Character.MAX_CODE_POINT).repeat(TagNames.MAX_UTF8_BYTES / 4 + 1);

    public TagInterval {
        if (TagNames.compare(fromName, toName) >= 0) {
            throw new IllegalArgumentException(
                    "fromName " + TagNames.describe(fromName) + " is not before toName " + TagNames.describe(toName));
        }
    }

    public static TagInterval ofName(String name) {
        return new TagInterval(name, name + '\0');
    }

    public static TagInterval ofPrefix(String prefix) {
        return new TagInterval(prefix.isEmpty() ? FIRST_BOUND : prefix, computePrefixEnd(prefix));
    }

    public boolean contains(String name) {
        return TagNames.compare(fromName, name) <= 0 && TagNames.compare(name, toName) < 0;
    }

    public boolean overlaps(TagInterval other) {
        return TagNames.compare(fromName, other.toName) < 0 && TagNames.compare(other.fromName, toName) < 0;
    }

    /** Returns the part from {@code otherFromName} up to {@code otherToName}, or null if it is empty. A null bound cuts nothing. */
    public @Nullable TagInterval findPart(@Nullable String otherFromName, @Nullable String otherToName) {
        String from = otherFromName != null && TagNames.compare(otherFromName, fromName) > 0 ? otherFromName : fromName;
        String to = otherToName != null && TagNames.compare(otherToName, toName) < 0 ? otherToName : toName;
        return TagNames.compare(from, to) < 0 ? new TagInterval(from, to) : null;
    }

    public boolean isSingleName() {
        return toName.length() == fromName.length() + 1 && toName.endsWith("\0") && toName.startsWith(fromName);
    }

    /** Returns UTF-8 bytes with which every name of the interval starts. */
    public byte[] computeCommonPrefix() {
        byte[] from = fromName.getBytes(StandardCharsets.UTF_8);
        return Arrays.copyOf(from, Arrays.mismatch(from, toName.getBytes(StandardCharsets.UTF_8)));
    }

    /** Returns the name, the prefix with "*", or both bounds. */
    @Override
    public String toString() {
        String prefix = fromName.equals(FIRST_BOUND) ? "" : fromName;
        if (isSingleName()) {
            return fromName;
        }
        return toName.equals(computePrefixEnd(prefix))
                ? prefix + "*"
                : ((prefix.endsWith("\0") ? "after " : "from ")
                                + prefix
                                + (toName.endsWith("\0") ? " through " : " up to ")
                                + toName)
                        .replace("\0", "");
    }

    /** Returns the first string after all that start with {@code prefix}. */
    private static String computePrefixEnd(String prefix) {
        for (int end = prefix.length(); end > 0; end = prefix.offsetByCodePoints(end, -1)) {
            int codePoint = prefix.codePointBefore(end);
            if (codePoint < Character.MAX_CODE_POINT) {
                int next = codePoint + 1 == Character.MIN_SURROGATE ? Character.MAX_SURROGATE + 1 : codePoint + 1;
                return prefix.substring(0, end - Character.charCount(codePoint)) + Character.toString(next);
            }
        }
        return LAST_BOUND;
    }
}
