package io.orthant.server.coordinator.read.repeats;

import io.micrometer.core.instrument.Counter;
import io.orthant.raft.Member;
import io.orthant.server.coordinator.read.protocol.Message;
import io.orthant.server.coordinator.read.repeats.CountHistory.StoredCount;
import io.orthant.server.replica.range.AppliedPosition;
import io.orthant.server.replica.range.LocalReplica;
import io.orthant.server.replica.range.LocalReplicas;
import io.orthant.server.replica.range.RangeDescriptor;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.EventLoop;
import io.orthant.server.transport.Transport;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Passes the counts of repeated expressions to the other replicas of their ranges. The tags at a log index are the same on all
 * replicas, so a receiver that has published a version at exactly that index stores the counts as its own. Otherwise it keeps its
 * earlier ones. Nothing is acknowledged or sent again.
 */
final class CountExchange {
    /** Counts wait one or two periods, so that the receivers have applied their index, and messages are few. */
    private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

    private record QueuedCounts(RangeDescriptor descriptor, Message.RangeCounts counts) {}

    private final String nodeId;
    private final EventLoop loop;
    private final Transport transport;
    private final LocalReplicas replicas;
    private final CountHistories histories;
    private final Counter storedCounter;
    private final Counter discardedCounter;

    // The lock of this object guards these two.
    private List<QueuedCounts> queued = new ArrayList<>();
    private boolean isSending;

    CountExchange(Environment environment, Transport transport, LocalReplicas replicas, CountHistories histories) {
        this.transport = transport;
        this.replicas = replicas;
        this.histories = histories;
        nodeId = environment.nodeId();
        loop = environment.loop();
        storedCounter = environment.metrics().counter("orthant.read.received.counts", "outcome", "stored");
        discardedCounter = environment.metrics().counter("orthant.read.received.counts", "outcome", "discarded");
    }

    void start() {
        transport.register(
                Message.ShareCounts.class, (_, message) -> message.ranges().forEach(this::storeCounts));
    }

    /** Any thread may call it. */
    synchronized void queueCounts(RangeDescriptor descriptor, long appliedIndex, long[] words) {
        queued.add(new QueuedCounts(
                descriptor,
                new Message.RangeCounts(descriptor.getRangeId(), descriptor.getGeneration(), appliedIndex, words)));
        if (!isSending) {
            isSending = true;
            loop.execute(() -> sendCounts(List.of()));
        }
    }

    private void sendCounts(List<QueuedCounts> due) {
        Map<String, List<Message.RangeCounts>> rangesByNodeId = new LinkedHashMap<>();
        for (QueuedCounts entry : due) {
            for (Member member : entry.descriptor.configuration().members()) {
                if (!member.nodeId().equals(nodeId)) {
                    rangesByNodeId
                            .computeIfAbsent(member.nodeId(), _ -> new ArrayList<>())
                            .add(entry.counts);
                }
            }
        }
        rangesByNodeId.forEach((memberNodeId, ranges) -> {
            if (!transport.isCongested(memberNodeId, Transport.Lane.INTERACTIVE)) {
                transport.send(memberNodeId, Transport.Lane.INTERACTIVE, new Message.ShareCounts(ranges));
            }
        });
        List<QueuedCounts> next = takeQueued();
        if (!next.isEmpty()) {
            loop.schedule(PERIOD_NANOS, () -> sendCounts(next));
        }
    }

    private synchronized List<QueuedCounts> takeQueued() {
        List<QueuedCounts> taken = queued;
        queued = new ArrayList<>();
        isSending = !taken.isEmpty();
        return taken;
    }

    private void storeCounts(Message.RangeCounts counts) {
        long[] words = counts.words();
        LocalReplica replica = replicas.findReplica(counts.rangeId());
        AppliedPosition applied = replica == null || replica.getDescriptor().getGeneration() != counts.generation()
                ? null
                : replica.findPosition(counts.appliedIndex());
        (applied == null ? discardedCounter : storedCounter)
                .increment((double) words.length / Message.RangeCounts.WORDS_PER_COUNT);
        if (applied == null) {
            return;
        }
        int replicaIndex = histories.getReplicaIndex(counts.rangeId());
        long now = loop.getNanoTime();
        for (int offset = 0; offset < words.length; offset += Message.RangeCounts.WORDS_PER_COUNT) {
            histories
                    .getHistory(new CountKey(words[offset], words[offset + 1]), now)
                    .storeCount(
                            replicaIndex,
                            new StoredCount(applied.position(), applied.dictionaryEpoch(), words[offset + 2]));
        }
    }
}
