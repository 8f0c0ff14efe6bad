package io.orthant.server.coordinator.write.dispatch;

import io.orthant.bitmap.IdInterval;
import io.orthant.server.coordinator.write.protocol.WriteMessages.Completion;
import io.orthant.server.coordinator.write.protocol.WriteMessages.Grant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/** What an admitted request knows of the load, and how it reports its progress. Only the event loop may call it. */
public interface Permit {
    Grant getGrant();

    /** Says that the request is late and waits for {@code intervals}, which are ascending. It replaces an earlier report. */
    void reportLateIntervals(List<IdInterval> intervals);

    void release(Completion completion);

    /** Replaces each run of adjacent or overlapping intervals by one, in ascending order. */
    static List<IdInterval> joinIntervals(List<IdInterval> intervals) {
        List<IdInterval> joined = new ArrayList<>();
        for (IdInterval interval : intervals.stream()
                .sorted(Comparator.comparingLong(IdInterval::firstId))
                .toList()) {
            if (joined.isEmpty() || joined.getLast().lastId() < interval.firstId() - 1) {
                joined.add(interval);
            } else if (joined.getLast().lastId() < interval.lastId()) {
                joined.add(new IdInterval(joined.removeLast().firstId(), interval.lastId()));
            }
        }
        return joined;
    }

    /** Returns the permit of a request that needs no admission, or that another node has admitted. */
    static Permit createUntracked(long expectedNanos, Consumer<Completion> releaseListener) {
        Grant grant = new Grant(Long.MAX_VALUE, expectedNanos);
        return new Permit() {
            @Override
            public Grant getGrant() {
                return grant;
            }

            @Override
            public void reportLateIntervals(List<IdInterval> intervals) {}

            @Override
            public void release(Completion completion) {
                releaseListener.accept(completion);
            }
        };
    }
}
