package io.orthant.server.placement.controller;

import io.orthant.bitmap.IdInterval;
import io.orthant.server.placement.agent.DirectorySync;
import io.orthant.server.placement.cluster.AdminCommand;
import io.orthant.server.placement.cluster.NodeInfo;
import io.orthant.server.placement.cluster.PlacementMessages.AdminRequest;
import io.orthant.server.placement.cluster.PlacementMessages.Cursor;
import io.orthant.server.placement.cluster.PlacementMessages.DirectoryDelta;
import io.orthant.server.placement.cluster.PlacementMessages.DirectoryReply;
import io.orthant.server.placement.cluster.PlacementMessages.MemberRecord;
import io.orthant.server.placement.cluster.PlacementMessages.NodeReport;
import io.orthant.server.placement.cluster.PlacementMessages.RangeReport;
import io.orthant.server.placement.cluster.PlacementMessages.ReportReply;
import io.orthant.server.placement.cluster.PlacementMessages.SplitRefusal;
import io.orthant.server.placement.cluster.PlacementOptions;
import io.orthant.server.placement.cluster.RangeInfo;
import io.orthant.server.placement.controller.CommandQueue.PendingCommand;
import io.orthant.server.placement.directory.Directory;
import io.orthant.server.placement.membership.Membership;
import io.orthant.server.placement.policy.ImportGrid;
import io.orthant.server.replica.range.LocalReplica;
import io.orthant.server.replica.range.RangeDescriptor;
import io.orthant.server.runtime.Environment;
import io.orthant.server.transport.Transport;
import io.orthant.server.transport.Transport.Lane;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The placement controller for one term of the system range's leader. Apart from the metadata, it starts with nothing
 * and learns the cluster from the nodes' reports. Two controllers at once cause at most a needless move, because every
 * change goes through the log of the range that it concerns.
 */
public final class Controller {
    private static final Logger LOGGER = LoggerFactory.getLogger(Controller.class);

    /** A round's work grows with the cluster, so the time between rounds does too. */
    private static final long MIN_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

    private static final long PERIOD_NANOS_PER_NODE = TimeUnit.MILLISECONDS.toNanos(1);

    private static final long PERIOD_NANOS_PER_RANGE = TimeUnit.MICROSECONDS.toNanos(600);

    /** While commands are pending, progress triggers a round after this fraction of the period. */
    private static final int PROMPT_ROUNDS_PER_PERIOD = 20;

    /** Limits replies to about 10 MB/s. After a change of controller, every source asks for the whole directory. */
    private static final double DIRECTORY_ENTRIES_PER_SECOND = 100_000;

    private final Environment environment;
    private final Transport transport;
    private final Directory directory;
    private final Membership membership;
    private final long term;
    private final boolean isAutomatic;
    private final ControllerRelay relay;
    private final NodeTracker nodes;
    private final RangeTracker ranges;
    private final MetadataWriter writer;
    private final CommandQueue commands;
    private final NodeCommands nodeCommands;
    private final RangeCommands rangeCommands;
    private final Planner planner;
    private final LeaderlessRangeReporter leaderlessRangeReporter;
    private final LeadershipConfirmation confirmation;
    private final long startNanos;
    private long lastPeriodNanos;
    private double directoryEntryBudget = DIRECTORY_ENTRIES_PER_SECOND;
    private boolean isRoundScheduled;
    private boolean isStopped;

    public Controller(
            Environment environment,
            Transport transport,
            Directory directory,
            Membership membership,
            LocalReplica systemReplica,
            long term,
            PlacementOptions options) {
        this.environment = environment;
        this.transport = transport;
        this.directory = directory;
        this.membership = membership;
        this.term = term;
        isAutomatic = options.isAutomatic();
        nodes = new NodeTracker(environment, transport, directory, term);
        relay = new ControllerRelay(environment.nodeId(), environment.loop(), transport);
        ranges = new RangeTracker(environment, relay, directory, nodes);
        writer = new MetadataWriter(systemReplica, term, this::scheduleRound);
        CommandFence fence = new CommandFence(environment.random());
        commands = new CommandQueue(environment, relay, directory, fence);
        nodeCommands = new NodeCommands(directory, nodes, ranges, writer, fence);
        rangeCommands = new RangeCommands(environment, relay, directory, nodes, ranges, fence);
        planner = new Planner(environment, relay, directory, ranges, rangeCommands, options.rangeBytes());
        confirmation = new LeadershipConfirmation(environment.loop(), systemReplica);
        startNanos = environment.loop().getNanoTime();
        lastPeriodNanos = startNanos;
        leaderlessRangeReporter = new LeaderlessRangeReporter(directory, nodes, ranges, startNanos);
    }

    public void start() {
        LOGGER.info("Running the placement controller in term {}", term);
        confirmLeadership();
        environment.loop().schedule(getPeriodNanos(), this::runPeriod);
    }

    public void stop() {
        isStopped = true;
    }

    public void confirmLeadership() {
        confirmation.advanceRound();
    }

    public long getTerm() {
        return term;
    }

    public List<RangeInfo> listRanges() {
        return ranges.listRanges();
    }

    /** Returns whether every running node has had time to report to this controller. */
    public boolean hasHeardFromAll() {
        long reportPeriodNanos =
                DirectorySync.getReportPeriodNanos(directory.getNodes().size());
        return environment.loop().getNanoTime() - startNanos > 3 * reportPeriodNanos;
    }

    public void handleReport(NodeReport report) {
        String nodeId = report.node().nodeId();
        if (directory.isRetired(report.node()) || directory.isTooOld(report.node())) {
            // The metadata ends that process. The address that is listed for its node ID may be another's.
            transport.sendToAddress(
                    report.node().address(),
                    new DirectoryReply(new DirectoryDelta(Cursor.NONE, List.of(), List.of(), directory.getMetadata())));
            return;
        }
        if (!nodes.acceptReport(report)) {
            return;
        }
        boolean hasProgress = !directory.isFounded();
        for (RangeReport range : report.ranges()) {
            hasProgress |= ranges.recordReport(range);
        }
        if (nodes.hasJoiners() || (hasProgress && (!commands.isEmpty() || !directory.isFounded()))) {
            scheduleRound();
        }
        nodes.admitIfIdIsReused(report, writer);
        DirectoryDelta delta = directoryEntryBudget > 0 || report.request().cursor() == null
                ? directory.createDelta(report.request())
                : directory.createPartialDelta(
                        RangeDescriptor.SYSTEM_INTERVAL, report.request().metadataVersion());
        directoryEntryBudget -= delta.members().size() + delta.routes().size();
        Long confirmedNanos = confirmation.findConfirmedNanos(report.sendNanos());
        transport.send(
                nodeId,
                Lane.INTERACTIVE,
                new ReportReply(
                        delta,
                        directory.getNodes().size(),
                        confirmedNanos,
                        report.request().cursor()));
    }

    /** Its node stays down, since the state also tells whether the node can share a range with the controller's node. */
    public void handleRelayedReport(String relayNodeId, NodeReport report) {
        NodeInfo node = directory.findNode(report.node().nodeId());
        if (node == null || !node.address().equals(report.node().address())) {
            return;
        }
        relay.recordRelay(node.nodeId(), relayNodeId);
        for (RangeReport range : report.ranges()) {
            ranges.recordReport(range);
            if (!node.state().isRunning()) {
                ranges.transferLeadershipFrom(
                        node.nodeId(), range.range().descriptor().getRangeId());
            }
        }
    }

    public void handleRelayedCommand(String relayNodeId, String originNodeId, AdminRequest request) {
        relay.recordRelay(originNodeId, relayNodeId);
        handleCommand(originNodeId, request);
    }

    public void handleCommand(String originNodeId, AdminRequest request) {
        if (commands.addRequest(originNodeId, request)) {
            scheduleRound();
        }
    }

    public void handleSplitRefusal(SplitRefusal refusal) {
        rangeCommands.recordRefusal(refusal);
    }

    private long getPeriodNanos() {
        return Math.max(
                MIN_PERIOD_NANOS,
                Math.max(
                        directory.getNodes().size() * PERIOD_NANOS_PER_NODE,
                        directory.getRoutes().getRoutes(IdInterval.ALL).size() * PERIOD_NANOS_PER_RANGE));
    }

    private void scheduleRound() {
        if (!isRoundScheduled) {
            isRoundScheduled = true;
            environment.loop().schedule(getPeriodNanos() / PROMPT_ROUNDS_PER_PERIOD, () -> {
                isRoundScheduled = false;
                if (!isStopped) {
                    runRound(false);
                }
            });
        }
    }

    private void runPeriod() {
        if (isStopped) {
            return;
        }
        long periodNanos = getPeriodNanos();
        environment.loop().schedule(periodNanos, this::runPeriod);
        long now = environment.loop().getNanoTime();
        if (now - lastPeriodNanos > 2 * periodNanos) {
            nodes.discountPause(now - lastPeriodNanos - periodNanos);
        }
        lastPeriodNanos = now;
        directoryEntryBudget = Math.min(0, directoryEntryBudget) + DIRECTORY_ENTRIES_PER_SECOND * periodNanos / 1e9;
        updateNodeStates();
        for (NodeInfo node : directory.getNodes()) {
            if (!node.state().isRunning() && environment.random().nextInt(4) == 0) {
                membership.inviteNode(node.nodeId());
            }
        }
        ranges.cancelStalledAssignments();
        leaderlessRangeReporter.checkRanges(now);
        runRound(isAutomatic && directory.isFounded());
    }

    private void updateNodeStates() {
        nodes.updateStates(ranges.findNodesWithReplicas()::contains);
    }

    private void runRound(boolean optimizes) {
        nodes.admitNodes(writer);
        nodes.raiseFeatureVersion(writer);
        commands.advanceCommands(this::advanceCommand);
        Set<Long> reservedRangeIds = rangeCommands.finishRound();
        nodeCommands.markFoundedIfReplicated();
        if (nodeCommands.mayAddReplicas() && isInformed()) {
            planner.runRound(reservedRangeIds, optimizes);
        }
    }

    /** The founder's controller has seen every report so far; a later one has to wait for them. */
    private boolean isInformed() {
        return hasHeardFromAll()
                || directory.getRoutes().getRoutesWithSystem().stream()
                        .allMatch(route -> ranges.findCurrent(route) != null);
    }

    private @Nullable DirectoryDelta advanceCommand(PendingCommand pending) {
        return switch (pending.request.command()) {
            case AdminCommand.FinishFounding command ->
                nodeCommands.finishFounding(command) ? directory.createFullDelta() : null;
            case AdminCommand.CompareAndSetMetadata command ->
                nodeCommands.compareAndSetMetadata(pending, command)
                        ? createDelta(pending, RangeDescriptor.SYSTEM_INTERVAL)
                        : null;
            case AdminCommand.Resume command ->
                nodeCommands.resumeNode(pending, command) ? createMemberDelta(pending, command.nodeId()) : null;
            case AdminCommand.Drain command ->
                isInformed() && nodeCommands.drainNode(pending, command)
                        ? createMemberDelta(pending, command.nodeId())
                        : null;
            case AdminCommand.Split command ->
                rangeCommands.splitRange(pending, command)
                        ? createDelta(pending, new IdInterval(Math.max(0, command.atId() - 1), command.atId()))
                        : null;
            case AdminCommand.Move command ->
                isInformed() && rangeCommands.moveRange(pending, command)
                        ? createDelta(
                                pending,
                                Objects.requireNonNull(directory.getRoutes().findRouteOfRange(command.rangeId()))
                                        .getInterval())
                        : null;
            case AdminCommand.PrepareImport command -> {
                long cellBytes = planner.createSplitPolicy(command.tagCount())
                        .getImportRangeBytes(directory.getNodes().size());
                ImportGrid grid =
                        isAutomatic ? ImportGrid.create(command.interval(), command.byteCount(), cellBytes) : null;
                yield grid == null || rangeCommands.prepareImport(pending, grid)
                        ? createDelta(pending, command.interval())
                        : null;
            }
        };
    }

    private DirectoryDelta createDelta(PendingCommand pending, IdInterval interval) {
        return directory.createPartialDelta(interval, pending.request.metadataVersion());
    }

    private DirectoryDelta createMemberDelta(PendingCommand pending, String nodeId) {
        updateNodeStates();
        DirectoryDelta delta = createDelta(pending, RangeDescriptor.SYSTEM_INTERVAL);
        MemberRecord member = directory.findMember(nodeId);
        return new DirectoryDelta(
                delta.cursor(), member == null ? List.of() : List.of(member), delta.routes(), delta.metadata());
    }
}
