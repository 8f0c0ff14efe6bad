package io.orthant.server.http.endpoint;

import static io.orthant.server.http.parameter.Fields.NODE_ID;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.orthant.client.api.ClusterResponse;
import io.orthant.client.api.IdType;
import io.orthant.client.api.NodeInfo;
import io.orthant.client.api.NodesResponse;
import io.orthant.client.api.PreparedCommand;
import io.orthant.client.api.StopSafety;
import io.orthant.raft.Member;
import io.orthant.server.http.exchange.Endpoint;
import io.orthant.server.http.exchange.Endpoint.Execution;
import io.orthant.server.http.exchange.Endpoint.Input;
import io.orthant.server.http.exchange.Request;
import io.orthant.server.http.parameter.Field;
import io.orthant.server.http.parameter.Fields;
import io.orthant.server.http.parameter.Parameters;
import io.orthant.server.placement.cluster.ClusterAdmin;
import io.orthant.server.placement.cluster.ClusterView;
import io.orthant.server.placement.cluster.CommandOptions;
import io.orthant.server.placement.cluster.RangeInfo;
import io.orthant.server.placement.cluster.RangeLoad;
import io.orthant.server.replica.range.RangeDescriptor;
import io.orthant.server.security.Role;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The cluster's layout, and the operations that change it. */
public final class ClusterEndpoints {
    interface Command {
        CompletableFuture<?> start(Parameters parameters, Duration timeout);
    }

    /** A command that could undo a later one if it were delayed. */
    interface FencedCommand {
        CompletableFuture<?> start(Parameters parameters, CommandOptions options);
    }

    private record RangesResponse(List<RangeStatus> ranges) {}

    private record RangeStatus(
            String rangeId,
            long fromId,

            @JsonInclude(JsonInclude.Include.ALWAYS) @Nullable
            Long toId,

            List<String> replicas,

            @JsonInclude(JsonInclude.Include.ALWAYS) @Nullable
            String leader,

            List<String> inSyncReplicas,
            List<String> learners,

            @JsonInclude(JsonInclude.Include.ALWAYS) @Nullable
            Long storedBytes,

            @JsonInclude(JsonInclude.Include.ALWAYS) @Nullable
            Double updatesPerSecond,

            @JsonInclude(JsonInclude.Include.ALWAYS) @Nullable
            Double evaluationCores) {}

    /** A move copies a range at a throttled rate. */
    static final Duration DEFAULT_ADMIN_TIMEOUT = Duration.ofSeconds(60);

    /** For node discovery, which needs only the URLs and must not wait for a paused node. */
    private static final Field<Boolean> ALLOW_STALE = Field.ofBoolean("allow_stale");

    private final ClusterView view;
    private final ClusterAdmin admin;

    public ClusterEndpoints(ClusterView view, ClusterAdmin admin) {
        this.view = view;
        this.admin = admin;
    }

    public List<Endpoint> listEndpoints() {
        return List.of(
                createListing("/ranges", this::listRanges),
                Endpoint.ofApi(
                        "/nodes",
                        Role.COUNT,
                        Input.QUERY_STRING,
                        List.of(ALLOW_STALE),
                        Execution.BLOCKING,
                        this::listNodes),
                createListing(
                        "/cluster",
                        () -> admin.getClusterId()
                                .thenApply(id -> new ClusterResponse(Long.toHexString(id), view.getIdType()))),
                Endpoint.ofApi(
                        "/admin/safe-to-stop",
                        Role.ADMIN,
                        Input.QUERY_STRING,
                        List.of(NODE_ID),
                        Execution.BLOCKING,
                        this::checkSafeToStop),
                createCommand(
                        "init",
                        (parameters, timeout) -> admin.initialize(
                                parameters.require(Fields.NODE_COUNT),
                                parameters.getOrDefault(Fields.ID_TYPE, IdType.INTEGER),
                                timeout),
                        Fields.NODE_COUNT,
                        Fields.ID_TYPE),
                createCommand(
                        "split",
                        (parameters, timeout) -> admin.split(parameters.require(Fields.AT_ID), timeout),
                        Fields.AT_ID),
                createFencedCommand(admin, "move", this::moveRange, Fields.RANGE_ID, Fields.FROM_NODE, Fields.TO_NODE),
                createNodeCommand("drain", admin::drainNode),
                createNodeCommand("resume", admin::resumeNode),
                createNodeCommand("remove", admin::removeNode));
    }

    private static Endpoint createListing(String path, Supplier<CompletableFuture<?>> listing) {
        return Endpoint.ofApi(path, Role.COUNT, Input.QUERY_STRING, List.of(), Execution.BLOCKING, _ -> listing.get());
    }

    private Endpoint createNodeCommand(String name, BiFunction<String, CommandOptions, CompletableFuture<?>> command) {
        return createFencedCommand(
                admin, name, (parameters, options) -> command.apply(parameters.require(NODE_ID), options), NODE_ID);
    }

    static Endpoint createFencedCommand(ClusterAdmin admin, String name, FencedCommand command, Field<?>... fields) {
        return createFencedCommand(admin::issueFencingToken, name, command, fields);
    }

    /** With {@code prepare}, the endpoint changes nothing, and returns the {@code fencing_token} for the command. */
    static Endpoint createFencedCommand(
            Function<Duration, CompletableFuture<Long>> issueToken,
            String name,
            FencedCommand command,
            Field<?>... fields) {
        return Endpoint.ofApi(
                "/admin/" + name,
                Role.ADMIN,
                Input.JSON,
                Stream.concat(Stream.of(fields), Stream.of(Fields.PREPARE, Fields.FENCING_TOKEN))
                        .toList(),
                Execution.AUDITED,
                request -> {
                    Parameters parameters = request.getParameters();
                    Duration timeout = request.getTimeout(DEFAULT_ADMIN_TIMEOUT);
                    return parameters.getOrDefault(Fields.PREPARE, false)
                            ? issueToken.apply(timeout).thenApply(token -> new PreparedCommand(token.toString()))
                            : command.start(
                                    parameters,
                                    new CommandOptions(
                                            timeout, parameters.find(Fields.FENCING_TOKEN), request::isDisconnected));
                });
    }

    static Endpoint createCommand(String name, Command command, Field<?>... fields) {
        return Endpoint.ofApi(
                "/admin/" + name,
                Role.ADMIN,
                Input.JSON,
                List.of(fields),
                Execution.AUDITED,
                request -> command.start(request.getParameters(), request.getTimeout(DEFAULT_ADMIN_TIMEOUT)));
    }

    private CompletableFuture<?> moveRange(Parameters parameters, CommandOptions options) {
        return admin.move(
                parameters.require(Fields.RANGE_ID),
                parameters.require(Fields.FROM_NODE),
                parameters.require(Fields.TO_NODE),
                options);
    }

    private CompletableFuture<?> listRanges() {
        return admin.listRanges()
                .thenApply(ranges -> new RangesResponse(
                        ranges.stream().map(ClusterEndpoints::toRangeStatus).toList()));
    }

    private static RangeStatus toRangeStatus(RangeInfo range) {
        RangeDescriptor descriptor = range.descriptor();
        // Only the leader measures the load.
        RangeLoad load = range.leaderNodeId() == null ? null : range.load();
        return new RangeStatus(
                Long.toString(descriptor.getRangeId()),
                descriptor.interval().firstId(),
                descriptor.interval().getToId(),
                range.getVoterNodeIds(),
                range.leaderNodeId(),
                range.inSyncNodeIds(),
                descriptor.configuration().members().stream()
                        .filter(member -> !member.isVoter())
                        .map(Member::nodeId)
                        .toList(),
                load == null ? null : load.storedBytes(),
                load == null ? null : load.writtenPairsPerSecond(),
                load == null ? null : load.evaluationCores());
    }

    private CompletableFuture<?> listNodes(Request request) {
        boolean allowsStale = request.getParameters().getOrDefault(ALLOW_STALE, false);
        return (allowsStale ? admin.listNodes() : admin.surveyNodes())
                .thenApply(nodes -> new NodesResponse(nodes.stream()
                        .map(node -> new NodeInfo(
                                node.nodeId(),
                                node.httpUrl(),
                                node.state().name().toLowerCase(Locale.ROOT),
                                node.zone().isEmpty() ? null : node.zone(),
                                node.release().version().isEmpty()
                                        ? null
                                        : node.release().version()))
                        .toList()));
    }

    private CompletableFuture<?> checkSafeToStop(Request request) {
        return admin.checkSafeToStop(request.getParameters().require(NODE_ID))
                .thenApply(safety -> new StopSafety(
                        safety.isSafe(),
                        safety.blockingRangeIds().stream()
                                .map(rangeId -> (rangeId == RangeDescriptor.SYSTEM_RANGE_ID
                                                ? "the system range"
                                                : "range " + rangeId)
                                        + " would have no in-sync majority whose nodes reach each other")
                                .toList()));
    }
}
