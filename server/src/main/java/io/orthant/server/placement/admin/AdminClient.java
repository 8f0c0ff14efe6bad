package io.orthant.server.placement.admin;

import io.orthant.bitmap.IdInterval;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.client.api.IdType;
import io.orthant.raft.Configuration;
import io.orthant.server.placement.agent.DirectorySync;
import io.orthant.server.placement.agent.MetadataExchange;
import io.orthant.server.placement.cluster.AdminCommand;
import io.orthant.server.placement.cluster.ClusterAdmin;
import io.orthant.server.placement.cluster.CommandOptions;
import io.orthant.server.placement.cluster.NodeInfo;
import io.orthant.server.placement.cluster.PlacementMessages.AdminReply;
import io.orthant.server.placement.cluster.PlacementMessages.AdminRequest;
import io.orthant.server.placement.cluster.RangeInfo;
import io.orthant.server.placement.cluster.Route;
import io.orthant.server.placement.cluster.StopSafety;
import io.orthant.server.placement.directory.Directory;
import io.orthant.server.placement.membership.Membership;
import io.orthant.server.placement.policy.ImportGrid;
import io.orthant.server.replica.range.RangeDescriptor;
import io.orthant.server.rpc.Backoff;
import io.orthant.server.rpc.RpcCaller;
import io.orthant.server.runtime.Environment;
import io.orthant.server.transport.Transport;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Validates admin operations, and repeats each to the current controller until that reports its end. */
public final class AdminClient implements ClusterAdmin {
    /** Also tells the controller that the caller still waits. */
    public static final long RESEND_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** An effectively infinite timeout must not overflow a deadline. */
    private static final long MAX_TIMEOUT_NANOS = TimeUnit.DAYS.toNanos(365);

    private static final int MAX_PENDING_COMMANDS = 1024;
    private static final int MAX_METADATA_CHARACTERS = 16_384;

    /** Only a backstop: the controller ends a preparation once placement stops progressing. */
    private static final Duration PREPARE_IMPORT_TIMEOUT = Duration.ofMinutes(5);

    /** Outlasts an overload or a change of the controller, during which imports would all fill the same few nodes. */
    private static final int IMPORT_SILENT_PERIOD_COUNT = 10;

    /** No entry has the empty key, so this changes nothing. Its reply has the current metadata and a new fencing token. */
    private static final AdminCommand READ_COMMAND = new AdminCommand.CompareAndSetMetadata("", null, null);

    private final Environment environment;
    private final Directory directory;
    private final Membership membership;
    private final DirectorySync sync;
    private final RangeSurveyor surveyor;
    private final LinkSurveyor linkSurveyor;
    private final MetadataExchange exchange;
    private final Runnable onFounded;
    private final RpcCaller<AdminReply> caller;

    public AdminClient(
            Environment environment,
            Transport transport,
            Directory directory,
            Membership membership,
            DirectorySync sync,
            RangeSurveyor surveyor,
            LinkSurveyor linkSurveyor,
            MetadataExchange exchange,
            Runnable onFounded) {
        this.onFounded = onFounded;
        this.environment = environment;
        caller = new RpcCaller<>(environment, transport, AdminReply.class, AdminReply::requestId);
        this.directory = directory;
        this.membership = membership;
        this.sync = sync;
        this.surveyor = surveyor;
        this.linkSurveyor = linkSurveyor;
        this.exchange = exchange;
    }

    public void start() {
        caller.start(reply -> directory.mergeDelta(reply.delta()));
    }

    @Override
    public CompletableFuture<Void> initialize(int expectedNodeCount, IdType idType, Duration timeout) {
        return runOnLoop(() -> {
            requireValid(expectedNodeCount >= 1, "node_count must be at least 1, but is " + expectedNodeCount);
            return membership
                    .foundCluster(timeout)
                    .thenCompose(
                            ignored -> sendCommand(new AdminCommand.FinishFounding(expectedNodeCount, idType), timeout))
                    .thenRun(onFounded);
        });
    }

    @Override
    public CompletableFuture<List<RangeInfo>> listRanges() {
        return runAsMember(() -> surveyor.surveyRanges(false)
                .thenApply(ranges -> ranges.stream()
                        .filter(range -> range.descriptor().getRangeId() != RangeDescriptor.SYSTEM_RANGE_ID)
                        .toList()));
    }

    @Override
    public CompletableFuture<Long> getClusterId() {
        return runAsMember(() -> CompletableFuture.completedFuture(membership.getClusterId()));
    }

    @Override
    public CompletableFuture<List<NodeInfo>> listNodes() {
        return CompletableFuture.completedFuture(directory.getNodes());
    }

    @Override
    public CompletableFuture<List<NodeInfo>> surveyNodes() {
        return runOnLoop(surveyor::surveyNodes);
    }

    @Override
    public CompletableFuture<Void> split(long atId, Duration timeout) {
        return runAsMember(() -> {
            requireValid(
                    atId >= 0 && atId % (1L << IdInterval.CHUNK_BITS) == 0,
                    "at_id must be a non-negative multiple of 65536, but is " + atId);
            return sendCommand(new AdminCommand.Split(atId), timeout);
        });
    }

    @Override
    public CompletableFuture<Void> move(long rangeId, String fromNodeId, String toNodeId, CommandOptions options) {
        return runAsMember(() -> {
            requireValid(!fromNodeId.equals(toNodeId), "from_node and to_node are both " + toNodeId);
            return sendFencedCommand(options, () -> new AdminCommand.Move(rangeId, fromNodeId, toNodeId));
        });
    }

    @Override
    public CompletableFuture<Void> drainNode(String nodeId, CommandOptions options) {
        return runAsMember(() -> sendFencedCommand(options, () -> new AdminCommand.Drain(nodeId, false)));
    }

    @Override
    public CompletableFuture<Void> resumeNode(String nodeId, CommandOptions options) {
        return runAsMember(() -> sendFencedCommand(options, () -> new AdminCommand.Resume(nodeId)));
    }

    @Override
    public CompletableFuture<Void> removeNode(String nodeId, CommandOptions options) {
        return runAsMember(() -> sendFencedCommand(options, () -> new AdminCommand.Drain(nodeId, true)));
    }

    @Override
    public CompletableFuture<StopSafety> checkSafeToStop(String nodeId) {
        return runAsMember(() -> {
            requireValid(directory.findMember(nodeId) != null, "node_id " + nodeId + " is not a member of the cluster");
            return surveyor.surveyRanges(true).thenCompose(ranges -> checkRanges(ranges, nodeId));
        });
    }

    @Override
    public CompletableFuture<Long> issueFencingToken(Duration timeout) {
        return runAsMember(
                        () -> sendRequest(READ_COMMAND, null, environment.loop().getNanoTime(), timeout))
                .thenApply(reply -> Objects.requireNonNull(reply.fencingToken()));
    }

    @Override
    public CompletableFuture<Void> updateMetadata(
            String key, Supplier<@Nullable String> newValue, CommandOptions options) {
        return runAsMember(() -> sendFencedCommand(options, () -> {
            String currentValue = directory.getUserMetadata().get(key);
            String value = newValue.get();
            int length = key.length() + (value == null ? 0 : value.length());
            if (length > MAX_METADATA_CHARACTERS) {
                throw new OrthantException(
                        ErrorCode.LIMIT_EXCEEDED,
                        "a metadata entry holds at most " + MAX_METADATA_CHARACTERS + " characters, not " + length);
            }
            // Also an unchanged value is sent, since it must fence older commands.
            return new AdminCommand.CompareAndSetMetadata(key, currentValue, value);
        }));
    }

    @Override
    public CompletableFuture<List<String>> storeMetadataOnAllNodes(Duration timeout) {
        return runAsMember(() -> exchange.storeMetadata(timeout));
    }

    @Override
    public CompletableFuture<Void> fetchMetadata() {
        return runAsMember(() -> fetchAfterDuplicateCheck().thenRun(() -> {
            // Without its directory file, a node has only the possibly older metadata of its replica, and no peer to
            // ask.
            Route route = directory.getRoutes().findSystemRoute();
            if (route == null
                    || (directory.getNodes().equals(List.of(directory.getSelf()))
                            && route.descriptor().configuration().members().size() > 1)) {
                throw new OrthantException(
                        ErrorCode.RANGE_UNAVAILABLE,
                        "node " + environment.nodeId() + " has not received the cluster's metadata yet");
            }
            if (!directory.isSelfListed()) {
                throw new OrthantException(
                        ErrorCode.RANGE_UNAVAILABLE,
                        "the placement controller has not listed node " + environment.nodeId() + " yet");
            }
        }));
    }

    @Override
    public boolean isMetadataCurrent() {
        return sync.isMetadataCurrent();
    }

    @Override
    public CompletableFuture<Void> prepareImport(IdInterval interval, long byteCount, int tagCount) {
        long startNanos = environment.loop().getNanoTime();
        return runAsMember(() -> byteCount >= ImportGrid.MIN_IMPORT_BYTES
                                && sync.hasControllerAnsweredWithin(IMPORT_SILENT_PERIOD_COUNT)
                        ? sendCommand(
                                new AdminCommand.PrepareImport(interval, byteCount, tagCount), PREPARE_IMPORT_TIMEOUT)
                        : CompletableFuture.<Void>completedFuture(null))
                .exceptionally(failure -> null)
                .thenRun(() -> environment
                        .metrics()
                        .timer("orthant.placement.import.preparation")
                        .record(Duration.ofNanos(environment.loop().getNanoTime() - startNanos)));
    }

    /** A leader's in-sync list proves only its own links, so those between its possible successors are surveyed. */
    private CompletableFuture<StopSafety> checkRanges(List<RangeInfo> ranges, String nodeId) {
        List<List<String>> successorGroups = ranges.stream()
                .filter(range -> nodeId.equals(range.leaderNodeId()))
                .map(range -> listOtherInSyncVoters(range, nodeId))
                .toList();
        return linkSurveyor.surveyLinks(successorGroups).thenApply(links -> {
            List<Long> blockingRangeIds = ranges.stream()
                    .filter(range -> dependsOnNode(range, nodeId, links))
                    .map(range -> range.descriptor().getRangeId())
                    .toList();
            return new StopSafety(blockingRangeIds.isEmpty(), blockingRangeIds);
        });
    }

    private static boolean dependsOnNode(RangeInfo range, String nodeId, LinkSurveyor.Links links) {
        List<String> voterNodeIds = listOtherInSyncVoters(range, nodeId);
        Configuration configuration = range.descriptor().configuration();
        if (!nodeId.equals(range.leaderNodeId())) {
            return range.getVoterNodeIds().contains(nodeId)
                    && !configuration.hasQuorum(voter -> voterNodeIds.contains(voter.nodeId()));
        }
        return voterNodeIds.stream()
                .noneMatch(candidate -> configuration.hasQuorum(voter -> voterNodeIds.contains(voter.nodeId())
                        && (voter.nodeId().equals(candidate) || links.areConnected(candidate, voter.nodeId()))));
    }

    private static List<String> listOtherInSyncVoters(RangeInfo range, String nodeId) {
        return range.inSyncNodeIds().stream()
                .filter(other ->
                        !other.equals(nodeId) && range.getVoterNodeIds().contains(other))
                .toList();
    }

    private CompletableFuture<Void> sendCommand(AdminCommand command, Duration timeout) {
        return sendRequest(command, null, environment.loop().getNanoTime(), timeout)
                .thenRun(() -> {});
    }

    private CompletableFuture<Void> sendFencedCommand(CommandOptions options, Supplier<AdminCommand> command) {
        return sendFencedCommand(options, command, environment.loop().getNanoTime());
    }

    /** Calls {@code command} once the metadata is up to date. */
    private CompletableFuture<Void> sendFencedCommand(
            CommandOptions options, Supplier<AdminCommand> command, long startNanos) {
        return sendRequest(READ_COMMAND, null, startNanos, options.timeout())
                .thenCompose(reply -> {
                    // Only a token from before the caller stopped waiting is below those of the caller's next commands.
                    if (options.isAbandoned().getAsBoolean()) {
                        throw new OrthantException(ErrorCode.TRANSPORT, "the client disconnected");
                    }
                    Long fencingToken = options.fencingToken() == null ? reply.fencingToken() : options.fencingToken();
                    return sendRequest(command.get(), fencingToken, startNanos, options.timeout());
                })
                .thenRun(() -> {})
                .exceptionallyCompose(failure -> options.fencingToken() == null
                                && OrthantException.from(failure).getCode() == ErrorCode.STALE_FENCING_TOKEN
                        ? sendFencedCommand(options, command, startNanos)
                        : CompletableFuture.failedFuture(failure));
    }

    private CompletableFuture<AdminReply> sendRequest(
            AdminCommand command, @Nullable Long fencingToken, long startNanos, Duration timeout) {
        if (caller.getCallCount() >= MAX_PENDING_COMMANDS) {
            throw new OrthantException(
                    ErrorCode.OVERLOADED, MAX_PENDING_COMMANDS + " admin operations are in progress");
        }
        long remainingNanos =
                TimeUnit.NANOSECONDS.convert(timeout) - (environment.loop().getNanoTime() - startNanos);
        RpcCaller<AdminReply>.Call call = caller.startCall(Math.clamp(remainingNanos, 0, MAX_TIMEOUT_NANOS));
        call.setReplyHandler((_, _) -> call.finish());
        call.repeatAttempts(Backoff.ofPeriod(RESEND_NANOS), (requestId, _) -> {
            // An import must not wait for a controller that has failed meanwhile (I7).
            boolean isAbandoned = command instanceof AdminCommand.PrepareImport
                    && !sync.hasControllerAnsweredWithin(IMPORT_SILENT_PERIOD_COUNT);
            if (isAbandoned || remainingNanos <= 0) {
                call.finish();
            } else {
                sync.sendToController(new AdminRequest(
                        requestId, command, directory.getMetadata().version(), fencingToken));
            }
        });
        return call.getResult().thenApply(_ -> {
            AdminReply reply = call.getReplies().values().stream()
                    .findFirst()
                    .orElseThrow(() -> new OrthantException(ErrorCode.TIMEOUT, describeTimeout(command, timeout)));
            if (reply.errorCode() != null) {
                throw new OrthantException(reply.errorCode(), reply.detail());
            }
            return reply;
        });
    }

    private String describeTimeout(AdminCommand command, Duration timeout) {
        String cause = "it may still take effect, and repeating it is safe";
        if (command instanceof AdminCommand.FinishFounding founding) {
            cause = directory.getNodes().size() + " of " + founding.expectedNodeCount()
                    + " nodes have joined; start the others, or repeat init with a lower node_count";
        } else if (!sync.isControllerReachable()) {
            cause = "the placement controller is unreachable, and " + cause;
        }
        return "the operation did not finish within " + timeout.toMillis() + " ms: " + cause;
    }

    /** The check suspends the transport, so a fetch would take every peer for unreachable and end without a reply. */
    private CompletableFuture<Void> fetchAfterDuplicateCheck() {
        CompletableFuture<Void> check = new CompletableFuture<>();
        membership.runAfterDuplicateCheck(() -> check.complete(null));
        return check.thenCompose(_ -> exchange.fetchMetadata());
    }

    private <T> CompletableFuture<T> runAsMember(Supplier<CompletableFuture<T>> operation) {
        return runOnLoop(() -> {
            if (!membership.hasJoined()) {
                throw new OrthantException(
                        ErrorCode.RANGE_UNAVAILABLE,
                        "node " + environment.nodeId() + " has not joined a cluster; a new cluster needs init");
            }
            return operation.get();
        });
    }

    private <T> CompletableFuture<T> runOnLoop(Supplier<CompletableFuture<T>> operation) {
        return CompletableFuture.supplyAsync(operation, environment.loop()).thenCompose(result -> result);
    }

    private static void requireValid(boolean isValid, String detail) {
        if (!isValid) {
            throw new OrthantException(ErrorCode.INVALID_REQUEST, detail);
        }
    }
}
