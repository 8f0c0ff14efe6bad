package io.orthant.testkit.cli;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** Forwards connections to a port on loopback, and resets the one that is transferring at each multiple of a number of bytes. */
final class InterruptingProxy implements AutoCloseable {
    private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    private final AtomicLong byteCount = new AtomicLong();
    private final AtomicInteger resetCount = new AtomicInteger();
    private final long periodBytes;
    private volatile boolean isDown;

    InterruptingProxy(int targetPort, long periodBytes) throws IOException {
        this.periodBytes = periodBytes;
        Thread.startVirtualThread(() -> {
            try {
                while (true) {
                    Socket client = listener.accept();
                    Socket server = new Socket(InetAddress.getLoopbackAddress(), targetPort);
                    Thread.startVirtualThread(() -> forwardBytes(client, server));
                    Thread.startVirtualThread(() -> forwardBytes(server, client));
                }
            } catch (IOException _) {
                // The listener is closed.
            }
        });
    }

    int getPort() {
        return listener.getLocalPort();
    }

    int getResetCount() {
        return resetCount.get();
    }

    /** While it is down, it resets every connection that transfers a byte. */
    void setDown(boolean isNowDown) {
        isDown = isNowDown;
    }

    @Override
    public void close() throws IOException {
        listener.close();
    }

    private void forwardBytes(Socket source, Socket target) {
        byte[] buffer = new byte[1 << 16];
        try (source;
                target) {
            target.setTcpNoDelay(true);
            for (int count; (count = source.getInputStream().read(buffer)) >= 0; ) {
                if (isDown || byteCount.addAndGet(count) % periodBytes < count) {
                    resetCount.incrementAndGet();
                    source.setSoLinger(true, 0);
                    target.setSoLinger(true, 0);
                    return;
                }
                target.getOutputStream().write(buffer, 0, count);
            }
        } catch (IOException _) {
            // The other direction has closed both sockets.
        }
    }
}
