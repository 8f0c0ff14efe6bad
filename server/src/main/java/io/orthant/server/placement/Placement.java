package io.orthant.server.placement;

import io.orthant.bitmap.IdInterval;
import io.orthant.server.placement.admin.AdminClient;
import io.orthant.server.placement.admin.LinkSurveyor;
import io.orthant.server.placement.admin.RangeSurveyor;
import io.orthant.server.placement.agent.DirectiveExecutor;
import io.orthant.server.placement.agent.DirectorySync;
import io.orthant.server.placement.agent.DirectoryView;
import io.orthant.server.placement.agent.MetadataExchange;
import io.orthant.server.placement.agent.ReplicaMonitor;
import io.orthant.server.placement.cluster.ClusterAdmin;
import io.orthant.server.placement.cluster.ClusterView;
import io.orthant.server.placement.cluster.NodeInfo;
import io.orthant.server.placement.cluster.NodeState;
import io.orthant.server.placement.cluster.PlacementMessages.AdminRequest;
import io.orthant.server.placement.cluster.PlacementMessages.NodeReport;
import io.orthant.server.placement.cluster.PlacementMessages.RangeReport;
import io.orthant.server.placement.cluster.PlacementMessages.RelayedMessage;
import io.orthant.server.placement.cluster.PlacementMessages.Scope;
import io.orthant.server.placement.cluster.PlacementMessages.SplitRefusal;
import io.orthant.server.placement.cluster.PlacementMessages.SurveyReply;
import io.orthant.server.placement.cluster.PlacementMessages.SurveyRequest;
import io.orthant.server.placement.cluster.PlacementOptions;
import io.orthant.server.placement.cluster.RangeInfo;
import io.orthant.server.placement.cluster.Release;
import io.orthant.server.placement.cluster.Route;
import io.orthant.server.placement.controller.Controller;
import io.orthant.server.placement.directory.ClusterRoles;
import io.orthant.server.placement.directory.Directory;
import io.orthant.server.placement.directory.DirectoryRecovery;
import io.orthant.server.placement.directory.DirectoryStore;
import io.orthant.server.placement.membership.Membership;
import io.orthant.server.replica.range.LocalReplica;
import io.orthant.server.replica.range.LocalReplicas;
import io.orthant.server.replica.range.RangeDescriptor;
import io.orthant.server.runtime.Environment;
import io.orthant.server.transport.Transport;
import io.orthant.server.transport.Transport.Lane;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Wires one node's part of this package, and runs the controller while the node leads the system range. */
public final class Placement {
    /** Bounds the delay before a changed member list is saved, and before a new leader becomes the controller. */
    private static final long POLL_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final Environment environment;
    private final Transport transport;
    private final LocalReplicas replicas;
    private final PlacementOptions options;
    private final Directory directory;
    private final DirectoryStore store;
    private final Membership membership;
    private final ReplicaMonitor monitor;
    private final DirectorySync sync;
    private final RangeSurveyor surveyor;
    private final LinkSurveyor linkSurveyor;
    private final MetadataExchange exchange;
    private final AdminClient admin;
    private final DirectoryView view;
    private @Nullable Controller controller;

    public Placement(Environment environment, Transport transport, LocalReplicas replicas, PlacementOptions options) {
        this(environment, transport, replicas, options, Release.CURRENT);
    }

    Placement(
            Environment environment,
            Transport transport,
            LocalReplicas replicas,
            PlacementOptions options,
            Release release) {
        this.environment = environment;
        this.transport = transport;
        this.replicas = replicas;
        this.options = options;
        long bootId = environment.random().nextLong(1, Long.MAX_VALUE);
        NodeInfo self = new NodeInfo(
                environment.nodeId(),
                options.address(),
                options.httpUrl(),
                options.zone(),
                NodeState.UP,
                /* diskId= */ bootId,
                release);
        directory = new Directory(self, bootId, transport);
        store = new DirectoryStore(environment, directory);
        membership = new Membership(environment, transport, replicas, directory, store, options.seedAddresses());
        monitor = new ReplicaMonitor(environment, replicas, directory, membership);
        ClusterRoles roles = new ClusterRoles(directory);
        sync = new DirectorySync(
                environment, transport, directory, roles, membership, monitor::reportLedRanges, replicas::getHealth);
        surveyor = new RangeSurveyor(environment, transport, directory, roles, sync);
        linkSurveyor = new LinkSurveyor(environment, transport);
        view = new DirectoryView(
                directory,
                sync,
                () -> membership.hasJoined() && replicas.hasCaughtUp(),
                membership::getClusterId,
                () -> CompletableFuture.supplyAsync(monitor::listRangesWithoutVote, environment.loop()));
        exchange = new MetadataExchange(environment, transport, directory, roles, store, sync);
        admin = new AdminClient(
                environment,
                transport,
                directory,
                membership,
                sync,
                surveyor,
                linkSurveyor,
                exchange,
                view::updateReadiness);
    }

    /** Gives the transport the stored cluster ID and addresses, so call it on the loop before the replicas start. */
    public void start() {
        membership.start();
        monitor.start();
        sync.start();
        surveyor.start();
        linkSurveyor.start();
        exchange.start(() -> findController() != null);
        admin.start();
        new DirectiveExecutor(environment, transport, replicas, directory, sync).start();
        transport.register(NodeReport.class, this::handleReport);
        transport.register(AdminRequest.class, this::handleCommand);
        transport.register(SurveyRequest.class, this::handleSurvey);
        transport.register(RelayedMessage.class, this::handleRelayedMessage);
        transport.register(SplitRefusal.class, (_, refusal) -> {
            Controller current = findController();
            if (current != null) {
                current.handleSplitRefusal(refusal);
            }
        });
        replicas.addChangeListener(replica -> {
            monitor.publishReplica(replica);
            if (replica.isLeader()) {
                sync.scheduleReport();
            }
        });
        environment.loop().repeat(POLL_PERIOD_NANOS, () -> {
            membership.stopIfRefused();
            if (membership.hasJoined()) {
                view.updateReadiness();
                if (replicas.isStarted() || !store.hasReadFormat1()) {
                    store.saveIfChanged();
                }
                Controller current = findController();
                if (current != null) {
                    current.confirmLeadership();
                }
            }
        });
    }

    /** Runs {@code task} on the loop once this node may contact its peers: no other process has answered with its ID. */
    public void runAfterDuplicateCheck(Runnable task) {
        membership.runAfterDuplicateCheck(task);
    }

    public ClusterView getView() {
        return view;
    }

    public List<RangeDescriptor> listRoutedRanges() {
        return directory.getRoutes().getRoutesWithSystem().stream()
                .map(Route::descriptor)
                .toList();
    }

    public DirectoryRecovery createRecovery() {
        return new DirectoryRecovery(directory, store);
    }

    public ClusterAdmin getAdmin() {
        return admin;
    }

    /** Starts or stops the controller to match the system range's leadership, and returns it. */
    private @Nullable Controller findController() {
        LocalReplica system = replicas.isStarted() ? replicas.findReplica(RangeDescriptor.SYSTEM_RANGE_ID) : null;
        long term = system == null ? 0 : system.getView().leaderTerm();
        if (controller != null && controller.getTerm() != term) {
            controller.stop();
            controller = null;
        }
        if (controller == null && system != null && term != 0) {
            monitor.publishReplica(system);
            controller = new Controller(environment, transport, directory, membership, system, term, options);
            controller.start();
        }
        return controller;
    }

    private void handleReport(String senderNodeId, NodeReport report) {
        Controller current = findController();
        if (current != null) {
            current.handleReport(report);
        } else {
            sync.sendRoutes(senderNodeId, RangeDescriptor.SYSTEM_INTERVAL);
        }
    }

    private void handleCommand(String senderNodeId, AdminRequest request) {
        Controller current = findController();
        if (current != null) {
            current.handleCommand(senderNodeId, request);
        } else {
            sync.sendRoutes(senderNodeId, RangeDescriptor.SYSTEM_INTERVAL);
        }
    }

    private void handleRelayedMessage(String senderNodeId, RelayedMessage relayed) {
        if (!relayed.targetNodeId().equals(environment.nodeId())) {
            // A controller that does not answer this node either is down or overloaded.
            if (sync.isControllerReachable()) {
                transport.send(relayed.targetNodeId(), Lane.INTERACTIVE, relayed);
            }
            return;
        }
        Controller current = findController();
        switch (relayed.message()) {
            case NodeReport report -> {
                if (current != null) {
                    current.handleRelayedReport(senderNodeId, report);
                }
            }
            case AdminRequest request -> {
                if (current != null) {
                    current.handleRelayedCommand(senderNodeId, relayed.originNodeId(), request);
                }
            }
            // The handlers of directives and admin replies ignore the sender.
            default -> transport.send(environment.nodeId(), Lane.INTERACTIVE, (Record) relayed.message());
        }
    }

    private void handleSurvey(String senderNodeId, SurveyRequest request) {
        Controller current = findController();
        if (request.scope() == Scope.ALL_MEMBERS) {
            surveyor.handleHubRequest(senderNodeId, request);
        } else if (request.scope() == Scope.RECEIVER) {
            if (current != null) {
                // No node reports a range during a leadership transfer, and the sender's route may predate a finished
                // command.
                sync.sendRoutes(senderNodeId, IdInterval.ALL);
            }
            List<RangeInfo> ranges =
                    monitor.reportLedRanges().stream().map(RangeReport::range).toList();
            transport.send(senderNodeId, Lane.INTERACTIVE, new SurveyReply(request.surveyId(), ranges, List.of()));
        } else if (current != null && current.hasHeardFromAll()) {
            transport.send(
                    senderNodeId,
                    Lane.INTERACTIVE,
                    new SurveyReply(request.surveyId(), current.listRanges(), List.of()));
        }
    }
}
