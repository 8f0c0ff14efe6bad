package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.expression.Expression;
import io.orthant.bitmap.storage.TagKey;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;

/**
 * Runs a step for each group of tags that match a pattern or a tag range. It lists them as it goes, so its memory does not depend on their
 * number.
 */
record PatternStep(Expression.TagMatcher matcher, Function<List<TagKey>, Step> stepFactory) implements Step {
    @Override
    public Operation start(Window window) {
        MatchScan scan = new MatchScan(window.workspace, window.version, matcher);
        return new Sequence(window, new Iterator<>() {
            private List<TagKey> group = new ArrayList<>();

            @Override
            public boolean hasNext() {
                return scan.hasCandidates();
            }

            @Override
            public Step next() {
                while (group.size() < Clause.MAX_TAGS) {
                    TagKey key = scan.findNextMatch();
                    if (key == null) {
                        break;
                    }
                    group.add(key);
                }
                if (group.isEmpty() || (group.size() < Clause.MAX_TAGS && scan.hasCandidates())) {
                    return _ -> Operation.FINISHED;
                }
                List<TagKey> completeGroup = group;
                group = new ArrayList<>();
                return stepFactory.apply(completeGroup);
            }
        });
    }
}
