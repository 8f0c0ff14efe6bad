package io.orthant.bitmap.evaluation;

import org.jspecify.annotations.Nullable;

/** Builds a {@link StoredSet}: it binds the tags of a block, and then writes their counts. The caller releases the workspace. */
final class SetBuilder implements Operation {
    private final Binder binder;
    private final Pass pass;
    private final StoredSets.Reader storedSets;
    private final StoredSet set;
    private @Nullable Operation writing;
    private boolean isPublished;

    /** The digits and the overflow of counts that are still to be saturated. */
    private @Nullable Operand counters;

    private int nextTile;

    private SetBuilder(Binder binder, StoredSets.Reader storedSets, StoredSets.Block block, StoredSet set) {
        this.binder = binder;
        this.storedSets = storedSets;
        this.set = set;
        pass = binder.pass;
        pass.workspace.addResource(this::discardUnpublishedSet);
        binder.startFrame(GroupFrame.ofBlock(pass, storedSets, block));
    }

    /** The pass of {@code binder} must cover its range. */
    static Operation start(Binder binder, StoredSets.Reader storedSets, StoredSets.Block block) {
        StoredSet set = storedSets.tryCreateSet(block);
        return set == null ? FINISHED : new SetBuilder(binder, storedSets, block, set);
    }

    @Override
    public boolean advance() {
        if (writing == null) {
            if (!binder.advance()) {
                counters = set.digitCount > 1 && set.isSaturating() ? allocateCounters() : null;
                writing = pass.startWriting(binder.getResult(), counters == null ? set.getDigits() : counters);
            }
        } else if (!writing.advance()) {
            writing = FINISHED;
            if (counters != null && nextTile < pass.toTile) {
                saturateTile(counters, nextTile++);
            } else {
                storedSets.publishBitsets(set);
                isPublished = true;
            }
        }
        return !isPublished;
    }

    private Operand allocateCounters() {
        long stride = Workspace.computeStride(pass.toTile);
        Workspace.Register register = pass.workspace.acquireRegister((set.digitCount + 1) * stride);
        pass.workspace.addRegister(register);
        return Operand.ofDigits(register.address(), stride, set.digitCount + 1, pass.toTile);
    }

    private void saturateTile(Operand source, int tile) {
        Workspace workspace = pass.workspace;
        Operand target = set.getDigits();
        for (int digit = 0; digit < set.digitCount; digit++) {
            workspace.bitsetUnion.add(source.getBitset(tile) + digit * source.getDigitStride());
            workspace.bitsetUnion.add(source.getBitset(tile) + set.digitCount * source.getDigitStride());
            workspace.bitsetUnion.writeTo(target.getBitset(tile) + digit * target.getDigitStride(), 1);
        }
        workspace.cost += set.digitCount * Costs.BITSET_TILE;
    }

    private void discardUnpublishedSet() {
        if (!isPublished) {
            set.discard();
        }
    }
}
