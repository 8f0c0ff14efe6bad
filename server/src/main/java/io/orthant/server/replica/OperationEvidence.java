package io.orthant.server.replica;

import io.orthant.server.replica.tags.TagChange;
import io.orthant.server.replica.tags.TagOperationRegistry;
import io.orthant.server.replica.tags.TagOperationRegistry.OpenOperation;
import io.orthant.server.replica.tags.TagOperationRegistry.State;
import io.orthant.server.replica.tags.TagStep;
import io.orthant.server.replica.tags.TagVersions;
import java.util.Collection;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * What some replicas prove of the saves, replaces and drops in all ranges. A step proves the phase before it even if its own
 * entry never commits.
 *
 * @param lastId the highest operation ID that they have seen
 * @param completedId every operation up to this ID is resolved in all ranges
 * @param phases by operation ID
 */
public record OperationEvidence(long lastId, long completedId, NavigableMap<Long, Phase> phases) {
    static final OperationEvidence EMPTY = new OperationEvidence(0, 0, new TreeMap<>());

    /** How far an operation has come; ascending. */
    public enum Phase {
        /** Every range has staged it. */
        STAGED,
        /** The first range has committed it, too. */
        COMMITTED,
        /** Every range has resolved it. */
        FINISHED
    }

    static OperationEvidence collect(LogSummary log) {
        TagVersions versions = log.view().tagVersions();
        TagOperationRegistry registry = log.view().tagRegistry();
        NavigableMap<Long, Phase> phases = new TreeMap<>();
        LongStream.Builder ids = LongStream.builder().add(registry.lastId()).add(versions.completedId());
        versions.staged().stream().map(TagChange::operationId).forEach(ids::add);
        versions.resolvedIds().forEach(ids::add);
        versions.idsByTag().values().forEach(id -> raisePhase(phases, id, Phase.COMMITTED));
        versions.idsByPrefix().values().forEach(id -> raisePhase(phases, id, Phase.COMMITTED));
        if (versions.forgottenId() > 0) {
            raisePhase(phases, versions.forgottenId(), Phase.COMMITTED);
        }
        registry.recentOutcomes().keySet().forEach(id -> raisePhase(phases, id, Phase.FINISHED));
        registry.openOperations().values().stream()
                .filter(open -> open.state() == State.COMMITTED)
                .forEach(open -> raisePhase(phases, open.operationId(), Phase.COMMITTED));
        for (TagStep step : log.unappliedSteps()) {
            switch (step) {
                case TagStep.Stage stage -> ids.add(stage.operationId());
                case TagStep.Decide decide
                when decide.commits() -> raisePhase(phases, decide.operationId(), Phase.STAGED);
                case TagStep.Resolve resolve
                when resolve.isCommitted() -> raisePhase(phases, resolve.operationId(), Phase.COMMITTED);
                case TagStep.Resolve resolve -> ids.add(resolve.operationId());
                case TagStep.Finish finish -> raisePhase(phases, finish.operationId(), Phase.FINISHED);
                default -> {}
            }
        }
        phases.keySet().forEach(ids::add);
        return new OperationEvidence(
                ids.build().max().orElseThrow(), Math.max(versions.completedId(), registry.getCompletedId()), phases);
    }

    static OperationEvidence merge(Collection<OperationEvidence> parts) {
        NavigableMap<Long, Phase> phases = new TreeMap<>();
        long lastId = 0;
        long completedId = 0;
        for (OperationEvidence part : parts) {
            part.phases.forEach((id, phase) -> raisePhase(phases, id, phase));
            lastId = Math.max(lastId, part.lastId);
            completedId = Math.max(completedId, part.completedId);
        }
        return new OperationEvidence(lastId, completedId, phases);
    }

    OperationEvidence retainPhasesAfter(long operationId) {
        return new OperationEvidence(lastId, completedId, phases.tailMap(operationId, false));
    }

    /** Returns an operation of which {@code log} lacks a step that its range has acknowledged. */
    OptionalLong findLostOperation(LogSummary log) {
        for (Map.Entry<Long, Phase> entry :
                phases.tailMap(log.getCompletedOperationId(), false).entrySet()) {
            long id = entry.getKey();
            boolean needsResolution = entry.getValue() == Phase.FINISHED || id <= completedId;
            boolean needsDecision = entry.getValue() == Phase.COMMITTED && log.isFirstRange();
            if (!hasResolved(log, id)
                    && (needsResolution || !hasStaged(log, id) || (needsDecision && !hasDecided(log, id)))) {
                return OptionalLong.of(id);
            }
        }
        return OptionalLong.empty();
    }

    private static boolean hasStaged(LogSummary log, long id) {
        return log.view().tagVersions().findStaged(id) != null
                || log.unappliedSteps().stream()
                        .anyMatch(step -> step instanceof TagStep.Stage stage && stage.operationId() == id);
    }

    private static boolean hasDecided(LogSummary log, long id) {
        OpenOperation open = log.view().tagRegistry().openOperations().get(id);
        return (open != null && open.state() == State.COMMITTED)
                || log.unappliedSteps().contains(new TagStep.Decide(id, true));
    }

    private static boolean hasResolved(LogSummary log, long id) {
        return log.view().tagVersions().isResolved(id)
                || log.unappliedSteps().stream()
                        .anyMatch(step -> step instanceof TagStep.Resolve resolve && resolve.operationId() == id);
    }

    private static void raisePhase(Map<Long, Phase> phases, long operationId, Phase phase) {
        phases.merge(operationId, phase, (known, other) -> known.compareTo(other) >= 0 ? known : other);
    }
}
