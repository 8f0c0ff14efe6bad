package io.orthant.client;

import io.orthant.client.api.ImportFormat;
import io.orthant.client.api.UpdateResponse;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Sends imports, spread over all known nodes. */
final class ImportSender {
    private final Dispatcher dispatcher;
    private final Duration timeout;

    ImportSender(Dispatcher dispatcher, Duration timeout) {
        this.dispatcher = dispatcher;
        this.timeout = timeout;
    }

    CompletableFuture<Long> importBytes(ImportFormat format, @Nullable String tag, boolean replace, byte[] body) {
        // The server's timeout applies to each part of an import, so the whole request gets a multiple of it.
        Request request = new Request(
                createTarget(format, tag, replace), Request.BINARY, body, timeout.multipliedBy(4), RequestKind.COMMAND);
        Endpoint endpoint = dispatcher.getEndpoints().chooseAny();
        return dispatcher
                .send(request, endpoint == null ? List.of() : List.of(endpoint))
                .thenApply(ImportSender::parseUpdateCount);
    }

    long importStream(ImportFormat format, @Nullable String tag, boolean replace, InputStream body) {
        Endpoint endpoint = dispatcher.getEndpoints().chooseAny();
        if (endpoint == null) {
            endpoint = Objects.requireNonNull(dispatcher.getEndpoints().choose(List.of()));
        }
        dispatcher.refreshMembers();
        MonitoredInput input = new MonitoredInput(body);
        CompletableFuture<byte[]> response =
                dispatcher.getTransport().upload(endpoint.url, createTarget(format, tag, replace), input);
        try {
            return parseUpdateCount(awaitWhileProgressing(response, input, endpoint));
        } catch (OrthantException e) {
            if (input.failure != null) {
                throw new UncheckedIOException(input.failure);
            }
            if (e.getCode() == ErrorCode.TRANSPORT) {
                endpoint.suspect();
            }
            throw e;
        } finally {
            response.cancel(true);
        }
    }

    private byte[] awaitWhileProgressing(CompletableFuture<byte[]> response, MonitoredInput input, Endpoint endpoint) {
        long limitNanos = timeout.multipliedBy(4).toNanos();
        while (true) {
            try {
                return response.get(1, TimeUnit.SECONDS);
            } catch (TimeoutException e) {
                if (!input.isReading && System.nanoTime() - input.lastReadNanos > limitNanos) {
                    throw new OrthantException(
                            ErrorCode.TRANSPORT,
                            endpoint.url + ": the import made no progress for " + limitNanos / 1_000_000 + " ms");
                }
            } catch (ExecutionException e) {
                throw OrthantException.from(e);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new OrthantException(ErrorCode.INTERNAL, "interrupted during an import", e);
            }
        }
    }

    private String createTarget(ImportFormat format, @Nullable String tag, boolean replace) {
        return Bodies.encodeTarget(
                "/v1/import",
                "format",
                format.getWireName(),
                "tag",
                tag,
                "mode",
                replace ? "replace" : null,
                "timeout_ms",
                timeout.toMillis());
    }

    private static long parseUpdateCount(byte[] body) {
        return Bodies.parse(body, UpdateResponse.class).updateCount();
    }

    /** Distinguishes a stalled node from a slow source, and a failed source from a failed connection. */
    private static final class MonitoredInput extends FilterInputStream {
        volatile long lastReadNanos = System.nanoTime();
        volatile boolean isReading;
        volatile @Nullable IOException failure;

        MonitoredInput(InputStream source) {
            super(source);
        }

        @Override
        public int read(byte[] buffer, int offset, int length) throws IOException {
            isReading = true;
            try {
                return in.read(buffer, offset, length);
            } catch (IOException e) {
                failure = e;
                throw e;
            } finally {
                lastReadNanos = System.nanoTime();
                isReading = false;
            }
        }

        @Override
        public void close() {
            // The caller owns the source.
        }
    }
}
