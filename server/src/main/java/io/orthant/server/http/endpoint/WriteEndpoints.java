package io.orthant.server.http.endpoint;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.orthant.bitmap.expression.TagSet;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.ids.UpdateBatch.Kind;
import io.orthant.client.ErrorCode;
import io.orthant.client.FailedRange;
import io.orthant.client.OrthantException;
import io.orthant.client.api.DeleteResponse;
import io.orthant.client.api.DropResponse;
import io.orthant.client.api.ImportFormat;
import io.orthant.client.api.ReplacedPrefix;
import io.orthant.client.api.RowRules;
import io.orthant.client.api.TableColumns;
import io.orthant.client.api.UnknownUsersResponse;
import io.orthant.client.api.UnsuppressResponse;
import io.orthant.client.api.UpdateResponse;
import io.orthant.client.api.UserMatches;
import io.orthant.server.coordinator.definitions.DefinitionCoordinator;
import io.orthant.server.coordinator.read.QueryCoordinator;
import io.orthant.server.coordinator.read.context.ReadOptions;
import io.orthant.server.coordinator.read.context.ReadScope;
import io.orthant.server.coordinator.streams.StreamCoordinator;
import io.orthant.server.coordinator.tags.TagCoordinator;
import io.orthant.server.coordinator.write.WriteCoordinator;
import io.orthant.server.coordinator.write.protocol.TagScope;
import io.orthant.server.coordinator.write.protocol.WriteOptions;
import io.orthant.server.http.exchange.Endpoint;
import io.orthant.server.http.exchange.Endpoint.Execution;
import io.orthant.server.http.exchange.Endpoint.Input;
import io.orthant.server.http.exchange.Request;
import io.orthant.server.http.parameter.Field;
import io.orthant.server.http.parameter.Fields;
import io.orthant.server.http.parameter.FirstUserId;
import io.orthant.server.http.parameter.Parameters;
import io.orthant.server.http.parameter.Updates;
import io.orthant.server.ingest.Importer;
import io.orthant.server.ingest.batch.IdScheme;
import io.orthant.server.ingest.batch.ImportOptions;
import io.orthant.server.ingest.format.FormBody;
import io.orthant.server.ingest.format.ImportTargets;
import io.orthant.server.placement.cluster.ClusterView;
import io.orthant.server.security.Role;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Updates, imports, and the operations on whole tags and users. */
public final class WriteEndpoints {
    /** A batch of an import may wait for ranges to be cut and placed. */
    private static final Duration DEFAULT_IMPORT_TIMEOUT = Duration.ofSeconds(60);

    /** Every range logs and stores the whole list. */
    private static final int MAX_DROP_LIST_SIZE = 4000;

    private static final Field<Boolean> OMIT_SUPPRESSED = Field.ofBoolean("omit_suppressed");

    private final WriteCoordinator writes;
    private final StreamCoordinator streams;
    private final QueryCoordinator queries;
    private final TagCoordinator tagOperations;
    private final DefinitionCoordinator definitions;
    private final Importer importer;
    private final Supplier<IdScheme> idScheme;
    private final Field<Updates> updatesField;
    private final Field<IdSet> userIdsField;

    public WriteEndpoints(
            ClusterView view,
            WriteCoordinator writes,
            StreamCoordinator streams,
            QueryCoordinator queries,
            TagCoordinator tagOperations,
            DefinitionCoordinator definitions,
            Importer importer) {
        this.writes = writes;
        this.streams = streams;
        this.queries = queries;
        this.tagOperations = tagOperations;
        this.definitions = definitions;
        this.importer = importer;
        idScheme = () -> IdScheme.of(view.getIdType());
        updatesField = Fields.createUpdates(idScheme);
        userIdsField = Fields.createUserIds(idScheme);
    }

    public List<Endpoint> listEndpoints() {
        return List.of(
                createWrite("/updates", Input.BULK_JSON, Execution.INLINE, this::applyUpdates, updatesField)
                        .withCapacityCheck((body, waitedNanos) -> writes.checkCapacity(
                                waitedNanos, () -> FirstUserId.findPosition(body, idScheme.get()))),
                createWrite(
                        "/users/delete",
                        Input.BULK_JSON,
                        Execution.AUDITED,
                        this::deleteUsers,
                        userIdsField,
                        Fields.SUPPRESS),
                new StreamEndpoint(streams, updatesField).createEndpoint(),
                createWrite(
                        "/users/unsuppress", Input.BULK_JSON, Execution.AUDITED, this::unsuppressUsers, userIdsField),
                Endpoint.ofApi(
                        "/users/unknown",
                        Role.WRITE,
                        Input.BULK_JSON,
                        List.of(userIdsField, OMIT_SUPPRESSED),
                        Execution.INLINE,
                        this::findUnknownUsers),
                createWrite(
                        "/tags/drop",
                        Input.JSON,
                        Execution.AUDITED,
                        this::dropTags,
                        Fields.TAG,
                        Fields.TAGS,
                        Fields.PREFIX),
                createWrite(
                        "/tags/save",
                        Input.JSON,
                        Execution.AUDITED,
                        this::saveTag,
                        Fields.TAG,
                        Fields.EXPRESSION,
                        Fields.ALLOW_UNKNOWN_TAGS,
                        Fields.TODAY,
                        Fields.IF_ABSENT),
                Endpoint.ofApi(
                        "/import",
                        Role.WRITE,
                        Input.STREAM,
                        List.of(
                                Fields.IMPORT_FORMAT,
                                Fields.TAG,
                                Fields.IMPORT_MODE,
                                Fields.PREFIX,
                                Fields.FROM_TAG,
                                Fields.TO_TAG,
                                Fields.REPLACE_ID,
                                Fields.ALLOW_EMPTY,
                                Fields.ALLOW_SHRINK,
                                Fields.ALLOW_MIXED_IDS,
                                Fields.ID_COLUMN,
                                Fields.TAG_COLUMNS,
                                Fields.VALUE_COLUMNS,
                                Fields.UPSERT,
                                Fields.LIST_SEPARATOR,
                                Fields.TAG_TEMPLATE,
                                Fields.SUM_COLUMN,
                                Fields.COUNT_ROWS,
                                Fields.TIME_ZONE,
                                Fields.INCREMENT_ID,
                                Fields.PRODUCER_ID,
                                Fields.SEQUENCE),
                        Execution.AUDITED,
                        this::importBody));
    }

    static Endpoint createWrite(
            String path, Input input, Execution execution, Endpoint.Handler handler, Field<?>... fields) {
        List<Field<?>> allFields = new ArrayList<>(List.of(fields));
        allFields.addAll(List.of(Fields.PRODUCER_ID, Fields.SEQUENCE));
        return Endpoint.ofApi(path, Role.WRITE, input, allFields, execution, handler);
    }

    static WriteOptions getWriteOptions(Request request) {
        return getWriteOptions(request, QueryEndpoints.DEFAULT_TIMEOUT);
    }

    private static WriteOptions getWriteOptions(Request request, Duration defaultTimeout) {
        String producerId = request.getParameters().find(Fields.PRODUCER_ID);
        Long sequence = request.getParameters().find(Fields.SEQUENCE);
        if ((producerId == null) != (sequence == null)) {
            throw Parameters.createError("give both \"producer_id\" and \"sequence\", or neither");
        }
        return getScope(request)
                .qualifyProducer(new WriteOptions(
                        producerId,
                        sequence == null ? 0 : sequence,
                        request.getTimeout(defaultTimeout),
                        request.getTrace()));
    }

    static TagScope getScope(Request request) {
        return Objects.requireNonNull(request.getPrincipal()).toWriteScope();
    }

    private CompletableFuture<?> applyUpdates(Request request) {
        Updates updates = request.getParameters().require(updatesField);
        ImportTargets.refuseRelativeDate(updates.nameWithRelativeDate());
        UpdateBatch batch = getScope(request).restrictBatch(updates.batch());
        // Counted here, so that the event loop does not read the batch.
        long deletionCount = updates.deletedIdCount() > 0 ? batch.countPairs(Kind::deletesUsers) : 0;
        long additionCount = batch.skipsUnknownUsers() ? batch.countPairs(Kind::addsUsers) : 0;
        WriteOptions options = getWriteOptions(request);
        if (batch.mayHaveIncrements() && options.producerId() == null) {
            throw Parameters.createError(
                    "op \"increment\" needs \"producer_id\" and \"sequence\", so that a retry does not count twice");
        }
        return writes.updateValues(batch, options)
                .thenApply(reply -> new UpdateResponse(
                        updates.submittedPairCount(),
                        deletionCount > 0 ? new DeleteResponse(reply.result(), deletionCount - reply.result()) : null,
                        batch.skipsUnknownUsers()
                                ? new UserMatches(additionCount - reply.result(), reply.result())
                                : null,
                        Overflows.listOverflows(reply.overflows(), Overflows.disclosesPairs(request))));
    }

    private CompletableFuture<?> deleteUsers(Request request) {
        getScope(request).checkUserChange();
        IdSet userIds = request.getParameters().require(userIdsField);
        CompletableFuture<Long> deletion = request.getParameters().getOrDefault(Fields.SUPPRESS, false)
                ? writes.suppressUsers(userIds, getWriteOptions(request))
                : writes.deleteUsers(userIds, getWriteOptions(request));
        return deletion.thenApply(count -> new DeleteResponse(count, userIds.getCardinality() - count));
    }

    private CompletableFuture<?> unsuppressUsers(Request request) {
        getScope(request).checkUserChange();
        IdSet userIds = request.getParameters().require(userIdsField);
        return writes.unsuppressUsers(userIds, getWriteOptions(request))
                .thenApply(count -> new UnsuppressResponse(count, userIds.getCardinality() - count));
    }

    private CompletableFuture<?> findUnknownUsers(Request request) {
        boolean omitsSuppressed = request.getParameters().getOrDefault(OMIT_SUPPRESSED, false);
        return UnknownUserSearch.findUsers(
                        request.getParameters().require(userIdsField),
                        request.getTimeout(QueryEndpoints.DEFAULT_TIMEOUT),
                        (slice, timeout) -> writes.findUnknownUsers(
                                omitsSuppressed ? streams.requireKnownUsers(slice) : slice, timeout))
                .thenApply(UnknownUsersResponse::new);
    }

    private CompletableFuture<?> dropTags(Request request) {
        TagSet targets = getDropTargets(request.getParameters());
        getScope(request).checkTags(targets);
        WriteOptions options = getWriteOptions(request);
        // The caller may write these tags, so it may learn whether they exist.
        ReadOptions readOptions = QueryEndpoints.getReadOptions(request).withScope(ReadScope.UNLIMITED);
        return LiteralNames.checkNames(queries, targets, readOptions, "; nothing was dropped")
                .thenCompose(_ -> tagOperations.dropTags(targets, options))
                .thenApply(DropResponse::ofCount);
    }

    private static TagSet getDropTargets(Parameters parameters) {
        String prefix = parameters.find(Fields.PREFIX);
        List<String> tags = parameters.find(Fields.TAGS);
        if (Stream.of(Fields.TAG, Fields.TAGS, Fields.PREFIX)
                        .filter(field -> parameters.find(field) != null)
                        .count()
                != 1) {
            throw Parameters.createError("exactly one of the fields \"tag\", \"tags\" and \"prefix\" is required");
        }
        if (prefix != null) {
            if (prefix.isEmpty()) {
                throw Parameters.createError("prefix: an empty prefix would drop every tag");
            }
            return TagSet.ofPrefix(prefix);
        }
        if (tags != null && tags.size() > MAX_DROP_LIST_SIZE) {
            throw new OrthantException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "tags: the limit is " + MAX_DROP_LIST_SIZE + " names; drop more by prefix");
        }
        return tags == null ? TagSet.ofName(parameters.require(Fields.TAG)) : new TagSet(tags, List.of());
    }

    private CompletableFuture<?> saveTag(Request request) {
        String tag = request.getParameters().require(Fields.TAG);
        getScope(request).checkTag(tag);
        ImportTargets.refuseRelativeDate(tag);

        boolean allowsUnknownTags = request.getParameters().getOrDefault(Fields.ALLOW_UNKNOWN_TAGS, false);
        WriteOptions requested = getWriteOptions(request);
        return new RequestExpander(definitions, request)
                .runAfterExpansion(QueryEndpoints.getReadOptions(request), expansion -> {
                    WriteOptions options = new WriteOptions(
                            requested.producerId(),
                            requested.sequence(),
                            Duration.ofMillis(expansion.options().timeoutMillis()),
                            requested.trace());
                    return tagOperations.saveTag(
                            tag,
                            expansion.getExpression(),
                            allowsUnknownTags,
                            request.getParameters().getOrDefault(Fields.IF_ABSENT, false),
                            expansion.options().scope(),
                            options);
                });
    }

    private RowRules getRowRules(Request request) {
        Parameters parameters = request.getParameters();
        RowRules rules = new RowRules(
                TableColumns.parseNames(parameters.find(Fields.VALUE_COLUMNS)),
                parameters.getOrDefault(Fields.UPSERT, false),
                parameters.find(Fields.LIST_SEPARATOR),
                parameters.find(Fields.TAG_TEMPLATE),
                parameters.find(Fields.SUM_COLUMN),
                parameters.getOrDefault(Fields.COUNT_ROWS, false),
                parameters.find(Fields.TIME_ZONE),
                parameters.find(Fields.INCREMENT_ID));
        return rules.needsTimeZone() ? rules.withTimeZone(readTimeZone(request)) : rules;
    }

    /** A failure rejects the import everywhere, so that a client may send it to another node. */
    private String readTimeZone(Request request) {
        try {
            return definitions
                    .readCatalogFromAnyRange(QueryEndpoints.getReadOptions(request))
                    .join()
                    .getTimeZone();
        } catch (CompletionException e) {
            OrthantException error = OrthantException.from(e);
            throw error.getFailedRanges().isEmpty() && error.getCode() != ErrorCode.TIMEOUT
                    ? error
                    : new OrthantException(
                            error.getCode(),
                            "cannot read the cluster's time zone: " + error.getDetail() + "; nothing was imported",
                            List.of(new FailedRange(0, null, FailedRange.Outcome.REJECTED)),
                            error);
        }
    }

    /** A generated client may send the default also with a format that has no columns. */
    private static @Nullable String findIdColumn(Parameters parameters) {
        String idColumn = parameters.find(Fields.ID_COLUMN);
        ImportFormat format = parameters.require(Fields.IMPORT_FORMAT);
        boolean isTable = format == ImportFormat.CSV || format == ImportFormat.PARTS;
        return !isTable && TableColumns.DEFAULT.getIdColumnName().equals(idColumn) ? null : idColumn;
    }

    private static @Nullable ReplacedPrefix findReplacedPrefix(Parameters parameters) {
        String prefix = parameters.find(Fields.PREFIX);
        Long replaceId = parameters.find(Fields.REPLACE_ID);
        if (prefix == null && replaceId != null) {
            throw Parameters.createError("replace_id needs the parameter prefix");
        }
        return prefix == null
                ? null
                : new ReplacedPrefix(
                        prefix, parameters.find(Fields.FROM_TAG), parameters.find(Fields.TO_TAG), replaceId);
    }

    private CompletableFuture<?> importBody(Request request) {
        Parameters parameters = request.getParameters();
        ImportOptions options = new ImportOptions(
                parameters.require(Fields.IMPORT_FORMAT),
                idScheme.get(),
                parameters.find(Fields.TAG),
                TableColumns.parse(findIdColumn(parameters), parameters.find(Fields.TAG_COLUMNS))
                        .withMixedIds(parameters.getOrDefault(Fields.ALLOW_MIXED_IDS, false))
                        .withRules(getRowRules(request)),
                parameters.find(Fields.IMPORT_MODE) == Fields.ImportMode.REPLACE,
                ImportTargets.findReplacedTags(
                        parameters.find(Fields.PREFIX),
                        parameters.find(Fields.FROM_TAG),
                        parameters.find(Fields.TO_TAG)),
                findReplacedPrefix(parameters),
                parameters.getOrDefault(Fields.ALLOW_EMPTY, false),
                parameters.getOrDefault(Fields.ALLOW_SHRINK, false),
                getWriteOptions(request, DEFAULT_IMPORT_TIMEOUT),
                getScope(request),
                Objects.requireNonNull(request.getPrincipal()).toReadScope(),
                Overflows.disclosesPairs(request),
                request.getClientId(),
                request::isDisconnected,
                request.getRevocationCheck());
        HttpHeaders headers = request.getHead().headers();
        InputStream body = FormBody.checkBody(
                request.getBodyStream(),
                headers.get(HttpHeaderNames.CONTENT_TYPE),
                headers.get(HttpHeaderNames.USER_AGENT));
        return CompletableFuture.completedFuture(importer.importStream(body, options));
    }
}
