package io.orthant.server.coordinator.read.service;

import io.orthant.server.coordinator.read.protocol.RestoreVersions;
import io.orthant.server.replica.range.ReadView;
import io.orthant.server.replica.tags.TagVersions;
import java.util.List;

/**
 * The saves, replaces, drops and restore that a version has applied. Only those remove a tag or change a job's digest. So a tag that
 * one version knows exists for all versions of any range with an equal state, and they have equal digests.
 */
record TagState(long completedId, long forgottenId, List<Long> resolvedIds, long restoreVersion) {
    static TagState of(ReadView view) {
        TagVersions versions = view.tagVersions();
        return new TagState(
                versions.completedId(),
                versions.forgottenId(),
                versions.resolvedIds(),
                RestoreVersions.readVersion(view.attributes().fence()));
    }
}
