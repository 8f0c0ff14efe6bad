package io.orthant.server.runtime;

import io.orthant.bitmap.kernel.Libc;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The JVM ignores {@link Thread#setPriority} on Linux, where {@code nice} affects only the calling thread. */
public final class ThreadPriority {
    private static final Logger LOG = LoggerFactory.getLogger(ThreadPriority.class);

    /** A third of a normal thread's CPU share. With less, a saturated node would hardly compile. */
    private static final int COMPILER_NICENESS = 5;

    /** Of sys/resource.h. With a thread ID it selects that thread. */
    private static final int PRIO_PROCESS = 0;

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

    /** Lets requests run before the optimizing compiler. Its later threads descend from the present ones. */
    public static void deferOptimizingCompiler() {
        if (!Libc.IS_LINUX) {
            return;
        }
        try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
            MethodHandle setPriority = Libc.linkFunction(
                    "setpriority",
                    FunctionDescriptor.ofVoid(ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.JAVA_INT));
            for (Path thread : threads) {
                if (readThreadName(thread).startsWith("C2 Compiler")) {
                    setPriority.invokeExact(
                            PRIO_PROCESS, Integer.parseInt(thread.getFileName().toString()), COMPILER_NICENESS);
                }
            }
        } catch (Throwable e) {
            LOG.warn("Cannot change the priority of the compiler threads: {}", e.toString());
        }
    }

    private static String readThreadName(Path threadDirectory) {
        try {
            return Files.readString(threadDirectory.resolve("comm"));
        } catch (IOException e) {
            // The thread has ended.
            return "";
        }
    }

    /** A negative {@code increment} has no effect without {@code CAP_SYS_NICE} or a sufficient {@code RLIMIT_NICE}. */
    public static void addNiceness(int increment) {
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
