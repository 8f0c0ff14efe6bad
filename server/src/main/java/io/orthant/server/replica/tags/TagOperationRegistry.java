package io.orthant.server.replica.tags;

import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The operations on whole tags as the first range records them. An open operation holds the locks on its tags. The maps
 * are keyed by operation ID, and never change.
 *
 * @param lastId the last assigned operation ID; the first is 1
 * @param recentOutcomes those of the last finished operations, for a coordinator that missed the reply to its decision
 */
public record TagOperationRegistry(
        long lastId, NavigableMap<Long, OpenOperation> openOperations, NavigableMap<Long, State> recentOutcomes) {
    public static final TagOperationRegistry EMPTY = new TagOperationRegistry(0, new TreeMap<>(), new TreeMap<>());

    /** A further operation waits (I8). */
    public static final int MAX_OPEN_COUNT = 64;

    private static final int MAX_OUTCOME_COUNT = 256;

    /** An operation leaves {@code UNDECIDED} once. */
    public enum State {
        UNDECIDED,
        COMMITTED,
        ABORTED
    }

    /** An operation that some range may not have resolved yet. */
    public record OpenOperation(long operationId, TagStep.Begin begin, State state, long renewalCount) {
        public OpenOperation withState(State newState) {
            return new OpenOperation(operationId, begin, newState, renewalCount);
        }

        public OpenOperation withRenewal() {
            return new OpenOperation(operationId, begin, state, renewalCount + 1);
        }
    }

    /** Returns the highest ID up to which all operations have finished. */
    public long getCompletedId() {
        return openOperations.isEmpty() ? lastId : openOperations.firstKey() - 1;
    }

    /** Returns about the encoded size of the open operations. */
    public long estimateEncodedBytes() {
        return openOperations.values().stream()
                .mapToLong(open -> open.begin().operation().estimateEncodedBytes())
                .sum();
    }

    public TagOperationRegistry withOperation(OpenOperation operation) {
        NavigableMap<Long, OpenOperation> operations = new TreeMap<>(openOperations);
        operations.put(operation.operationId(), operation);
        return new TagOperationRegistry(Math.max(lastId, operation.operationId()), operations, recentOutcomes);
    }

    public TagOperationRegistry withFinished(OpenOperation operation) {
        NavigableMap<Long, OpenOperation> operations = new TreeMap<>(openOperations);
        operations.remove(operation.operationId());
        NavigableMap<Long, State> outcomes = new TreeMap<>(recentOutcomes);
        if (outcomes.size() == MAX_OUTCOME_COUNT) {
            outcomes.pollFirstEntry();
        }
        outcomes.put(operation.operationId(), operation.state());
        return new TagOperationRegistry(lastId, operations, outcomes);
    }
}
