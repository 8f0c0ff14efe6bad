package io.orthant.server.runtime;

import io.orthant.bitmap.kernel.Libc;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.ValueLayout;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The JVM ignores {@link Thread#setPriority} on Linux, where {@code nice} affects only the calling thread. */
final class ThreadPriority {
    private static final Logger LOG = LoggerFactory.getLogger(ThreadPriority.class);

    private ThreadPriority() {}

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
