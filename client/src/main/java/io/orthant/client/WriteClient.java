package io.orthant.client;

import static io.orthant.client.Dispatcher.await;

import io.orthant.client.api.CountResponse;
import io.orthant.client.api.DefineRequest;
import io.orthant.client.api.DefineResponse;
import io.orthant.client.api.DeleteResponse;
import io.orthant.client.api.DropResponse;
import io.orthant.client.api.ImportFormat;
import io.orthant.client.api.ImportParameters;
import io.orthant.client.api.ImportResponse;
import io.orthant.client.api.Json;
import io.orthant.client.api.QueryOptions;
import io.orthant.client.api.StreamChange;
import io.orthant.client.api.StreamSegment;
import io.orthant.client.api.StreamsResponse;
import io.orthant.client.api.UnknownUsersResponse;
import io.orthant.client.api.UnsuppressResponse;
import io.orthant.client.api.Update;
import io.orthant.client.api.UpdateResponse;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The methods of an {@link OrthantClient} that change data: updates, imports, saves, definitions, drops and deletions. */
public abstract sealed class WriteClient extends QueryClient permits OrthantClient {
    /** An attempt of an update or deletion ends after this time, and the next one goes through another node. */
    private static final Duration MAX_WRITE_ATTEMPT_TIMEOUT = Duration.ofSeconds(5);

    /** Nodes refuse a higher timeout_ms. */
    private static final Duration MAX_REQUEST_TIMEOUT = Duration.ofDays(1);

    /** Shared, because a range remembers a limited number of producers and a process may create many clients. */
    private static final ProducerIdPool PRODUCER_IDS = new ProducerIdPool();

    private final ImportSender importer;

    WriteClient(ClientOptions options) {
        super(options);
        importer = new ImportSender(dispatcher, options.writeTimeout);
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
        if (!updates.isEmpty() || changes.stream().anyMatch(change -> change.op() != StreamChange.Op.READ)) {
            return sendStreamChanges(changes, updates, null);
        }
        // During an upgrade, a node of release 0.4.0 refuses from_stream.
        return readStreamPages(changes, "", new ArrayList<>())
                .exceptionallyCompose(failure -> OrthantException.from(failure).getCode() == ErrorCode.INVALID_REQUEST
                        ? sendStreamChanges(changes, updates, null)
                        : CompletableFuture.failedFuture(failure));
    }

    private CompletableFuture<StreamsResponse> readStreamPages(
            List<StreamChange> reads, String fromStream, List<StreamSegment> segments) {
        return sendStreamChanges(reads, List.of(), fromStream).thenCompose(page -> {
            segments.addAll(page.segments());
            String nextStream = page.nextStream();
            return nextStream == null
                    ? CompletableFuture.completedFuture(new StreamsResponse(segments, null))
                    : readStreamPages(reads, nextStream, segments);
        });
    }

    private CompletableFuture<StreamsResponse> sendStreamChanges(
            List<StreamChange> changes, List<Update> updates, @Nullable String fromStream) {
        byte[] body = Bodies.encodeObject(roundUpTimeout(Duration.ZERO), json -> {
            json.writeFieldName("changes");
            Json.MAPPER.writeValue(json, changes);
            if (fromStream != null) {
                json.writeStringField("from_stream", fromStream);
            }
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
        return findUnknownUsersAsync(userIds, false);
    }

    /** With {@code omitsSuppressed}, completes with the users for which a range refuses the advance of a stream. */
    public CompletableFuture<List<String>> findUnknownUsersAsync(List<String> userIds, boolean omitsSuppressed) {
        return Futures.mapResult(
                scan("/v1/users/unknown", QueryOptions.DEFAULT, UnknownUsersResponse.class, json -> {
                    Bodies.writeStrings(json, "user_ids", userIds);
                    if (omitsSuppressed) {
                        json.writeBooleanField("omit_suppressed", true);
                    }
                }),
                UnknownUsersResponse::userIds);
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
}
