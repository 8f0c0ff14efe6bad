package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.expression.Expression;
import io.orthant.bitmap.names.SelectionScan;
import io.orthant.bitmap.names.TagDictionary;
import io.orthant.bitmap.names.TagSelection;
import io.orthant.bitmap.storage.RangeVersion;
import io.orthant.bitmap.storage.TagKey;
import java.util.List;

/** Estimates the cost of scanning a term from a few of its tags, without opening them. */
record CostEstimator(RangeVersion version) {
    /** Per list of names, and per matcher. */
    private static final int MAX_SAMPLED_TAGS = 16;

    private static final int MAX_SAMPLED_MATCHERS = 4;

    /** A list that is denser becomes a bitset. */
    private static final int MAX_LIST_ROWS_PER_TILE = 2_048;

    /** Returns an upper bound of what one named tag adds to {@link #estimateTerm}. */
    long getMaxTagCost() {
        return (Costs.COLD_LOAD + (long) version.getTileCount() * MAX_LIST_ROWS_PER_TILE * Costs.VALUE) * 3 / 2;
    }

    long estimateTerm(Term term) {
        long cost = version.getTileCount() * Costs.SCRATCH_TILE;
        switch (term) {
            case Term.Intersection intersection -> {
                for (int index = 0; index < intersection.getFactorCount(); index++) {
                    cost += estimateTerm(intersection.getFactor(index));
                }
            }
            case Term.Group group -> {
                long tagCost = estimateNamedTags(group.tags());
                int sampleCount = Math.min(group.matchers().size(), MAX_SAMPLED_MATCHERS);
                for (Expression.TagMatcher matcher : group.matchers().subList(0, sampleCount)) {
                    tagCost += estimateMatches(matcher) * group.matchers().size() / sampleCount;
                }
                cost += group.isUnion() ? tagCost : tagCost * 3 / 2;
                for (Term subterm : group.subterms()) {
                    cost += estimateTerm(subterm);
                }
            }
            case Term.Leaf leaf -> {
                cost += version.getTileCount() * Costs.SAMPLE_TILE;
                for (Expression.TagTerm tagTerm : leaf.condition().listTagTerms()) {
                    cost += switch (tagTerm) {
                        case Expression.Tag tag -> estimateNamedTags(List.of(TagKey.of(tag.name())));
                        case Expression.TagMatcher matcher -> estimateMatches(matcher);
                    };
                }
            }
        }
        return cost;
    }

    private long estimateNamedTags(List<TagKey> keys) {
        int sampleCount = Math.min(keys.size(), MAX_SAMPLED_TAGS);
        long cost = 0;
        // The keys are in the order of their hashes, so the first are a random sample.
        for (TagKey key : keys.subList(0, sampleCount)) {
            cost += estimateTag(key.findId(version.getTagDictionary()));
        }
        return sampleCount == 0 ? 0 : cost * keys.size() / sampleCount;
    }

    private long estimateMatches(Expression.TagMatcher matcher) {
        SelectionScan scan = version.getTagDictionary().startScan(matcher);
        return scan.isSingleStep() ? estimateSelection(scan.finish()) : estimateCandidates(scan);
    }

    /** An estimate cannot pause, so it leaves a long {@code scan} to the evaluation. */
    private long estimateCandidates(SelectionScan scan) {
        long cost = 0;
        for (long sample = 0; sample < MAX_SAMPLED_TAGS; sample++) {
            int index = (int) (scan.getCandidateCount() * sample / MAX_SAMPLED_TAGS);
            cost += Costs.TESTED_NAME + estimateTag(scan.findMatch(index));
        }
        return Costs.NAME_SEARCH + cost * scan.getCandidateCount() / MAX_SAMPLED_TAGS;
    }

    private long estimateSelection(TagSelection selection) {
        int sampleCount = Math.min(selection.getTagCount(), MAX_SAMPLED_TAGS);
        long cost = 0;
        for (int sample = 0; sample < sampleCount; sample++) {
            int index = (int) ((long) selection.getPageCount() * sample / sampleCount);
            // Samples that share a page start at different bits.
            int firstBit = sample * Long.SIZE / sampleCount;
            int bit = firstBit + Long.numberOfTrailingZeros(Long.rotateRight(selection.getMask(index), firstBit));
            cost += estimateTag((selection.getPageNumber(index) << TagDictionary.PAGE_BITS) + bit % Long.SIZE);
        }
        return Costs.NAME_SEARCH + (sampleCount == 0 ? 0 : cost * selection.getTagCount() / sampleCount);
    }

    private long estimateTag(int tagId) {
        long memberBound = version.getMemberBound(tagId);
        return (version.isCold(tagId) ? Costs.COLD_LOAD : Costs.OPEN)
                + (memberBound < 0 ? version.getTileCount() * Costs.BITSET_TILE : memberBound * Costs.VALUE);
    }
}
