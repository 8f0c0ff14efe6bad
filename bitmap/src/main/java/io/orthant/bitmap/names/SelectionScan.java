package io.orthant.bitmap.names;

import java.util.BitSet;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Tests the candidate names of a pattern or tag range in steps, so that its caller can pause. One thread at a time may use it. */
public final class SelectionScan {
    private static final int NAMES_PER_STEP = 1024;

    private final int candidateCount;
    private final IntUnaryOperator matchByIndex;
    private final UnaryOperator<TagSelection> resultFilter;
    private @Nullable BitSet matches;
    private @Nullable TagSelection result;
    private int nextIndex;

    /** @param resultFilter may replace the result by an equal selection */
    SelectionScan(int candidateCount, IntUnaryOperator matchByIndex, UnaryOperator<TagSelection> resultFilter) {
        this.candidateCount = candidateCount;
        this.matchByIndex = matchByIndex;
        this.resultFilter = resultFilter;
    }

    /** Returns a finished scan, which has no candidates. */
    static SelectionScan ofResult(TagSelection result) {
        SelectionScan scan = new SelectionScan(0, _ -> TagDictionary.NO_TAG, UnaryOperator.identity());
        scan.result = result;
        return scan;
    }

    /** Returns whether one call of {@link #runStep} finishes the scan. */
    public boolean isSingleStep() {
        return candidateCount <= NAMES_PER_STEP;
    }

    public int getCandidateCount() {
        return candidateCount;
    }

    /** Returns the ID of the candidate at {@code index} if it matches, and otherwise {@link TagDictionary#NO_TAG}. */
    public int findMatch(int index) {
        return matchByIndex.applyAsInt(index);
    }

    /** Returns the number of names that the step has tested. */
    public int runStep() {
        if (result != null) {
            return 0;
        }
        int fromIndex = nextIndex;
        nextIndex = Math.min(candidateCount, fromIndex + NAMES_PER_STEP);
        IntStream tagIds =
                IntStream.range(fromIndex, nextIndex).map(matchByIndex).filter(tagId -> tagId != TagDictionary.NO_TAG);
        if (isSingleStep()) {
            result = resultFilter.apply(TagSelection.ofIds(tagIds.toArray()));
        } else {
            // Sorting all IDs in the last step could not pause.
            matches = matches == null ? new BitSet() : matches;
            tagIds.forEach(matches::set);
            if (nextIndex == candidateCount) {
                result = resultFilter.apply(TagSelection.ofPageMasks(matches.toLongArray()));
            }
        }
        return nextIndex - fromIndex;
    }

    /** Returns null until the last step has run. */
    public @Nullable TagSelection findResult() {
        return result;
    }

    /** Runs the remaining steps. */
    public TagSelection finish() {
        while (result == null) {
            runStep();
        }
        return result;
    }
}
