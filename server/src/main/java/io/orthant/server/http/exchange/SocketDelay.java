package io.orthant.server.http.exchange;

import java.util.concurrent.Executor;

/**
 * Estimates how long requests wait in their sockets before an HTTP thread reads them, a queue that no admission sees. The thread
 * reads all ready sockets in one batch, and only then runs tasks. So a request has waited for about the last batch, or for the present one so far.
 */
final class SocketDelay {
    private static final ThreadLocal<SocketDelay> OF_THREAD = ThreadLocal.withInitial(SocketDelay::new);

    private boolean isInBatch;
    private long startNanos;
    private long lastEndNanos = System.nanoTime();
    private long lastDurationNanos;

    private SocketDelay() {}

    /** Only the thread of {@code loop} may call it, while it reads a request. */
    static long estimateNanos(Executor loop) {
        return OF_THREAD.get().recordRead(loop);
    }

    private long recordRead(Executor loop) {
        long now = System.nanoTime();
        if (!isInBatch) {
            isInBatch = true;
            startNanos = now;
            // The thread may have been idle since.
            lastDurationNanos = Math.max(0, lastDurationNanos - (now - lastEndNanos));
            loop.execute(this::endBatch);
        }
        return Math.max(lastDurationNanos, now - startNanos);
    }

    private void endBatch() {
        isInBatch = false;
        lastEndNanos = System.nanoTime();
        lastDurationNanos = lastEndNanos - startNanos;
    }
}
