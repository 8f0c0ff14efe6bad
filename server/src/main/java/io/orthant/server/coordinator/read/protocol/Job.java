package io.orthant.server.coordinator.read.protocol;

import io.orthant.server.replica.RestoreFence;
import java.util.List;

/**
 * What each range computes for one query.
 *
 * @param arguments expressions as text, except for {@link Kind#SUGGEST_TAGS}
 * @param operandCount the size of {@link Operand#listAll} of the expressions, or 0 to skip the check for missing tags
 * @param pinId unless {@link #NO_PIN}, evaluators keep the evaluated versions under this ID for later requests
 */
public record Job(Kind kind, List<String> arguments, int operandCount, long pinId) {
    public static final long NO_PIN = 0;

    public enum Kind {
        /** One value per expression. */
        COUNT,
        /** One value per pair of expressions, row by row. */
        OVERLAP,
        /** No values: only the check for missing tags, and pinning. */
        CHECK_TAGS,
        /** The names of tags that resemble the only argument, a tag name. */
        SUGGEST_TAGS,
        /** One value: the heap that saving the only expression as a tag would take. */
        MEASURE_SAVE,
        /** The values of the range's {@link RestoreFence}. */
        READ_FENCE
    }

    public int getValueCount() {
        return switch (kind) {
            case COUNT, MEASURE_SAVE -> arguments.size();
            case OVERLAP -> arguments.size() * arguments.size();
            case READ_FENCE -> RestoreFence.getValueCount();
            case CHECK_TAGS, SUGGEST_TAGS -> 0;
        };
    }

    public Job withPin(long newPinId) {
        return new Job(kind, arguments, operandCount, newPinId);
    }
}
