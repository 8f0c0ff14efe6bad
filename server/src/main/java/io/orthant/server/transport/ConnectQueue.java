package io.orthant.server.transport;

import io.orthant.server.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Opens a few connections per turn of the event loop. The TLS handshakes of 1,000 would take a cold node's loop for so long that its
 * open connections time out, and need handshakes too. See journal/thousand-nodes.md. Only the event loop may call it.
 */
final class ConnectQueue {
    static final int MAX_CONNECTS_PER_TURN = 8;

    /** The loop serves its sockets before it runs a timer. */
    static final long TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private final EventLoop loop;
    private final ArrayDeque<Runnable> connectTasks = new ArrayDeque<>();
    private int turnConnectCount;

    ConnectQueue(EventLoop loop) {
        this.loop = loop;
    }

    /** Runs {@code connectTask} at once unless the turn is full. */
    void submitTask(Runnable connectTask) {
        connectTasks.add(connectTask);
        runTasks();
    }

    private void runTasks() {
        boolean isNewTurn = turnConnectCount == 0;
        for (; turnConnectCount < MAX_CONNECTS_PER_TURN && !connectTasks.isEmpty(); turnConnectCount++) {
            connectTasks.remove().run();
        }
        if (isNewTurn && turnConnectCount > 0) {
            loop.schedule(TURN_NANOS, () -> {
                turnConnectCount = 0;
                runTasks();
            });
        }
    }
}
