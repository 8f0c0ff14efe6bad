package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.storage.RangeVersion;
import java.util.ArrayList;
import java.util.List;

/**
 * Counts many plans tile by tile, so that a bitset which several of them read comes from memory once. A plan that needs
 * registers gets a pass of its own.
 */
final class SharedPasses implements Step.Operation {
    /** Bounds the open tags and merged lists of a pass. */
    static final int MAX_PLANS = 256;

    /** A pass takes no further plan once its merged lists may need this much scratch memory. */
    private static final long MAX_MERGED_BYTES = 24 << 20;

    /** Bounds the cold tags that a pass keeps in memory at once, to a few dozen. */
    private static final long MAX_OPENING_COST = 2 * Costs.SLICE;

    /** With more plans, the bitsets of a full span would evict each other from the CPU caches. */
    private static final int MAX_PLANS_WITH_FULL_SPANS = 32;

    /** The plans whose directory entries are loaded together. */
    private static final int PREFETCHED_PLANS = 16;

    private final Workspace workspace;
    private final Workspace.Mark mark;
    private final List<Plan> plans;
    private final RangeVersion version;
    private final IdInterval interval;
    private final long[] counts;

    /** The indexes of the plans, first those that can share a pass. */
    private final int[] order;

    private int nextPosition;
    private Step.Operation pass = FINISHED;

    SharedPasses(Workspace workspace, List<Plan> plans, RangeVersion version, IdInterval interval, long[] counts) {
        this.workspace = workspace;
        this.plans = plans;
        this.version = version;
        this.interval = interval;
        this.counts = counts;
        mark = workspace.createMark();
        order = new int[plans.size()];
        for (int index = 0, first = 0, last = order.length - 1; index < order.length; index++) {
            order[plans.get(index).preparation.isEmpty() ? first++ : last--] = index;
        }
    }

    @Override
    public boolean advance() {
        if (pass.advance()) {
            return true;
        }
        if (nextPosition == order.length) {
            return false;
        }
        workspace.releaseTo(mark);
        pass = startPass();
        return true;
    }

    private Pass startPass() {
        int firstPosition = nextPosition;
        Plan firstPlan = plans.get(order[firstPosition]);
        Window window = new Window(workspace, version, interval, firstPlan.registerCount);
        long maxCost = workspace.cost + MAX_OPENING_COST;
        List<Union[]> roots = new ArrayList<>();
        long mergedBytes = 0;
        do {
            if (roots.size() % PREFETCHED_PLANS == 0) {
                for (int index = nextPosition;
                        index < Math.min(order.length, nextPosition + PREFETCHED_PLANS);
                        index++) {
                    plans.get(order[index]).root.prefetchEntries(window);
                }
            }
            roots.add(plans.get(order[nextPosition++]).root.open(window, true));
            for (Union union : roots.getLast()) {
                mergedBytes += union.computeMaxMergedBytes();
            }
        } while (nextPosition < order.length
                && roots.size() < MAX_PLANS
                && workspace.cost < maxCost
                && mergedBytes < MAX_MERGED_BYTES
                && plans.get(order[nextPosition]).preparation.isEmpty());
        workspace.prefetcher.loadExtents();
        List<Step> steps = new ArrayList<>(firstPlan.preparation);
        steps.add(_ -> new WindowCounts(window, roots, firstPosition));
        return new Pass(window, steps);
    }

    /** Gives each plan its turn at one tile, and then moves to the next tile. */
    private final class WindowCounts implements Step.Operation {
        /** Returning after each turn would cost more than a sparse turn does. */
        private static final long UNIT_COST = Costs.SLICE / 20;

        private final Window window;
        private final List<Union[]> roots;
        private final int firstPosition;
        private final int spanTiles;
        private final Scan[] scans;
        private int tile;
        private int turn;
        private int scanCount;
        private int prefetchedTurnCount;

        WindowCounts(Window window, List<Union[]> roots, int firstPosition) {
            this.window = window;
            this.roots = roots;
            this.firstPosition = firstPosition;
            spanTiles = roots.size() <= MAX_PLANS_WITH_FULL_SPANS ? Bitsets.MAX_SPAN_TILES : Bitsets.MAX_SPAN_TILES / 2;
            scans = new Scan[roots.size()];
            tile = window.fromTile;
        }

        @Override
        public boolean advance() {
            for (long maxCost = workspace.cost + UNIT_COST; tile < window.toTile && workspace.cost < maxCost; ) {
                if (scanCount < scans.length) {
                    createScans();
                } else {
                    runTurn();
                }
            }
            return tile < window.toTile;
        }

        private void createScans() {
            int end = scanCount;
            do {
                Scan.prepareUnions(window, roots.get(end++));
            } while (end < scans.length && !workspace.prefetcher.isFull());
            for (; scanCount < end; scanCount++) {
                scans[scanCount] = Scan.create(window, roots.get(scanCount), spanTiles);
            }
        }

        private void runTurn() {
            if (turn == prefetchedTurnCount) {
                prefetchTurns();
            }
            if (scans[turn].getNextTile() == tile) {
                counts[order[firstPosition + turn]] += scans[turn].advance(0);
            }
            if (++turn == scans.length) {
                turn = 0;
                prefetchedTurnCount = 0;
                tile++;
            }
        }

        private void prefetchTurns() {
            do {
                Scan scan = scans[prefetchedTurnCount++];
                if (scan.getNextTile() == tile) {
                    scan.requestOperands();
                }
            } while (prefetchedTurnCount < scans.length && !workspace.prefetcher.isFull());
            workspace.prefetcher.loadExtents();
        }
    }
}
