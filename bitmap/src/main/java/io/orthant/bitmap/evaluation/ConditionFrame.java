package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.storage.RangeVersion;
import io.orthant.bitmap.storage.TagView;
import org.jspecify.annotations.Nullable;

/** Prepares a {@link Condition}. It cannot be folded, so it reports its operands only to its parent. */
final class ConditionFrame extends Binder.Frame implements Condition.Context {
    private final Condition.Filter filter;
    private boolean isPrepared;
    private int viewCount;

    ConditionFrame(Pass pass, Term.Leaf leaf) {
        super(pass, leaf);
        filter = leaf.condition().openFilter(this);
    }

    @Override
    public RangeVersion getVersion() {
        return pass.version;
    }

    @Override
    public TagView openView(int tagId) {
        viewCount++;
        return pass.workspace.openView(pass.version, tagId);
    }

    @Override
    public long allocateScratch(long byteCount) {
        return pass.workspace.scratch.allocate(byteCount);
    }

    @Override
    public void addCost(long nanos) {
        pass.workspace.cost += nanos;
    }

    @Override
    public Workspace getWorkspace() {
        return pass.workspace;
    }

    @Override
    @Nullable
    Term takeChildTerm() {
        return null;
    }

    @Override
    void addChild(Node child) {
        throw new IllegalStateException("a condition has no children");
    }

    @Override
    boolean openOperands() {
        isPrepared = isPrepared || !filter.prepare();
        return !isPrepared;
    }

    @Override
    Node buildNode() {
        operandCount = viewCount;
        byteCount = pass.workspace.getReservedBytes() - mark.reservedBytes();
        return new ConditionNode(pass, filter);
    }

    @Override
    void replaceContent(Operand register) {
        throw new IllegalStateException("a condition cannot be folded");
    }
}
