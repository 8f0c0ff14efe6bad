package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.kernel.Bitsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Turns terms into the nodes of one pass, with one node for all equal terms. It keeps its position in a stack of {@link Frame}s, so that
 * it can pause.
 *
 * <p>A node keeps a bounded number of operands open, which bounds both its memory and the time of one span. When a frame exceeds that,
 * the binder <em>folds</em> it: it evaluates the children so far on all tiles into a register, releases them, and continues with the
 * register in their place. So any expression fits, and each of its cold tags is loaded once.
 */
final class Binder implements Operation {
    /** A node under construction. */
    abstract static class Frame {
        final Pass pass;

        /** Null if other plans cannot share the node. */
        final @Nullable Term term;

        final Workspace.Mark mark;
        int operandCount;
        long byteCount;

        Frame(Pass pass, @Nullable Term term) {
            this.pass = pass;
            this.term = term;
            mark = pass.workspace.createMark();
        }

        /** Returns the next child, whose node then goes to {@link #addChild}, or null after the last. */
        abstract @Nullable Term takeChildTerm();

        abstract void addChild(Node child);

        /** Does a unit of the work that follows the children, and returns false if none was left. */
        boolean openOperands() {
            return false;
        }

        /** Returns the node of all that has been added. */
        abstract Node buildNode();

        /** Replaces all that has been added with its partial result. */
        abstract void replaceContent(Operand register);
    }

    /** A span of this many bitsets takes most of a slice. */
    static final int MAX_OPERANDS = 512;

    /** The limit for cold tags, merged lists and registers, unless the node's own register is nearly as large. */
    private static final long MAX_BYTES = 4 << 20;

    private static final int MAX_REGISTERS_BY_BYTES = 4;

    /** Counting a register as many operands bounds the registers of a small range. */
    private static final int REGISTER_OPERAND_COUNT = 16;

    /** The Java heap of a node without its operands. */
    private static final int NODE_BYTES = 384;

    final Pass pass;
    final StoredSets.@Nullable Reader storedSets;

    private final Workspace workspace;
    private final long startCost;
    private final Map<Term, Node> nodesByTerm = new HashMap<>();
    private final List<Frame> frames = new ArrayList<>();
    private Operation folding = FINISHED;
    private @Nullable Node result;

    /** The plan whose root is under construction, and the cost before it. */
    private @Nullable Plan plan;

    private long planStartCost;

    /** @param scansNodes whether the nodes will be scanned, so that they may make sets worth storing */
    Binder(Pass pass, @Nullable StoredSets storedSets, boolean scansNodes) {
        this.pass = pass;
        this.storedSets =
                storedSets == null ? null : storedSets.openReader(pass.version, scansNodes && pass.coversRange());
        workspace = pass.workspace;
        startCost = workspace.cost;
    }

    /** Starts on an {@link IntersectionNode} that also removes deleted users and the rows outside the interval. */
    void startPlan(Plan plan) {
        this.plan = pass.coversRange() ? plan : null;
        planStartCost = workspace.cost;
        workspace.prefetchTags(pass.version, plan.findLeadingTags(pass.version.getTagDictionary(), workspace.tagIds));
        startFrame(IntersectionFrame.ofRoot(pass, plan.root));
    }

    void startFrame(Frame frame) {
        frames.add(frame);
    }

    void startTerm(Term term) {
        startFrame(createFrame(term));
    }

    Node getResult() {
        return Objects.requireNonNull(result);
    }

    /** Returns an operation that builds the sets which the bound plans have made worth storing. Their nodes must be released. */
    Operation startStoring() {
        return storedSets == null ? FINISHED : storedSets.finishScans(this, workspace.cost - startCost);
    }

    @Override
    public boolean advance() {
        for (long maxCost = workspace.cost + Costs.UNIT; !frames.isEmpty() && workspace.cost < maxCost; ) {
            if (!folding.advance()) {
                folding = FINISHED;
                advanceFrame(frames.getLast());
            }
        }
        return !frames.isEmpty();
    }

    private void advanceFrame(Frame frame) {
        if (frame.operandCount > MAX_OPERANDS || (frame.byteCount > MAX_BYTES && exceedsOwnRegister(frame))) {
            startFolding(frame);
            return;
        }
        Term term = frame.takeChildTerm();
        if (term != null) {
            Node shared = nodesByTerm.get(term);
            if (shared == null) {
                frames.add(createFrame(term));
            } else {
                shared.useCount++;
                addChild(frame, shared);
            }
        } else if (!frame.openOperands()) {
            finishFrame(frames.removeLast());
        }
    }

    private boolean exceedsOwnRegister(Frame frame) {
        int digitCount = frame instanceof GroupFrame group ? group.getMaxPartialDigitCount() : 1;
        return frame.byteCount > Workspace.computeStride(pass.getTileCount()) * digitCount * MAX_REGISTERS_BY_BYTES;
    }

    private Frame createFrame(Term term) {
        return switch (term) {
            case Term.Group group -> GroupFrame.ofTerm(pass, group, storedSets);
            case Term.Intersection intersection -> IntersectionFrame.ofTerm(pass, intersection);
            case Term.Leaf leaf -> new ConditionFrame(pass, leaf);
        };
    }

    private void finishFrame(Frame frame) {
        workspace.reserveHeapBytes(NODE_BYTES);
        workspace.cost += Costs.OPEN;
        Node node = frame.buildNode();
        node.operandCount = frame.operandCount + 1;
        node.byteCount = frame.byteCount;
        Term term = frame.term;
        if (term != null && nodesByTerm.putIfAbsent(term, node) == null) {
            workspace.addResource(() -> nodesByTerm.remove(term));
        }
        if (frames.isEmpty()) {
            result = node;
            if (plan != null) {
                long cost = workspace.cost - planStartCost + node.scanCost;
                plan.scanCostPerTile = Math.clamp(cost / pass.getTileCount(), 1, Integer.MAX_VALUE);
                plan = null;
            }
        } else {
            addChild(frames.getLast(), node);
        }
    }

    private static void addChild(Frame frame, Node child) {
        frame.addChild(child);
        frame.operandCount += child.operandCount;
        frame.byteCount += child.byteCount;
    }

    private void startFolding(Frame frame) {
        Node node = frame.buildNode();
        long stride = Workspace.computeStride(pass.getTileCount());
        Workspace.Register memory = workspace.acquireRegister(node.getPartialDigitCount() * stride);
        Operand register = Operand.ofDigits(
                memory.address() - (long) pass.fromTile * Bitsets.BYTES,
                stride,
                node.getPartialDigitCount(),
                pass.toTile);
        Operation writing = pass.startWriting(node, register);
        folding = () -> {
            if (writing.advance()) {
                return true;
            }
            workspace.releaseTo(frame.mark);
            workspace.addRegister(memory);
            pass.generation++;
            frame.replaceContent(register);
            frame.operandCount = REGISTER_OPERAND_COUNT;
            frame.byteCount = memory.byteCount();
            return false;
        };
    }
}
