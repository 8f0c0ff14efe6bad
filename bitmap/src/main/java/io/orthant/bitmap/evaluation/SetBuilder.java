package io.orthant.bitmap.evaluation;

import org.jspecify.annotations.Nullable;

/** Builds the {@link StoredSets} that a pass has made worth storing, one after another: it binds a set's tags, and then writes it. */
final class SetBuilder implements Operation {
    private final Binder binder;
    private final Workspace workspace;
    private final StoredSets.Reader storedSets;
    private final Workspace.Mark mark;
    private @Nullable StoredSet unpublishedSet;
    private @Nullable Operation writing;

    SetBuilder(Binder binder, StoredSets.Reader storedSets) {
        this.binder = binder;
        this.storedSets = storedSets;
        workspace = binder.pass.workspace;
        mark = workspace.createMark();
    }

    @Override
    public boolean advance() {
        if (unpublishedSet == null) {
            return startNextSet();
        }
        if (writing == null) {
            if (!binder.advance()) {
                writing = binder.pass.startWriting(binder.getResult(), unpublishedSet.getDigits());
            }
        } else if (!writing.advance()) {
            storedSets.publishSet(unpublishedSet);
            unpublishedSet = null;
            writing = null;
            workspace.releaseTo(mark);
        }
        return true;
    }

    private boolean startNextSet() {
        StoredSets.Candidate candidate = storedSets.takeCandidate();
        unpublishedSet = candidate == null ? null : storedSets.tryCreateSet(candidate);
        if (candidate != null && unpublishedSet != null) {
            workspace.addResource(this::discardUnpublishedSet);
            binder.startFrame(GroupFrame.ofBlock(binder.pass, storedSets, candidate));
        }
        return candidate != null;
    }

    private void discardUnpublishedSet() {
        if (unpublishedSet != null) {
            unpublishedSet.discard();
        }
    }
}
