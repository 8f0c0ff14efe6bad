package io.orthant.server.replica.state;

import io.orthant.server.replica.range.ProducerTable;
import io.orthant.server.replica.tags.Admission;
import io.orthant.server.replica.tags.Decision;
import io.orthant.server.replica.tags.TagOperationRegistry;
import io.orthant.server.replica.tags.TagOperationRegistry.OpenOperation;
import io.orthant.server.replica.tags.TagOperationRegistry.State;
import io.orthant.server.replica.tags.TagStep;
import io.orthant.server.replica.tags.TagStep.Begin;
import io.orthant.server.replica.tags.TagStep.RequestId;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The part of the first range's state machine that orders and decides the operations on whole tags. */
final class TagRegistrar {
    /** Covers the IDs that a lost history has issued, and that no range has seen yet. */
    private static final long SKIPPED_ID_COUNT = 1L << 24;

    private final ProducerTable producers;
    private TagOperationRegistry registry;

    TagRegistrar(TagOperationRegistry registry, ProducerTable producers) {
        this.registry = registry;
        this.producers = producers;
    }

    TagOperationRegistry getRegistry() {
        return registry;
    }

    /** Returns the step's encoded reply, or 0 if it has none. */
    long applyStep(TagStep.RegistryStep step) {
        return switch (step) {
            case Begin begin -> admitOperation(begin).encode();
            case TagStep.Decide(long operationId, boolean commits) ->
                encodeDecision(decideOperation(operationId, commits));
            case TagStep.Expire(long operationId, long renewalCount) -> {
                boolean isExpired = findOperation(operationId)
                        .filter(open -> open.renewalCount() == renewalCount)
                        .isPresent();
                yield encodeDecision(isExpired ? decideOperation(operationId, false) : getStatus(operationId));
            }
            case TagStep.Renew(long operationId) -> {
                findOperation(operationId).ifPresent(open -> registry = registry.withOperation(open.withRenewal()));
                yield 0;
            }
            case TagStep.Finish(long operationId) -> {
                findOperation(operationId).ifPresent(open -> registry = registry.withFinished(open));
                yield 0;
            }
        };
    }

    /** Continues far above {@code knownId} and above all IDs that this log has issued, and returns the last skipped ID. */
    long skipIds(long knownId) {
        long lastId = Math.max(registry.lastId(), knownId) + SKIPPED_ID_COUNT;
        registry = new TagOperationRegistry(lastId, registry.openOperations(), registry.recentOutcomes());
        return lastId;
    }

    private long encodeDecision(Decision.Status status) {
        return new Decision(status, registry.getCompletedId()).encode();
    }

    private Admission admitOperation(Begin begin) {
        RequestId request = begin.requestId();
        if (request != null) {
            if (isStale(request)) {
                return new Admission(Admission.Status.STALE, 0);
            }
            if (compareWithLastCommit(request) == 0) {
                return new Admission(
                        Admission.Status.COMMITTED,
                        findId(open -> open.state() == State.COMMITTED
                                && request.equals(open.begin().requestId())));
            }
        }
        long sharedId = findId(open -> open.state() == State.UNDECIDED && canShareOperation(open.begin(), begin));
        if (sharedId != 0) {
            return new Admission(Admission.Status.ADMITTED, sharedId);
        }
        for (OpenOperation open : registry.openOperations().values()) {
            if (supersedes(request, open.begin().requestId())) {
                decideOperation(open.operationId(), false);
            }
        }
        boolean isFull = registry.openOperations().size() >= TagOperationRegistry.MAX_OPEN_COUNT;
        long blockingId = findId(open -> isFull || open.begin().operation().conflictsWith(begin.operation()));
        if (blockingId != 0) {
            return new Admission(Admission.Status.BLOCKED, blockingId);
        }
        registry = registry.withOperation(new OpenOperation(registry.lastId() + 1, begin, State.UNDECIDED, 0));
        return new Admission(Admission.Status.ADMITTED, registry.lastId());
    }

    private static boolean canShareOperation(Begin earlier, Begin later) {
        return earlier.operation().equals(later.operation())
                && (earlier.attemptId() == later.attemptId()
                        || (later.requestId() != null
                                && later.requestId().equals(earlier.requestId())
                                && later.operation().isSharable()));
    }

    private static boolean supersedes(@Nullable RequestId later, @Nullable RequestId earlier) {
        return later != null
                && earlier != null
                && later.producerId().equals(earlier.producerId())
                && later.sequence() >= earlier.sequence();
    }

    private Decision.Status decideOperation(long operationId, boolean commits) {
        OpenOperation open = registry.openOperations().get(operationId);
        if (open == null || open.state() != State.UNDECIDED) {
            return getStatus(operationId);
        }
        RequestId request = open.begin().requestId();
        boolean isCommitted = commits && (request == null || tryRecordCommit(request));
        registry = registry.withOperation(open.withState(isCommitted ? State.COMMITTED : State.ABORTED));
        return isCommitted ? Decision.Status.COMMITTED : Decision.Status.ABORTED;
    }

    private Decision.Status getStatus(long operationId) {
        OpenOperation open = registry.openOperations().get(operationId);
        State state = open == null ? registry.recentOutcomes().get(operationId) : open.state();
        return switch (state) {
            case null -> Decision.Status.UNKNOWN;
            case UNDECIDED -> Decision.Status.UNDECIDED;
            case COMMITTED -> Decision.Status.COMMITTED_EARLIER;
            case ABORTED -> Decision.Status.ABORTED;
        };
    }

    private boolean tryRecordCommit(RequestId request) {
        // No limit is needed, since the producer has passed it when this range staged the operation.
        return compareWithLastCommit(request) > 0
                && producers.recordSequence(getCommitKey(request), request.sequence(), Integer.MAX_VALUE);
    }

    private boolean isStale(RequestId request) {
        return producers.compareSequence(request.producerId(), request.sequence()) < 0
                || compareWithLastCommit(request) < 0;
    }

    private int compareWithLastCommit(RequestId request) {
        return producers.compareSequence(getCommitKey(request), request.sequence());
    }

    /**
     * Staging records the sequence even if the operation aborts, so the last committed sequence needs an entry of its own. No
     * client's producer ID contains a control character.
     */
    private static String getCommitKey(RequestId request) {
        return request.producerId() + '\u0002';
    }

    private Optional<OpenOperation> findOperation(long operationId) {
        return Optional.ofNullable(registry.openOperations().get(operationId));
    }

    /** Returns the ID of the oldest open operation that matches, or 0. */
    private long findId(Predicate<OpenOperation> predicate) {
        return registry.openOperations().values().stream()
                .filter(predicate)
                .mapToLong(OpenOperation::operationId)
                .findFirst()
                .orElse(0);
    }
}
