package io.orthant.server.http.endpoint;

import io.orthant.client.ErrorCode;
import io.orthant.client.FailedRange;
import io.orthant.client.OrthantException;
import io.orthant.server.backup.BackupCoordinator;
import io.orthant.server.http.exchange.Endpoint;
import io.orthant.server.http.exchange.Request;
import io.orthant.server.security.Role;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Refuses requests for data while a restore is running or interrupted, since their answers would be partial. */
public final class RestoreGate {
    /** The end of a restore reaches every node within one report period, which is 2 s with 1,000 nodes. */
    private static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(3);

    private static final long POLL_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final BackupCoordinator backups;

    public RestoreGate(BackupCoordinator backups) {
        this.backups = backups;
    }

    public List<Endpoint> guardEndpoints(List<Endpoint> endpoints) {
        return endpoints.stream().map(this::guardEndpoint).toList();
    }

    Endpoint guardEndpoint(Endpoint endpoint) {
        return endpoint.withHandler(request -> backups.hasUnfinishedRestore()
                ? CompletableFuture.supplyAsync(() -> handleAfterRestore(endpoint, request), Thread::startVirtualThread)
                        .thenCompose(result -> result)
                : endpoint.handler().handleRequest(request));
    }

    private CompletableFuture<?> handleAfterRestore(Endpoint endpoint, Request request) {
        long waitNanos = Math.min(
                MAX_WAIT_NANOS,
                request.getTimeout(QueryEndpoints.DEFAULT_TIMEOUT).toNanos());
        while (backups.hasUnfinishedRestore()) {
            if (request.getElapsedNanos() > waitNanos) {
                // Not a conflict, which tells a producer that its request is already applied.
                throw new OrthantException(
                        ErrorCode.RANGE_UNAVAILABLE,
                        BackupCoordinator.UNFINISHED_RESTORE_DETAIL,
                        List.of(new FailedRange(
                                0, null, endpoint.role() == Role.WRITE ? FailedRange.Outcome.REJECTED : null)));
            }
            LockSupport.parkNanos(POLL_PERIOD_NANOS);
        }
        try {
            return endpoint.handler().handleRequest(request);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
