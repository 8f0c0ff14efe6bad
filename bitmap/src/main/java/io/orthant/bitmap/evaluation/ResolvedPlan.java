package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.expression.Expression;
import io.orthant.bitmap.names.TagDictionary;
import io.orthant.bitmap.names.TagSelection;
import io.orthant.bitmap.storage.TagKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The factors of a plan with the IDs of their tags, as a {@link ChangeCounter} needs them. It serves all ranges of a node until the dictionary
 * gains a name or starts another epoch. Any thread may use it.
 */
final class ResolvedPlan {
    /**
     * A term with the distinct IDs of its own tags.
     *
     * @param index counts the parts of the plan
     * @param tagCount includes the children
     * @param window the tags of a group that consists of one pattern or tag range which could be stored
     * @param family all tags of the family of a group without children, if a {@link ChangeLog} could hold them
     * @param familyMask has a bit for each of those that is in the group
     */
    record Part(
            Term term,
            int index,
            int[] tagIds,
            List<Part> children,
            int tagCount,
            @Nullable TagBlocks window,
            @Nullable TagBlocks family,
            long[] familyMask) {}

    private static final int MAX_TAGS = 4_096;

    private static final long[] NO_MASK = {};

    // The first guesses of the share of rows that a factor accepts.
    private static final float INCLUDED_SELECTIVITY = 0.3f;
    private static final float EXCLUDED_SELECTIVITY = 0.9f;

    /** An observation of this many rows replaces half of the estimate. */
    private static final int SELECTIVITY_ROWS = 64;

    /** Those of the plan, and last the known users. Empty if the plan's changes cannot be computed from edits. */
    final List<Part> factors;

    final int partCount;

    /** Also counts one per part. */
    final int tagCount;

    /** The recent cost of computing a change without that of opening tags, per edit of any tag in the range. Threads race on it. */
    float costPerEdit;

    private final int epoch;
    private final int nameCount;

    /** The dictionary counts a new name before it finds it, so {@link #nameCount} may include one of these. */
    private final List<TagKey> missingKeys;

    /** By factor. Threads race on it, which only distorts the order of the factors. */
    private final float[] selectivities;

    /** @param earlier an outdated result for the same {@code root}, whose selectivities this one continues */
    ResolvedPlan(
            Term.Intersection root,
            TagDictionary dictionary,
            StoredSets.@Nullable Reader storedSets,
            @Nullable ResolvedPlan earlier) {
        epoch = dictionary.getEpoch();
        nameCount = dictionary.getNameCount();
        Resolver resolver = new Resolver(dictionary, storedSets);
        List<Part> parts = new ArrayList<>();
        boolean isSupported = root.getFactorCount() < Long.SIZE
                && resolver.addParts(root.included(), parts)
                && resolver.addParts(root.excluded(), parts)
                && resolver.addParts(List.of(Term.KNOWN_USERS), parts);
        factors = isSupported ? List.copyOf(parts) : List.of();
        missingKeys = List.copyOf(resolver.missingKeys);
        partCount = resolver.partCount;
        tagCount = resolver.tagCount;
        if (earlier != null && earlier.selectivities.length == factors.size()) {
            selectivities = earlier.selectivities;
            costPerEdit = earlier.costPerEdit;
        } else {
            selectivities = new float[factors.size()];
            for (int index = 0; index < selectivities.length; index++) {
                selectivities[index] = root.isExcluded(index) ? EXCLUDED_SELECTIVITY : INCLUDED_SELECTIVITY;
            }
        }
    }

    /** The caller must have retained the version that it reads. */
    boolean isCurrent(TagDictionary dictionary) {
        for (TagKey key : missingKeys) {
            if (key.findId(dictionary) != TagDictionary.NO_TAG) {
                return false;
            }
        }
        return dictionary.getNameCount() == nameCount && dictionary.getEpoch() == epoch;
    }

    float getSelectivity(int factorIndex) {
        return selectivities[factorIndex];
    }

    void recordSelectivity(int factorIndex, int rowCount, int acceptedCount) {
        selectivities[factorIndex] =
                (selectivities[factorIndex] * SELECTIVITY_ROWS + acceptedCount) / (SELECTIVITY_ROWS + rowCount);
    }

    private static final class Resolver {
        private final TagDictionary dictionary;
        private final StoredSets.@Nullable Reader storedSets;
        final List<TagKey> missingKeys = new ArrayList<>(0);
        int partCount;
        int tagCount;

        Resolver(TagDictionary dictionary, StoredSets.@Nullable Reader storedSets) {
            this.dictionary = dictionary;
            this.storedSets = storedSets;
        }

        boolean addParts(List<Term> terms, List<Part> parts) {
            for (Term term : terms) {
                Part part = resolveTerm(term);
                if (part == null) {
                    return false;
                }
                parts.add(part);
            }
            return true;
        }

        private @Nullable Part resolveTerm(Term term) {
            int index = partCount++;
            List<Part> children = new ArrayList<>(0);
            int[] tagIds = {};
            TagBlocks window = null;
            switch (term) {
                case Term.Intersection intersection -> {
                    if (!addParts(intersection.included(), children) || !addParts(intersection.excluded(), children)) {
                        return null;
                    }
                }
                case Term.Group group -> {
                    window = findWindow(group);
                    tagIds = window != null ? window.getTagIds() : resolveGroup(group);
                    if (tagIds == null || !addParts(group.subterms(), children)) {
                        return null;
                    }
                }
                case Term.Leaf leaf -> {
                    for (Expression.TagTerm tagTerm : leaf.condition().listTagTerms()) {
                        tagIds = appendTags(
                                tagIds,
                                switch (tagTerm) {
                                    case Expression.Tag tag -> TagSelection.ofIds(findId(TagKey.of(tag.name())));
                                    case Expression.TagMatcher matcher -> dictionary.selectTags(matcher);
                                });
                        if (tagIds == null) {
                            return null;
                        }
                    }
                }
            }
            tagCount += tagIds.length + 1;
            int ownTagCount = tagIds.length;
            for (Part child : children) {
                ownTagCount += child.tagCount;
            }
            TagBlocks family = term instanceof Term.Group group ? findFamily(group) : null;
            long[] mask = family == null ? NO_MASK : computeMask(family, tagIds);
            return tagCount > MAX_TAGS
                    ? null
                    : new Part(
                            term,
                            index,
                            tagIds,
                            List.copyOf(children),
                            ownTagCount,
                            window,
                            mask.length == 0 ? null : family,
                            mask);
        }

        private int findId(TagKey key) {
            int tagId = key.findId(dictionary);
            if (tagId == TagDictionary.NO_TAG) {
                missingKeys.add(key);
            }
            return tagId;
        }

        private @Nullable TagBlocks findFamily(Term.Group group) {
            if (storedSets == null
                    || group.family() == null
                    || group.threshold() == Term.Group.PARITY
                    || !group.subterms().isEmpty()) {
                return null;
            }
            TagSelection selection = storedSets.selectFamily(group.family());
            return TagBlocks.isStorable(selection.getTagCount())
                    ? storedSets.provideBlocks(new Expression.Pattern(group.family()), selection)
                    : null;
        }

        /** Returns no word unless all of {@code tagIds} belong to {@code family}. */
        private static long[] computeMask(TagBlocks family, int[] tagIds) {
            int[] sortedIds = tagIds.clone();
            Arrays.sort(sortedIds);
            long[] mask = new long[Math.ceilDiv(family.getTagCount(0), Long.SIZE)];
            int count = 0;
            for (int index = 0; index < family.getTagCount(0); index++) {
                if (Arrays.binarySearch(sortedIds, family.getTagId(index)) >= 0) {
                    mask[index / Long.SIZE] |= 1L << index;
                    count++;
                }
            }
            return count == tagIds.length ? mask : NO_MASK;
        }

        private @Nullable TagBlocks findWindow(Term.Group group) {
            if (storedSets == null
                    || group.threshold() == Term.Group.PARITY
                    || group.matchers().size() != 1
                    || !group.tags().isEmpty()
                    || !group.subterms().isEmpty()) {
                return null;
            }
            Expression.TagMatcher matcher = group.matchers().getFirst();
            TagSelection selection = dictionary.selectTags(matcher);
            return TagBlocks.isStorable(selection.getTagCount()) ? storedSets.provideBlocks(matcher, selection) : null;
        }

        /** The stream lists the edits of a repeated tag once, so this returns null for a group in which one counts twice. */
        private int @Nullable [] resolveGroup(Term.Group group) {
            int[] tagIds = new int[group.tags().size()];
            Arrays.setAll(tagIds, index -> findId(group.tags().get(index)));
            for (Expression.TagMatcher matcher : group.matchers()) {
                tagIds = appendTags(tagIds, dictionary.selectTags(matcher));
                if (tagIds == null) {
                    return null;
                }
            }
            Arrays.sort(tagIds);
            int count = 0;
            for (int tagId : tagIds) {
                if (count > 0 && tagId == tagIds[count - 1] && !group.isUnion()) {
                    return null;
                }
                if (tagId != TagDictionary.NO_TAG && (count == 0 || tagId != tagIds[count - 1])) {
                    tagIds[count++] = tagId;
                }
            }
            return count == tagIds.length ? tagIds : Arrays.copyOf(tagIds, count);
        }

        private static int @Nullable [] appendTags(int[] tagIds, TagSelection selection) {
            if (tagIds.length + selection.getTagCount() > MAX_TAGS) {
                return null;
            }
            int[] allIds = Arrays.copyOf(tagIds, tagIds.length + selection.getTagCount());
            System.arraycopy(selection.toIds(), 0, allIds, tagIds.length, selection.getTagCount());
            return allIds;
        }
    }
}
