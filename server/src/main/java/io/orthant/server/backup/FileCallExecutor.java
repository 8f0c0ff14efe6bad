package io.orthant.server.backup;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the storage calls of one backup operation on platform threads, each with a timeout. A call on a hung mount cannot be
 * interrupted, and on a virtual thread it would block the carrier. Since a call may take effect after its timeout, all later
 * calls of the operation fail without running. One thread at a time may call it.
 */
final class FileCallExecutor {
    private static final Logger LOGGER = LoggerFactory.getLogger(FileCallExecutor.class);

    /** For one call, which transfers at most one batch. Above the 90 s grace period of a restarted NFS server. */
    static final Duration DEFAULT_TIMEOUT = Duration.ofMinutes(2);

    /** The timeout is counted in this many waits, so that a pause of the process uses up only one of them. */
    private static final int WAIT_COUNT = 20;

    /** Limits the threads that accumulate while a mount hangs. An operation runs one call at a time. */
    private static final int MAX_THREAD_COUNT = 256;

    private static final ExecutorService THREADS = new ThreadPoolExecutor(
            0,
            MAX_THREAD_COUNT,
            10,
            TimeUnit.SECONDS,
            new SynchronousQueue<>(),
            Thread.ofPlatform().name("backup-file-", 0).daemon().factory());

    /** A file system call without a result. */
    interface FileAction {
        void run() throws IOException;
    }

    private final String directory;
    private final Duration timeout;
    private @Nullable String timeoutMessage;

    FileCallExecutor(String directory, Duration timeout) {
        this.directory = directory;
        this.timeout = timeout;
    }

    <T> T executeCall(Callable<T> call) throws IOException {
        if (timeoutMessage != null) {
            throw new DirectoryTimeoutException(timeoutMessage);
        }
        try {
            Future<T> result = THREADS.submit(call);
            for (int index = 0; index < WAIT_COUNT; index++) {
                try {
                    return result.get(timeout.toNanos() / WAIT_COUNT, TimeUnit.NANOSECONDS);
                } catch (TimeoutException _) {
                    // The call is still running.
                }
            }
            throw recordTimeout("a file system call has not returned within " + timeout.toSeconds() + " s");
        } catch (RejectedExecutionException _) {
            throw recordTimeout(MAX_THREAD_COUNT + " earlier file system calls have not returned");
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw recordTimeout("the wait for a file system call was interrupted");
        } catch (ExecutionException e) {
            switch (e.getCause()) {
                case IOException failure -> throw failure;
                case RuntimeException failure -> throw failure;
                case Error failure -> throw failure;
                case null, default -> throw new IOException(e);
            }
        }
    }

    void executeAction(FileAction action) throws IOException {
        executeCall(() -> {
            action.run();
            return true;
        });
    }

    /** After a timeout it does not wait, since closing a file blocks until its running call returns. */
    void closeFile(Closeable file) throws IOException {
        if (timeoutMessage == null) {
            executeAction(file::close);
            return;
        }
        try {
            Future<?> _ = THREADS.submit(() -> {
                file.close();
                return true;
            });
        } catch (RejectedExecutionException _) {
            // The JDK closes the descriptor of an unreachable channel.
        }
    }

    /** Returns a stream that passes each call of {@code input} to this executor. */
    InputStream wrapStream(InputStream input) {
        return new InputStream() {
            @Override
            public int read() throws IOException {
                return executeCall(input::read);
            }

            @Override
            public int read(byte[] buffer, int offset, int length) throws IOException {
                // A socket returns a few KB per read.
                int count = executeCall(() -> input.readNBytes(buffer, offset, length));
                return count == 0 && length > 0 ? -1 : count;
            }

            @Override
            public void close() throws IOException {
                closeFile(input);
            }
        };
    }

    private DirectoryTimeoutException recordTimeout(String cause) {
        timeoutMessage = "the backup directory " + directory + " does not respond: " + cause;
        LOGGER.warn("Check the mount or server of --backup-dir; {}", timeoutMessage);
        return new DirectoryTimeoutException(timeoutMessage);
    }
}
