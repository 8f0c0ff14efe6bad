package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.expression.Expression;
import io.orthant.bitmap.expression.TagNames;
import io.orthant.bitmap.kernel.BitCodes;
import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.names.TagDictionary;
import io.orthant.bitmap.names.TagSelection;
import io.orthant.bitmap.storage.RangeVersion;
import io.orthant.bitmap.storage.TagKey;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The tags of a {@link StoredColumn}: the largest of one <em>family</em>, which is all tags whose names start with a prefix such as {@code
 * age:}. Their <em>codes</em> count from 1 in the natural order of the names, so a tag range is an interval of codes. A <em>code set</em> has
 * one bit per code. Immutable.
 */
final class ColumnTags {
    private record SizedTag(int id, long scanCost) {}

    static final int MAX_TAGS = (1 << BitCodes.MAX_DIGITS) - 1;

    /** A list of fewer rows per tile is no reason for a further digit. */
    private static final int MIN_ROWS_PER_TILE = Bitsets.BITS / 256;

    private static final int MIN_TAGS = 4;
    private static final int SLOT_BITS = BitCodes.MAX_DIGITS + 2;

    /** By code minus 1. */
    final int[] tagIds;

    /** By code, the cost of opening and scanning the tag when it was chosen. */
    private final long[] scanCosts;

    /** A hash table of the codes, in which 0 is a free slot. */
    private final byte[] slots = new byte[1 << SLOT_BITS];

    private ColumnTags(List<SizedTag> tags) {
        tagIds = tags.stream().mapToInt(SizedTag::id).toArray();
        scanCosts = new long[tagIds.length + 1];
        for (int code = 1; code <= tagIds.length; code++) {
            scanCosts[code] = Costs.OPEN + tags.get(code - 1).scanCost;
            slots[findSlot(tagIds[code - 1])] = (byte) code;
        }
    }

    /** Returns the first name up to its last {@code :} or {@code =}, if all names start with that and they may be several. */
    static @Nullable String findFamily(List<TagKey> tags, List<Expression.TagMatcher> matchers) {
        if (tags.size() < 2 && matchers.isEmpty()) {
            return null;
        }
        String name = tags.isEmpty()
                ? getFirstName(matchers.getFirst())
                : tags.getFirst().toString();
        String family = name.substring(0, Math.max(name.lastIndexOf(':'), name.lastIndexOf('=')) + 1);
        byte[] prefix = TagKey.of(family).getName();
        for (TagKey tag : tags) {
            if (!Arrays.equals(
                    tag.getName(), 0, Math.min(prefix.length, tag.getName().length), prefix, 0, prefix.length)) {
                return null;
            }
        }
        for (Expression.TagMatcher matcher : matchers) {
            if (!getFirstName(matcher).startsWith(family)) {
                return null;
            }
        }
        return family.isEmpty() ? null : family;
    }

    /** Returns null if the family has too few large and resident tags. */
    static @Nullable ColumnTags chooseTags(Workspace workspace, RangeVersion version, TagSelection family) {
        TagDictionary dictionary = version.getTagDictionary();
        int[] familyIds = version.listTagIds(family);
        workspace.cost += familyIds.length * Costs.OPEN;
        long bitsetCost = version.getTileCount() * Costs.BITSET_TILE;
        List<SizedTag> tags = Arrays.stream(familyIds)
                .filter(tagId -> !version.isCold(tagId))
                .mapToObj(tagId -> {
                    long memberBound = version.getMemberBound(tagId);
                    return new SizedTag(tagId, memberBound < 0 ? Long.MAX_VALUE : memberBound * Costs.VALUE);
                })
                .sorted(Comparator.comparingLong(tag -> -tag.scanCost))
                .limit(MAX_TAGS)
                .map(tag -> tag.scanCost == Long.MAX_VALUE ? new SizedTag(tag.id, bitsetCost) : tag)
                .toList();
        long minCost = version.getTileCount() * Math.min(MIN_ROWS_PER_TILE * Costs.VALUE, Costs.BITSET_TILE);
        int largeCount =
                (int) tags.stream().filter(tag -> tag.scanCost >= minCost).count();
        return largeCount < MIN_TAGS
                ? null
                : new ColumnTags(tags.stream()
                        .limit((1L << CounterNode.countDigits(largeCount)) - 1)
                        .sorted(Comparator.comparing(tag -> dictionary.getName(tag.id), TagNames::compareNaturally))
                        .toList());
    }

    int countDigits() {
        return CounterNode.countDigits(tagIds.length);
    }

    /** Returns 0 if the tag is none of these. */
    int findCode(int tagId) {
        return slots[findSlot(tagId)];
    }

    /** Returns the code set of those of {@code ids} that have a code. */
    long findCodes(int[] ids) {
        long codeSet = 0;
        for (int tagId : ids) {
            codeSet |= 1L << findCode(tagId);
        }
        return codeSet & ~1L;
    }

    /** Returns those of {@code ids} that have no code. */
    int[] listOtherTags(int[] ids) {
        int[] otherIds = new int[ids.length];
        int count = 0;
        for (int tagId : ids) {
            otherIds[count] = tagId;
            count += findCode(tagId) == 0 ? 1 : 0;
        }
        return Arrays.copyOf(otherIds, count);
    }

    /** Returns the cost of scanning the tags of {@code codeSet} themselves. */
    long sumScanCosts(long codeSet) {
        long cost = 0;
        for (long rest = codeSet; rest != 0; rest &= rest - 1) {
            cost += scanCosts[Long.numberOfTrailingZeros(rest)];
        }
        return cost;
    }

    private static String getFirstName(Expression.TagMatcher matcher) {
        return matcher instanceof Expression.TagRange range ? range.first() : matcher.prefix();
    }

    private int findSlot(int tagId) {
        int slot = (tagId * 0x9E3779B9) >>> (Integer.SIZE - SLOT_BITS);
        while (slots[slot] != 0 && tagIds[slots[slot] - 1] != tagId) {
            slot = (slot + 1) & (slots.length - 1);
        }
        return slot;
    }
}
