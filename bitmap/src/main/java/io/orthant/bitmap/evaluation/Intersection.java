package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.kernel.FusedPass;
import io.orthant.bitmap.storage.TagKey;
import java.util.ArrayList;
import java.util.List;

/** The users in every clause, except that the last of several clauses may be excluded. Immutable. */
final class Intersection {
    /** Leaves room in one fused pass for the two masks of a result. */
    static final int MAX_CLAUSES = FusedPass.MAX_OPERANDS - 2;

    private static final Clause INTERVAL_MASK = Clause.ofRegisters(Window.MASK_REGISTER);

    private final List<Clause> clauses;
    private final TagKey[] keys;
    private final boolean hasKnownUsers;

    Intersection(List<Clause> clauses) {
        this.clauses = List.copyOf(clauses);
        List<TagKey> allKeys = new ArrayList<>();
        clauses.forEach(clause -> allKeys.addAll(clause.tags()));
        keys = allKeys.toArray(new TagKey[0]);
        hasKnownUsers = clauses.contains(Clause.KNOWN_USERS);
    }

    /** Loads the directory entries that {@link #open} reads, with overlapping cache misses. */
    void prefetchEntries(Window window) {
        window.workspace.prefetchSink += window.version.prefetchEntries(keys);
    }

    /** @param isMasked whether to remove deleted users and rows outside the interval, which a final result needs */
    Union[] open(Window window, boolean isMasked) {
        boolean masksInterval = isMasked && window.hasMask();
        boolean masksHiddenRows = isMasked && !hasKnownUsers && window.version.hasHiddenRows();
        Union[] unions = new Union[clauses.size() + (masksInterval ? 1 : 0) + (masksHiddenRows ? 1 : 0)];
        int count = 0;
        if (masksInterval) {
            unions[count++] = new Union(INTERVAL_MASK, window);
        }
        if (masksHiddenRows) {
            unions[count++] = new Union(Clause.KNOWN_USERS, window);
        }
        for (int index = 0; index < clauses.size(); index++) {
            unions[count++] = new Union(clauses.get(index), window);
        }
        return unions;
    }

    /** Opens the unions for the current window only; see {@link Scan#prepareUnions}. */
    Union[] openPrepared(Window window, boolean isMasked) {
        prefetchEntries(window);
        Union[] unions = open(window, isMasked);
        window.workspace.prefetcher.loadExtents();
        Scan.prepareUnions(window, unions);
        return unions;
    }

    /** Returns a step that overwrites {@code register}, which may be an operand, with the result. */
    Step createStep(int register, boolean isMasked) {
        return window -> {
            Scan scan = Scan.create(window, openPrepared(window, isMasked), Bitsets.MAX_SPAN_TILES);
            return () -> {
                scan.requestOperands();
                window.workspace.prefetcher.loadExtents();
                scan.advance(window.locateTile(register, scan.getNextTile()));
                return scan.getNextTile() < window.toTile;
            };
        };
    }
}
