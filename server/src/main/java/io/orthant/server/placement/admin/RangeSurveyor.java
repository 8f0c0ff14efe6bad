package io.orthant.server.placement.admin;

import io.orthant.raft.Configuration;
import io.orthant.server.placement.agent.DirectorySync;
import io.orthant.server.placement.cluster.NodeInfo;
import io.orthant.server.placement.cluster.NodeState;
import io.orthant.server.placement.cluster.PlacementMessages.Scope;
import io.orthant.server.placement.cluster.PlacementMessages.SurveyReply;
import io.orthant.server.placement.cluster.PlacementMessages.SurveyRequest;
import io.orthant.server.placement.cluster.RangeInfo;
import io.orthant.server.placement.cluster.RangeLoad;
import io.orthant.server.placement.cluster.Route;
import io.orthant.server.placement.directory.ClusterRoles;
import io.orthant.server.placement.directory.Directory;
import io.orthant.server.rpc.Backoff;
import io.orthant.server.rpc.Coalescer;
import io.orthant.server.rpc.RpcCaller;
import io.orthant.server.runtime.Environment;
import io.orthant.server.transport.Transport;
import io.orthant.server.transport.Transport.Lane;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Collects the current state of all ranges from their leaders, and finds out which nodes answer. */
public final class RangeSurveyor {
    /** How long a survey waits for a node that may be paused. */
    private static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(700);

    /** Covers a hub's current survey and its next one. */
    private static final long HUB_ATTEMPT_NANOS = 2 * TIMEOUT_NANOS + TimeUnit.MILLISECONDS.toNanos(100);

    /** @param answeredNodeIds empty if the controller has supplied the ranges, or nobody */
    private record Survey(List<RangeInfo> ranges, Set<String> answeredNodeIds) {}

    private final Transport transport;
    private final Directory directory;
    private final ClusterRoles roles;
    private final DirectorySync sync;
    private final RpcCaller<SurveyReply> caller;
    private final Coalescer<Survey> memberSurveys = new Coalescer<>(this::askMembers);
    private final Coalescer<Survey> hubSurveys = new Coalescer<>(this::askHubs);
    private final Coalescer<Survey> controllerSurveys = new Coalescer<>(this::askController);

    public RangeSurveyor(
            Environment environment, Transport transport, Directory directory, ClusterRoles roles, DirectorySync sync) {
        this.transport = transport;
        this.directory = directory;
        this.roles = roles;
        this.sync = sync;
        caller = new RpcCaller<>(environment, transport, SurveyReply.class, SurveyReply::surveyId);
    }

    public void start() {
        caller.start(reply -> reply.ranges()
                .forEach(range ->
                        directory.getRoutes().learnRoute(range.descriptor(), range.leaderNodeId(), range.term())));
    }

    /** Surveys all members as a hub, and replies. */
    public void handleHubRequest(String senderNodeId, SurveyRequest request) {
        memberSurveys
                .requestRun()
                .thenAccept(survey -> transport.send(
                        senderNodeId,
                        Lane.INTERACTIVE,
                        new SurveyReply(request.surveyId(), survey.ranges, List.copyOf(survey.answeredNodeIds))));
    }

    /**
     * Returns every range, the system range first.
     *
     * @param isDirect asks the leaders also in a large cluster, where the controller's view may be seconds old. A leader lists
     *     a replica as in sync for a while after its last response, so its node must then answer too
     */
    CompletableFuture<List<RangeInfo>> surveyRanges(boolean isDirect) {
        if (isDirect) {
            return surveyMembers()
                    .thenApply(survey -> survey.ranges.stream()
                            .map(range -> retainInSyncNodes(range, survey.answeredNodeIds))
                            .toList());
        }
        boolean asksController = roles.isClusterLarge() && sync.isControllerReachable();
        return (asksController ? controllerSurveys.requestRun() : surveyMembers()).thenApply(Survey::ranges);
    }

    private static RangeInfo retainInSyncNodes(RangeInfo range, Set<String> nodeIds) {
        List<String> inSyncNodeIds =
                range.inSyncNodeIds().stream().filter(nodeIds::contains).toList();
        return new RangeInfo(range.descriptor(), range.leaderNodeId(), range.term(), inSyncNodeIds, range.load());
    }

    /** Returns the members. Their published states are frozen while the controller is unreachable, so it then asks each. */
    CompletableFuture<List<NodeInfo>> surveyNodes() {
        if (sync.isControllerReachable()) {
            return CompletableFuture.completedFuture(directory.getNodes());
        }
        return surveyMembers()
                .thenApply(survey -> directory.getNodes().stream()
                        .map(node -> survey.answeredNodeIds.isEmpty()
                                ? node
                                : correctState(node, survey.answeredNodeIds.contains(node.nodeId())))
                        .toList());
    }

    private static NodeInfo correctState(NodeInfo node, boolean hasAnswered) {
        return node.state().isRunning() == hasAnswered
                ? node
                : node.withState(hasAnswered ? NodeState.UP : NodeState.DOWN);
    }

    private CompletableFuture<Survey> surveyMembers() {
        return (roles.isClusterLarge() ? hubSurveys : memberSurveys).requestRun();
    }

    private CompletableFuture<Survey> askController() {
        return caller.sendRequest(
                        TIMEOUT_NANOS,
                        Backoff.ofPeriod(TIMEOUT_NANOS),
                        (id, _) -> sync.sendToController(new SurveyRequest(id, Scope.CONTROLLER)))
                .thenCompose(reply -> reply == null
                        ? surveyMembers()
                        : CompletableFuture.completedFuture(new Survey(listRanges(List.of(reply)), Set.of())));
    }

    private CompletableFuture<Survey> askHubs() {
        List<String> hubNodeIds = roles.listHubNodeIds();
        return caller.sendRequest(
                        hubNodeIds.size() * HUB_ATTEMPT_NANOS,
                        Backoff.ofPeriod(HUB_ATTEMPT_NANOS),
                        (id, attemptIndex) -> hubNodeIds.stream()
                                .skip(attemptIndex)
                                .findFirst()
                                .ifPresent(nodeId -> transport.send(
                                        nodeId, Lane.INTERACTIVE, new SurveyRequest(id, Scope.ALL_MEMBERS))))
                .thenApply(reply -> reply == null
                        ? new Survey(listRanges(List.of()), Set.of())
                        : new Survey(listRanges(List.of(reply)), new TreeSet<>(reply.reachedNodeIds())));
    }

    private CompletableFuture<Survey> askMembers() {
        Set<String> nodeIds = new TreeSet<>();
        directory.getNodes().forEach(node -> nodeIds.add(node.nodeId()));
        directory.getRoutes().getRoutesWithSystem().forEach(route -> nodeIds.add(route.getPreferredNodeId()));
        RpcCaller<SurveyReply>.Call call = caller.startCall(TIMEOUT_NANOS);
        // A node that is marked as down is asked, since the mark may be stale, but only awaited if a range lacks a
        // leader.
        Consumer<String> finishIfSufficient = _ -> {
            if (call.getPendingNodeIds().stream().noneMatch(directory::mayBeRunning)
                    && listRanges(call.getReplies().values()).stream()
                            .allMatch(range -> range.leaderNodeId() != null)) {
                call.finish();
            }
        };
        call.setReplyHandler((nodeId, _) -> finishIfSufficient.accept(nodeId));
        call.skipUnreachableNodes(finishIfSufficient);
        call.askNodes(nodeIds, Backoff.ofPeriod(TIMEOUT_NANOS), (_, id) -> new SurveyRequest(id, Scope.RECEIVER));
        return call.getResult()
                .thenApply(_ -> new Survey(
                        listRanges(call.getReplies().values()),
                        call.getReplies().keySet()));
    }

    /** The route table has learned every reply, and it always tiles the ID space. */
    private List<RangeInfo> listRanges(Collection<SurveyReply> replies) {
        Map<Long, RangeInfo> rangesById = replies.stream()
                .flatMap(reply -> reply.ranges().stream())
                .collect(Collectors.toMap(
                        range -> range.descriptor().getRangeId(),
                        range -> range,
                        (known, other) -> other.term() > known.term() ? other : known));
        List<RangeInfo> ranges = new ArrayList<>();
        for (Route route : directory.getRoutes().getRoutesWithSystem()) {
            RangeInfo reported = rangesById.get(route.getRangeId());
            if (reported == null) {
                ranges.add(new RangeInfo(route.descriptor(), null, 0, List.of(), RangeLoad.NONE));
            } else {
                Configuration configuration = route.descriptor().configuration();
                List<String> inSyncNodeIds = reported.inSyncNodeIds().stream()
                        .filter(nodeId -> configuration.findMember(nodeId) != null)
                        .toList();
                ranges.add(new RangeInfo(
                        route.descriptor(), reported.leaderNodeId(), reported.term(), inSyncNodeIds, reported.load()));
            }
        }
        return ranges;
    }
}
