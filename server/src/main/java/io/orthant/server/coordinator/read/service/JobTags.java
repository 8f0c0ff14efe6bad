package io.orthant.server.coordinator.read.service;

import io.orthant.server.coordinator.read.protocol.Job;
import io.orthant.server.coordinator.read.protocol.ReadTags;

/** Tells a coordinator what the evaluators of its job read. */
public final class JobTags {
    private JobTags() {}

    public static ReadTags findReadTags(Job job) {
        CompiledJob compiled = new CompiledJob(job);
        return new ReadTags(compiled.getReadTags(), compiled.readsKnownUsers());
    }
}
