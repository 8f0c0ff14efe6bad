package io.orthant.server.rpc;

import io.orthant.server.runtime.EventLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Limits the cells whose nodes this node contacts itself because their delegates are silent. An overload silences the delegates of
 * all cells, and would otherwise connect all pairs of nodes. Only the event loop may call it.
 *
 * @param <C> identifies a cell
 */
public final class BypassBudget<C> {
    private static final int MAX_CELL_COUNT = 2;

    /** A cell counts as bypassed for this long after the last request. */
    private static final long BYPASS_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final EventLoop loop;
    private final Map<C, Long> bypassNanosByCell = new HashMap<>();

    public BypassBudget(EventLoop loop) {
        this.loop = loop;
    }

    /** Returns whether this node may contact the nodes of {@code cell}. */
    public boolean tryBypassCell(C cell) {
        long now = loop.getNanoTime();
        bypassNanosByCell.values().removeIf(bypassNanos -> now - bypassNanos > BYPASS_NANOS);
        if (bypassNanosByCell.size() >= MAX_CELL_COUNT && !bypassNanosByCell.containsKey(cell)) {
            return false;
        }
        bypassNanosByCell.put(cell, now);
        return true;
    }
}
