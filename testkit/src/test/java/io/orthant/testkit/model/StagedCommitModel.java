package io.orthant.testkit.model;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Explores every interleaving of the staged commit on two ranges and two tags. A message, once sent, may arrive at any later
 * time and any number of times. One user is added to tag 0 in range 0, and one query reads tag 0. The model shares no code
 * with the server. See journal/staged-commit-model.md.
 */
final class StagedCommitModel {
    static final int NO_SOURCE = -1;

    private static final int RANGE_COUNT = 2;
    private static final int ALL_RANGES_MASK = (1 << RANGE_COUNT) - 1;

    enum Rule {
        SERIALIZE_CONFLICTS,
        COMMIT_AFTER_ALL_STAGES,
        AWAIT_ACKNOWLEDGEMENTS,
        STAGE_ONCE,
        UPDATE_BOTH_COPIES,
        REFUSE_BELOW_WATERMARK,
        KEEP_TOMBSTONES,
        COMPARE_IDS,
        COMPARE_WATERMARKS,
        READ_STAGED_COPIES,
        CARRY_WATERMARK
    }

    enum Violation {
        NONE,
        MIXED_ANSWER,
        NOT_SERIAL,
        LOST_ADD,
        LEAKED_COPY,
        /** The query retries forever unless the operation makes progress. */
        BLOCKED_QUERY
    }

    /** A save of {@code target} from {@code source}, or with {@link #NO_SOURCE} a drop. */
    record Operation(int target, int source) {
        boolean conflictsWith(Operation other) {
            return target == other.target || target == other.source || source == other.target;
        }

        private Copy computeResult(int id, List<Copy> tags) {
            return source == NO_SOURCE
                    ? new Copy(id, "", false)
                    : new Copy(id, tags.get(source).lineage + id, tags.get(source).hasUser);
        }
    }

    record Result(Violation violation, int stateCount) {}

    /** {@code lineage} stands for the members: the original tag, and the IDs of the saves that derived this copy from it. */
    private record Copy(int id, String lineage, boolean hasUser) {
        Copy withUser() {
            return new Copy(id, lineage, true);
        }

        Copy withoutId() {
            return new Copy(0, lineage, hasUser);
        }
    }

    private record Version(List<Copy> tags, Map<Integer, Copy> stagedById, int completedId, int forgottenId) {}

    /** The entry that a range has applied but not acknowledged. Until it has, a follower may serve {@code previous}. */
    private record PendingEntry(Version previous, int id, boolean isStage) {}

    private record Range(Version version, @Nullable PendingEntry pending) {}

    private enum Decision {
        OPEN,
        COMMITTED,
        ABORTED
    }

    /** An operation in the first range's log. Its ID is its index plus one. */
    private record Progress(Operation operation, Decision decision, int acknowledgedMask) {
        boolean isComplete() {
            return decision != Decision.OPEN && acknowledgedMask == ALL_RANGES_MASK;
        }
    }

    private record PartialAnswer(Copy copy, int completedId, int forgottenId) {}

    /** What earlier attempts have learned, and the first partial answer of this attempt. */
    private record Query(
            int committedMask,
            int completedId,
            int firstRange,
            @Nullable PartialAnswer first) {}

    private enum Add {
        NOT_SENT,
        MUST_SURVIVE,
        MAY_BE_REPLACED
    }

    private record State(List<Operation> waiting, List<Progress> log, List<Range> ranges, Add add, Query query) {}

    private static final List<Copy> INITIAL_TAGS = List.of(new Copy(0, "a", false), new Copy(0, "b", false));

    private final Set<Rule> rules;
    private final Set<State> visited = new HashSet<>();
    private final Deque<State> frontier = new ArrayDeque<>();
    private Violation violation = Violation.NONE;

    private StagedCommitModel(Set<Rule> rules) {
        this.rules = rules;
    }

    /** Searches breadth first, and stops at the first violation. */
    static Result exploreStates(List<Operation> operations, Set<Rule> rules) {
        StagedCommitModel model = new StagedCommitModel(rules);
        Range range = new Range(new Version(INITIAL_TAGS, Map.of(), 0, 0), null);
        model.visitState(new State(
                operations,
                List.of(),
                Collections.nCopies(RANGE_COUNT, range),
                Add.NOT_SENT,
                new Query(0, 0, 0, null)));
        while (model.violation == Violation.NONE && !model.frontier.isEmpty()) {
            State state = model.frontier.remove();
            model.checkIdleState(state);
            model.checkQueryProgress(state);
            model.beginOperations(state);
            model.decideOperations(state);
            for (int index = 0; index < RANGE_COUNT; index++) {
                model.advanceRange(state, index);
                model.readRange(state, index);
            }
        }
        return new Result(model.violation, model.visited.size());
    }

    private void beginOperations(State state) {
        for (Operation operation : state.waiting) {
            if (!rules.contains(Rule.SERIALIZE_CONFLICTS)
                    || state.log.stream()
                            .allMatch(other -> other.isComplete() || !operation.conflictsWith(other.operation))) {
                List<Operation> waiting = new ArrayList<>(state.waiting);
                waiting.remove(operation);
                List<Progress> log = new ArrayList<>(state.log);
                log.add(new Progress(operation, Decision.OPEN, 0));
                visitState(new State(waiting, log, state.ranges, state.add, state.query));
            }
        }
    }

    /** An abort is always possible, because the coordinator may die at any time. */
    private void decideOperations(State state) {
        for (int index = 0; index < state.log.size(); index++) {
            Progress progress = state.log.get(index);
            if (progress.decision != Decision.OPEN) {
                continue;
            }
            Operation operation = progress.operation;
            List<Progress> aborted = replaceElement(state.log, index, new Progress(operation, Decision.ABORTED, 0));
            visitState(new State(state.waiting, aborted, state.ranges, state.add, state.query));
            if (progress.acknowledgedMask == ALL_RANGES_MASK
                    || (progress.acknowledgedMask != 0 && !rules.contains(Rule.COMMIT_AFTER_ALL_STAGES))) {
                boolean replacesUser = state.add == Add.MUST_SURVIVE && operation.target == 0 && operation.source != 0;
                List<Progress> log = replaceElement(state.log, index, new Progress(operation, Decision.COMMITTED, 0));
                visitState(new State(
                        state.waiting, log, state.ranges, replacesUser ? Add.MAY_BE_REPLACED : state.add, state.query));
            }
        }
    }

    private void advanceRange(State state, int index) {
        Version version = state.ranges.get(index).version;
        PendingEntry pending = state.ranges.get(index).pending;
        if (pending != null) {
            State acknowledged = recordAcknowledgement(state, index, pending);
            visitRange(acknowledged, index, version, null);
            if (!rules.contains(Rule.AWAIT_ACKNOWLEDGEMENTS)) {
                visitState(acknowledged);
            }
            return;
        }
        boolean isPrefixComplete = true;
        for (int id = 1; id <= state.log.size(); id++) {
            Progress progress = state.log.get(id - 1);
            if (id > version.completedId || !rules.contains(Rule.REFUSE_BELOW_WATERMARK)) {
                applyEntry(
                        state, index, stageCopy(version, id, progress.operation), new PendingEntry(version, id, true));
                if (progress.decision != Decision.OPEN) {
                    applyEntry(state, index, resolveCopy(version, id, progress), new PendingEntry(version, id, false));
                }
            }
            isPrefixComplete &= progress.isComplete();
            if (isPrefixComplete && id > version.completedId) {
                visitRange(state, index, advanceWatermark(version, id), null);
            }
        }
        Copy copy = version.tags.getFirst();
        if (copy.id != 0 && copy.id <= version.completedId) {
            List<Copy> tags = replaceElement(version.tags, 0, copy.withoutId());
            visitRange(state, index, new Version(tags, version.stagedById, version.completedId, copy.id), null);
        }
        if (index == 0 && state.add == Add.NOT_SENT) {
            addUser(state, version);
        }
    }

    /** An entry without effect is acknowledged in the same step, since no query can tell the difference. */
    private void applyEntry(State state, int index, Version next, PendingEntry entry) {
        if (next.equals(entry.previous)) {
            visitState(recordAcknowledgement(state, index, entry));
        } else {
            visitRange(state, index, next, entry);
        }
    }

    private static State recordAcknowledgement(State state, int index, PendingEntry entry) {
        Progress progress = state.log.get(entry.id - 1);
        if (entry.isStage != (progress.decision == Decision.OPEN)) {
            return state;
        }
        Progress next = new Progress(progress.operation, progress.decision, progress.acknowledgedMask | (1 << index));
        return new State(
                state.waiting, replaceElement(state.log, entry.id - 1, next), state.ranges, state.add, state.query);
    }

    private Version stageCopy(Version version, int id, Operation operation) {
        if (version.tags.get(operation.target).id >= id
                || (version.stagedById.containsKey(id) && rules.contains(Rule.STAGE_ONCE))) {
            return version;
        }
        Map<Integer, Copy> staged = new HashMap<>(version.stagedById);
        staged.put(id, operation.computeResult(id, version.tags));
        return new Version(version.tags, staged, version.completedId, version.forgottenId);
    }

    private Version resolveCopy(Version version, int id, Progress progress) {
        Map<Integer, Copy> staged = new HashMap<>(version.stagedById);
        Copy copy = staged.remove(id);
        List<Copy> tags = version.tags;
        if (copy != null && progress.decision == Decision.COMMITTED) {
            boolean keepsId = progress.operation.source != NO_SOURCE || rules.contains(Rule.KEEP_TOMBSTONES);
            tags = replaceElement(tags, progress.operation.target, keepsId ? copy : copy.withoutId());
        }
        return new Version(tags, staged, version.completedId, version.forgottenId);
    }

    /** Also deletes the copies that a late duplicate has staged after an abort. */
    private static Version advanceWatermark(Version version, int completedId) {
        Map<Integer, Copy> staged = new HashMap<>(version.stagedById);
        staged.keySet().removeIf(id -> id <= completedId);
        return new Version(version.tags, staged, completedId, version.forgottenId);
    }

    private void addUser(State state, Version version) {
        Map<Integer, Copy> staged = new HashMap<>(version.stagedById);
        if (rules.contains(Rule.UPDATE_BOTH_COPIES)) {
            staged.replaceAll((id, copy) -> state.log.get(id - 1).operation.target == 0 ? copy.withUser() : copy);
        }
        List<Copy> tags =
                replaceElement(version.tags, 0, version.tags.getFirst().withUser());
        State next = new State(state.waiting, state.log, state.ranges, Add.MUST_SURVIVE, state.query);
        visitRange(next, 0, new Version(tags, staged, version.completedId, version.forgottenId), null);
    }

    private void readRange(State state, int index) {
        Query query = state.query;
        if (query.first != null && query.firstRange == index) {
            return;
        }
        Range range = state.ranges.get(index);
        for (Version version :
                range.pending == null ? List.of(range.version) : List.of(range.version, range.pending.previous)) {
            PartialAnswer answer = evaluateQuery(state, query, version);
            Query next = query.first == null
                    ? new Query(query.committedMask, query.completedId, index, answer)
                    : finishAttempt(query, query.first, answer);
            if (next != null) {
                visitState(new State(state.waiting, state.log, state.ranges, state.add, next));
            }
        }
    }

    private PartialAnswer evaluateQuery(State state, Query query, Version version) {
        Copy copy = version.tags.getFirst();
        for (Copy staged : version.stagedById.values()) {
            if (rules.contains(Rule.READ_STAGED_COPIES)
                    && (query.committedMask & (1 << staged.id)) != 0
                    && state.log.get(staged.id - 1).operation.target == 0
                    && staged.id > copy.id) {
                copy = staged;
            }
        }
        return new PartialAnswer(copy, version.completedId, version.forgottenId);
    }

    /** Returns the next attempt, or null if the query answers. */
    private @Nullable Query finishAttempt(Query query, PartialAnswer first, PartialAnswer second) {
        int completedId = Math.max(query.completedId, Math.min(first.completedId, second.completedId));
        int forgottenId = Math.max(first.forgottenId, second.forgottenId);
        if (!rules.contains(Rule.COMPARE_WATERMARKS)) {
            completedId = Math.max(first.completedId, second.completedId);
        }
        boolean hasEqualIds = Math.max(first.copy.id, completedId) == Math.max(second.copy.id, completedId);
        if (forgottenId <= completedId && (hasEqualIds || !rules.contains(Rule.COMPARE_IDS))) {
            checkProperty(first.copy.lineage.equals(second.copy.lineage), Violation.MIXED_ANSWER);
            return null;
        }
        int committedMask = (query.committedMask | (1 << first.copy.id) | (1 << second.copy.id)) & ~1;
        return new Query(
                committedMask, rules.contains(Rule.CARRY_WATERMARK) ? Math.max(completedId, forgottenId) : 0, 0, null);
    }

    /** If no operation makes progress, the second attempt must answer. */
    private void checkQueryProgress(State state) {
        Query query = new Query(0, 0, 0, null);
        for (int attempt = 0; attempt < 2 && query != null; attempt++) {
            query = finishAttempt(
                    query,
                    evaluateQuery(state, query, state.ranges.getFirst().version),
                    evaluateQuery(state, query, state.ranges.getLast().version));
        }
        checkProperty(query == null, Violation.BLOCKED_QUERY);
    }

    /** Once all operations are complete, each range must equal their serial execution in the order of their IDs. */
    private void checkIdleState(State state) {
        List<Copy> expected = INITIAL_TAGS;
        for (int id = 1; id <= state.log.size(); id++) {
            Progress progress = state.log.get(id - 1);
            if (!progress.isComplete()) {
                return;
            }
            if (progress.decision == Decision.COMMITTED) {
                expected = replaceElement(
                        expected, progress.operation.target, progress.operation.computeResult(id, expected));
            }
        }
        for (Range range : state.ranges) {
            for (int tag = 0; tag < expected.size(); tag++) {
                checkProperty(
                        range.version.tags.get(tag).lineage.equals(expected.get(tag).lineage), Violation.NOT_SERIAL);
            }
            checkProperty(
                    range.version.completedId < state.log.size() || range.version.stagedById.isEmpty(),
                    Violation.LEAKED_COPY);
        }
        checkProperty(
                state.add != Add.MUST_SURVIVE
                        || state.ranges.getFirst().version.tags.getFirst().hasUser,
                Violation.LOST_ADD);
    }

    private void checkProperty(boolean isSatisfied, Violation kind) {
        if (!isSatisfied && violation == Violation.NONE) {
            violation = kind;
        }
    }

    private void visitRange(State state, int index, Version version, @Nullable PendingEntry pending) {
        List<Range> ranges = replaceElement(state.ranges, index, new Range(version, pending));
        visitState(new State(state.waiting, state.log, ranges, state.add, state.query));
    }

    private void visitState(State state) {
        if (visited.add(state)) {
            frontier.add(state);
        }
    }

    private static <T> List<T> replaceElement(List<T> elements, int index, T element) {
        List<T> copy = new ArrayList<>(elements);
        copy.set(index, element);
        return List.copyOf(copy);
    }
}
