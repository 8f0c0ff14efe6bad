package io.orthant.server.coordinator.read.service;

import io.orthant.bitmap.evaluation.Evaluator;
import io.orthant.bitmap.expression.DateRange;
import io.orthant.bitmap.expression.Expression;
import io.orthant.bitmap.storage.RangeVersion;
import io.orthant.server.coordinator.read.protocol.CheckedDays;
import io.orthant.server.coordinator.read.protocol.Operand;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Finds the operands of a frame that one range lacks. Names are looked up at once, patterns and tag ranges in slices. */
final class OperandCheck {
    private final boolean[] isFoundByOperand;

    /** Includes the operands whose search has not finished. */
    private final BitSet missingOperands = new BitSet();

    private long[] missingWords = {};
    private int operandIndex;

    /** {@code isFoundByOperand} lists the operands that need no lookup, and receives those that are found. */
    OperandCheck(boolean[] isFoundByOperand) {
        this.isFoundByOperand = isFoundByOperand;
    }

    /** Checks the operands of the next job, partly in a step of {@code task}. */
    void addOperands(EvaluationTask task, List<Operand> operands, RangeVersion version) {
        List<Expression.TagMatcher> matchers = new ArrayList<>();
        List<Integer> matcherIndexes = new ArrayList<>();
        for (Operand operand : operands) {
            int index = operandIndex++;
            if (isFoundByOperand[index]
                    || (operand.term() instanceof Expression.Tag tag && version.hasTag(tag.name()))) {
                isFoundByOperand[index] = true;
                continue;
            }
            missingOperands.set(index);
            if (operand.term() instanceof Expression.TagMatcher matcher) {
                matchers.add(matcher);
                matcherIndexes.add(index);
            }
        }
        if (!matchers.isEmpty()) {
            task.addStep(Evaluator.startMatchSearch(matchers, version), hasMatch -> {
                for (int position = 0; position < hasMatch.length; position++) {
                    if (hasMatch[position]) {
                        markAsFound(matcherIndexes.get(position));
                    }
                }
            });
        }
    }

    /** Checks the days of the job whose operands were added last. */
    void addDays(CheckedDays days, RangeVersion version) {
        for (DateRange range : days.ranges()) {
            for (int dayIndex = 0; dayIndex < range.dayCount(); dayIndex++) {
                int index = operandIndex++;
                if (isFoundByOperand[index] || hasDay(version, range, dayIndex)) {
                    isFoundByOperand[index] = true;
                } else {
                    missingOperands.set(index);
                }
            }
        }
    }

    private static boolean hasDay(RangeVersion version, DateRange range, int dayIndex) {
        String tag = range.getDayTag(dayIndex);
        return version.hasTag(tag) || (range.suffix().isEmpty() && version.hasTagWithPrefix(tag));
    }

    /** Returns the words of the set of missing operands, which the steps then update. Follows the last {@link #addOperands}. */
    long[] createMissingWords() {
        missingWords = missingOperands.toLongArray();
        return missingWords;
    }

    private void markAsFound(int index) {
        isFoundByOperand[index] = true;
        missingWords[index / Long.SIZE] &= ~(1L << index);
    }
}
