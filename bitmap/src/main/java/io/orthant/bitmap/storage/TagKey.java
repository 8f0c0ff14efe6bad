package io.orthant.bitmap.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** A tag name in UTF-8 with its hash, prepared once for lookups in many ranges. Ordered by code point. */
public final class TagKey implements Comparable<TagKey> {
    /** Internal tags have names that are not valid UTF-8 and sort after every other. This byte starts a staged copy. */
    private static final int FIRST_INTERNAL_BYTE = 0xFD;

    /** All users that were added to a tag and not deleted since. */
    public static final TagKey KNOWN_USERS = new TagKey(new byte[] {(byte) 0xFF});

    /** The users that a layer deletes from all layers below it. Each layer has its own, made of containers only. */
    static final TagKey DELETED_USERS = new TagKey(new byte[] {(byte) 0xFE});

    final byte[] name;
    final int hash;

    TagKey(byte[] name) {
        this.name = name;
        this.hash = computeHash(name);
    }

    public static TagKey of(String tag) {
        return new TagKey(tag.getBytes(UTF_8));
    }

    /** Returns the key of this tag's staged copy. */
    TagKey toStagedKey() {
        byte[] stagedName = new byte[1 + name.length];
        stagedName[0] = (byte) FIRST_INTERNAL_BYTE;
        System.arraycopy(name, 0, stagedName, 1, name.length);
        return new TagKey(stagedName);
    }

    /** The inverse of {@link #toStagedKey}. */
    TagKey toLiveKey() {
        return new TagKey(Arrays.copyOfRange(name, 1, name.length));
    }

    boolean isInternal() {
        return name.length > 0 && Byte.toUnsignedInt(name[0]) >= FIRST_INTERNAL_BYTE;
    }

    boolean startsWith(TagKey prefix) {
        int length = prefix.name.length;
        return name.length >= length && Arrays.equals(name, 0, length, prefix.name, 0, length);
    }

    /** Returns the first index in {@code [from, to)} of ascending {@code keys} whose key is at least this one. */
    int findPosition(int from, int to, IntFunction<TagKey> keys) {
        int low = from;
        for (int high = to; low < high; ) {
            int middle = (low + high) >>> 1;
            if (keys.apply(middle).compareTo(this) < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    @Override
    public int compareTo(TagKey other) {
        return Arrays.compareUnsigned(name, other.name);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof TagKey key && hash == key.hash && Arrays.equals(name, key.name);
    }

    @Override
    public int hashCode() {
        return hash;
    }

    @Override
    public String toString() {
        return new String(name, UTF_8);
    }

    /** Part of the file format: 64-bit FNV-1a, then one multiplication so that the last byte reaches every bit. */
    private static int computeHash(byte[] name) {
        long hash = 0xCBF29CE484222325L;
        for (byte next : name) {
            hash = (hash ^ Byte.toUnsignedInt(next)) * 0x100000001B3L;
        }
        return (int) (((hash ^ hash >>> 32) * 0x9E3779B97F4A7C15L) >>> 32);
    }
}
