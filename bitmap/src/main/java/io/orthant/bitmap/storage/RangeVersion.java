package io.orthant.bitmap.storage;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.expression.TagSet;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.names.TagDictionary;
import io.orthant.bitmap.names.TagSelection;
import io.orthant.bitmap.rows.RowDictionary;
import io.orthant.bitmap.rows.RowSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All tags of one range after some change. While a reference to it is held it never changes, and any thread may read it
 * without a lock. Reading it after the last release throws {@link IllegalStateException}.
 */
public final class RangeVersion {

    private final RangeContent content;
    private final IdInterval interval;
    private final AtomicInteger referenceCount = new AtomicInteger(1);

    /** Takes over {@code content}. */
    RangeVersion(RangeContent content) {
        this.content = content;
        interval = content.interval;
    }

    /** Adds a reference, unless the last one is gone or the store has begun to edit the content in place. */
    public boolean tryRetain() {
        return referenceCount.getAndUpdate(count -> count > 0 ? count + 1 : count) > 0;
    }

    /** Adds a reference to a version that is known to have one, and returns this version. */
    public RangeVersion retain() {
        checkRetained(tryRetain());
        return this;
    }

    public void release() {
        int count = referenceCount.decrementAndGet();
        checkRetained(count >= 0);
        if (count == 0) {
            content.release();
        }
    }

    /**
     * Returns a version with {@code tags} and the known users, for the caller to release. Holding it makes updates
     * copy no other tag.
     */
    public RangeVersion retainTags(TagSet tags) {
        return tags.prefixes().contains("")
                ? retain()
                : new RangeVersion(getContent().forkTags(tags));
    }

    /**
     * Returns an equal version that reads its saved bitsets from the files, for the caller to release. Updates would
     * otherwise copy all of them within about a second.
     */
    public RangeVersion retainWithoutBitsets() {
        RangeContent fork = getContent().fork();
        EvictionClock.evictAll(fork, tagId -> Blocks.getEncoding(fork.directory.getHandle(tagId)) == Blocks.BITSET);
        return new RangeVersion(fork);
    }

    /** Returns the version that the store would have after {@code switches}, for the caller to release. */
    public RangeVersion withSwitchedTags(List<TagSwitch> switches) {
        RangeContent switched = getContent().fork();
        try {
            switches.forEach(new StagedTags(switched)::switchTags);
            switched.appendEdits();
        } catch (UnreadableTagException e) {
            switched.release();
            throw e;
        }
        return new RangeVersion(switched);
    }

    public EditPosition getEditPosition() {
        return getContent().editPosition;
    }

    /**
     * Returns the edits of {@code tagIds} that lead from the version at {@code from} to this one. Returns null if {@code from} belongs to
     * another row epoch or a later version, if those edits are no longer kept, or if there are more than {@code maxEditCount}. A deleted
     * user appears only as a removal from the known users. An ID may have stood for another tag in an earlier epoch of the dictionary.
     */
    public @Nullable EditCursor readEditsSince(EditPosition from, int[] tagIds, int maxEditCount) {
        return getContent().stream.readEdits(from, content.editPosition, tagIds, maxEditCount, false);
    }

    /** Like {@link #readEditsSince}, in the order of the stream. */
    public @Nullable EditCursor readEditsInOrder(EditPosition from, int[] tagIds, int maxEditCount) {
        return getContent().stream.readEdits(from, content.editPosition, tagIds, maxEditCount, true);
    }

    public IdInterval getInterval() {
        return interval;
    }

    /** The caller must not change the dictionary. */
    public RowDictionary getDictionary() {
        return getContent().dictionary;
    }

    public int getTileCount() {
        return Math.ceilDiv(getDictionary().getRowCount(), Blocks.TILE_ROWS);
    }

    /**
     * Returns whether tags may hold rows of deleted users or of the other half of a split. A result must then be
     * intersected with {@link TagKey#KNOWN_USERS}.
     */
    public boolean hasHiddenRows() {
        return getDictionary().hasRetiredRows();
    }

    public boolean hasTag(String tag) {
        return hasTag(TagKey.of(tag));
    }

    public boolean hasTag(TagKey key) {
        return hasTag(findId(key));
    }

    /** Replicas may differ in a tag that has no member here and that this range does not {@linkplain #ownsTag own}. */
    public boolean hasTag(int tagId) {
        return getContent().hasTag(tagId);
    }

    /**
     * Returns whether the tag is internal, or was added to or replaced since a split made this range as a right half. That depends only
     * on the log. Some range owns each existing tag, so a range that does not may omit the tag once it has no member.
     */
    public boolean ownsTag(TagKey key) {
        long slot = getContent().directory.findSlot(findId(key));
        return slot != 0 && (Slots.getAddSeconds(slot) >= content.birthSeconds || key.isInternal());
    }

    public TagDictionary getTagDictionary() {
        return content.names;
    }

    /** Returns an ID for the other methods, which accept those of absent tags and {@link TagDictionary#NO_TAG}. */
    public int findId(TagKey key) {
        return getContent().findId(key);
    }

    /** Returns one bit for each of the page's 64 IDs, which is set if this version {@linkplain #hasTag(int) has} the tag. */
    public long getPageMask(int pageNumber) {
        return getContent().directory.getPageMask(pageNumber);
    }

    /** Returns the selected tags that this version has, in ascending order. */
    public int[] listTagIds(TagSelection tags) {
        return tags.toIds(getContent().directory::getPageMask);
    }

    /** Returns the number of a tag's rows, including hidden ones, or -1 for a bitset, runs or a cold tag. */
    public long getMemberBound(int tagId) {
        long handle = getContent().directory.getHandle(tagId);
        return switch (Blocks.getEncoding(handle)) {
            case Blocks.BITSET, Blocks.RUNS, Blocks.COLD -> -1;
            default -> Blocks.getCount(handle) + Slots.getInlineCount(handle);
        };
    }

    public boolean isCold(TagKey key) {
        return isCold(findId(key));
    }

    public boolean isCold(int tagId) {
        return Blocks.isCold(getContent().directory.getHandle(tagId));
    }

    /** Returns a tag's rows, including hidden ones, for use while this version is retained. A cold tag stays cold. */
    public RowSet readRows(TagKey key) {
        return readRows(findId(key));
    }

    public RowSet readRows(int tagId) {
        return getContent().readRows(tagId);
    }

    /** Returns the whole seconds from the last add or replace of an existing tag to {@code clockMillis}, or one less. */
    public long getIdleSeconds(TagKey key, long clockMillis) {
        return Math.max(
                0,
                clockMillis / 1000 - Slots.getAddSeconds(getContent().directory.findSlot(findId(key))));
    }

    /**
     * Returns a function from a tag to its members, or to null if they take over {@code maxBytes} as rows or have over {@code
     * maxListedCount} listed IDs. Cold tags stay cold.
     */
    public Function<TagKey, @Nullable IdSet> createTagReader(int maxBytes, int maxListedCount) {
        UnaryOperator<RowSet> rowFilter = getContent().createRowFilter();
        return key -> {
            RowSet rows = rowFilter.apply(readRows(key)).cacheSinglePart();
            long byteCount = 0;
            long listedCount = 0;
            for (IdSet part : rows) {
                byteCount += part.getByteCount();
                listedCount += content.dictionary.countListedRows(part);
                if (byteCount > maxBytes || listedCount > maxListedCount) {
                    return null;
                }
            }
            return content.dictionary.toIds(rows.collectRows());
        };
    }

    public boolean hasTagWithPrefix(String prefix) {
        return streamTags(prefix, null).findFirst().isPresent();
    }

    /** Returns up to {@code limit} names from {@code fromTag} on (inclusive; null for the first), in code point order. */
    public List<String> listTags(String prefix, @Nullable String fromTag, int limit) {
        return streamTags(prefix, fromTag).limit(limit).map(TagKey::toString).toList();
    }

    public List<TagKey> listKeys(String prefix) {
        return streamTags(prefix, null).toList();
    }

    /** Like {@link #listTags}, but lazy. The version must stay retained while the stream is in use. */
    public Stream<TagKey> streamTags(String prefix, @Nullable String fromTag) {
        return toKeys(streamTagIds(prefix, fromTag));
    }

    /** Like {@link #streamTags}, with IDs. */
    public IntStream streamTagIds(String prefix, @Nullable String fromTag) {
        return getContent().streamIds(TagKey.of(prefix), TagKey.of(fromTag == null ? prefix : fromTag));
    }

    /** Loads the slots of tags with overlapping cache misses. The result only keeps the JIT from removing the loads. */
    public int prefetchSlots(int[] tagIds, int count) {
        return getContent().directory.prefetchSlots(tagIds, count);
    }

    /** Returns the resident bytes of {@code tag}, for the roofline of benchmarks. */
    public long computeTagBytes(String tag) {
        long handle = getContent().directory.getHandle(findId(TagKey.of(tag)));
        return Slots.BYTES + (long) Slots.getInlineCount(handle) * Integer.BYTES + Blocks.getByteCount(handle);
    }

    /** Returns about the memory that this version's tags would take if it shared them with no other. */
    public long estimateTagBytes() {
        return getContent().directory.estimateBytes();
    }

    /** Returns a hash of all tags, also the internal ones that have members, which does not depend on row numbers. Reads all. */
    public long computeDigest() {
        return computeDigest(() -> {});
    }

    /** Like {@link #computeDigest()}, and calls {@code pause} after each part of a tag. */
    public long computeDigest(Runnable pause) {
        UnaryOperator<RowSet> rowFilter = getContent().createRowFilter();
        long sum = 0;
        for (int tagId = content.directory.findNextTag(0);
                tagId != TagDictionary.NO_TAG;
                tagId = content.directory.findNextTag(tagId + 1)) {
            TagKey key = TagKey.of(content.names, tagId);
            // These are ReplacementSets. Release 0.3.0 has also recorded the known users of the input there.
            if (key.isInternal() && key.getName().length > 1 && key.getName()[1] == 1) {
                continue;
            }
            RowSet rows = rowFilter.apply(content.readRows(tagId));
            if ((!key.isInternal() && ownsTag(key)) || rows.countRows(0) > 0) {
                long digest = ValueTags.digestValues(content, tagId, rows, pause);
                for (IdSet part : rows) {
                    digest += content.dictionary.digestRows(part);
                    pause.run();
                }
                for (byte next : key.getName()) {
                    digest = Long.rotateLeft((digest ^ next) * 0x9E3779B97F4A7C15L, 29) + 1;
                }
                sum += digest;
            }
        }
        return sum;
    }

    Stream<TagKey> toKeys(IntStream tagIds) {
        return tagIds.mapToObj(tagId -> TagKey.of(content.names, tagId));
    }

    RangeContent getContent() {
        checkRetained(referenceCount.get() > 0);
        return content;
    }

    /** Trades the caller's reference for writable content: this version's if nobody else holds it, and otherwise a fork. */
    RangeContent takeContent() {
        if (referenceCount.compareAndSet(1, 0)) {
            return content;
        }
        RangeContent fork = getContent().forkForWriter();
        release();
        return fork;
    }

    private void checkRetained(boolean isRetained) {
        if (!isRetained) {
            throw new IllegalStateException("a version of " + interval + " is used after its last release");
        }
    }
}
