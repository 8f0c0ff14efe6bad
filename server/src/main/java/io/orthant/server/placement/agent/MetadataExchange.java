package io.orthant.server.placement.agent;

import io.orthant.server.placement.cluster.NodeInfo;
import io.orthant.server.placement.cluster.PlacementMessages.Metadata;
import io.orthant.server.placement.cluster.PlacementMessages.MetadataReply;
import io.orthant.server.placement.cluster.PlacementMessages.MetadataRequest;
import io.orthant.server.placement.cluster.PlacementMessages.StoreMetadataReply;
import io.orthant.server.placement.cluster.PlacementMessages.StoreMetadataRequest;
import io.orthant.server.placement.cluster.Route;
import io.orthant.server.placement.directory.Directory;
import io.orthant.server.placement.directory.DirectoryStore;
import io.orthant.server.runtime.Environment;
import io.orthant.server.transport.Transport;
import io.orthant.server.transport.Transport.Lane;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;

/** Exchanges the metadata with all members directly, for callers that cannot rely on the periodic reports. */
public final class MetadataExchange {
    private static final long RESEND_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** The controller is asked first, because asking all members opens a connection to each. */
    private static final long CONTROLLER_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** Longer than the transport takes to report a silent peer as disconnected. */
    private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(5);

    /** One request to all members. Its result lists those that have not finished. */
    private record Round(
            long id,
            Record request,
            Set<String> nodeIds,
            Set<String> finishedNodeIds,
            CompletableFuture<List<String>> result) {}

    private final Environment environment;
    private final Transport transport;
    private final Directory directory;
    private final DirectoryStore store;
    private final DirectorySync sync;
    private final Map<Long, Round> roundsById = new LinkedHashMap<>();

    public MetadataExchange(
            Environment environment,
            Transport transport,
            Directory directory,
            DirectoryStore store,
            DirectorySync sync) {
        this.environment = environment;
        this.transport = transport;
        this.directory = directory;
        this.store = store;
        this.sync = sync;
    }

    public void start(BooleanSupplier isController) {
        transport.register(MetadataRequest.class, (senderNodeId, request) -> {
            boolean isFromController = isController.getAsBoolean();
            Metadata metadata = directory.findMetadataAfter(request.metadataVersion());
            transport.send(
                    senderNodeId, Lane.INTERACTIVE, new MetadataReply(request.roundId(), isFromController, metadata));
        });
        transport.register(MetadataReply.class, this::handleMetadataReply);
        transport.register(StoreMetadataRequest.class, this::handleStoreRequest);
        transport.register(StoreMetadataReply.class, this::handleStoreReply);
        transport.addDisconnectListener(nodeId -> List.copyOf(roundsById.values()).stream()
                .filter(round -> round.request instanceof MetadataRequest)
                .forEach(round -> markFinished(round, nodeId)));
    }

    /** See {@code ClusterAdmin#fetchMetadata}. */
    public CompletableFuture<Void> fetchMetadata() {
        long version = directory.getMetadata().version();
        Round round = startRound(id -> new MetadataRequest(id, version), FETCH_TIMEOUT);
        sync.sendToController(round.request);
        environment.loop().schedule(CONTROLLER_WAIT_NANOS, () -> sendRequests(round));
        markFinished(round, environment.nodeId());
        return round.result.thenRun(() -> {});
    }

    /** See {@code ClusterAdmin#storeMetadataOnAllNodes}. */
    public CompletableFuture<List<String>> storeMetadata(Duration timeout) {
        Round round = startRound(id -> new StoreMetadataRequest(id, directory.getMetadata()), timeout);
        round.nodeIds.addAll(directory.getAdmittedNodeIds());
        // A node that has lost its directory learns routes before members. These nodes' replies name the others.
        for (Route route : directory.getRoutes().getRoutesWithSystem()) {
            route.descriptor().configuration().members().forEach(member -> round.nodeIds.add(member.nodeId()));
        }
        sendRequests(round);
        return round.result;
    }

    private Round startRound(LongFunction<Record> requestFactory, Duration timeout) {
        long id = environment.random().nextLong();
        Round round = new Round(
                id, requestFactory.apply(id), new TreeSet<>(listNodeIds()), new HashSet<>(), new CompletableFuture<>());
        roundsById.put(id, round);
        environment.loop().schedule(timeout.toNanos(), () -> endRound(round));
        return round;
    }

    private void sendRequests(Round round) {
        if (!round.result.isDone()) {
            listPendingNodeIds(round).forEach(nodeId -> transport.send(nodeId, Lane.INTERACTIVE, round.request));
            environment.loop().schedule(RESEND_NANOS, () -> sendRequests(round));
        }
    }

    private void handleMetadataReply(String senderNodeId, MetadataReply reply) {
        if (reply.metadata() != null) {
            directory.mergeMetadata(reply.metadata());
        }
        Round round = roundsById.get(reply.roundId());
        if (round == null) {
            return;
        }
        // After a pause, this node may still take itself for the controller.
        if (reply.isFromController() && !senderNodeId.equals(environment.nodeId())) {
            endRound(round);
        } else {
            markFinished(round, senderNodeId);
        }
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

    private void handleStoreReply(String senderNodeId, StoreMetadataReply reply) {
        Round round = roundsById.get(reply.roundId());
        if (round != null) {
            round.nodeIds.addAll(reply.memberNodeIds());
            markFinished(round, senderNodeId);
        }
    }

    private void markFinished(Round round, String nodeId) {
        round.finishedNodeIds.add(nodeId);
        if (listPendingNodeIds(round).isEmpty()) {
            endRound(round);
        }
    }

    private void endRound(Round round) {
        if (roundsById.remove(round.id) != null) {
            round.result.complete(listPendingNodeIds(round));
        }
    }

    private List<String> listPendingNodeIds(Round round) {
        return round.nodeIds.stream()
                .filter(nodeId -> !round.finishedNodeIds.contains(nodeId) && !directory.isRemoved(nodeId))
                .toList();
    }

    private List<String> listNodeIds() {
        return directory.getNodes().stream().map(NodeInfo::nodeId).toList();
    }
}
