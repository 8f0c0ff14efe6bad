package io.orthant.benchmarks.check;

import java.util.List;
import java.util.stream.Stream;

/**
 * The outcome of checking.
 *
 * @param exactAnswerCount answers that no concurrent update could change, so that only one value was accepted
 * @param boundWidthSum the sum over all answers of the upper bound minus the lower bound
 * @param checkedTagCount tags whose final size was compared
 * @param examples descriptions of the first wrong answers
 */
public record CheckResult(
        long answerCount,
        long exactAnswerCount,
        long boundWidthSum,
        long checkedTagCount,
        long wrongCount,
        List<String> examples) {
    public static final CheckResult EMPTY = new CheckResult(0, 0, 0, 0, 0, List.of());

    static final int MAX_EXAMPLES = 10;

    public CheckResult merge(CheckResult other) {
        return new CheckResult(
                answerCount + other.answerCount,
                exactAnswerCount + other.exactAnswerCount,
                boundWidthSum + other.boundWidthSum,
                checkedTagCount + other.checkedTagCount,
                wrongCount + other.wrongCount,
                Stream.concat(examples.stream(), other.examples.stream())
                        .limit(MAX_EXAMPLES)
                        .toList());
    }
}
