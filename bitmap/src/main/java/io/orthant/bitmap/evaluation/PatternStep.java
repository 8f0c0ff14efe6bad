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
        Iterator<TagKey> keys = window.version.streamMatches(matcher).iterator();
        return new Sequence(window, new Iterator<>() {
            @Override
            public boolean hasNext() {
                return keys.hasNext();
            }

            @Override
            public Step next() {
                List<TagKey> group = new ArrayList<>();
                while (group.size() < Clause.MAX_TAGS && keys.hasNext()) {
                    group.add(keys.next());
                }
                return stepFactory.apply(group);
            }
        });
    }
}
