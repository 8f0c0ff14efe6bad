package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.storage.TagKey;
import java.util.List;

/** An expression in the form that is evaluated. */
sealed interface Term {
    record Tag(TagKey key) implements Term {}

    /** One term for each tag with the prefix. */
    record Pattern(String prefix) implements Term {}

    /** The intersection of one or more unions, minus the union of {@code excluded}. */
    record Intersection(List<List<Term>> unions, List<Term> excluded) implements Term {}

    /** The users in at least {@code threshold} operands, which is 2 or more. */
    record AtLeast(int threshold, List<Term> operands) implements Term {}

    record Xor(List<Term> operands) implements Term {}
}
