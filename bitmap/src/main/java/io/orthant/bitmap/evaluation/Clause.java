package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.storage.TagKey;
import java.util.List;

/** A few tags and registers: a union within an {@link Intersection}, or the addends of a {@link Counter}. */
record Clause(List<TagKey> tags, List<Integer> registers, boolean isExcluded) {
    /** Bounds the tags that a step keeps open, which matters if they are cold, and the work for one tile. */
    static final int MAX_TAGS = 40;

    static final Clause KNOWN_USERS = ofTags(List.of(TagKey.KNOWN_USERS));

    Clause {
        tags = List.copyOf(tags);
    }

    static Clause ofTags(List<TagKey> tags) {
        return new Clause(tags, List.of(), false);
    }

    static Clause ofRegisters(Integer... registers) {
        return new Clause(List.of(), List.of(registers), false);
    }
}
