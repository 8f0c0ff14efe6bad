package io.orthant.client;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The I/O threads that all open clients share. They stop with the last client, because a JVM that exits waits 300 ms for
 * a thread that is blocked in a selector.
 */
final class SharedEventLoops {
    /** One thread handles tens of thousands of requests per second. */
    private static final int MAX_THREAD_COUNT = 4;

    /** Requests that race with the close still get their failure reported during this time. */
    private static final int QUIET_PERIOD_SECONDS = 1;

    private static @Nullable EventLoopGroup group;
    private static int referenceCount;

    private SharedEventLoops() {}

    static synchronized EventLoopGroup acquire() {
        if (group == null) {
            group = new MultiThreadIoEventLoopGroup(
                    Math.min(MAX_THREAD_COUNT, (Runtime.getRuntime().availableProcessors() + 1) / 2),
                    new DefaultThreadFactory("orthant-client", true),
                    NioIoHandler.newFactory());
        }
        referenceCount++;
        return group;
    }

    static synchronized void release() {
        if (--referenceCount == 0 && group != null) {
            group.shutdownGracefully(QUIET_PERIOD_SECONDS, 2 * QUIET_PERIOD_SECONDS, TimeUnit.SECONDS);
            group = null;
        }
    }
}
