package io.orthant.testkit.faults;

import io.orthant.testkit.cluster.Waits;
import io.orthant.testkit.history.History;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Threads that each repeat one step of a client. An exception in a step is a violation. */
final class ClientThreads implements AutoCloseable {
    private final History history;
    private final List<Thread> threads = new ArrayList<>();
    private volatile boolean isStopping;
    private volatile boolean isAborted;

    ClientThreads(History history) {
        this.history = history;
    }

    void startThreads(int threadCount, Duration stepDelay, Runnable step) {
        for (int index = 0; index < threadCount; index++) {
            threads.add(Thread.ofPlatform().daemon().start(() -> {
                while (!isStopping) {
                    try {
                        step.run();
                    } catch (RuntimeException exception) {
                        history.addViolation("a client failed: " + exception);
                    }
                    Waits.sleep(stepDelay);
                }
            }));
        }
    }

    /** Returns whether a step must give up its retries. */
    boolean isAborted() {
        return isAborted;
    }

    /** Waits for the current steps, and aborts them after {@code timeout}. */
    void stopThreads(Duration timeout) throws InterruptedException {
        isStopping = true;
        long deadline = System.nanoTime() + timeout.toNanos();
        for (Thread thread : threads) {
            if (!thread.join(Duration.ofNanos(deadline - System.nanoTime()))) {
                isAborted = true;
                thread.join();
            }
        }
    }

    @Override
    public void close() {
        isStopping = true;
        isAborted = true;
    }
}
