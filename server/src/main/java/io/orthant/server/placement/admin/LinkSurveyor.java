package io.orthant.server.placement.admin;

import io.orthant.server.placement.cluster.PlacementMessages.LinkReply;
import io.orthant.server.placement.cluster.PlacementMessages.LinkRequest;
import io.orthant.server.rpc.Backoff;
import io.orthant.server.rpc.RpcCaller;
import io.orthant.server.runtime.Environment;
import io.orthant.server.transport.Transport;
import io.orthant.server.transport.Transport.Lane;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Finds out whether other nodes can reach each other. Followers exchange no Raft messages until they need an election. */
public final class LinkSurveyor {
    /** Includes opening a connection. */
    private static final long PING_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

    private static final long SURVEY_TIMEOUT_NANOS = PING_TIMEOUT_NANOS + TimeUnit.SECONDS.toNanos(1);

    /** The result of a survey. */
    record Links(Map<String, LinkReply> repliesByNodeId) {
        /** A connection carries both directions, so one successful ping suffices. */
        boolean areConnected(String firstNodeId, String secondNodeId) {
            LinkReply firstReply = repliesByNodeId.get(firstNodeId);
            LinkReply secondReply = repliesByNodeId.get(secondNodeId);
            return firstReply != null
                    && secondReply != null
                    && (firstReply.reachedNodeIds().contains(secondNodeId)
                            || secondReply.reachedNodeIds().contains(firstNodeId));
        }
    }

    private final Transport transport;
    private final RpcCaller<LinkReply> caller;

    public LinkSurveyor(Environment environment, Transport transport) {
        this.transport = transport;
        caller = new RpcCaller<>(environment, transport, LinkReply.class, LinkReply::requestId);
    }

    public void start() {
        caller.start();
        transport.register(LinkRequest.class, this::handleRequest);
    }

    /** Checks the links between all nodes within each of {@code nodeGroups}. */
    CompletableFuture<Links> surveyLinks(Collection<List<String>> nodeGroups) {
        Map<String, Set<String>> peersByNodeId = new TreeMap<>();
        for (List<String> group : nodeGroups) {
            group.forEach(nodeId ->
                    peersByNodeId.computeIfAbsent(nodeId, _ -> new TreeSet<>()).addAll(group));
        }
        peersByNodeId.forEach((nodeId, peerNodeIds) -> peerNodeIds.remove(nodeId));
        return caller.gatherReplies(
                        peersByNodeId.keySet(),
                        SURVEY_TIMEOUT_NANOS,
                        Backoff.ofPeriod(SURVEY_TIMEOUT_NANOS),
                        (nodeId, id) -> new LinkRequest(id, List.copyOf(peersByNodeId.getOrDefault(nodeId, Set.of()))))
                .thenApply(Links::new);
    }

    /** Pings the peers and then replies. A ping is itself a request without peers. */
    private void handleRequest(String senderNodeId, LinkRequest request) {
        caller.gatherReplies(
                        request.peerNodeIds(),
                        PING_TIMEOUT_NANOS,
                        Backoff.ofPeriod(PING_TIMEOUT_NANOS),
                        (_, id) -> new LinkRequest(id, List.of()))
                .thenAccept(replies -> transport.send(
                        senderNodeId,
                        Lane.INTERACTIVE,
                        new LinkReply(request.requestId(), List.copyOf(replies.keySet()))));
    }
}
