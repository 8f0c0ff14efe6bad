package io.orthant.testkit.history;

import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntPredicate;

/** The concurrent saves, replaces and drops of one tag, and its reads. Any thread may add to it. */
public final class WholeTagHistory {
    private record Write(int value, long sentNanos, long acknowledgedNanos) {}

    private record Read(Event.Call call, String result, IntPredicate matchesValue) {}

    private final Queue<Write> writes =
            new ConcurrentLinkedQueue<>(List.of(new Write(0, Long.MIN_VALUE, Long.MIN_VALUE)));
    private final Queue<Read> reads = new ConcurrentLinkedQueue<>();

    /** {@code value} identifies the new members; 0 stands for none. A failed write may take effect at any later time. */
    public void addWrite(Event.Call call, int value, boolean isAcknowledged) {
        writes.add(new Write(value, call.sentNanos(), isAcknowledged ? call.repliedNanos() : Event.NEVER));
    }

    /** {@code matchesValue} tells whether a tag with that value in all ranges gives {@code result}. */
    public void addRead(Event.Call call, String result, IntPredicate matchesValue) {
        reads.add(new Read(call, result, matchesValue));
    }

    /** Returns the reads that match no write that could be the last one while they ran. */
    public List<String> findViolations() {
        return reads.stream()
                .filter(read -> !isExplained(read))
                .map(read -> "no current save, replace or drop gives " + read.result + "; " + read.call)
                .toList();
    }

    private boolean isExplained(Read read) {
        long latestSentNanos = writes.stream()
                .filter(write -> write.acknowledgedNanos < read.call.sentNanos())
                .mapToLong(Write::sentNanos)
                .max()
                .orElseThrow();
        return writes.stream()
                .anyMatch(write -> write.sentNanos < read.call.repliedNanos()
                        && write.acknowledgedNanos >= latestSentNanos
                        && read.matchesValue.test(write.value));
    }
}
