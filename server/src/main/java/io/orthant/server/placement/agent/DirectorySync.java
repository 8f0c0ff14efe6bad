package io.orthant.server.placement.agent;

import io.orthant.bitmap.IdInterval;
import io.orthant.raft.Member;
import io.orthant.server.placement.cluster.PlacementMessages.Cursor;
import io.orthant.server.placement.cluster.PlacementMessages.DirectoryDelta;
import io.orthant.server.placement.cluster.PlacementMessages.DirectoryReply;
import io.orthant.server.placement.cluster.PlacementMessages.DirectoryRequest;
import io.orthant.server.placement.cluster.PlacementMessages.MemberRecord;
import io.orthant.server.placement.cluster.PlacementMessages.NodeReport;
import io.orthant.server.placement.cluster.PlacementMessages.RangeReport;
import io.orthant.server.placement.cluster.PlacementMessages.RelayableMessage;
import io.orthant.server.placement.cluster.PlacementMessages.RelayedMessage;
import io.orthant.server.placement.cluster.PlacementMessages.ReportReply;
import io.orthant.server.placement.cluster.PlacementMessages.RouteRequest;
import io.orthant.server.placement.cluster.Route;
import io.orthant.server.placement.directory.ClusterRoles;
import io.orthant.server.placement.directory.Directory;
import io.orthant.server.placement.membership.Membership;
import io.orthant.server.replica.range.NodeHealth;
import io.orthant.server.runtime.Environment;
import io.orthant.server.transport.Transport;
import io.orthant.server.transport.Transport.Lane;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reports to the controller, which answers with the metadata and the directory's other changes. In a large cluster, only the
 * {@linkplain ClusterRoles sources} ask it for the latter, and the other nodes pull them from a source. While the controller does
 * not answer, every node pulls, and so also learns of a new controller.
 */
public final class DirectorySync {
    private static final Logger LOGGER = LoggerFactory.getLogger(DirectorySync.class);

    private static final long MIN_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** Keeps the controller below 500 reports per second, about a tenth of a small core. */
    private static final long PERIOD_NANOS_PER_NODE = TimeUnit.MILLISECONDS.toNanos(2);

    /** Before founding has finished, every second of delay is a second of the cluster's start. */
    private static final long MIN_FOUNDING_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** After a local change, a report follows with this delay, so that changes share it. */
    private static final long CHANGE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** A report lists every range that the node leads, so larger reports follow each other more slowly. */
    private static final long CHANGE_DELAY_NANOS_PER_RANGE = TimeUnit.MICROSECONDS.toNanos(200);

    /** A node that leads more lists them once a second, which is well within the 3 s for which the controller trusts a list. */
    private static final int MAX_RANGES_IN_EVERY_REPORT = 500;

    /** Outlasts an election, and ends before the creation of a token stops waiting for this node. */
    private static final long MIN_METADATA_VALIDITY_NANOS = TimeUnit.MILLISECONDS.toNanos(2500);

    /** Long enough for the controller, if there is one, to stop a duplicate of a running node first. */
    private static final int PERIODS_PER_SEED_EXCHANGE = 10;

    private final Environment environment;
    private final Transport transport;
    private final Directory directory;
    private final Membership membership;
    private final Supplier<List<RangeReport>> rangeReports;
    private final Supplier<NodeHealth> health;
    private final DirectoryPuller puller;
    private Cursor controllerCursor = Cursor.NONE;
    private long unansweredPeriodCount;
    private int controllerNodeCount;
    private int reportedRangeCount;
    private boolean omitsRanges;
    private boolean isReportScheduled;
    private boolean hasReportedToController;

    /** Until when the metadata that a controller has confirmed counts as current. */
    private volatile long metadataExpiryNanos;

    private boolean hasLoggedRemoval;

    public DirectorySync(
            Environment environment,
            Transport transport,
            Directory directory,
            ClusterRoles roles,
            Membership membership,
            Supplier<List<RangeReport>> rangeReports,
            Supplier<NodeHealth> health) {
        this.environment = environment;
        this.transport = transport;
        this.directory = directory;
        this.membership = membership;
        this.rangeReports = rangeReports;
        this.health = health;
        puller = new DirectoryPuller(environment, transport, directory, roles);
        metadataExpiryNanos = environment.loop().getNanoTime();
    }

    public static long getReportPeriodNanos(int nodeCount) {
        return Math.max(MIN_PERIOD_NANOS, nodeCount * PERIOD_NANOS_PER_NODE);
    }

    public void start() {
        transport.register(DirectoryReply.class, this::handlePeerReply);
        transport.register(ReportReply.class, this::handleControllerReply);
        transport.register(
                DirectoryRequest.class,
                (sender, request) ->
                        transport.send(sender, Lane.INTERACTIVE, new DirectoryReply(directory.createDelta(request))));
        transport.register(RouteRequest.class, (sender, request) -> {
            if (directory.getRoutes().getRoutes(request.interval()).stream()
                    .anyMatch(route -> route.descriptor().getGeneration() > request.generation())) {
                sendRoutes(sender, request.interval());
            }
        });
        transport.addDisconnectListener(puller::recordDisconnect);
        environment.loop().execute(this::runPeriod);
    }

    public boolean isControllerReachable() {
        return hasControllerAnsweredWithin(2);
    }

    /** See {@code ClusterAdmin#isMetadataCurrent}. */
    public boolean isMetadataCurrent() {
        return environment.loop().getNanoTime() - metadataExpiryNanos < 0;
    }

    public boolean hasControllerAnsweredWithin(int reportPeriodCount) {
        return unansweredPeriodCount <= reportPeriodCount;
    }

    /** Sends {@code message} to the controller; while that is unknown or silent, to every node that could be it, and through a peer. */
    public void sendToController(Record message) {
        Route route = directory.getRoutes().findSystemRoute();
        if (route == null) {
            return;
        }
        String leaderNodeId = route.leaderNodeId();
        if (leaderNodeId != null
                && unansweredPeriodCount <= 1
                && transport.send(leaderNodeId, Lane.INTERACTIVE, message)) {
            return;
        }
        for (Member member : route.descriptor().configuration().members()) {
            transport.send(member.nodeId(), Lane.INTERACTIVE, message);
        }
        if (leaderNodeId != null && !isControllerReachable() && message instanceof RelayableMessage relayable) {
            sendThroughPeer(route, new RelayedMessage(environment.nodeId(), leaderNodeId, relayable));
        }
    }

    /** A controller with a majority reaches another member of {@code systemRoute}. No candidate needs a new connection. */
    private void sendThroughPeer(Route systemRoute, RelayedMessage relayed) {
        List<String> relayNodeIds = Stream.concat(
                        systemRoute.descriptor().configuration().members().stream()
                                .map(Member::nodeId),
                        Stream.ofNullable(puller.findLastPeerNodeId()))
                .filter(nodeId -> !nodeId.equals(relayed.originNodeId())
                        && !nodeId.equals(relayed.targetNodeId())
                        && directory.mayBeRunning(nodeId))
                .toList();
        if (!relayNodeIds.isEmpty()) {
            transport.send(pickRandom(relayNodeIds), Lane.INTERACTIVE, relayed);
        }
    }

    /** Sends the routes of the system range and of {@code interval}. */
    public void sendRoutes(String nodeId, IdInterval interval) {
        transport.send(
                nodeId, Lane.INTERACTIVE, new DirectoryReply(directory.createPartialDelta(interval, Long.MAX_VALUE)));
    }

    public void scheduleReport() {
        if (!isReportScheduled) {
            isReportScheduled = true;
            environment.loop().schedule(CHANGE_DELAY_NANOS + reportedRangeCount * CHANGE_DELAY_NANOS_PER_RANGE, () -> {
                isReportScheduled = false;
                sendReport(false);
            });
        }
    }

    void requestRefresh(IdInterval interval) {
        puller.requestRefresh(interval);
    }

    /** A node whose member list differs from the controller's may have other roles in mind than its peers. */
    private boolean isUsingSource() {
        return directory.isFounded()
                && directory.wasDiskListed()
                && directory.getNodes().size() == controllerNodeCount
                && puller.findSourceNodeId() != null;
    }

    private void runPeriod() {
        int nodeCount = Math.max(controllerNodeCount, directory.getNodes().size());
        long periodNanos = directory.isFounded() || unansweredPeriodCount > 0
                ? getReportPeriodNanos(nodeCount)
                : Math.max(MIN_FOUNDING_PERIOD_NANOS, nodeCount * PERIOD_NANOS_PER_NODE);
        // The jitter keeps nodes that started together from reporting together.
        environment.loop().schedule(environment.random().nextLong(periodNanos * 9 / 10, periodNanos), this::runPeriod);
        if (membership.hasJoined()) {
            unansweredPeriodCount++;
            omitsRanges =
                    !omitsRanges && reportedRangeCount > MAX_RANGES_IN_EVERY_REPORT && periodNanos == MIN_PERIOD_NANOS;
            sendReport(omitsRanges);
            if (!isControllerReachable() || isUsingSource()) {
                puller.pullChanges();
            }
            puller.probeSilentSources();
            if (unansweredPeriodCount % PERIODS_PER_SEED_EXCHANGE == 0) {
                exchangeWithSeeds();
            }
        }
    }

    private void sendReport(boolean omitsRanges) {
        if (membership.hasJoined()) {
            List<RangeReport> ranges = omitsRanges ? List.of() : rangeReports.get();
            reportedRangeCount = omitsRanges ? reportedRangeCount : ranges.size();
            hasReportedToController |= directory.getRoutes().findSystemRoute() != null;
            sendToController(new NodeReport(
                    directory.getSelf(),
                    directory.getBootId(),
                    directory.wasDiskListed(),
                    health.get(),
                    ranges,
                    new DirectoryRequest(
                            isUsingSource() ? null : controllerCursor,
                            directory.getMetadata().version()),
                    environment.loop().getNanoTime()));
        }
    }

    /** If many nodes have restarted at new addresses, the seeds are the only way for them to find each other. */
    private void exchangeWithSeeds() {
        DirectoryDelta ownRecord =
                new DirectoryDelta(Cursor.NONE, List.of(directory.refreshOwnRecord()), List.of(), null);
        for (String address : membership.selectSeeds()) {
            transport.sendToAddress(address, new DirectoryReply(ownRecord));
            transport.sendToAddress(
                    address,
                    new DirectoryRequest(Cursor.NONE, directory.getMetadata().version()));
        }
    }

    private void handleControllerReply(String controllerNodeId, ReportReply reply) {
        directory.mergeDelta(reply.delta());
        unansweredPeriodCount = 0;
        controllerNodeCount = reply.nodeCount();
        if (directory.isRemoved(environment.nodeId())) {
            // The creation of a token does not wait for a removed node.
            metadataExpiryNanos = environment.loop().getNanoTime();
        } else if (reply.confirmedNanos() != null) {
            extendMetadataValidity(reply.confirmedNanos());
        }
        if (directory.isRemovedDisk(directory.getSelf(), directory.wasDiskListed()) && !hasLoggedRemoval) {
            hasLoggedRemoval = true;
            LOGGER.warn(
                    "Node {} was removed from the cluster, and receives no replicas. Stop it; it joins again when it starts"
                            + " with a new, empty data directory",
                    environment.nodeId());
        }
        // The cursor of a reply to an earlier process covers changes that this one may lack.
        // A controller of release 0.4.0 sends no requestCursor.
        boolean continuesCursor = reply.requestCursor() == null
                ? hasReportedToController
                : reply.requestCursor().equals(controllerCursor);
        if (continuesCursor && !reply.delta().cursor().equals(Cursor.NONE)) {
            controllerCursor = reply.delta().cursor();
        }
        sendMembersIfMissing(controllerNodeId);
    }

    /** The validity does not start at the reply's arrival, since a pause or the network may have delayed it. */
    private void extendMetadataValidity(long confirmedNanos) {
        long expiryNanos =
                confirmedNanos + Math.max(MIN_METADATA_VALIDITY_NANOS, 2 * getReportPeriodNanos(controllerNodeCount));
        // A time in the future answers an earlier process of this node, whose clock had another origin.
        if (confirmedNanos - environment.loop().getNanoTime() <= 0 && expiryNanos - metadataExpiryNanos > 0) {
            metadataExpiryNanos = expiryNanos;
        }
    }

    /** The previous controller may have published a record that its successor has not received. */
    private void sendMembersIfMissing(String controllerNodeId) {
        // A node counts itself also before its admission.
        if (directory.isSelfListed() && directory.getNodes().size() > controllerNodeCount) {
            List<MemberRecord> members = directory.createFullDelta().members().stream()
                    .filter(member -> !member.node().nodeId().equals(environment.nodeId()))
                    .toList();
            transport.send(
                    controllerNodeId,
                    Lane.INTERACTIVE,
                    new DirectoryReply(new DirectoryDelta(Cursor.NONE, members, List.of(), null)));
        }
    }

    private void handlePeerReply(String senderNodeId, DirectoryReply reply) {
        // Neither this process nor another one with its node ID can confirm a record that this node has issued for
        // itself.
        if (senderNodeId.equals(environment.nodeId())) {
            return;
        }
        Route previous = directory.getRoutes().findSystemRoute();
        directory.mergeDelta(reply.delta());
        puller.recordReply(senderNodeId, reply);
        if (!Objects.equals(previous, directory.getRoutes().findSystemRoute())) {
            scheduleReport();
        }
    }

    private <T> T pickRandom(List<T> values) {
        return values.get(environment.random().nextInt(values.size()));
    }
}
