package io.orthant.server.coordinator.read.service;

import io.orthant.bitmap.evaluation.Evaluator;
import io.orthant.bitmap.expression.DateRange;
import io.orthant.bitmap.expression.Expression;
import io.orthant.bitmap.storage.RangeVersion;
import io.orthant.bitmap.storage.TagKey;
import io.orthant.server.coordinator.read.protocol.CheckedDays;
import io.orthant.server.coordinator.read.protocol.Operand;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds the operands of a frame that one range lacks. Names are looked up at once, patterns and tag ranges in slices. */
final class OperandCheck {
    private record Search(List<Expression.TagMatcher> matchers, List<Integer> operandIndexes) {}

    /** There is one version, unless jobs read staged copies. */
    private final Map<RangeVersion, Search> searches = new LinkedHashMap<>();

    private final boolean[] isFoundByOperand;

    /** Includes the operands whose search has not finished. */
    private final BitSet missingOperands = new BitSet();

    private long[] missingWords = {};
    private int operandIndex;

    /** {@code isFoundByOperand} lists the operands that need no lookup, and receives those that are found. */
    OperandCheck(boolean[] isFoundByOperand) {
        this.isFoundByOperand = isFoundByOperand;
    }

    /** Skips a job that is known to lack nothing. */
    void skipOperands(int operandCount) {
        operandIndex += operandCount;
    }

    /** Checks the operands and days of the next job, and returns whether all are known already. */
    boolean addJob(CompiledJob job, RangeVersion version) {
        int firstIndex = operandIndex;
        addOperands(job.getCheckedOperands(), job.provideKeys(version.getTagDictionary()), version);
        addDays(job.days(), version);
        return missingOperands.nextSetBit(firstIndex) < 0;
    }

    /** Adds the search for the patterns and tag ranges to {@code task}. Follows the last {@link #addJob}. */
    void searchMatches(EvaluationTask task) {
        searches.forEach((version, search) ->
                task.addStep(Evaluator.startMatchSearch(search.matchers, version), hasMatch -> {
                    for (int position = 0; position < hasMatch.length; position++) {
                        if (hasMatch[position]) {
                            markAsFound(search.operandIndexes.get(position));
                        }
                    }
                }));
    }

    private void addOperands(List<Operand> operands, List<@Nullable TagKey> keys, RangeVersion version) {
        for (int position = 0; position < operands.size(); position++) {
            Operand operand = operands.get(position);
            TagKey key = keys.get(position);
            int index = operandIndex++;
            if (isFoundByOperand[index] || (key != null && version.hasTag(key))) {
                isFoundByOperand[index] = true;
                continue;
            }
            missingOperands.set(index);
            if (operand.term() instanceof Expression.TagMatcher matcher) {
                Search search =
                        searches.computeIfAbsent(version, _ -> new Search(new ArrayList<>(), new ArrayList<>()));
                search.matchers.add(matcher);
                search.operandIndexes.add(index);
            }
        }
    }

    private void addDays(CheckedDays days, RangeVersion version) {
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
        if (version.hasTag(tag)) {
            return true;
        }
        return (range.hasTime() || range.suffix().isEmpty())
                && version.streamTags(range.getDayPrefix(dayIndex), null)
                        .anyMatch(key -> key.toString().endsWith(range.suffix()));
    }

    /** Returns the words of the set of missing operands, which the steps then update. Follows the last {@link #addJob}. */
    long[] createMissingWords() {
        missingWords = missingOperands.toLongArray();
        return missingWords;
    }

    private void markAsFound(int index) {
        isFoundByOperand[index] = true;
        missingWords[index / Long.SIZE] &= ~(1L << index);
    }
}
