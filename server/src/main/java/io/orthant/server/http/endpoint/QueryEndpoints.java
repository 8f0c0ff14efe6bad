package io.orthant.server.http.endpoint;

import static io.orthant.server.http.parameter.Fields.EXPRESSION;
import static io.orthant.server.http.parameter.Fields.EXPRESSIONS;
import static io.orthant.server.http.parameter.Fields.LIMIT;
import static io.orthant.server.http.parameter.Fields.PREFIX;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.netty.handler.codec.http.HttpVersion;
import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.expression.TagSet;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.client.api.ExportFormat;
import io.orthant.client.api.IdType;
import io.orthant.client.api.TagSelection;
import io.orthant.server.coordinator.definitions.DefinitionCoordinator;
import io.orthant.server.coordinator.definitions.Expansion;
import io.orthant.server.coordinator.read.QueryCoordinator;
import io.orthant.server.coordinator.read.context.ReadOptions;
import io.orthant.server.coordinator.read.export.ExportPlan;
import io.orthant.server.coordinator.read.report.Explainer;
import io.orthant.server.coordinator.write.WriteCoordinator;
import io.orthant.server.http.exchange.Endpoint;
import io.orthant.server.http.exchange.Endpoint.Execution;
import io.orthant.server.http.exchange.Endpoint.Input;
import io.orthant.server.http.exchange.Request;
import io.orthant.server.http.exchange.Response;
import io.orthant.server.http.parameter.Field;
import io.orthant.server.http.parameter.Fields;
import io.orthant.server.http.parameter.Parameters;
import io.orthant.server.http.parameter.ReportFields;
import io.orthant.server.placement.cluster.ClusterView;
import io.orthant.server.placement.cluster.NodeInfo;
import io.orthant.server.security.Role;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Counts, listings and exports. */
public final class QueryEndpoints {
    /** Starts a query, which is cancelled if the client disconnects. */
    private interface Query {
        CompletableFuture<?> start(Parameters parameters, Expansion expansion);
    }

    private record PlanResponse(
            long count,
            String version,
            List<PlanPart> parts,
            IdType idType,
            @Nullable List<String> unverifiedTags,
            @Nullable List<String> unknownTags,
            @Nullable List<String> missingDays) {}

    private record PlanPart(
            long fromId,

            @JsonInclude(JsonInclude.Include.ALWAYS) @Nullable
            Long toId,

            long count,
            List<String> urls) {}

    static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(5);

    private static final int DEFAULT_PAGE_SIZE = 1000;

    /** An ID as a long and, during encoding, twice as text. */
    private static final int RESPONSE_BYTES_PER_USER = 32;

    /** The same for a UUID. A page of string IDs also ends at a size limit, which bounds its total. */
    private static final long RESPONSE_BYTES_PER_STRING = 200;

    private static final long MAX_STRING_RESPONSE_BYTES = 64 << 20;

    private static final Field<Boolean> END_MARKER = Field.ofBoolean("end_marker");

    private final QueryCoordinator queries;
    private final DefinitionCoordinator definitions;
    private final WriteCoordinator writes;
    private final ClusterView view;
    private final ReportQueries reports;

    public QueryEndpoints(
            QueryCoordinator queries, DefinitionCoordinator definitions, WriteCoordinator writes, ClusterView view) {
        this.writes = writes;
        this.queries = queries;
        this.definitions = definitions;
        this.view = view;
        reports = new ReportQueries(queries, definitions, view);
    }

    public List<Endpoint> listEndpoints() {
        return Stream.concat(
                        listReports().stream().flatMap(report -> Stream.of(report, report.toGet())),
                        listOtherEndpoints().stream())
                .toList();
    }

    /** These also answer GET and {@code format=csv}, for spreadsheets. */
    private List<Endpoint> listReports() {
        return List.of(
                createCount(
                        "/count",
                        Execution.INLINE,
                        (_, expansion) -> queries.count(expansion.getExpression(), expansion.options()),
                        EXPRESSION),
                createCount(
                        "/counts",
                        Execution.INLINE,
                        (_, expansion) -> queries.countAll(expansion.expressions(), expansion.options()),
                        EXPRESSIONS),
                createCount(
                        "/overlap",
                        Execution.BLOCKING,
                        (_, expansion) -> queries.computeOverlap(expansion.expressions(), expansion.options()),
                        EXPRESSIONS),
                createCount(
                        "/breakdown",
                        Execution.BLOCKING,
                        this::computeBreakdown,
                        EXPRESSION,
                        PREFIX,
                        Fields.TAGS,
                        Fields.TOP,
                        ReportFields.BASE,
                        ReportFields.SORT,
                        ReportFields.MIN_COUNT),
                createReport(
                        "/aggregate", reports::computeAggregate, EXPRESSION, ReportFields.VALUE, ReportFields.BOUNDS),
                createReport(
                        "/crosstab",
                        reports::computeCrosstab,
                        EXPRESSION,
                        ReportFields.DIMENSIONS,
                        ReportFields.VALUE));
    }

    private List<Endpoint> listOtherEndpoints() {
        return List.of(
                Endpoint.ofApi(
                        "/users/lookup",
                        Role.EXPORT,
                        Input.JSON,
                        List.of(reports.userIdField, PREFIX, EXPRESSION, Fields.ALLOW_UNKNOWN_TAGS, Fields.TODAY),
                        Execution.AUDITED,
                        reports::lookUpUser),
                Endpoint.ofApi(
                        "/tags",
                        Role.COUNT,
                        Input.QUERY_STRING,
                        addQueryFields(PREFIX, Fields.FROM_TAG, LIMIT),
                        Execution.BLOCKING,
                        request -> runInAllowedInterval(
                                request,
                                options -> request.cancelOnDisconnect(listTags(request.getParameters(), options)))),
                Endpoint.ofApi(
                        "/explain",
                        Role.COUNT,
                        Input.JSON,
                        addQueryFields(EXPRESSION),
                        Execution.BLOCKING,
                        request -> runInAllowedInterval(
                                request,
                                options -> new RequestExpander(definitions, request)
                                        .runQuery(
                                                options,
                                                expansion -> request.cancelOnDisconnect(new Explainer(queries)
                                                        .explainCount(
                                                                expansion.getExpression(), expansion.options()))))),
                createExport("/users", this::listUsers, EXPRESSION, LIMIT),
                createExport(
                        "/export", this::exportUsers, EXPRESSION, Fields.EXPORT_FORMAT, END_MARKER, Fields.VERSION),
                // The plan of a narrow interval tells whether a user is in the audience.
                createExport("/export/plan", this::planExport, EXPRESSION));
    }

    private Endpoint createCount(String path, Execution execution, Query query, Field<?>... fields) {
        return Endpoint.ofApi(
                path,
                Role.COUNT,
                Input.JSON,
                addReportFields(fields),
                execution,
                request -> runInAllowedInterval(
                        request,
                        options -> new RequestExpander(definitions, request)
                                .runQuery(
                                        options,
                                        expansion -> request.cancelOnDisconnect(
                                                query.start(request.getParameters(), expansion)))));
    }

    private Endpoint createReport(
            String path, BiFunction<Request, ReadOptions, CompletableFuture<?>> report, Field<?>... fields) {
        return Endpoint.ofApi(
                path,
                Role.COUNT,
                Input.JSON,
                addReportFields(fields),
                Execution.BLOCKING,
                request -> runInAllowedInterval(request, options -> report.apply(request, options)));
    }

    private static Endpoint createExport(String path, Endpoint.Handler handler, Field<?>... fields) {
        return Endpoint.ofApi(path, Role.EXPORT, Input.JSON, addQueryFields(fields), Execution.AUDITED, handler);
    }

    private static List<Field<?>> addReportFields(Field<?>... fields) {
        List<Field<?>> allFields = addQueryFields(fields);
        allFields.add(ReportFields.FORMAT);
        return allFields;
    }

    private static List<Field<?>> addQueryFields(Field<?>... fields) {
        List<Field<?>> allFields = new ArrayList<>(List.of(fields));
        allFields.addAll(List.of(Fields.FROM_ID, Fields.LAST_ID, Fields.ALLOW_UNKNOWN_TAGS));
        if (allFields.contains(EXPRESSION) || allFields.contains(EXPRESSIONS)) {
            allFields.add(Fields.TODAY);
        }
        return allFields;
    }

    private CompletableFuture<?> runInAllowedInterval(
            Request request, Function<ReadOptions, CompletableFuture<?>> query) {
        ReadOptions options = getReadOptions(request);
        if (Objects.requireNonNull(request.getPrincipal()).hasRole(Role.EXPORT)
                || options.interval().equals(IdInterval.ALL)) {
            return query.apply(options);
        }
        // Asynchronous, because parsing must stay off the node's event loop.
        return writes.listRangeFirstIds().thenComposeAsync(firstIds -> {
            requireRangeBounds(options.interval(), firstIds);
            return query.apply(options);
        });
    }

    /** Two counts whose bounds differ by one user reveal that user's tags, and a sparse ID is alone in its chunk. */
    private static void requireRangeBounds(IdInterval interval, long[] rangeFirstIds) {
        Long toId = interval.getToId();
        if (Arrays.binarySearch(rangeFirstIds, interval.firstId()) < 0
                || (toId != null && Arrays.binarySearch(rangeFirstIds, toId) < 0)) {
            throw new OrthantException(
                    ErrorCode.FORBIDDEN,
                    "without the role \"export\", from_id and to_id must be range bounds from /v1/ranges,"
                            + " because the counts of other intervals reveal user IDs");
        }
    }

    static ReadOptions getReadOptions(Request request) {
        Parameters parameters = request.getParameters();
        return new ReadOptions(
                        parameters.getInterval(),
                        parameters.getOrDefault(Fields.ALLOW_UNKNOWN_TAGS, false),
                        request.getTimeout(DEFAULT_TIMEOUT).toMillis())
                .withTrace(request.getTrace())
                .withClientId(request.getClientId())
                .withScope(Objects.requireNonNull(request.getPrincipal()).toReadScope());
    }

    private CompletableFuture<?> computeBreakdown(Parameters parameters, Expansion expansion) {
        TagSelection selection = new TagSelection(
                parameters.find(PREFIX),
                parameters.find(Fields.TAGS),
                parameters.find(Fields.TOP),
                parameters.find(ReportFields.BASE) == null
                        ? null
                        : expansion.expressions().getLast(),
                parameters.getOrDefault(ReportFields.SORT, TagSelection.Sort.COUNT),
                parameters.getOrDefault(ReportFields.MIN_COUNT, 0L));
        if (selection.prefix() != null && selection.tags() != null) {
            throw Parameters.createError("give either \"prefix\" or \"tags\", not both");
        }
        TagSet prefix = selection.prefix() == null ? TagSet.EMPTY : TagSet.ofPrefix(selection.prefix());
        return LiteralNames.checkNames(queries, prefix, expansion.options(), "")
                .thenCompose(_ -> queries.computeBreakdown(expansion.getExpression(), selection, expansion.options()));
    }

    private CompletableFuture<?> listTags(Parameters parameters, ReadOptions options) {
        return queries.listTags(
                parameters.getOrDefault(PREFIX, ""),
                parameters.find(Fields.FROM_TAG),
                parameters.getOrDefault(LIMIT, DEFAULT_PAGE_SIZE),
                options);
    }

    private CompletableFuture<?> listUsers(Request request) {
        return new RequestExpander(definitions, request)
                .runAfterExpansion(
                        getReadOptions(request),
                        expansion -> readUserPage(request, expansion.getExpression(), expansion.options()));
    }

    private CompletableFuture<?> readUserPage(Request request, String expression, ReadOptions options) {
        int limit = request.getParameters().getOrDefault(LIMIT, DEFAULT_PAGE_SIZE);
        if (view.getIdType() == IdType.STRING) {
            return request.cancelOnDisconnect(queries.listStringUsers(
                    expression,
                    limit,
                    options,
                    userCount -> request.reserveMemory(
                            Math.min(userCount * RESPONSE_BYTES_PER_STRING, MAX_STRING_RESPONSE_BYTES))));
        }
        return request.cancelOnDisconnect(queries.listUsers(
                expression,
                limit,
                options,
                userCount -> request.reserveMemory((long) userCount * RESPONSE_BYTES_PER_USER)));
    }

    private CompletableFuture<?> exportUsers(Request request) {
        ExportFormat format = request.getParameters().getOrDefault(Fields.EXPORT_FORMAT, ExportFormat.TEXT);
        if (format != ExportFormat.TEXT && view.getIdType() == IdType.STRING) {
            throw Parameters.createError(
                    "a Roaring bitmap holds integers, and this cluster has string IDs; use the format text");
        }
        boolean hasEndMarker = request.getParameters().getOrDefault(END_MARKER, false);
        // HTTP/1.0 has no chunks, and a proxy may switch to it unseen. Only a length or a marker then shows a
        // truncation.
        boolean needsLength =
                !hasEndMarker || request.getHead().protocolVersion().equals(HttpVersion.HTTP_1_0);
        String versionText = request.getParameters().find(Fields.VERSION);
        PlanVersion version = versionText == null ? null : PlanVersion.parseText(versionText);
        ReadOptions options = getReadOptions(request).withVersion(version == null ? null : version.tags());
        String contentType = format == ExportFormat.TEXT ? "text/plain; charset=utf-8" : "application/octet-stream";
        return new RequestExpander(definitions, request, version == null ? null : version.today())
                .runAfterExpansion(options, expansion -> {
                    if (version != null) {
                        version.requireExpansion(expansion);
                    }
                    // The timeout of an export applies to each range anew.
                    return request.cancelOnDisconnect(
                                    queries.openExport(expansion.getExpression(), format, needsLength, options))
                            .thenApply(stream -> new Response.Streamed(
                                    contentType,
                                    toUnverifiedTagsHeader(stream.getUnverifiedTags()),
                                    hasEndMarker ? new EndMarkedExport(stream) : stream));
                });
    }

    private static Map<String, String> toUnverifiedTagsHeader(List<String> tags) {
        String value = tags.stream()
                .map(tag -> URLEncoder.encode(tag, StandardCharsets.UTF_8).replace("+", "%20"))
                .collect(Collectors.joining(","));
        return tags.isEmpty() ? Map.of() : Map.of("orthant-unverified-tags", value);
    }

    private CompletableFuture<?> planExport(Request request) {
        String text = request.getParameters().require(EXPRESSION);
        return new RequestExpander(definitions, request)
                .runAfterExpansion(
                        getReadOptions(request),
                        expansion -> request.cancelOnDisconnect(
                                        queries.planExport(expansion.getExpression(), expansion.options()))
                                .thenApply(
                                        plan -> toPlanResponse(plan, PlanVersion.of(plan.version(), text, expansion))));
    }

    private PlanResponse toPlanResponse(ExportPlan plan, PlanVersion version) {
        Map<String, String> urlsByNodeId =
                view.getNodes().stream().collect(Collectors.toMap(NodeInfo::nodeId, NodeInfo::httpUrl));
        List<PlanPart> parts = plan.parts().stream()
                .map(part -> new PlanPart(
                        part.interval().firstId(),
                        part.interval().getToId(),
                        part.count(),
                        part.nodeIds().stream()
                                .map(urlsByNodeId::get)
                                .filter(Objects::nonNull)
                                .toList()))
                .toList();
        return new PlanResponse(
                plan.count(),
                version.toText(),
                parts,
                view.getIdType(),
                plan.unverifiedTags().isEmpty() ? null : plan.unverifiedTags(),
                plan.unknownTags().isEmpty() ? null : plan.unknownTags(),
                plan.missingDays().isEmpty() ? null : plan.missingDays());
    }
}
