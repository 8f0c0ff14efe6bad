package io.orthant.client;

import static io.orthant.client.Dispatcher.await;

import io.orthant.client.api.AggregateResponse;
import io.orthant.client.api.BreakdownResponse;
import io.orthant.client.api.CountResponse;
import io.orthant.client.api.CountsResponse;
import io.orthant.client.api.CrosstabResponse;
import io.orthant.client.api.Definition;
import io.orthant.client.api.DefinitionsResponse;
import io.orthant.client.api.Dimension;
import io.orthant.client.api.ExplainResponse;
import io.orthant.client.api.ExportFormat;
import io.orthant.client.api.ExportPlan;
import io.orthant.client.api.Json;
import io.orthant.client.api.OverlapResponse;
import io.orthant.client.api.QueryOptions;
import io.orthant.client.api.StringUsersResponse;
import io.orthant.client.api.TagSelection;
import io.orthant.client.api.TagsResponse;
import io.orthant.client.api.TimeZoneResponse;
import io.orthant.client.api.UserResponse;
import io.orthant.client.api.UsersResponse;
import java.io.InputStream;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The methods of an {@link OrthantClient} that only read: counts, reports, listings and exports. */
public abstract sealed class QueryClient permits WriteClient {
    final ClientOptions options;
    final Dispatcher dispatcher;

    QueryClient(ClientOptions options) {
        this.options = options;
        dispatcher = new Dispatcher(options);
    }

    /** Returns the exact number of users that match an expression. */
    public long count(String expression) {
        return count(expression, QueryOptions.DEFAULT).count();
    }

    public CountResponse count(String expression, QueryOptions query) {
        return await(countAsync(expression, query));
    }

    public CompletableFuture<CountResponse> countAsync(String expression) {
        return countAsync(expression, QueryOptions.DEFAULT);
    }

    public CompletableFuture<CountResponse> countAsync(String expression, QueryOptions query) {
        return Futures.mapResult(
                sendQuery(
                        "/v1/count", RequestKind.COUNT, query, json -> json.writeStringField("expression", expression)),
                Bodies::parseCount);
    }

    /** Counts several expressions on the same version of each range. */
    public CountsResponse countAll(List<String> expressions, QueryOptions query) {
        return await(countAllAsync(expressions, query));
    }

    public CompletableFuture<CountsResponse> countAllAsync(List<String> expressions, QueryOptions query) {
        return scan(
                "/v1/counts",
                query,
                CountsResponse.class,
                json -> Bodies.writeStrings(json, "expressions", expressions));
    }

    /** Counts the pairwise intersections of expressions. */
    public OverlapResponse getOverlap(List<String> expressions, QueryOptions query) {
        return await(getOverlapAsync(expressions, query));
    }

    public CompletableFuture<OverlapResponse> getOverlapAsync(List<String> expressions, QueryOptions query) {
        return scan(
                "/v1/overlap",
                query,
                OverlapResponse.class,
                json -> Bodies.writeStrings(json, "expressions", expressions));
    }

    /**
     * Summarizes the values of an audience's users.
     *
     * @param value a tag or a {@code SUM(...)}, as in an expression
     * @param bounds ascending, or empty for no histogram
     */
    public AggregateResponse getAggregate(
            String expression, String value, List<BigDecimal> bounds, QueryOptions query) {
        return await(getAggregateAsync(expression, value, bounds, query));
    }

    public CompletableFuture<AggregateResponse> getAggregateAsync(
            String expression, String value, List<BigDecimal> bounds, QueryOptions query) {
        return scan("/v1/aggregate", query, AggregateResponse.class, json -> {
            json.writeStringField("expression", expression);
            json.writeStringField("value", value);
            Bodies.writeStrings(
                    json, "bounds", bounds.stream().map(BigDecimal::toString).toList());
        });
    }

    /** Counts an audience's users in each cell of two or three dimensions, and adds up their {@code value} unless that is null. */
    public CrosstabResponse getCrosstab(
            String expression, List<Dimension> dimensions, @Nullable String value, QueryOptions query) {
        return await(getCrosstabAsync(expression, dimensions, value, query));
    }

    public CompletableFuture<CrosstabResponse> getCrosstabAsync(
            String expression, List<Dimension> dimensions, @Nullable String value, QueryOptions query) {
        return scan("/v1/crosstab", query, CrosstabResponse.class, json -> {
            json.writeStringField("expression", expression);
            json.writeStringField("value", value);
            json.writeFieldName("dimensions");
            Json.MAPPER.writeValue(json, dimensions);
        });
    }

    /**
     * Returns a user's tags with {@code prefix} and, unless {@code expression} is null, which of its operands the user matches.
     *
     * @param userId text for integer IDs too
     * @param query without bounds of IDs
     */
    public UserResponse lookUpUser(String userId, String prefix, @Nullable String expression, QueryOptions query) {
        return await(lookUpUserAsync(userId, prefix, expression, query));
    }

    public CompletableFuture<UserResponse> lookUpUserAsync(
            String userId, String prefix, @Nullable String expression, QueryOptions query) {
        return scan("/v1/users/lookup", query, UserResponse.class, json -> {
            json.writeStringField("user_id", userId);
            json.writeStringField("prefix", prefix);
            json.writeStringField("expression", expression);
        });
    }

    /** Returns the tags that an expression matches, and the estimated cost and the class of its count. It evaluates nothing. */
    public ExplainResponse explain(String expression, QueryOptions query) {
        return await(scan(
                "/v1/explain", query, ExplainResponse.class, json -> json.writeStringField("expression", expression)));
    }

    /** Counts an audience's users in each selected tag. */
    public BreakdownResponse getBreakdown(String expression, TagSelection selection, QueryOptions query) {
        return await(getBreakdownAsync(expression, selection, query));
    }

    public CompletableFuture<BreakdownResponse> getBreakdownAsync(
            String expression, TagSelection selection, QueryOptions query) {
        return scan("/v1/breakdown", query, BreakdownResponse.class, json -> {
            json.writeStringField("expression", expression);
            if (selection.prefix() != null) {
                json.writeStringField("prefix", selection.prefix());
            }
            if (selection.tags() != null) {
                Bodies.writeStrings(json, "tags", selection.tags());
            }
            if (selection.top() != null) {
                json.writeNumberField("top", selection.top());
            }
            if (selection.base() != null) {
                json.writeStringField("base", selection.base());
            }
            if (selection.sort() == TagSelection.Sort.INDEX) {
                json.writeStringField("sort", "index");
            }
            if (selection.minCount() != 0) {
                json.writeNumberField("min_count", selection.minCount());
            }
        });
    }

    /** Returns one page of matching user IDs. The next page starts at {@link UsersResponse#nextId}. */
    public UsersResponse listUsers(String expression, int limit, QueryOptions query) {
        return await(listUsersAsync(expression, limit, query));
    }

    public CompletableFuture<UsersResponse> listUsersAsync(String expression, int limit, QueryOptions query) {
        return Futures.mapResultAsync(fetchUserPage(expression, limit, query), Bodies::parseIntegerUsers);
    }

    /** As {@link #listUsers}, for string IDs. Integer IDs are returned as decimal text. */
    public StringUsersResponse listStringUsers(String expression, int limit, QueryOptions query) {
        return await(listStringUsersAsync(expression, limit, query));
    }

    public CompletableFuture<StringUsersResponse> listStringUsersAsync(
            String expression, int limit, QueryOptions query) {
        return Futures.mapResultAsync(
                fetchUserPage(expression, limit, query), body -> Bodies.parse(body, StringUsersResponse.class));
    }

    private CompletableFuture<byte[]> fetchUserPage(String expression, int limit, QueryOptions query) {
        return sendQuery("/v1/users", RequestKind.SCAN, query, json -> {
            json.writeStringField("expression", expression);
            json.writeNumberField("limit", limit);
            // A string in the response is then always a string ID.
            json.writeBooleanField("ids_as_strings", false);
        });
    }

    /** Validates an expression and prepares a parallel export of its users. */
    public Export export(String expression, QueryOptions query) {
        Supplier<ExportPlan> planner = () -> await(scan(
                "/v1/export/plan", query, ExportPlan.class, json -> json.writeStringField("expression", expression)));
        Export export = new Export(
                dispatcher,
                expression,
                getTimeout(query),
                planner,
                format -> Bodies.encodeExport(
                        expression, format, format == ExportFormat.TEXT, null, query, getTimeout(query)),
                () -> openExportStream(expression, ExportFormat.TEXT, query));
        await(dispatcher.refreshMembers().copy());
        return export;
    }

    /**
     * Streams an export through one node, without retries. Reading throws if the stream fails midway. {@link #export} is
     * faster and survives the failure of a node.
     */
    public InputStream openExportStream(String expression, ExportFormat format, QueryOptions query) {
        byte[] body = Bodies.encodeExport(expression, format, true, null, query, getTimeout(query));
        Endpoint endpoint = Objects.requireNonNull(dispatcher.getEndpoints().choose(List.of()));
        Request request = new Request(
                "/v1/export", Request.JSON, body, getTimeout(query).plus(options.writeTimeout), RequestKind.SCAN);
        return new EndMarkerInputStream(dispatcher.getTransport().download(endpoint.url, request));
    }

    /** Returns one page of the tags that start with {@code prefix}, from {@code fromTag} on. */
    public TagsResponse listTags(String prefix, @Nullable String fromTag, int limit) {
        return await(listTagsAsync(prefix, fromTag, limit));
    }

    public CompletableFuture<TagsResponse> listTagsAsync(String prefix, @Nullable String fromTag, int limit) {
        String target = Bodies.encodeTarget(
                "/v1/tags",
                "prefix",
                prefix.isEmpty() ? null : prefix,
                "from_tag",
                fromTag,
                "limit",
                limit,
                "timeout_ms",
                options.queryTimeout.toMillis());
        return getAsync(target, TagsResponse.class);
    }

    /** Returns the definitions whose names start with {@code prefix}, sorted by name. */
    public List<Definition> listDefinitions(String prefix) {
        String target =
                Bodies.encodeTarget("/v1/definitions", "prefix", prefix, "timeout_ms", options.queryTimeout.toMillis());
        return get(target, DefinitionsResponse.class).definitions();
    }

    /** Returns the time zone of <code>{today}</code>, and the date there. */
    public TimeZoneResponse getTimeZone() {
        return get("/v1/time-zone", TimeZoneResponse.class);
    }

    /** Sends a GET to any endpoint of the API. {@code target} is the path with its encoded query string. */
    public <T> T get(String target, Class<T> responseType) {
        return await(getAsync(target, responseType));
    }

    public <T> CompletableFuture<T> getAsync(String target, Class<T> responseType) {
        return Futures.mapResultAsync(
                dispatcher.send(new Request(target, Request.JSON, null, options.queryTimeout, RequestKind.SCAN)),
                body -> Bodies.parse(body, responseType));
    }

    private Duration getTimeout(QueryOptions query) {
        return Objects.requireNonNullElse(query.timeout(), options.queryTimeout);
    }

    <T> CompletableFuture<T> scan(String path, QueryOptions query, Class<T> responseType, Bodies.FieldWriter fields) {
        return Futures.mapResultAsync(
                sendQuery(path, RequestKind.SCAN, query, fields), body -> Bodies.parse(body, responseType));
    }

    private CompletableFuture<byte[]> sendQuery(
            String path, RequestKind kind, QueryOptions query, Bodies.FieldWriter fields) {
        Duration timeout = getTimeout(query);
        return dispatcher.send(
                new Request(path, Request.JSON, Bodies.encodeQuery(query, timeout, fields), timeout, kind));
    }
}
