package io.orthant.testkit.simulator;

import io.orthant.server.simulated.SimulatedNetwork;
import io.orthant.server.transport.Transport.Lane;
import java.io.PrintStream;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;

/** Counts the messages, bytes and connections of each node during one phase. */
final class TrafficMeter implements SimulatedNetwork.Observer {
    private record Connection(String peerNodeId, Lane lane) {}

    private static final class Traffic {
        final Set<Connection> connections = new HashSet<>();
        long messageCount;
        long byteCount;

        void addMessage(int messageBytes) {
            messageCount++;
            byteCount += messageBytes;
        }
    }

    private static final int LISTED_TYPE_COUNT = 5;

    private final Map<String, Traffic> trafficByNodeId = new HashMap<>();
    private final Map<Class<?>, Traffic> trafficByType = new HashMap<>();

    @Override
    public void observeMessage(String senderNodeId, String receiverNodeId, Lane lane, Record message, int byteCount) {
        trafficByType.computeIfAbsent(message.getClass(), _ -> new Traffic()).addMessage(byteCount);
        addToNode(senderNodeId, new Connection(receiverNodeId, lane), byteCount);
        addToNode(receiverNodeId, new Connection(senderNodeId, lane), byteCount);
    }

    /** Prints rates of sent plus received traffic per node, and the cluster's rates for the largest message types. */
    void printReport(PrintStream output, double seconds) {
        printDistribution(output, "messages/s", traffic -> Math.round(traffic.messageCount / seconds));
        printDistribution(output, "bytes/s", traffic -> Math.round(traffic.byteCount / seconds));
        printDistribution(output, "connections", traffic -> traffic.connections.size());
        trafficByType.entrySet().stream()
                .sorted(Comparator.comparingLong(entry -> -entry.getValue().byteCount))
                .limit(LISTED_TYPE_COUNT)
                .forEach(entry -> output.printf(
                        Locale.ROOT,
                        "    %-22s %,12.0f messages/s %,14.0f bytes/s%n",
                        entry.getKey().getSimpleName(),
                        entry.getValue().messageCount / seconds,
                        entry.getValue().byteCount / seconds));
    }

    private void addToNode(String nodeId, Connection connection, int byteCount) {
        Traffic traffic = trafficByNodeId.computeIfAbsent(nodeId, _ -> new Traffic());
        traffic.addMessage(byteCount);
        traffic.connections.add(connection);
    }

    private void printDistribution(PrintStream output, String unit, ToLongFunction<Traffic> measure) {
        List<Map.Entry<String, Traffic>> sorted = trafficByNodeId.entrySet().stream()
                .sorted(Comparator.comparingLong(entry -> measure.applyAsLong(entry.getValue())))
                .toList();
        output.printf(
                Locale.ROOT,
                "  %-12s median %,12d  maximum %,12d (%s)%n",
                unit,
                measure.applyAsLong(sorted.get(sorted.size() / 2).getValue()),
                measure.applyAsLong(sorted.getLast().getValue()),
                sorted.getLast().getKey());
    }
}
