package io.orthant.client;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The I/O threads that all open clients share. They stop with the last client, because a JVM that exits waits 300 ms for
 * a thread that is blocked in a selector.
 */
final class SharedEventLoops {
    /** For counts and updates. One thread handles tens of thousands of requests per second. */
    static final SharedEventLoops INTERACTIVE = new SharedEventLoops("orthant-client", 4);

    /** For the other requests, whose large bodies and TLS handshakes would delay counts. */
    static final SharedEventLoops BULK = new SharedEventLoops("orthant-bulk-client", 2);

    /** Requests that race with the close still get their failure reported during this time. */
    private static final int QUIET_PERIOD_SECONDS = 1;

    private final String threadName;
    private final int maxThreadCount;
    private final Executor handshakeExecutor;
    private @Nullable EventLoopGroup group;
    private int referenceCount;

    private SharedEventLoops(String threadName, int maxThreadCount) {
        this.threadName = threadName;
        this.maxThreadCount = maxThreadCount;
        ThreadPoolExecutor executor = new ThreadPoolExecutor(
                maxThreadCount / 2,
                maxThreadCount / 2,
                QUIET_PERIOD_SECONDS,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                new DefaultThreadFactory(threadName + "-tls", true));
        executor.allowCoreThreadTimeOut(true);
        handshakeExecutor = executor;
    }

    /** Returns the threads that verify certificates, so that responses on open connections do not wait for that. */
    Executor getHandshakeExecutor() {
        return handshakeExecutor;
    }

    synchronized EventLoopGroup acquire() {
        if (group == null) {
            group = new MultiThreadIoEventLoopGroup(
                    Math.min(maxThreadCount, (Runtime.getRuntime().availableProcessors() + 1) / 2),
                    new DefaultThreadFactory(threadName, true),
                    NioIoHandler.newFactory());
        }
        referenceCount++;
        return group;
    }

    synchronized void release() {
        if (--referenceCount == 0 && group != null) {
            group.shutdownGracefully(QUIET_PERIOD_SECONDS, 2 * QUIET_PERIOD_SECONDS, TimeUnit.SECONDS);
            group = null;
        }
    }
}
