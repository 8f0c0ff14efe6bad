package io.orthant.server.http.endpoint;

import io.orthant.bitmap.Decimals;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.client.api.Overflow;
import io.orthant.server.http.exchange.Request;
import io.orthant.server.security.Principal;
import io.orthant.server.security.Role;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Converts the increments that ranges did not apply for a response. */
final class Overflows {
    /** A longer list stays in the order of its batches, since sorting would hold all its elements. */
    private static final int MAX_SORTED_COUNT = 10_000;

    private Overflows() {}

    /** Returns whether the caller may learn which pairs have overflowed. Increments near the limit would list the members of a tag. */
    static boolean disclosesPairs(Request request) {
        Principal principal = Objects.requireNonNull(request.getPrincipal());
        return principal.hasRole(Role.EXPORT) && principal.toReadScope().minAudienceSize() == 0;
    }

    /** Returns null if {@code batches} have no pair. Without {@code disclosesPairs}, each tag has one withheld element. */
    static @Nullable List<Overflow> listOverflows(List<UpdateBatch> batches, boolean disclosesPairs) {
        List<Overflow> overflows = new PairList<>(
                batches,
                (update, rank, userId) ->
                        new Overflow(update.getTag(), userId, Decimals.format(update.getValue(rank))));
        if (overflows.isEmpty()) {
            return null;
        }
        if (!disclosesPairs) {
            return collectTags(batches).stream().map(Overflow::ofWithheld).toList();
        }
        return overflows.size() > MAX_SORTED_COUNT
                ? overflows
                : overflows.stream()
                        .sorted(Comparator.comparing(Overflow::tag).thenComparing(Overflow::userId))
                        .toList();
    }

    private static Set<String> collectTags(List<UpdateBatch> batches) {
        Set<String> tags = new TreeSet<>();
        for (UpdateBatch batch : batches) {
            for (UpdateBatch.Cursor update = batch.openCursor(); update.next(); ) {
                tags.add(update.getTag());
            }
        }
        return tags;
    }
}
