package io.orthant.client;

import static io.orthant.client.Dispatcher.await;

import io.orthant.client.api.AggregateResponse;
import io.orthant.client.api.BreakdownResponse;
import io.orthant.client.api.ClusterResponse;
import io.orthant.client.api.CountResponse;
import io.orthant.client.api.CountsResponse;
import io.orthant.client.api.CrosstabResponse;
import io.orthant.client.api.DefineRequest;
import io.orthant.client.api.DefineResponse;
import io.orthant.client.api.Definition;
import io.orthant.client.api.DefinitionsResponse;
import io.orthant.client.api.DeleteResponse;
import io.orthant.client.api.Dimension;
import io.orthant.client.api.DropResponse;
import io.orthant.client.api.ExportFormat;
import io.orthant.client.api.ExportPlan;
import io.orthant.client.api.IdType;
import io.orthant.client.api.Identity;
import io.orthant.client.api.ImportFormat;
import io.orthant.client.api.ImportParameters;
import io.orthant.client.api.ImportResponse;
import io.orthant.client.api.Json;
import io.orthant.client.api.NodeInfo;
import io.orthant.client.api.NodesResponse;
import io.orthant.client.api.OverlapResponse;
import io.orthant.client.api.QueryOptions;
import io.orthant.client.api.RangeInfo;
import io.orthant.client.api.RangesResponse;
import io.orthant.client.api.StreamChange;
import io.orthant.client.api.StreamsResponse;
import io.orthant.client.api.StringUsersResponse;
import io.orthant.client.api.TagSelection;
import io.orthant.client.api.TagsResponse;
import io.orthant.client.api.TimeZoneResponse;
import io.orthant.client.api.UnknownUsersResponse;
import io.orthant.client.api.UnsuppressResponse;
import io.orthant.client.api.Update;
import io.orthant.client.api.UpdateResponse;
import io.orthant.client.api.UserResponse;
import io.orthant.client.api.UsersResponse;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A connection to an Orthant cluster. Thread-safe; share one instance per process.
 *
 * <pre>{@code
 * try (OrthantClient client = OrthantClient.connect("http://127.0.0.1:7700")) {
 *     client.update(List.of(Update.add("sports", 1, 2, 3), Update.add("churned", 2)));
 *     long count = client.count("sports AND NOT churned");
 * }
 * }</pre>
 *
 * <p>Every failure is an {@link OrthantException}. The futures of the {@code Async} methods complete on the client's
 * threads, so their callbacks must not block. Cancelling such a future, or interrupting a waiting thread, stops the call; the
 * outcome of a write is then unknown.
 */
public final class OrthantClient implements AutoCloseable {
    /** An attempt of an update or deletion ends after this time, and the next one goes through another node. */
    private static final Duration MAX_WRITE_ATTEMPT_TIMEOUT = Duration.ofSeconds(5);

    /** Nodes refuse a higher timeout_ms. */
    private static final Duration MAX_REQUEST_TIMEOUT = Duration.ofDays(1);

    /** Shared, because a range remembers a limited number of producers and a process may create many clients. */
    private static final ProducerIdPool PRODUCER_IDS = new ProducerIdPool();

    private final ClientOptions options;
    private final Dispatcher dispatcher;
    private final ImportSender importer;

    OrthantClient(ClientOptions options) {
        this.options = options;
        dispatcher = new Dispatcher(options);
        importer = new ImportSender(dispatcher, options.writeTimeout);
    }

    public static ClientBuilder builder() {
        return new ClientBuilder();
    }

    /** Creates a client with the default settings. */
    public static OrthantClient connect(String... urls) {
        return builder().urls(urls).build();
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

    /**
     * Applies updates in order and returns the number of pairs once all are durable. Retries through any node until the
     * write timeout; each part takes effect at most once. For a stream of updates, use {@link #createProducer()}.
     *
     * @throws OverflowException if all is durable except for some increments
     */
    public long update(List<Update> updates) {
        return Bodies.getUpdateCount(updateWithDetails(updates));
    }

    /** As {@link #update}. Concurrent calls have no defined order. */
    public CompletableFuture<Long> updateAsync(List<Update> updates) {
        return Futures.mapResult(sendUpdates(updates), Bodies::parseUpdateCount);
    }

    /** As {@link #update}, and also returns how many of the deleted or added users were unknown, and the overflows. */
    public UpdateResponse updateWithDetails(List<Update> updates) {
        return Bodies.parse(await(sendUpdates(updates)), UpdateResponse.class);
    }

    private CompletableFuture<byte[]> sendUpdates(List<Update> updates) {
        return sendWrite("/v1/updates", RequestKind.UPDATE, json -> Bodies.writeUpdates(json, updates));
    }

    /** As {@link #update}, for a caller that keeps its own producer ID and sequence, for example across restarts. */
    public CompletableFuture<Long> updateAsync(List<Update> updates, String producerId, long sequence) {
        return Futures.mapResult(sendUpdates(updates, producerId, sequence), Bodies::getUpdateCount);
    }

    private CompletableFuture<UpdateResponse> sendUpdates(List<Update> updates, String producerId, long sequence) {
        return Futures.mapResult(
                sendWrite(
                        "/v1/updates",
                        RequestKind.UPDATE,
                        producerId,
                        sequence,
                        json -> Bodies.writeUpdates(json, updates)),
                body -> Bodies.parse(body, UpdateResponse.class));
    }

    /**
     * Reads or changes the positions of streams in all ranges. With {@code updates}, the only change is an advance; it goes to the
     * ranges that they affect, and each applies both or neither. Completes with the positions that those ranges then store.
     */
    public CompletableFuture<StreamsResponse> changeStreamsAsync(List<StreamChange> changes, List<Update> updates) {
        byte[] body = Bodies.encodeObject(roundUpTimeout(Duration.ZERO), json -> {
            json.writeFieldName("changes");
            Json.MAPPER.writeValue(json, changes);
            if (!updates.isEmpty()) {
                Bodies.writeUpdates(json, updates);
            }
        });
        return Futures.mapResult(
                dispatcher.send(
                        new Request("/v1/streams", Request.JSON, body, options.writeTimeout, RequestKind.UPDATE)),
                response -> Bodies.parse(response, StreamsResponse.class));
    }

    public Producer createProducer() {
        return createProducer(Producer.DEFAULT_LANE_COUNT, Producer.DEFAULT_MAX_BATCH_PAIRS);
    }

    /** Creates a producer with up to {@code laneCount} requests in flight, and as many batches waiting. */
    public Producer createProducer(int laneCount, int maxBatchPairs) {
        return new Producer(
                new LaneSender(
                        PRODUCER_IDS,
                        laneCount,
                        (lease, updates) -> sendUpdates(updates, lease.producerId(), lease.sequence())),
                laneCount,
                maxBatchPairs);
    }

    /**
     * Imports a body and returns the number of pairs. After an error with a retryable code the import may be partial,
     * and repeating it through this client finishes it; no delayed part of the failed attempt can apply afterwards.
     *
     * @param tag the target of a Roaring bitmap or an ID list; otherwise null
     * @param replace whether the body replaces the tag's members instead of adding to them
     */
    public long importData(ImportFormat format, @Nullable String tag, boolean replace, byte[] body) {
        return await(importDataAsync(format, tag, replace, body));
    }

    public CompletableFuture<Long> importDataAsync(
            ImportFormat format, @Nullable String tag, boolean replace, byte[] body) {
        return Futures.mapResult(
                importDataAsync(new ImportParameters(format, tag, replace, false), body), ImportResponse::updateCount);
    }

    /** Imports a stream of any length in bounded memory. Does not close {@code body}. */
    public long importData(ImportFormat format, @Nullable String tag, boolean replace, InputStream body)
            throws IOException {
        return importData(new ImportParameters(format, tag, replace, false), body)
                .updateCount();
    }

    /** Imports a body with any parameters, and also returns the columns that were ignored. */
    public ImportResponse importData(ImportParameters parameters, byte[] body) {
        return await(importDataAsync(parameters, body));
    }

    public CompletableFuture<ImportResponse> importDataAsync(ImportParameters parameters, byte[] body) {
        return importer.importBytes(parameters, body);
    }

    public ImportResponse importData(ImportParameters parameters, InputStream body) throws IOException {
        return importer.importStream(parameters, body);
    }

    /** Stores an audience as a tag and returns its size. */
    public long saveTag(String tag, String expression) {
        return saveTag(tag, expression, false);
    }

    public long saveTag(String tag, String expression, boolean allowUnknownTags) {
        return await(saveTagAsync(tag, expression, allowUnknownTags));
    }

    public CompletableFuture<Long> saveTagAsync(String tag, String expression, boolean allowUnknownTags) {
        return Futures.mapResult(sendSave(tag, expression, allowUnknownTags, null), CountResponse::count);
    }

    /** Like {@link #saveTag}, and also returns the tags that were read as empty. */
    public CountResponse saveTagWithDetails(String tag, String expression, boolean allowUnknownTags) {
        return saveTagWithDetails(tag, expression, allowUnknownTags, null);
    }

    /** {@code today} is as in {@link QueryOptions}. */
    public CountResponse saveTagWithDetails(
            String tag, String expression, boolean allowUnknownTags, @Nullable LocalDate today) {
        return await(sendSave(tag, expression, allowUnknownTags, today));
    }

    private CompletableFuture<CountResponse> sendSave(
            String tag, String expression, boolean allowUnknownTags, @Nullable LocalDate today) {
        return Futures.mapResult(
                sendWrite("/v1/tags/save", RequestKind.BULK_WRITE, json -> {
                    json.writeStringField("tag", tag);
                    json.writeStringField("expression", expression);
                    json.writeBooleanField("allow_unknown_tags", allowUnknownTags);
                    if (today != null) {
                        json.writeStringField("today", today.toString());
                    }
                }),
                Bodies::parseCount);
    }

    /** Creates or replaces a definition. Every query that begins afterwards reads {@code @name} as {@code expression}. */
    public DefineResponse putDefinition(String name, String expression) {
        return putDefinition(new DefineRequest(name, expression));
    }

    public DefineResponse putDefinition(DefineRequest request) {
        return Bodies.parse(
                await(sendWrite("/v1/definitions", RequestKind.BULK_WRITE, json -> {
                    json.writeStringField("name", request.name());
                    json.writeStringField("expression", request.expression());
                    json.writeStringField("description", request.description());
                    json.writeBooleanField("allow_unknown_tags", request.allowUnknownTags());
                    json.writeBooleanField("if_absent", request.ifAbsent());
                })),
                DefineResponse.class);
    }

    /** Fails with {@code conflict} if another definition uses it, and with {@code not_found} if it does not exist. */
    public void deleteDefinition(String name) {
        await(sendWrite("/v1/definitions/delete", RequestKind.BULK_WRITE, json -> json.writeStringField("name", name)));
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

    /** It needs the role admin. */
    public void setTimeZone(ZoneId timeZone) {
        await(sendWrite(
                "/v1/time-zone", RequestKind.BULK_WRITE, json -> json.writeStringField("time_zone", timeZone.getId())));
    }

    public void dropTag(String tag) {
        await(dropTagAsync(tag));
    }

    public CompletableFuture<Void> dropTagAsync(String tag) {
        return Futures.consumeResult(
                sendWrite("/v1/tags/drop", RequestKind.BULK_WRITE, json -> json.writeStringField("tag", tag)),
                body -> Bodies.parse(body, DropResponse.class));
    }

    /** Drops all of {@code tags} or none, and returns how many existed, or {@link DropResponse#UNKNOWN_COUNT} after a retry. */
    public int dropTags(List<String> tags) {
        return sendDrop(json -> Bodies.writeStrings(json, "tags", tags));
    }

    /** Drops every tag that starts with {@code prefix}, and returns their number like {@link #dropTags}. */
    public int dropPrefix(String prefix) {
        return sendDrop(json -> json.writeStringField("prefix", prefix));
    }

    private int sendDrop(Bodies.FieldWriter fields) {
        DropResponse response =
                Bodies.parse(await(sendWrite("/v1/tags/drop", RequestKind.BULK_WRITE, fields)), DropResponse.class);
        return response.repeated() ? DropResponse.UNKNOWN_COUNT : response.droppedCount();
    }

    /** Removes users from every tag and from {@code ALL}, and returns how many of them were known. */
    public DeleteResponse deleteUsers(long... userIds) {
        return await(deleteUsersAsync(userIds));
    }

    public DeleteResponse deleteUsers(List<String> userIds) {
        return await(deleteUsersAsync(userIds));
    }

    public CompletableFuture<DeleteResponse> deleteUsersAsync(List<String> userIds) {
        return sendDeletion(json -> Bodies.writeStrings(json, "user_ids", userIds), false);
    }

    public CompletableFuture<DeleteResponse> deleteUsersAsync(long... userIds) {
        return sendDeletion(json -> Bodies.writeUserIds(json, userIds), false);
    }

    /** Deletes users, and makes the cluster ignore every later add of them, also of the unknown ones. */
    public DeleteResponse suppressUsers(long... userIds) {
        return await(sendDeletion(json -> Bodies.writeUserIds(json, userIds), true));
    }

    public DeleteResponse suppressUsers(List<String> userIds) {
        return await(sendDeletion(json -> Bodies.writeStrings(json, "user_ids", userIds), true));
    }

    /** Lets later adds of these users apply again. It restores no tag. */
    public UnsuppressResponse unsuppressUsers(long... userIds) {
        return sendUnsuppression(json -> Bodies.writeUserIds(json, userIds));
    }

    public UnsuppressResponse unsuppressUsers(List<String> userIds) {
        return sendUnsuppression(json -> Bodies.writeStrings(json, "user_ids", userIds));
    }

    private CompletableFuture<DeleteResponse> sendDeletion(Bodies.FieldWriter userIds, boolean suppresses) {
        return Futures.mapResult(
                sendWrite("/v1/users/delete", RequestKind.BULK_WRITE, json -> {
                    userIds.writeFields(json);
                    if (suppresses) {
                        json.writeBooleanField("suppress", true);
                    }
                }),
                body -> Bodies.parse(body, DeleteResponse.class));
    }

    private UnsuppressResponse sendUnsuppression(Bodies.FieldWriter userIds) {
        return Bodies.parse(
                await(sendWrite("/v1/users/unsuppress", RequestKind.BULK_WRITE, userIds)), UnsuppressResponse.class);
    }

    /** Returns those of {@code userIds} that match no known user. Integer IDs are decimal text. It needs the role write. */
    public List<String> findUnknownUsers(List<String> userIds) {
        return await(findUnknownUsersAsync(userIds));
    }

    public CompletableFuture<List<String>> findUnknownUsersAsync(List<String> userIds) {
        return Futures.mapResult(
                scan(
                        "/v1/users/unknown",
                        QueryOptions.DEFAULT,
                        UnknownUsersResponse.class,
                        json -> Bodies.writeStrings(json, "user_ids", userIds)),
                UnknownUsersResponse::userIds);
    }

    public Identity getIdentity() {
        return get("/v1/identity", Identity.class);
    }

    public String getClusterId() {
        return get("/v1/cluster", ClusterResponse.class).clusterId();
    }

    public IdType getIdType() {
        return get("/v1/cluster", ClusterResponse.class).idType();
    }

    public List<RangeInfo> getRanges() {
        return get("/v1/ranges", RangesResponse.class).ranges();
    }

    public List<NodeInfo> getNodes() {
        return get("/v1/nodes", NodesResponse.class).nodes();
    }

    /** Returns the Prometheus metrics of the node at {@code nodeUrl}. */
    public CompletableFuture<String> getMetricsAsync(String nodeUrl) {
        Request request = new Request("/metrics", Request.JSON, null, options.queryTimeout, RequestKind.SCAN);
        return Futures.mapResult(
                dispatcher.getTransport().send(ClientBuilder.parseUrl(nodeUrl), request, request.timeout()),
                body -> new String(body, StandardCharsets.UTF_8));
    }

    public AdminClient getAdmin() {
        return new AdminClient(this);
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

    /** Posts {@code body} as JSON to any endpoint of the API. It is sent again only if no node has received it. */
    public <T> T post(String target, Object body, Class<T> responseType) {
        return await(postAsync(target, body, responseType, options.writeTimeout));
    }

    public <T> CompletableFuture<T> postAsync(String target, Object body, Class<T> responseType, Duration timeout) {
        return Futures.mapResult(
                sendCommand(target, Bodies.encodeValue(body), timeout),
                response -> Bodies.parse(response, responseType));
    }

    /** Returns how many extra attempts this client has sent for late requests. */
    public long getHedgeCount() {
        return dispatcher.getHedgeCount();
    }

    /** Returns how many attempts this client has sent after a failed one. */
    public long getRetryCount() {
        return dispatcher.getRetryCount();
    }

    /** Closes the connections. Requests in flight fail, so close producers first. */
    @Override
    public void close() {
        dispatcher.close();
    }

    CompletableFuture<byte[]> sendCommand(String target, byte[] body, Duration timeout) {
        return dispatcher.send(new Request(target, Request.JSON, body, timeout, RequestKind.COMMAND));
    }

    private Duration getTimeout(QueryOptions query) {
        return Objects.requireNonNullElse(query.timeout(), options.queryTimeout);
    }

    private CompletableFuture<byte[]> sendWrite(String path, RequestKind kind, Bodies.FieldWriter fields) {
        ProducerIdPool.Lease lease = PRODUCER_IDS.acquire();
        CompletableFuture<byte[]> sent = sendWrite(path, kind, lease.producerId(), lease.sequence(), fields);
        // A copy, since a stage that is cancelled skips its action.
        return Futures.propagateCancellation(
                sent.whenComplete((body, failure) -> PRODUCER_IDS.release(lease))
                        .copy(),
                sent);
    }

    private CompletableFuture<byte[]> sendWrite(
            String path, RequestKind kind, String producerId, long sequence, Bodies.FieldWriter fields) {
        Bodies.FieldWriter allFields = json -> {
            json.writeStringField("producer_id", producerId);
            json.writeNumberField("sequence", sequence);
            fields.writeFields(json);
        };
        if (kind == RequestKind.BULK_WRITE && !path.startsWith("/v1/users/")) {
            // A staged commit that times out starts over, so an attempt gets all the time that remains.
            Function<Duration, byte[]> encoder = remaining -> Bodies.encodeObject(roundUpTimeout(remaining), allFields);
            // Encoded once here, so that invalid arguments fail in the caller's thread.
            byte[] body = encoder.apply(options.writeTimeout);
            return dispatcher.send(new Request(path, Request.JSON, body, options.writeTimeout, kind, encoder));
        }
        byte[] body = Bodies.encodeObject(roundUpTimeout(Duration.ZERO), allFields);
        return dispatcher.send(new Request(path, Request.JSON, body, options.writeTimeout, kind));
    }

    /** Returns the next multiple of the attempt timeout, or the write timeout if that is shorter. */
    private Duration roundUpTimeout(Duration timeout) {
        Duration rounded = MAX_WRITE_ATTEMPT_TIMEOUT.multipliedBy(timeout.dividedBy(MAX_WRITE_ATTEMPT_TIMEOUT) + 1);
        return Collections.min(List.of(options.writeTimeout, rounded, MAX_REQUEST_TIMEOUT));
    }

    private <T> CompletableFuture<T> scan(
            String path, QueryOptions query, Class<T> responseType, Bodies.FieldWriter fields) {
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
