package io.orthant.bitmap.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.orthant.bitmap.names.TagDictionary;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A tag name, ordered by code point. It belongs to no node, but remembers its last ID, so that a query looks it up once for all ranges. */
public final class TagKey implements Comparable<TagKey> {
    /** See {@link TagDictionary#KNOWN_USERS}. */
    public static final TagKey KNOWN_USERS = of(new byte[] {(byte) 0xFF});

    /** See {@link SuppressionList}. */
    public static final TagKey SUPPRESSED_USERS = of(new byte[] {(byte) 0xFE});

    private final byte[] name;

    /** A dictionary's epoch, above the name's ID in that epoch. */
    private volatile long cachedId;

    /** 0 until it is computed. Sorting the tags of a union reads it many times. Threads race on it. */
    private int cachedHash;

    private TagKey(byte[] name) {
        this.name = name;
    }

    public static TagKey of(String tag) {
        return new TagKey(tag.getBytes(UTF_8));
    }

    /** The caller must not change {@code name} afterwards. */
    public static TagKey of(byte[] name) {
        return new TagKey(name);
    }

    public static TagKey of(byte[] bytes, int offset, int length) {
        return new TagKey(Arrays.copyOfRange(bytes, offset, offset + length));
    }

    /** Returns the key of a tag that a retained version has. */
    public static TagKey of(TagDictionary dictionary, int tagId) {
        long epoch = dictionary.getEpoch();
        TagKey key = new TagKey(dictionary.getName(tagId));
        key.cachedId = epoch << Integer.SIZE | tagId;
        return key;
    }

    /** Looks up all {@code keys} with overlapping cache misses, so that {@link #findId} knows those that exist. */
    public static void findIds(TagDictionary dictionary, List<TagKey> keys) {
        long epoch = dictionary.getEpoch();
        int[] tagIds = dictionary.findIds(keys.stream().map(TagKey::getName).toList());
        for (int index = 0; index < tagIds.length; index++) {
            if (tagIds[index] != TagDictionary.NO_TAG) {
                keys.get(index).cachedId = epoch << Integer.SIZE | tagIds[index];
            }
        }
    }

    /** Like {@link TagDictionary#findId}. */
    public int findId(TagDictionary dictionary) {
        int epoch = dictionary.getEpoch();
        long cached = cachedId;
        if ((int) (cached >>> Integer.SIZE) == epoch) {
            return (int) cached;
        }
        int tagId = dictionary.findId(name);
        if (tagId != TagDictionary.NO_TAG) {
            cachedId = (long) epoch << Integer.SIZE | tagId;
        }
        return tagId;
    }

    /** Returns the name's bytes, not a copy; the caller must not change them. */
    public byte[] getName() {
        return name;
    }

    public boolean isInternal() {
        return TagDictionary.isInternal(name);
    }

    /** Returns whether every add reads this tag, so that it must never be cold. */
    public boolean isAlwaysResident() {
        return equals(KNOWN_USERS) || equals(SUPPRESSED_USERS);
    }

    /** Returns the key of this tag's staged copy. */
    public TagKey toStagedKey() {
        byte[] stagedName = new byte[1 + name.length];
        stagedName[0] = (byte) TagDictionary.FIRST_INTERNAL_BYTE;
        System.arraycopy(name, 0, stagedName, 1, name.length);
        return new TagKey(stagedName);
    }

    /** The inverse of {@link #toStagedKey}. */
    TagKey toLiveKey() {
        return of(name, 1, name.length - 1);
    }

    @Override
    public int compareTo(TagKey other) {
        return Arrays.compareUnsigned(name, other.name);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof TagKey key && Arrays.equals(name, key.name);
    }

    @Override
    public int hashCode() {
        int hash = cachedHash;
        if (hash == 0) {
            hash = Arrays.hashCode(name);
            cachedHash = hash;
        }
        return hash;
    }

    @Override
    public String toString() {
        return new String(name, UTF_8);
    }
}
