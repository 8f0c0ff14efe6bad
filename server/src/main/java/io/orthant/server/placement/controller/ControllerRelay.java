package io.orthant.server.placement.controller;

import io.orthant.server.placement.cluster.PlacementMessages.RelayableMessage;
import io.orthant.server.placement.cluster.PlacementMessages.RelayedMessage;
import io.orthant.server.runtime.EventLoop;
import io.orthant.server.transport.Transport;
import io.orthant.server.transport.Transport.Lane;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Sends the controller's messages, also through the peer that has recently relayed a message of their receiver. */
final class ControllerRelay {
    /** Above the report period of the largest cluster. */
    private static final long RELAY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    private record Relay(String nodeId, long receivedNanos) {}

    private final String controllerNodeId;
    private final EventLoop loop;
    private final Transport transport;
    private final Map<String, Relay> relaysByNodeId = new HashMap<>();

    ControllerRelay(String controllerNodeId, EventLoop loop, Transport transport) {
        this.controllerNodeId = controllerNodeId;
        this.loop = loop;
        this.transport = transport;
    }

    void recordRelay(String originNodeId, String relayNodeId) {
        relaysByNodeId.put(originNodeId, new Relay(relayNodeId, loop.getNanoTime()));
    }

    /** The receiver may get {@code message} twice. */
    <M extends Record & RelayableMessage> void sendMessage(String nodeId, M message) {
        transport.send(nodeId, Lane.INTERACTIVE, message);
        Relay relay = relaysByNodeId.get(nodeId);
        if (relay != null && loop.getNanoTime() - relay.receivedNanos() < RELAY_TIMEOUT_NANOS) {
            transport.send(relay.nodeId(), Lane.INTERACTIVE, new RelayedMessage(controllerNodeId, nodeId, message));
        }
    }
}
