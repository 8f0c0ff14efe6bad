package io.orthant.server.simulated;

import io.orthant.server.codec.RecordCodec;
import io.orthant.server.transport.Transport.Lane;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Carries encoded messages between machines. A connection keeps their order unless faults are set. */
public final class SimulatedNetwork {
    /** Decides the fate of each message as it is sent. */
    public interface Interceptor {
        long DROP = -1;

        /** Returns an extra delay, which lets later messages overtake this one, or {@link #DROP}. */
        long getExtraDelayNanos(String senderNodeId, String receiverNodeId, Record message);
    }

    /** Replaces each message as it is sent, so that a scenario can drop one part of it. */
    public interface Rewriter {
        Record rewriteMessage(String senderNodeId, String receiverNodeId, Record message);
    }

    /** Chooses among the machines that share a node ID and an address, such as a clone and its original. */
    public interface Router {
        /** Returns null if {@code sender} reaches no machine of the node, which acts like a cut link. */
        @Nullable
        SimulatedMachine findReceiver(SimulatedMachine sender, SimulatedMachine defaultReceiver);
    }

    /** Observes each message that is put on the network. */
    public interface Observer {
        void observeMessage(String senderNodeId, String receiverNodeId, Lane lane, Record message, int byteCount);
    }

    /** Replaces the {@link CostModel}'s CPU time for a message. It is called for the sender, and again for the receiver. */
    public interface MessageCosts {
        long chargeMessage(
                String nodeId, String peerNodeId, Lane lane, Record message, int byteCount, boolean isSender);
    }

    /** Probabilities per message. A duplicate or reordered message is late by up to {@code maxExtraDelayNanos}. */
    public record Faults(double lossRate, double duplicationRate, double reorderRate, long maxExtraDelayNanos) {
        public static final Faults NONE = new Faults(0, 0, 0, 1);
    }

    /** The traffic from one machine to another. */
    private static final class Link {
        final long[] transmissionEndTimeByLane = new long[Lane.values().length];
        final long[] lastArrivalTimeByLane = new long[Lane.values().length];
        long bytesPerSecond = UNLIMITED_BANDWIDTH;

        /** The messages that were sent during the limit and have not arrived, in order. */
        final Set<Delivery> queuedDeliveries = new LinkedHashSet<>();

        /** A message is lost if this has changed since it was sent. */
        int dropCount;

        boolean isCut;
        boolean isUsed;
    }

    public static final long UNLIMITED_BANDWIDTH = Long.MAX_VALUE;

    /** A message that would wait longer for a slow link is lost, as when the queue of the real transport is full. */
    private static final long MAX_BACKLOG_NANOS = 10_000_000_000L;

    private static final long MIN_LATENCY_NANOS = 50_000;

    /** The time after which the real transport gives up on a silent connection. */
    private static final long CUT_DETECTION_NANOS = 2_000_000_000L;

    private final Simulation simulation;
    private final RecordCodec codec;
    private final SplittableRandom random;
    private final Map<String, SimulatedMachine> machinesByNodeId = new HashMap<>();
    private final Map<String, SimulatedMachine> machinesByAddress = new HashMap<>();
    private final Map<String, Map<String, Link>> linksBySender = new HashMap<>();
    private Faults faults = Faults.NONE;
    private long maxLatencyNanos = 500_000;
    private long maxBytesPerSecond = UNLIMITED_BANDWIDTH;
    private boolean requiresJoin;
    private @Nullable Interceptor interceptor;
    private @Nullable Observer observer;
    private @Nullable MessageCosts messageCosts;
    private @Nullable Rewriter rewriter;
    private @Nullable Router router;

    SimulatedNetwork(Simulation simulation, RecordCodec codec) {
        this.simulation = simulation;
        this.codec = codec;
        random = simulation.getRandom().split();
    }

    /**
     * Makes later processes start like real ones, without addresses and with cluster ID 0. By default they know every
     * address and share a cluster ID, which suits tests without placement.
     */
    public void requireJoin() {
        requiresJoin = true;
    }

    public void setFaults(Faults faults) {
        this.faults = faults;
    }

    public void setMaxLatencyNanos(long maxLatencyNanos) {
        this.maxLatencyNanos = maxLatencyNanos;
    }

    public void setInterceptor(@Nullable Interceptor interceptor) {
        this.interceptor = interceptor;
    }

    public void setMessageCosts(MessageCosts messageCosts) {
        this.messageCosts = messageCosts;
    }

    public void setRewriter(@Nullable Rewriter rewriter) {
        this.rewriter = rewriter;
    }

    public void setRouter(@Nullable Router router) {
        this.router = router;
    }

    /** Makes {@code machine} the receiver of the messages to its node ID and address, unless a {@link Router} chooses another. */
    public void setDefaultMachine(SimulatedMachine machine) {
        machinesByNodeId.put(machine.getNodeId(), machine);
        machinesByAddress.put(machine.getAddress(), machine);
    }

    public void setObserver(@Nullable Observer observer) {
        this.observer = observer;
    }

    /** Limits each lane from {@code senderNodeId} to {@code receiverNodeId}. Queued messages keep their arrival times, unless the limit is lifted. */
    public void setBandwidth(String senderNodeId, String receiverNodeId, long bytesPerSecond) {
        Link link = getLink(senderNodeId, receiverNodeId);
        link.bytesPerSecond = bytesPerSecond;
        if (bytesPerSecond == UNLIMITED_BANDWIDTH && !link.queuedDeliveries.isEmpty()) {
            long arrivalTime = simulation.getNanoTime() + drawLatency();
            link.queuedDeliveries.forEach(delivery -> simulation.scheduleAt(arrivalTime, null, delivery));
            link.queuedDeliveries.clear();
            Arrays.fill(link.transmissionEndTimeByLane, 0);
            Arrays.fill(link.lastArrivalTimeByLane, arrivalTime);
        }
    }

    /** Limits each lane of every link. */
    public void setMaxBandwidth(long bytesPerSecond) {
        maxBytesPerSecond = bytesPerSecond;
    }

    /** Silently drops what {@code senderNodeId} sends to {@code receiverNodeId}; the other direction is unchanged. */
    public void cutLink(String senderNodeId, String receiverNodeId) {
        getLink(senderNodeId, receiverNodeId).isCut = true;
    }

    /** Drops what {@code senderNodeId} has sent to {@code receiverNodeId} and has not arrived. */
    public void dropMessagesInFlight(String senderNodeId, String receiverNodeId) {
        getLink(senderNodeId, receiverNodeId).dropCount++;
    }

    /** Cuts both directions between {@code nodeId} and every other machine. */
    public void isolateNode(String nodeId) {
        for (String otherNodeId : machinesByNodeId.keySet()) {
            cutLink(nodeId, otherNodeId);
            cutLink(otherNodeId, nodeId);
        }
    }

    public void healLinks() {
        linksBySender.values().forEach(links -> links.values().forEach(link -> link.isCut = false));
    }

    boolean requiresJoin() {
        return requiresJoin;
    }

    @Nullable
    SimulatedMachine findMachine(String nodeId) {
        return machinesByNodeId.get(nodeId);
    }

    @Nullable
    SimulatedMachine findMachineAt(String address) {
        return machinesByAddress.get(address);
    }

    void closeConnections(SimulatedMachine machine) {
        linksBySender.getOrDefault(machine.getNodeId(), Map.of()).forEach((peerNodeId, link) -> {
            SimulatedMachine peerMachine = findReceiver(machine, machinesByNodeId.get(peerNodeId));
            SimulatedProcess peer = peerMachine == null ? null : peerMachine.findProcess();
            if (link.isUsed && !link.isCut && peer != null) {
                reportDisconnect(peer, machine, drawLatency());
            }
            link.isUsed = false;
        });
    }

    void sendMessage(SimulatedProcess sender, SimulatedMachine receiver, Lane lane, Record original) {
        String senderNodeId = sender.getEnvironment().nodeId();
        Record message =
                rewriter == null ? original : rewriter.rewriteMessage(senderNodeId, receiver.getNodeId(), original);
        byte[] bytes = codec.encode(message);
        chargeMessage(sender, receiver.getNodeId(), lane, message, bytes.length, true);
        if (observer != null) {
            observer.observeMessage(senderNodeId, receiver.getNodeId(), lane, message, bytes.length);
        }
        Link link = getLink(senderNodeId, receiver.getNodeId());
        long extraDelay =
                interceptor == null ? 0 : interceptor.getExtraDelayNanos(senderNodeId, receiver.getNodeId(), message);
        long sendTime = sender.getCpu().getTaskTime();
        long backlogNanos = Math.max(0, link.transmissionEndTimeByLane[lane.ordinal()] - sendTime);
        long transmissionNanos = bytes.length * 1_000_000_000L / Math.min(link.bytesPerSecond, maxBytesPerSecond);
        SimulatedMachine routedReceiver = findReceiver(sender.getMachine(), receiver);
        boolean isCut = link.isCut || routedReceiver == null;
        boolean isLost = isCut
                || backlogNanos + transmissionNanos > MAX_BACKLOG_NANOS
                || extraDelay == Interceptor.DROP
                || random.nextDouble() < faults.lossRate();
        simulation.trace(() ->
                sender.getMachine() + (isLost ? " -x " : " -> ") + (isCut ? receiver : routedReceiver) + " " + message);
        if (isCut && link.isUsed) {
            link.isUsed = false;
            reportDisconnect(sender, receiver, CUT_DETECTION_NANOS);
        }
        if (isLost) {
            return;
        }
        link.isUsed = true;
        long transmissionEndTime = sendTime + backlogNanos + transmissionNanos;
        if (transmissionNanos > 0) {
            link.transmissionEndTimeByLane[lane.ordinal()] = transmissionEndTime;
        }
        long arrivalTime = Math.max(link.lastArrivalTimeByLane[lane.ordinal()], transmissionEndTime + drawLatency());
        link.lastArrivalTimeByLane[lane.ordinal()] = arrivalTime;
        if (random.nextDouble() < faults.reorderRate()) {
            extraDelay += drawExtraDelay();
        }
        Delivery delivery = new Delivery(sender, routedReceiver, link, lane, bytes);
        if (link.bytesPerSecond == UNLIMITED_BANDWIDTH) {
            simulation.scheduleAt(arrivalTime + extraDelay, null, delivery);
        } else {
            link.queuedDeliveries.add(delivery);
            simulation.scheduleAt(arrivalTime + extraDelay, null, () -> {
                if (link.queuedDeliveries.remove(delivery)) {
                    delivery.run();
                }
            });
        }
        if (random.nextDouble() < faults.duplicationRate()) {
            simulation.scheduleAt(arrivalTime + drawExtraDelay(), null, delivery);
        }
    }

    /** A message in flight. As with TCP, all of its copies reach the same process of the receiver. */
    private final class Delivery implements Runnable {
        private final SimulatedProcess sender;
        private final long clusterId;
        private final @Nullable Record greeting;
        private final SimulatedMachine receiver;
        private final Link link;
        private final int linkDropCount;
        private final Lane lane;
        private final byte[] bytes;
        private @Nullable SimulatedProcess process;

        Delivery(SimulatedProcess sender, SimulatedMachine receiver, Link link, Lane lane, byte[] bytes) {
            this.sender = sender;
            this.clusterId = sender.getTransport().getClusterId();
            this.greeting = sender.getTransport().getGreeting();
            this.receiver = receiver;
            this.link = link;
            this.linkDropCount = link.dropCount;
            this.lane = lane;
            this.bytes = bytes;
        }

        @Override
        public void run() {
            if (link.dropCount != linkDropCount) {
                return;
            }
            if (process == null) {
                process = receiver.findProcess();
            }
            if (process == null) {
                reportDisconnect(sender, receiver, drawLatency());
                return;
            }
            SimulatedProcess recipient = process;
            SimulatedTransport transport = recipient.getTransport();
            String senderNodeId = sender.getEnvironment().nodeId();
            simulation.runNow(process, () -> {
                Record message = codec.decode(ByteBuffer.wrap(bytes));
                chargeMessage(recipient, senderNodeId, lane, message, bytes.length, false);
                transport.notifyIfSuperseded(sender, clusterId);
                transport.receiveGreeting(senderNodeId, clusterId, greeting);
                transport.receiveMessage(senderNodeId, clusterId, message);
            });
        }
    }

    private @Nullable SimulatedMachine findReceiver(SimulatedMachine sender, SimulatedMachine defaultReceiver) {
        return router == null ? defaultReceiver : router.findReceiver(sender, defaultReceiver);
    }

    private void reportDisconnect(SimulatedProcess process, SimulatedMachine peer, long delayNanos) {
        simulation.scheduleAt(
                simulation.getNanoTime() + delayNanos,
                process,
                () -> process.getTransport().handleDisconnect(peer.getNodeId()));
    }

    private Link getLink(String senderNodeId, String receiverNodeId) {
        return linksBySender
                .computeIfAbsent(senderNodeId, _ -> new HashMap<>())
                .computeIfAbsent(receiverNodeId, _ -> new Link());
    }

    private void chargeMessage(
            SimulatedProcess process, String peerNodeId, Lane lane, Record message, int byteCount, boolean isSender) {
        String nodeId = process.getEnvironment().nodeId();
        process.getCpu()
                .chargeTime(model -> messageCosts == null
                        ? model.messageNanos() + byteCount * model.byteNanos()
                        : messageCosts.chargeMessage(nodeId, peerNodeId, lane, message, byteCount, isSender));
    }

    private long drawLatency() {
        CostModel model = simulation.findCostModel();
        return model != null ? model.drawDelayNanos(random) : MIN_LATENCY_NANOS + random.nextLong(maxLatencyNanos);
    }

    /** Short delays are the most likely, since they reorder messages without causing timeouts. */
    private long drawExtraDelay() {
        return random.nextLong(1 + (faults.maxExtraDelayNanos() >> random.nextInt(10)));
    }
}
