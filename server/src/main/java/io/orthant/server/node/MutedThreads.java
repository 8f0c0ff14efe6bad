package io.orthant.server.node;

import java.io.OutputStream;
import java.io.PrintStream;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/** Discards what one thread and its descendants write to standard error, while other threads keep logging. */
final class MutedThreads extends OutputStream {
    private final InheritableThreadLocal<Boolean> isMuted = new InheritableThreadLocal<>();
    private final PrintStream log = System.err;

    private MutedThreads() {}

    /** Runs {@code task} on a new thread and returns its result. Threads that outlive it are no longer muted. */
    static <T> T callMuted(String threadName, Callable<T> task) throws ExecutionException, InterruptedException {
        MutedThreads filter = new MutedThreads();
        FutureTask<T> future = new FutureTask<>(() -> {
            filter.isMuted.set(true);
            return task.call();
        });
        System.setErr(new PrintStream(filter, true, filter.log.charset()));
        try {
            Thread.ofPlatform().name(threadName).daemon().start(future);
            return future.get();
        } finally {
            System.setErr(filter.log);
        }
    }

    @Override
    public void write(int value) {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
        if (isMuted.get() == null) {
            log.write(bytes, offset, length);
            log.flush();
        }
    }
}
