package io.orthant.server.runtime;

import io.orthant.bitmap.kernel.Libc;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.ValueLayout;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The JVM ignores {@link Thread#setPriority} on Linux, where {@code nice} affects only the calling thread. */
public final class ThreadPriority {
    private static final Logger LOG = LoggerFactory.getLogger(ThreadPriority.class);

    private static final int MAX_NICENESS = 19;
    private static final InheritableThreadLocal<Boolean> IS_MINIMIZED = new InheritableThreadLocal<>();

    private ThreadPriority() {}

    /** Gives the calling thread and its future descendants the lowest priority, for good. */
    public static void minimizePriority() {
        IS_MINIMIZED.set(true);
        addNiceness(MAX_NICENESS);
    }

    /**
     * Runs {@code task} on a virtual thread. After {@link #minimizePriority} it uses a platform thread, since a new carrier
     * thread would inherit that priority and then serve the whole process.
     */
    public static void startBlockingTask(Runnable task) {
        (IS_MINIMIZED.get() == null ? Thread.ofVirtual() : Thread.ofPlatform().daemon()).start(task);
    }

    /** A negative {@code increment} has no effect without {@code CAP_SYS_NICE} or a sufficient {@code RLIMIT_NICE}. */
    static void addNiceness(int increment) {
        if (!Libc.IS_LINUX) {
            return;
        }
        try {
            Libc.linkFunction("nice", FunctionDescriptor.ofVoid(ValueLayout.JAVA_INT))
                    .invokeExact(increment);
        } catch (Throwable e) {
            LOG.warn(
                    "Cannot change the priority of {}: {}",
                    Thread.currentThread().getName(),
                    e.toString());
        }
    }
}
