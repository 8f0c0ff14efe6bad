package io.orthant.testkit.simulator;

import io.orthant.server.coordinator.read.protocol.Message;
import io.orthant.server.coordinator.read.protocol.Request;
import io.orthant.server.coordinator.write.protocol.WriteMessages.WriteFrame;
import io.orthant.server.simulated.CostModel;
import io.orthant.server.simulated.SimulatedNetwork;
import io.orthant.server.simulated.Simulation;
import io.orthant.server.transport.Transport.Lane;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Charges messages for their bytes, cold code and new connections, and attributes that CPU time to message types and senders. */
final class MessageCostMeter implements SimulatedNetwork.MessageCosts {
    /**
     * See journal/reproducing-the-collapse.md for the sources of the values.
     *
     * @param byteNanos stands for all work that grows with the pairs, entries or reports in a message
     * @param connectionNanos for each end of a new connection
     * @param coldSlowdown the multiple of the usual cost for a node's first message of a type
     */
    record Costs(long byteNanos, long connectionNanos, double coldSlowdown) {
        static final Costs DEFAULT = new Costs(100, 1_000_000, 10);
    }

    /** As in the real transport. */
    private static final long IDLE_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(2);

    /** The extra cost of cold code halves with this many messages of its type on a node. */
    private static final double WARM_UP_HALF_LIFE = 1_000;

    private static final int LISTED_TYPE_COUNT = 10;

    private record Connection(String peerNodeId, Lane lane) {}

    private static final class NodeState {
        final Map<Connection, Long> lastUseNanosByConnection = new HashMap<>();
        final Map<String, Integer> messageCountByType = new HashMap<>();
    }

    private static final class Usage {
        final Map<String, Long> messageCountBySender = new TreeMap<>();
        long messageCount;
        long byteCount;
        long connectionCount;
        long cpuNanos;
    }

    private final Simulation simulation;
    private final Costs costs;
    private final Map<String, NodeState> statesByNodeId = new HashMap<>();
    private final Map<String, Usage> usageByType = new TreeMap<>();
    private long messageCount;

    MessageCostMeter(Simulation simulation, Costs costs) {
        this.simulation = simulation;
        this.costs = costs;
    }

    @Override
    public long chargeMessage(
            String nodeId, String peerNodeId, Lane lane, Record message, int byteCount, boolean isSender) {
        NodeState node = statesByNodeId.computeIfAbsent(nodeId, _ -> new NodeState());
        String type = describeType(message);
        Long lastUseNanos =
                node.lastUseNanosByConnection.put(new Connection(peerNodeId, lane), simulation.getNanoTime());
        boolean isNewConnection = lastUseNanos == null || !isOpen(lastUseNanos);
        double coldShare =
                StrictMath.pow(0.5, node.messageCountByType.merge(type, 1, Integer::sum) / WARM_UP_HALF_LIFE);
        long warmNanos = CostModel.SMALL_VM.messageNanos() + byteCount * costs.byteNanos;
        long nanos = (long) (warmNanos * (1 + (costs.coldSlowdown - 1) * coldShare))
                + (isNewConnection ? costs.connectionNanos : 0);

        Usage usage = usageByType.computeIfAbsent(type, _ -> new Usage());
        usage.cpuNanos += nanos;
        if (isSender) {
            messageCount++;
            usage.messageCount++;
            usage.byteCount += byteCount;
            usage.connectionCount += isNewConnection ? 1 : 0;
            usage.messageCountBySender.merge(nodeId, 1L, Long::sum);
        }
        return nanos;
    }

    long getMessageCount() {
        return messageCount;
    }

    /** A pair of nodes has one connection per lane. */
    long getMedianConnectionCount() {
        long[] counts = statesByNodeId.values().stream()
                .mapToLong(node -> node.lastUseNanosByConnection.values().stream()
                        .filter(this::isOpen)
                        .count())
                .sorted()
                .toArray();
        return counts[counts.length / 2];
    }

    /** Describes the most expensive message types of the {@code seconds} since the last call. */
    String drainUsage(double seconds) {
        double totalNanos =
                usageByType.values().stream().mapToLong(usage -> usage.cpuNanos).sum();
        String table = usageByType.entrySet().stream()
                .filter(entry -> entry.getValue().messageCount > 0)
                .sorted(Comparator.comparingLong(entry -> -entry.getValue().cpuNanos))
                .limit(LISTED_TYPE_COUNT)
                .map(entry -> describeUsage(entry.getKey(), entry.getValue(), totalNanos, seconds))
                .collect(Collectors.joining());
        usageByType.clear();
        return table;
    }

    private static String describeUsage(String type, Usage usage, double totalNanos, double seconds) {
        Map.Entry<String, Long> topSender =
                Collections.max(usage.messageCountBySender.entrySet(), Map.Entry.comparingByValue());
        return String.format(
                Locale.ROOT,
                "    %-26s %3.0f%% of message CPU %8.0f/s %7.0f KB/s %7d new connections %4d senders, %s sent %.0f%%%n",
                type,
                100 * usage.cpuNanos / totalNanos,
                usage.messageCount / seconds,
                usage.byteCount / seconds / 1000,
                usage.connectionCount,
                usage.messageCountBySender.size(),
                topSender.getKey(),
                100.0 * topSender.getValue() / usage.messageCount);
    }

    private boolean isOpen(long lastUseNanos) {
        return simulation.getNanoTime() - lastUseNanos < IDLE_TIMEOUT_NANOS;
    }

    private static String describeType(Record message) {
        return switch (message) {
            case Message.Call call
            when call.request() instanceof Request.Delegate delegate -> "Delegate " + delegate.role();
            case Message.Call call -> "Call " + call.request().getClass().getSimpleName();
            case WriteFrame frame when frame.proposals().isEmpty() -> "WriteFrame as inquiry";
            case WriteFrame frame ->
                frame.proposals().getFirst().relay() == null ? "WriteFrame to leader" : "WriteFrame to relay";
            default -> message.getClass().getSimpleName();
        };
    }
}
