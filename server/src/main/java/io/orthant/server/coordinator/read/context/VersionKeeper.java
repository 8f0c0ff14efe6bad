package io.orthant.server.coordinator.read.context;

import io.orthant.server.coordinator.read.protocol.Job;
import io.orthant.server.coordinator.read.protocol.Message;
import io.orthant.server.coordinator.read.protocol.ReadTags;
import io.orthant.server.coordinator.read.protocol.VersionLimit;
import io.orthant.server.coordinator.read.service.JobTags;
import io.orthant.server.transport.Transport;
import org.jspecify.annotations.Nullable;

/**
 * Asks all nodes to keep the versions of one read's tags. A lost message costs only a retry. Only
 * the event loop may call it.
 */
final class VersionKeeper {
    /** The event loop parses the job, and every node holds its tag names. */
    private static final int MAX_TEXT_LENGTH = 8 << 10;

    private final ReadContext context;
    private final ReadTags tags;
    private final long readerId;

    private VersionKeeper(ReadContext context, ReadTags tags) {
        this.context = context;
        this.tags = tags;
        readerId = context.createPinId();
    }

    /** Returns null if the job is too long, or reads all tags, whose copy would double the memory of a range. */
    static @Nullable VersionKeeper tryCreate(ReadContext context, Job job) {
        if (job.getExpressions().stream().mapToLong(String::length).sum() > MAX_TEXT_LENGTH) {
            return null;
        }
        ReadTags tags = JobTags.findReadTags(job);
        return tags.tags().prefixes().contains("") ? null : new VersionKeeper(context, tags);
    }

    /** Keeps every version from now on, until {@link #stopKeeping} or the read's deadline. */
    void startKeeping() {
        notifyNodes(new Message.KeepVersions(readerId, tags, context.deadlineNanos() - context.getNanoTime()));
    }

    void stopKeeping() {
        notifyNodes(new Message.ReleaseVersions(readerId));
    }

    VersionLimit createLimit(ReadVersion version) {
        return new VersionLimit(readerId, version.completedId(), version.committedIds());
    }

    private void notifyNodes(Record message) {
        ReadContext.Services services = context.services();
        services.view()
                .getNodes()
                .forEach(node -> services.transport().send(node.nodeId(), Transport.Lane.INTERACTIVE, message));
    }
}
