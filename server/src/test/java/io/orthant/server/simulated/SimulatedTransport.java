package io.orthant.server.simulated;

import io.orthant.server.transport.MessageDispatcher;
import io.orthant.server.transport.Transport;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The end of the simulated network that one process uses. */
public final class SimulatedTransport implements Transport {
    /** How long sends fail after a disconnect, like the real transport's first reconnection delay. */
    private static final long RECONNECT_DELAY_NANOS = 20_000_000;

    private final SimulatedNetwork network;
    private final SimulatedMachine machine;
    private final SimulatedProcess process;
    private final MessageDispatcher dispatcher = new MessageDispatcher();
    private final Set<String> addressedNodeIds = new HashSet<>();
    private final Map<String, Long> reconnectTimeByNodeId = new HashMap<>();
    private final Map<String, Record> receivedGreetingsByNodeId = new HashMap<>();
    private @Nullable Record greeting;
    private @Nullable Succession succession;
    private long clusterId;
    private boolean isSuspended;

    SimulatedTransport(SimulatedNetwork network, SimulatedMachine machine, SimulatedProcess process) {
        this.network = network;
        this.machine = machine;
        this.process = process;
        clusterId = network.requiresJoin() ? 0 : 1;
    }

    /** The deadline has no effect, since a simulated link queues messages as a kernel's buffer does. */
    @Override
    public boolean send(String nodeId, Lane lane, Record message, long deadlineNanos) {
        if (nodeId.equals(machine.getNodeId())) {
            process.getEnvironment().loop().execute(() -> dispatcher.dispatchMessage(nodeId, message));
            return true;
        }
        SimulatedMachine receiver = network.findMachine(nodeId);
        Long reconnectTime = reconnectTimeByNodeId.get(nodeId);
        if (receiver == null
                || !process.isAlive()
                || isSuspended
                || (network.requiresJoin() && !addressedNodeIds.contains(nodeId))
                || (reconnectTime != null && process.getEnvironment().loop().getNanoTime() < reconnectTime)) {
            return false;
        }
        network.sendMessage(process, receiver, lane, message);
        return true;
    }

    /** A simulated link queues messages in the network, as a kernel's buffer does. */
    @Override
    public boolean isCongested(String nodeId, Lane lane) {
        return false;
    }

    @Override
    public <M extends Record> void register(Class<M> messageType, Handler<M> handler) {
        dispatcher.register(messageType, handler);
    }

    @Override
    public void addDisconnectListener(Consumer<String> listener) {
        dispatcher.addDisconnectListener(listener);
    }

    @Override
    public void setAddress(String nodeId, String address) {
        addressedNodeIds.add(nodeId);
    }

    @Override
    public void sendToAddress(String address, Record message) {
        SimulatedMachine receiver = network.findMachineAt(address);
        if (receiver != null && receiver != machine && process.isAlive()) {
            network.sendMessage(process, receiver, Lane.INTERACTIVE, message);
        }
    }

    /** A simulated node has one address and one process, so no probe finds a second one. */
    @Override
    public void probeNode(String nodeId, String address, Consumer<@Nullable String> callback) {
        if (machine.getProbeNanos() == 0) {
            callback.accept(null);
        } else {
            process.getEnvironment().loop().schedule(machine.getProbeNanos(), () -> callback.accept(null));
        }
    }

    /** Only {@link #send} refuses messages meanwhile. */
    @Override
    public void setSuspended(boolean isSuspended) {
        this.isSuspended = isSuspended;
    }

    @Override
    public void setDuplicateListener(DuplicateListener listener) {}

    @Override
    public void setClusterId(long clusterId) {
        this.clusterId = clusterId;
    }

    @Override
    public void setSuccession(Succession succession) {
        this.succession = succession;
    }

    @Override
    public void setMessageFilter(@Nullable Predicate<Record> filter) {
        dispatcher.setFilter(filter);
    }

    @Override
    public <M extends Record & JoinMessage> void setGreeting(M message) {
        greeting = message;
    }

    @Nullable
    Record getGreeting() {
        return greeting;
    }

    void receiveGreeting(String senderNodeId, long senderClusterId, @Nullable Record message) {
        if (message != null && !message.equals(receivedGreetingsByNodeId.put(senderNodeId, message))) {
            receiveMessage(senderNodeId, senderClusterId, message);
        }
    }

    long getClusterId() {
        return clusterId;
    }

    void receiveMessage(String senderNodeId, long senderClusterId, Record message) {
        if (MessageDispatcher.isAdmissible(message, clusterId, senderClusterId)) {
            addressedNodeIds.add(senderNodeId);
            reconnectTimeByNodeId.remove(senderNodeId);
            dispatcher.dispatchMessage(senderNodeId, message);
        }
    }

    /** The real transport does this in its handshake. */
    void notifyIfSuperseded(SimulatedProcess sender, long senderClusterId) {
        Succession senderSuccession = sender.getTransport().succession;
        if (succession != null && senderSuccession != null && succession.isPreviousCluster(senderClusterId)) {
            sender.getEnvironment().loop().execute(() -> senderSuccession.onSuperseded(machine.getNodeId(), clusterId));
        }
    }

    void handleDisconnect(String nodeId) {
        reconnectTimeByNodeId.put(nodeId, process.getEnvironment().loop().getNanoTime() + RECONNECT_DELAY_NANOS);
        dispatcher.reportDisconnect(nodeId);
    }
}
