package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.storage.RangeVersion;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates plans together, so that a bitset which several of them read comes from memory once. For each {@link Pass} it first
 * <em>binds</em> as many plans as its limits allow, which opens their tags. It then <em>scans</em>: each plan has its turn at one span
 * before any moves to the next. Last, it <em>stores</em> the sets that have become worth it, and releases the tags. If plans remain, it
 * binds those for the same pass.
 */
final class PassRunner implements Operation {
    /** What the evaluation does with the plans. */
    interface Consumer {
        /** Returns whether the plans may be scanned in several groups. */
        default boolean allowsGroups() {
            return false;
        }

        /** Precedes the spans of a pass, and may take scratch memory for them. */
        default void beginScan(Pass pass) {}

        /** Follows the last span, before the scratch memory is released. */
        default void endScan() {}

        /** Evaluates a plan on at least the span at {@code fromTile}, and returns the end of the tiles that it has covered. */
        int consumeTiles(int planIndex, IntersectionNode root, int fromTile);
    }

    private enum State {
        STARTING,
        BINDING,
        SCANNING,
        STORING
    }

    static final int MAX_GROUP_PLANS = 256;

    // A group takes no further plan once it has reached one of these.
    private static final long MAX_GROUP_BYTES = 24 << 20;
    private static final int MAX_GROUP_OPERANDS = 1 << 15;

    private final Workspace workspace;
    private final List<Plan> plans;
    private final Consumer consumer;
    private final @Nullable StoredSets storedSets;
    private final PassSequence passes;
    private final Workspace.Mark startMark;
    private final List<IntersectionNode> roots = new ArrayList<>();
    private State state = State.STARTING;
    private Workspace.Mark groupMark;

    @SuppressWarnings("NullAway.Init") // Each pass starts with one.
    private Binder binder;

    private Operation storing = FINISHED;
    private int firstPlanIndex;
    private long groupBytes;
    private int groupOperandCount;

    // The position of the scan, and for each root the first tile that it has not covered.
    private int spanTile;
    private int turn;
    private int[] nextTiles = {};

    PassRunner(
            Workspace workspace,
            List<Plan> plans,
            RangeVersion version,
            IdInterval interval,
            CountOptions options,
            Consumer consumer) {
        this.workspace = workspace;
        this.plans = plans;
        this.consumer = consumer;
        storedSets = options.storedSets();
        passes = new PassSequence(workspace, version, interval, options, plans.size());
        startMark = workspace.createMark();
        groupMark = startMark;
    }

    @Override
    public boolean advance() {
        switch (state) {
            case STARTING -> {
                Pass pass = plans.isEmpty() ? null : passes.startNextPass();
                if (pass == null) {
                    return false;
                }
                groupMark = workspace.createMark();
                startGroup(pass, 0);
            }
            case BINDING -> bindPlans();
            case SCANNING -> runTurns();
            case STORING -> {
                if (!storing.advance()) {
                    finishGroup();
                }
            }
        }
        return true;
    }

    private void startGroup(Pass pass, int planIndex) {
        binder = new Binder(pass, storedSets, true);
        firstPlanIndex = planIndex;
        roots.clear();
        groupBytes = 0;
        groupOperandCount = 0;
        binder.startPlan(plans.get(planIndex));
        state = State.BINDING;
    }

    private void bindPlans() {
        if (binder.advance()) {
            return;
        }
        IntersectionNode root = (IntersectionNode) binder.getResult();
        root.arrangeOperands();
        roots.add(root);
        groupBytes += root.byteCount;
        groupOperandCount += root.operandCount;
        boolean isFull = roots.size() == MAX_GROUP_PLANS
                || groupBytes >= MAX_GROUP_BYTES
                || groupOperandCount >= MAX_GROUP_OPERANDS;
        if (firstPlanIndex + roots.size() < plans.size() && !(isFull && consumer.allowsGroups())) {
            binder.startPlan(plans.get(firstPlanIndex + roots.size()));
            return;
        }
        consumer.beginScan(binder.pass);
        spanTile = binder.pass.fromTile;
        turn = 0;
        nextTiles = new int[roots.size()];
        state = State.SCANNING;
    }

    private void runTurns() {
        Pass pass = binder.pass;
        for (long maxCost = workspace.cost + Costs.UNIT; spanTile < pass.toTile && workspace.cost < maxCost; ) {
            if (nextTiles[turn] <= spanTile) {
                IntersectionNode root = roots.get(turn);
                root.prepareScans();
                nextTiles[turn] = consumer.consumeTiles(firstPlanIndex + turn, root, spanTile);
            }
            if (++turn == nextTiles.length) {
                turn = 0;
                spanTile = pass.findNextSpan(spanTile);
            }
        }
        if (spanTile >= pass.toTile) {
            consumer.endScan();
            workspace.releaseTo(groupMark);
            storing = binder.startStoring();
            state = State.STORING;
        }
    }

    private void finishGroup() {
        if (firstPlanIndex + roots.size() < plans.size()) {
            startGroup(binder.pass, firstPlanIndex + roots.size());
        } else {
            workspace.releaseTo(startMark);
            state = State.STARTING;
        }
    }
}
