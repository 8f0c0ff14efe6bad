package io.orthant.client;

import io.orthant.client.ImportProducers.Identity;
import io.orthant.client.ImportProducers.Permit;
import io.orthant.client.ProducerIdPool.Lease;
import io.orthant.client.api.ImportParameters;
import io.orthant.client.api.ImportResponse;
import io.orthant.client.api.ReplacedPrefix;
import io.orthant.client.api.RowRules;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/** Sends imports, spread over all known nodes. */
final class ImportSender {
    /** A node reads up to 64 MiB before it writes, and the timeout applies to each of those writes. */
    private static final int STALL_TIMEOUT_FACTOR = 4;

    /** A node writes the sums of events only after the whole body, and sends nothing meanwhile. */
    private static final int EVENTS_TIMEOUT_FACTOR = 120;

    /** A stream below this size is kept in memory, so that it can be sent again. */
    private static final int REPEATABLE_STREAM_BYTES = 1 << 20;

    private final Dispatcher dispatcher;
    private final Duration timeout;
    private final ImportProducers producers = new ImportProducers();

    ImportSender(Dispatcher dispatcher, Duration timeout) {
        this.dispatcher = dispatcher;
        this.timeout = timeout;
    }

    CompletableFuture<ImportResponse> importBytes(ImportParameters parameters, byte[] body) {
        CompletableFuture<Permit> permit = producers.acquirePermit(Identity.of(parameters, body));
        CompletableFuture<Void> cancellation = new CompletableFuture<>();
        CompletableFuture<ImportResponse> imported = permit.thenCompose(acquired -> {
                    if (cancellation.isDone()) {
                        throw new CancellationException();
                    }
                    CompletableFuture<byte[]> sent =
                            sendBytes(createTarget(parameters, acquired), body, getStallTimeout(parameters));
                    Futures.propagateCancellation(cancellation, sent);
                    return sent;
                })
                .thenApply(response -> Bodies.parse(response, ImportResponse.class))
                .whenComplete((response, failure) -> producers.releasePermit(permit.join(), failure == null));
        // A copy, since a stage that is cancelled skips its action.
        return Futures.propagateCancellation(imported.copy(), cancellation);
    }

    ImportResponse importStream(ImportParameters parameters, InputStream body) throws IOException {
        InputStream content = new BufferedInputStream(body.equals(System.in) ? new PipeInputStream(body) : body);
        content.mark(REPEATABLE_STREAM_BYTES);
        byte[] start = content.readNBytes(REPEATABLE_STREAM_BYTES);
        content.reset();
        Permit permit = awaitPermit(Identity.of(parameters, start));
        boolean hasSucceeded = false;
        try {
            String target = createTarget(parameters, permit);
            Duration stallTimeout = getStallTimeout(parameters);
            ImportResponse response = Bodies.parse(
                    start.length < REPEATABLE_STREAM_BYTES
                            ? Dispatcher.await(sendBytes(target, start, stallTimeout))
                            : uploadStream(target, content, stallTimeout),
                    ImportResponse.class);
            hasSucceeded = true;
            return response;
        } finally {
            producers.releasePermit(permit, hasSucceeded);
        }
    }

    private Permit awaitPermit(Identity identity) throws InterruptedIOException {
        CompletableFuture<Permit> permit = producers.acquirePermit(identity);
        try {
            return permit.get();
        } catch (InterruptedException e) {
            permit.thenAccept(unused -> producers.releasePermit(unused, true));
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while waiting for an import with the same start");
        } catch (ExecutionException e) {
            throw OrthantException.from(e);
        }
    }

    private Duration getStallTimeout(ImportParameters parameters) {
        return timeout.multipliedBy(
                parameters.columns().rules().tagTemplate() == null ? STALL_TIMEOUT_FACTOR : EVENTS_TIMEOUT_FACTOR);
    }

    private CompletableFuture<byte[]> sendBytes(String target, byte[] body, Duration stallTimeout) {
        Request request = new Request(target, Request.BINARY, body, stallTimeout, RequestKind.COMMAND);
        return dispatcher.send(request, List.of(dispatcher.getEndpoints().chooseAny()));
    }

    private byte[] uploadStream(String target, InputStream body, Duration stallTimeout) throws IOException {
        dispatcher.refreshMembers();
        List<Endpoint> unreachable = new ArrayList<>();
        Endpoint endpoint = dispatcher.getEndpoints().chooseAny();
        while (true) {
            unreachable.add(endpoint);
            // The body can be read only once, so a node that is silent or starting must not get it.
            endpoint = Dispatcher.await(dispatcher.findAnsweringEndpoint(endpoint, "/readyz"));
            try {
                return dispatcher.getTransport().upload(endpoint.url, target, body, stallTimeout);
            } catch (OrthantException e) {
                if (e.getCode() == ErrorCode.TRANSPORT || Call.isRejectedEverywhere(e)) {
                    endpoint.suspect();
                }
                unreachable.add(endpoint);
                // The body is still unread only if the connection could not be opened.
                Endpoint next = HttpTransport.isConnectFailure(e) && dispatcher.isRetrying()
                        ? dispatcher.getEndpoints().choose(unreachable)
                        : null;
                if (next == null) {
                    throw e;
                }
                endpoint = next;
            }
        }
    }

    private String createTarget(ImportParameters parameters, Permit permit) {
        Lease producer = permit.producer();
        ReplacedPrefix replaced = parameters.replacedPrefix();
        RowRules rules = parameters.columns().rules();
        return Bodies.encodeTarget(
                "/v1/import",
                "format",
                parameters.format().getWireName(),
                "tag",
                parameters.tag(),
                "mode",
                parameters.replace() ? "replace" : null,
                "prefix",
                replaced == null ? null : replaced.prefix(),
                "from_tag",
                replaced == null ? null : replaced.fromTag(),
                "to_tag",
                replaced == null ? null : replaced.toTag(),
                "replace_id",
                replaced == null ? null : replaced.replaceId(),
                "allow_empty",
                parameters.allowEmpty() ? "true" : null,
                "allow_shrink",
                parameters.allowShrink() ? "true" : null,
                "allow_mixed_ids",
                parameters.columns().allowsMixedIds() ? "true" : null,
                "id_column",
                parameters.columns().idColumn(),
                "tag_columns",
                parameters.columns().hasTagColumns()
                        ? String.join(",", parameters.columns().tagColumns())
                        : null,
                "value_columns",
                rules.valueColumns().isEmpty() ? null : String.join(",", rules.valueColumns()),
                "upsert",
                rules.upserts() ? "true" : null,
                "list_separator",
                rules.listSeparator(),
                "tag_template",
                rules.tagTemplate(),
                "sum_column",
                rules.sumColumn(),
                "count_rows",
                rules.countsRows() ? "true" : null,
                "time_zone",
                rules.timeZone(),
                "increment_id",
                rules.incrementId(),
                "producer_id",
                producer.producerId(),
                "sequence",
                producer.sequence(),
                "timeout_ms",
                timeout.toMillis());
    }
}
