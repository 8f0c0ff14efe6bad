package io.orthant.server.coordinator.read.service;

import io.orthant.bitmap.expression.Expression;
import io.orthant.server.coordinator.read.protocol.Computation;
import io.orthant.server.coordinator.read.protocol.Job;
import io.orthant.server.coordinator.read.protocol.Operand;
import io.orthant.server.coordinator.read.protocol.OperationDigest;
import io.orthant.server.replica.tags.TagRecord;
import io.orthant.server.replica.tags.TagVersions;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Computes the {@link OperationDigest} of one job in one range. */
final class DigestBuilder {
    /**
     * A range learns at its own time that an operation is complete. Listing the last few spares a query the second round
     * while the ranges differ by no more than this.
     */
    private static final int LISTED_COMPLETED_ID_COUNT = 4;

    private final Job job;
    private final TagVersions versions;
    private final Map<Long, OperationDigest.Entry> entriesById = new TreeMap<>();
    private long omittedId;

    private DigestBuilder(Job job, TagVersions versions) {
        this.job = job;
        this.versions = versions;
        omittedId = versions.forgottenId();
    }

    /** {@code versions} is {@code applied} after the switch of the staged copies that the job reads. */
    static OperationDigest computeDigest(CompiledJob compiled, TagVersions versions, TagVersions applied) {
        DigestBuilder builder = new DigestBuilder(compiled.job(), versions);
        for (Operand operand : compiled.operands()) {
            if (operand.term() instanceof Expression.TagMatcher matcher) {
                versions.forEachRecord(matcher.prefix(), builder::addRecord);
            } else {
                builder.addOperation(operand.getName(), versions.getOperationId(operand.getName()));
            }
        }
        String listedPrefix = compiled.job().findListedPrefix();
        if (listedPrefix != null) {
            versions.forEachRecord(listedPrefix, builder::addRecord);
        }
        if (compiled.readsKnownUsers()) {
            versions.userAddingIds().forEach(operationId -> builder.addOperation("", operationId));
        }
        return new OperationDigest(
                compiled.job().computation() instanceof Computation.Count count && count.reportsResolvedPrefix()
                        ? applied.computeResolvedPrefixId()
                        : versions.completedId(),
                builder.omittedId,
                List.copyOf(builder.entriesById.values()));
    }

    private void addRecord(TagRecord entry) {
        addOperation(job.needsTagNames() ? entry.getTags().toString() : "", entry.operationId());
    }

    private void addOperation(String tag, long operationId) {
        if (operationId > Math.max(0, versions.completedId() - LISTED_COMPLETED_ID_COUNT)
                || (!job.committedIds().isEmpty()
                        && operationId >= job.committedIds().getFirst())) {
            entriesById.putIfAbsent(
                    operationId, new OperationDigest.Entry(operationId, job.needsTagNames() ? tag : "", true));
        } else {
            omittedId = Math.max(omittedId, operationId);
        }
    }
}
