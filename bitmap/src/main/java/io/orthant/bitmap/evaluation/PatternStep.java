package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.expression.Expression;
import io.orthant.bitmap.storage.TagKey;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs a step for each group of tags that match a pattern or a tag range. It lists them as it goes, so its memory does not depend on their
 * number. Registers of {@link ColdMatchCounts} stand in for the tags that cannot stay resident.
 *
 * @param threshold the number of a row's matching tags from which more make no difference
 */
record PatternStep(Expression.TagMatcher matcher, int threshold, Function<Clause, Step> stepFactory) implements Step {
    private static final Step NO_STEP = _ -> Operation.FINISHED;

    @Override
    public Operation start(Window window) {
        return new Sequence(window, new Groups(window));
    }

    private final class Groups implements Iterator<Step> {
        private final Window window;
        private final MatchScan scan;
        private List<TagKey> group = new ArrayList<>();
        private int matchCount;
        private @Nullable ColdMatchCounts coldCounts;

        /** Null until all matches are listed. */
        private @Nullable List<Integer> remainingAddends;

        Groups(Window window) {
            this.window = window;
            scan = new MatchScan(window.workspace, window.version, matcher);
            coldCounts = window.workspace.findColdCounts(matcher, threshold);
        }

        @Override
        public boolean hasNext() {
            return scan.hasCandidates()
                    || !group.isEmpty()
                    || !getRemainingAddends().isEmpty();
        }

        @Override
        public Step next() {
            if (!scan.hasCandidates() && group.isEmpty()) {
                List<Integer> addends = getRemainingAddends();
                int count = Math.min(addends.size(), Clause.MAX_TAGS);
                remainingAddends = addends.subList(count, addends.size());
                return stepFactory.apply(new Clause(List.of(), List.copyOf(addends.subList(0, count)), false));
            }
            while (group.size() < Clause.MAX_TAGS) {
                TagKey key = scan.findNextMatch();
                if (key == null) {
                    break;
                }
                int matchIndex = matchCount++;
                if (coldCounts != null && coldCounts.hasMatch(matchIndex)) {
                    return NO_STEP;
                }
                if (wouldLoadAgain(key)) {
                    coldCounts = window.workspace.tryProvideColdCounts(window, matcher, threshold);
                    if (coldCounts != null) {
                        return coldCounts.createAdditionStep(matchIndex, key);
                    }
                }
                group.add(key);
            }
            if (group.isEmpty() || (group.size() < Clause.MAX_TAGS && scan.hasCandidates())) {
                return NO_STEP;
            }
            List<TagKey> completeGroup = group;
            group = new ArrayList<>();
            return stepFactory.apply(Clause.ofTags(completeGroup));
        }

        /** A tag that is cold after the first window did not fit, whatever room the budget has. */
        private boolean wouldLoadAgain(TagKey key) {
            return window.toTile < window.version.getTileCount()
                    && window.version.isCold(key)
                    && (window.fromTile > 0 || !window.version.hasRoomForTag());
        }

        private List<Integer> getRemainingAddends() {
            if (remainingAddends == null) {
                remainingAddends = coldCounts == null ? List.of() : coldCounts.listAddends();
            }
            return remainingAddends;
        }
    }
}
