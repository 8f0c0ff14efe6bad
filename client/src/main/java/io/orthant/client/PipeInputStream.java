package io.orthant.client;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;

/**
 * Reads the output of another process, and throws at its end if this JVM is shutting down. Ctrl-C signals a whole pipeline, and the
 * reader can see the writer's exit, as a normal end of input, before it handles its own signal. A writer that fails alone is not detected.
 */
public final class PipeInputStream extends FilterInputStream {
    /** Counted instead of timed, so that a pause of the whole process does not use up the wait for the signal. */
    private static final int SHUTDOWN_CHECK_COUNT = 25;

    private static final long SHUTDOWN_CHECK_PERIOD_MILLIS = 10;

    private boolean isEndConfirmed;

    public PipeInputStream(InputStream pipe) {
        super(pipe);
    }

    @Override
    public int read() throws IOException {
        return checkReadResult(in.read());
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
        return checkReadResult(in.read(buffer, offset, length));
    }

    private int checkReadResult(int result) throws IOException {
        if (result < 0 && !isEndConfirmed) {
            requireNoShutdown();
            isEndConfirmed = true;
        }
        return result;
    }

    private static void requireNoShutdown() throws InterruptedIOException {
        Thread unregisteredHook = new Thread(() -> {});
        try {
            for (int checkCount = 0; checkCount < SHUTDOWN_CHECK_COUNT; checkCount++) {
                Thread.sleep(SHUTDOWN_CHECK_PERIOD_MILLIS);
                // This has no effect, except that it throws once the shutdown has begun.
                Runtime.getRuntime().removeShutdownHook(unregisteredHook);
            }
        } catch (IllegalStateException e) {
            throw new InterruptedIOException("the pipe ended while this process was exiting, so it may be truncated");
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted at the end of the pipe");
        }
    }
}
