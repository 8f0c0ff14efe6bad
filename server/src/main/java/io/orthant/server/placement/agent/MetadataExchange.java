package io.orthant.server.placement.agent;

import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.server.placement.cluster.NodeInfo;
import io.orthant.server.placement.cluster.PlacementMessages.Metadata;
import io.orthant.server.placement.cluster.PlacementMessages.MetadataReply;
import io.orthant.server.placement.cluster.PlacementMessages.MetadataRequest;
import io.orthant.server.placement.cluster.PlacementMessages.Scope;
import io.orthant.server.placement.cluster.PlacementMessages.StoreMetadataReply;
import io.orthant.server.placement.cluster.PlacementMessages.StoreMetadataRequest;
import io.orthant.server.placement.cluster.Route;
import io.orthant.server.placement.directory.ClusterRoles;
import io.orthant.server.placement.directory.Directory;
import io.orthant.server.placement.directory.DirectoryStore;
import io.orthant.server.rpc.Backoff;
import io.orthant.server.rpc.Coalescer;
import io.orthant.server.rpc.RpcCaller;
import io.orthant.server.runtime.Environment;
import io.orthant.server.transport.Transport;
import io.orthant.server.transport.Transport.Lane;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Exchanges the metadata with all members, for callers that cannot rely on the periodic reports. */
public final class MetadataExchange {
    private static final Backoff RESEND_BACKOFF = Backoff.ofPeriod(TimeUnit.MILLISECONDS.toNanos(500));

    /** The controller is asked first, because asking all members opens a connection to each. */
    private static final long CONTROLLER_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** Longer than the transport takes to report a silent peer as disconnected. */
    private static final long FETCH_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final Backoff HUB_BACKOFF = Backoff.ofPeriod(TimeUnit.SECONDS.toNanos(1));

    /** Covers the attempts at all hubs, or a hub's current fetch and its next one. */
    private static final long HUB_TIMEOUT_NANOS = 3 * FETCH_TIMEOUT_NANOS;

    private final Environment environment;
    private final Transport transport;
    private final Directory directory;
    private final ClusterRoles roles;
    private final DirectoryStore store;
    private final DirectorySync sync;
    private final RpcCaller<MetadataReply> fetches;
    private final RpcCaller<StoreMetadataReply> stores;
    private final Coalescer<Void> hubFetches = new Coalescer<>(this::fetchFromMembers);

    public MetadataExchange(
            Environment environment,
            Transport transport,
            Directory directory,
            ClusterRoles roles,
            DirectoryStore store,
            DirectorySync sync) {
        this.environment = environment;
        this.transport = transport;
        this.directory = directory;
        this.roles = roles;
        this.store = store;
        this.sync = sync;
        fetches = new RpcCaller<>(environment, transport, MetadataReply.class, MetadataReply::roundId);
        stores = new RpcCaller<>(environment, transport, StoreMetadataReply.class, StoreMetadataReply::roundId);
    }

    public void start(BooleanSupplier isController) {
        transport.register(MetadataRequest.class, (senderNodeId, request) -> {
            sendReply(senderNodeId, request, isController.getAsBoolean() ? Scope.CONTROLLER : Scope.RECEIVER);
            if (request.scope() == Scope.ALL_MEMBERS) {
                hubFetches.requestRun().thenRun(() -> sendReply(senderNodeId, request, Scope.ALL_MEMBERS));
            }
        });
        transport.register(StoreMetadataRequest.class, this::handleStoreRequest);
        fetches.start(reply -> {
            if (reply.metadata() != null) {
                directory.mergeMetadata(reply.metadata());
            }
        });
        stores.start();
    }

    /** See {@code ClusterAdmin#fetchMetadata}. */
    public CompletableFuture<Void> fetchMetadata() {
        return roles.isClusterLarge() ? fetchThroughHub() : fetchFromMembers();
    }

    /** See {@code ClusterAdmin#storeMetadataOnAllNodes}. */
    public CompletableFuture<List<String>> storeMetadata(Duration timeout) {
        Set<String> nodeIds = new TreeSet<>(listNodeIds());
        nodeIds.addAll(directory.getAdmittedNodeIds());
        // A node that has lost its directory learns routes before members. These nodes' replies name the others.
        for (Route route : directory.getRoutes().getRoutesWithSystem()) {
            route.descriptor().configuration().members().forEach(member -> nodeIds.add(member.nodeId()));
        }
        Metadata metadata = directory.getMetadata();
        RpcCaller<StoreMetadataReply>.Call call = stores.startCall(timeout.toNanos());
        call.setReplyHandler((_, reply) -> call.addNodes(omitRemovedNodes(reply.memberNodeIds())));
        call.askNodes(omitRemovedNodes(nodeIds), RESEND_BACKOFF, (_, id) -> new StoreMetadataRequest(id, metadata));
        return call.getResult().thenApply(_ -> omitRemovedNodes(call.getPendingNodeIds()));
    }

    private CompletableFuture<Void> fetchFromMembers() {
        List<String> nodeIds = listNodeIds().stream()
                .filter(nodeId -> !nodeId.equals(environment.nodeId()))
                .toList();
        RpcCaller<MetadataReply>.Call call = startFetch(FETCH_TIMEOUT_NANOS);
        call.skipUnreachableNodes(_ -> {});
        sync.sendToController(createRequest(call.getRequestId(), Scope.RECEIVER));
        environment
                .loop()
                .schedule(
                        nodeIds.isEmpty() ? 0 : CONTROLLER_WAIT_NANOS,
                        () -> call.askNodes(nodeIds, RESEND_BACKOFF, (_, id) -> createRequest(id, Scope.RECEIVER)));
        return call.getResult().thenRun(() -> {});
    }

    /** Asks the controller and, from the second attempt on, one hub after another, until one has answered and so begun its fetch. */
    private CompletableFuture<Void> fetchThroughHub() {
        List<String> hubNodeIds = roles.listHubNodeIds();
        Set<String> askedNodeIds = new TreeSet<>();
        RpcCaller<MetadataReply>.Call call = startFetch(HUB_TIMEOUT_NANOS);
        call.repeatAttempts(HUB_BACKOFF, (id, attemptIndex) -> {
            sync.sendToController(createRequest(id, Scope.RECEIVER));
            if (attemptIndex > 0 && askedNodeIds.stream().noneMatch(call.getReplies()::containsKey)) {
                String hubNodeId = hubNodeIds.get((attemptIndex - 1) % hubNodeIds.size());
                askedNodeIds.add(hubNodeId);
                transport.send(hubNodeId, Lane.INTERACTIVE, createRequest(id, Scope.ALL_MEMBERS));
            }
        });
        return call.getResult().thenRun(() -> {
            if (call.getReplies().entrySet().stream()
                    .noneMatch(entry -> isConclusive(entry.getKey(), entry.getValue()))) {
                throw new OrthantException(
                        ErrorCode.RANGE_UNAVAILABLE,
                        "node " + environment.nodeId() + " may have missed a revocation, and reaches neither the"
                                + " placement controller nor any of the nodes " + hubNodeIds);
            }
        });
    }

    private RpcCaller<MetadataReply>.Call startFetch(long timeoutNanos) {
        RpcCaller<MetadataReply>.Call call = fetches.startCall(timeoutNanos);
        call.setReplyHandler((nodeId, reply) -> {
            if (isConclusive(nodeId, reply)) {
                call.finish();
            }
        });
        return call;
    }

    private boolean isConclusive(String senderNodeId, MetadataReply reply) {
        // After a pause, this node may still take itself for the controller.
        return reply.scope() == Scope.ALL_MEMBERS
                || (reply.scope() == Scope.CONTROLLER && !senderNodeId.equals(environment.nodeId()));
    }

    private MetadataRequest createRequest(long requestId, Scope scope) {
        return new MetadataRequest(requestId, directory.getMetadata().version(), scope);
    }

    private void sendReply(String nodeId, MetadataRequest request, Scope scope) {
        Metadata metadata = directory.findMetadataAfter(request.metadataVersion());
        transport.send(nodeId, Lane.INTERACTIVE, new MetadataReply(request.roundId(), scope, metadata));
    }

    private void handleStoreRequest(String senderNodeId, StoreMetadataRequest request) {
        directory.mergeMetadata(request.metadata());
        store.saveNow().thenAccept(isSaved -> {
            if (isSaved) {
                transport.send(
                        senderNodeId, Lane.INTERACTIVE, new StoreMetadataReply(request.roundId(), listNodeIds()));
            }
        });
    }

    private List<String> omitRemovedNodes(Collection<String> nodeIds) {
        return nodeIds.stream().filter(nodeId -> !directory.isRemoved(nodeId)).toList();
    }

    private List<String> listNodeIds() {
        return directory.getNodes().stream().map(NodeInfo::nodeId).toList();
    }
}
