package io.orthant.server.placement.admin;

import io.orthant.raft.Configuration;
import io.orthant.server.placement.agent.DirectorySync;
import io.orthant.server.placement.cluster.NodeInfo;
import io.orthant.server.placement.cluster.NodeState;
import io.orthant.server.placement.cluster.PlacementMessages.SurveyReply;
import io.orthant.server.placement.cluster.PlacementMessages.SurveyRequest;
import io.orthant.server.placement.cluster.RangeInfo;
import io.orthant.server.placement.cluster.RangeLoad;
import io.orthant.server.placement.cluster.Route;
import io.orthant.server.placement.directory.Directory;
import io.orthant.server.runtime.Environment;
import io.orthant.server.transport.Transport;
import io.orthant.server.transport.Transport.Lane;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Collects the current state of all ranges from their leaders, and finds out which nodes answer. */
public final class RangeSurveyor {
    /** How long a survey waits for a node that may be paused. */
    private static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(700);

    /** In a larger cluster a listing asks the controller first, so that a dashboard does not connect to every node. */
    private static final int MAX_DIRECT_NODES = 50;

    private final class Survey {
        final long id = environment.random().nextLong();
        final Set<String> silentNodeIds = new HashSet<>();
        final Set<String> answeredNodeIds = new HashSet<>();
        final Map<Long, RangeInfo> rangesById = new HashMap<>();
        final CompletableFuture<List<RangeInfo>> result = new CompletableFuture<>();
        boolean isDirect;
    }

    private final Environment environment;
    private final Transport transport;
    private final Directory directory;
    private final DirectorySync sync;
    private @Nullable Survey running;

    /** Requests that arrive during a survey share the next one, since the running one may predate what they expect. */
    private @Nullable Survey next;

    public RangeSurveyor(Environment environment, Transport transport, Directory directory, DirectorySync sync) {
        this.environment = environment;
        this.transport = transport;
        this.directory = directory;
        this.sync = sync;
    }

    public void start() {
        transport.addDisconnectListener(nodeId -> markAnswered(running, nodeId));
    }

    /**
     * Returns every range, the system range first.
     *
     * @param isDirect asks the leaders also in a large cluster, where the controller's view may be seconds old. A leader lists
     *     a replica as in sync for a while after its last response, so its node must then answer too
     */
    CompletableFuture<List<RangeInfo>> surveyRanges(boolean isDirect) {
        Survey survey = requestSurvey(isDirect);
        return survey.result.thenApply(ranges -> isDirect
                ? ranges.stream()
                        .map(range -> retainInSyncNodes(range, survey.answeredNodeIds))
                        .toList()
                : ranges);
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
        Survey survey = requestSurvey(true);
        return survey.result.thenApply(_ -> directory.getNodes().stream()
                .map(node -> correctState(node, survey.answeredNodeIds.contains(node.nodeId())))
                .toList());
    }

    private static NodeInfo correctState(NodeInfo node, boolean hasAnswered) {
        return node.state().isRunning() == hasAnswered
                ? node
                : node.withState(hasAnswered ? NodeState.UP : NodeState.DOWN);
    }

    private Survey requestSurvey(boolean isDirect) {
        Survey survey = next == null ? new Survey() : next;
        survey.isDirect |= isDirect || directory.getNodes().size() <= MAX_DIRECT_NODES || !sync.isControllerReachable();
        next = survey;
        startNextSurvey();
        return survey;
    }

    private void startNextSurvey() {
        if (running == null && next != null) {
            Survey survey = next;
            next = null;
            running = survey;
            sendRequests(survey);
        }
    }

    private void sendRequests(Survey survey) {
        environment.loop().schedule(TIMEOUT_NANOS, () -> {
            if (running == survey && !survey.isDirect) {
                survey.isDirect = true;
                sendRequests(survey);
            } else {
                finishSurvey(survey);
            }
        });
        if (!survey.isDirect) {
            sync.sendToController(new SurveyRequest(survey.id, true, null));
            return;
        }
        Set<String> nodeIds = new TreeSet<>();
        directory.getNodes().forEach(node -> nodeIds.add(node.nodeId()));
        directory.getRoutes().getRoutesWithSystem().forEach(route -> nodeIds.add(route.getPreferredNodeId()));
        for (String nodeId : nodeIds) {
            // A node that is marked as down is asked, since the mark may be stale, but only awaited if a range lacks a
            // leader.
            if (transport.send(nodeId, Lane.INTERACTIVE, new SurveyRequest(survey.id, false, null))) {
                survey.silentNodeIds.add(nodeId);
            }
        }
    }

    public void handleReply(String senderNodeId, SurveyReply reply) {
        Survey survey = running;
        if (survey == null || survey.id != reply.surveyId()) {
            return;
        }
        survey.answeredNodeIds.add(senderNodeId);
        for (RangeInfo range : reply.ranges()) {
            directory.getRoutes().learnRoute(range.descriptor(), range.leaderNodeId(), range.term());
            survey.rangesById.merge(
                    range.descriptor().getRangeId(),
                    range,
                    (known, other) -> other.term() > known.term() ? other : known);
        }
        if (survey.isDirect) {
            markAnswered(survey, senderNodeId);
        } else {
            finishSurvey(survey);
        }
    }

    private void markAnswered(@Nullable Survey survey, String nodeId) {
        if (survey == null || !survey.silentNodeIds.remove(nodeId)) {
            return;
        }
        if (survey.silentNodeIds.isEmpty()
                || (survey.silentNodeIds.stream().noneMatch(directory::mayBeRunning)
                        && listRanges(survey).stream().allMatch(range -> range.leaderNodeId() != null))) {
            finishSurvey(survey);
        }
    }

    private void finishSurvey(Survey survey) {
        if (running == survey) {
            running = null;
            survey.result.complete(listRanges(survey));
            startNextSurvey();
        }
    }

    /** The route table has learned every reply, and it always tiles the ID space. */
    private List<RangeInfo> listRanges(Survey survey) {
        List<RangeInfo> ranges = new ArrayList<>();
        for (Route route : directory.getRoutes().getRoutesWithSystem()) {
            RangeInfo reported = survey.rangesById.get(route.getRangeId());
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
