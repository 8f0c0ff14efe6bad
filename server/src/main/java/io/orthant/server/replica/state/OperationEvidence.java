package io.orthant.server.replica.state;

import io.orthant.server.replica.range.ReadView;
import io.orthant.server.replica.tags.TagOperationRegistry.OpenOperation;
import io.orthant.server.replica.tags.TagOperationRegistry.State;
import io.orthant.server.replica.tags.TagRecord;
import io.orthant.server.replica.tags.TagStep;
import io.orthant.server.replica.tags.TagVersions;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * What some replicas prove of the saves, replaces and drops in all ranges.
 *
 * @param lastId the highest operation ID that they have seen
 * @param idsByTarget the last committed operation on each {@code TagInterval}, by its text
 */
public record OperationEvidence(long lastId, Set<Long> committedIds, Map<String, Long> idsByTarget) {
    /** Unites the evidence of replicas or nodes. */
    public static final class Builder {
        private final Set<Long> committedIds = new TreeSet<>();
        private final Map<String, Long> idsByTarget = new TreeMap<>();

        /** The ranges of a node mostly have the same records, of which there are thousands. */
        private List<TagRecord> visitedRecords = List.of();

        private long lastId;

        public void addEvidence(OperationEvidence other) {
            addId(other.lastId);
            committedIds.addAll(other.committedIds);
            other.idsByTarget.forEach(this::addTarget);
        }

        public OperationEvidence build() {
            return new OperationEvidence(lastId, committedIds, idsByTarget);
        }

        public void addId(long operationId) {
            lastId = Math.max(lastId, operationId);
        }

        public void addView(ReadView view) {
            TagVersions versions = view.tagVersions();
            addId(Math.max(view.tagRegistry().lastId(), versions.completedId()));
            addId(view.attributes().reconciledOperationId());
            versions.staged().forEach(change -> addId(change.operationId()));
            versions.resolvedIds().forEach(this::addId);
            if (!versions.records().equals(visitedRecords)) {
                visitedRecords = versions.records();
                visitedRecords.forEach(entry -> addTarget(entry.getTags().toString(), entry.operationId()));
            }
            view.tagRegistry().recentOutcomes().forEach((operationId, state) -> {
                if (state == State.COMMITTED) {
                    committedIds.add(operationId);
                }
            });
            for (OpenOperation open : view.tagRegistry().openOperations().values()) {
                if (open.state() == State.COMMITTED) {
                    open.begin()
                            .operation()
                            .targets()
                            .streamIntervals()
                            .forEach(tags -> addTarget(tags.toString(), open.operationId()));
                }
            }
        }

        /** A resolution proves the decision even if its own entry never commits. */
        public void addStep(TagStep step) {
            if (step instanceof TagStep.Stage stage) {
                addId(stage.operationId());
            } else if (step instanceof TagStep.Resolve resolve) {
                addId(resolve.operationId());
                if (resolve.isCommitted()) {
                    committedIds.add(resolve.operationId());
                }
            }
        }

        private void addTarget(String target, long operationId) {
            committedIds.add(operationId);
            // See TagVersions.withAnonymousRecords.
            if (!target.startsWith("\u0001")) {
                idsByTarget.merge(target, operationId, Math::max);
            }
        }
    }
}
