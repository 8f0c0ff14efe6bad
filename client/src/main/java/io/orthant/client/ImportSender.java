package io.orthant.client;

import io.orthant.client.api.ImportFormat;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Sends imports, spread over all known nodes. */
final class ImportSender {
    /** A node reads up to 64 MiB before it writes, and the timeout applies to each of those writes. */
    private static final int STALL_TIMEOUT_FACTOR = 4;

    private final Dispatcher dispatcher;
    private final Duration timeout;

    ImportSender(Dispatcher dispatcher, Duration timeout) {
        this.dispatcher = dispatcher;
        this.timeout = timeout;
    }

    CompletableFuture<Long> importBytes(ImportFormat format, @Nullable String tag, boolean replace, byte[] body) {
        Request request = new Request(
                createTarget(format, tag, replace, null),
                Request.BINARY,
                body,
                timeout.multipliedBy(STALL_TIMEOUT_FACTOR),
                RequestKind.COMMAND);
        return dispatcher
                .send(request, List.of(dispatcher.getEndpoints().chooseAny()))
                .thenApply(Bodies::parseUpdateCount);
    }

    long importStream(
            ImportFormat format,
            @Nullable String tag,
            boolean replace,
            InputStream body,
            ProducerIdPool.@Nullable Lease producer)
            throws IOException {
        dispatcher.refreshMembers();
        List<Endpoint> unreachable = new ArrayList<>();
        Endpoint endpoint = dispatcher.getEndpoints().chooseAny();
        while (true) {
            try {
                return Bodies.parseUpdateCount(dispatcher
                        .getTransport()
                        .upload(
                                endpoint.url,
                                createTarget(format, tag, replace, producer),
                                body,
                                timeout.multipliedBy(STALL_TIMEOUT_FACTOR)));
            } catch (OrthantException e) {
                if (e.getCode() == ErrorCode.TRANSPORT) {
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

    private String createTarget(
            ImportFormat format, @Nullable String tag, boolean replace, ProducerIdPool.@Nullable Lease producer) {
        return Bodies.encodeTarget(
                "/v1/import",
                "format",
                format.getWireName(),
                "tag",
                tag,
                "mode",
                replace ? "replace" : null,
                "producer_id",
                producer == null ? null : producer.producerId(),
                "sequence",
                producer == null ? null : producer.sequence(),
                "timeout_ms",
                timeout.toMillis());
    }
}
