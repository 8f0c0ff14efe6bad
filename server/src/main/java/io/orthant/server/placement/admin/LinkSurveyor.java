package io.orthant.server.placement.admin;

import io.orthant.server.placement.cluster.PlacementMessages.SurveyReply;
import io.orthant.server.placement.cluster.PlacementMessages.SurveyRequest;
import io.orthant.server.runtime.Environment;
import io.orthant.server.transport.Transport;
import io.orthant.server.transport.Transport.Lane;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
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
    record Links(Map<String, SurveyReply> repliesByNodeId) {
        /** A connection carries both directions, so one successful ping suffices. */
        boolean areConnected(String firstNodeId, String secondNodeId) {
            SurveyReply firstReply = repliesByNodeId.get(firstNodeId);
            SurveyReply secondReply = repliesByNodeId.get(secondNodeId);
            return firstReply != null
                    && secondReply != null
                    && (hasReached(firstReply, secondNodeId) || hasReached(secondReply, firstNodeId));
        }

        private static boolean hasReached(SurveyReply reply, String nodeId) {
            return reply.reachedNodeIds() != null && reply.reachedNodeIds().contains(nodeId);
        }
    }

    private static final class Round {
        final Set<String> pendingNodeIds = new HashSet<>();
        final Map<String, SurveyReply> repliesByNodeId = new TreeMap<>();
        final CompletableFuture<Map<String, SurveyReply>> result = new CompletableFuture<>();
    }

    private final Environment environment;
    private final Transport transport;
    private final Map<Long, Round> roundsById = new HashMap<>();

    public LinkSurveyor(Environment environment, Transport transport) {
        this.environment = environment;
        this.transport = transport;
    }

    /** Checks the links between all nodes within each of {@code nodeGroups}. */
    CompletableFuture<Links> surveyLinks(Collection<List<String>> nodeGroups) {
        Map<String, Set<String>> peersByNodeId = new TreeMap<>();
        for (List<String> group : nodeGroups) {
            group.forEach(nodeId ->
                    peersByNodeId.computeIfAbsent(nodeId, _ -> new TreeSet<>()).addAll(group));
        }
        peersByNodeId.forEach((nodeId, peerNodeIds) -> peerNodeIds.remove(nodeId));
        return startRound(peersByNodeId, SURVEY_TIMEOUT_NANOS).thenApply(Links::new);
    }

    /** Pings {@code peerNodeIds} and then replies. A ping is itself a request without peers. */
    public void handleRequest(String senderNodeId, long surveyId, List<String> peerNodeIds) {
        Map<String, Set<String>> pings = new TreeMap<>();
        peerNodeIds.forEach(nodeId -> pings.put(nodeId, Set.of()));
        var _ = startRound(pings, PING_TIMEOUT_NANOS)
                .thenAccept(replies -> transport.send(
                        senderNodeId,
                        Lane.INTERACTIVE,
                        new SurveyReply(surveyId, List.of(), List.copyOf(replies.keySet()))));
    }

    public void handleReply(String senderNodeId, SurveyReply reply) {
        Round round = roundsById.get(reply.surveyId());
        if (round != null && round.pendingNodeIds.remove(senderNodeId)) {
            round.repliesByNodeId.put(senderNodeId, reply);
            if (round.pendingNodeIds.isEmpty()) {
                finishRound(reply.surveyId());
            }
        }
    }

    private CompletableFuture<Map<String, SurveyReply>> startRound(
            Map<String, Set<String>> peersByNodeId, long timeoutNanos) {
        if (peersByNodeId.isEmpty()) {
            return CompletableFuture.completedFuture(Map.of());
        }
        long surveyId = environment.random().nextLong();
        Round round = new Round();
        round.pendingNodeIds.addAll(peersByNodeId.keySet());
        roundsById.put(surveyId, round);
        peersByNodeId.forEach((nodeId, peerNodeIds) ->
                transport.send(nodeId, Lane.INTERACTIVE, new SurveyRequest(surveyId, false, List.copyOf(peerNodeIds))));
        environment.loop().schedule(timeoutNanos, () -> finishRound(surveyId));
        return round.result;
    }

    private void finishRound(long surveyId) {
        Round round = roundsById.remove(surveyId);
        if (round != null) {
            round.result.complete(round.repliesByNodeId);
        }
    }
}
