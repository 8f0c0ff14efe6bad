package io.orthant.testkit.cluster;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A loopback TCP proxy in front of each node, which can cut or delay each direction between two nodes. A cut holds the
 * bytes back and leaves the connection open, as lost packets do.
 */
public final class ProxyNetwork implements Closeable {
    /** A connection's first frame names its sender first, after the frame header, the magic number and the version. */
    private static final int SENDER_OFFSET = 17;

    private static final int SENDER_FIELD_BYTES = 8;
    private static final Pattern NODE_ID = Pattern.compile("n\\d+");
    private static final int BUFFER_BYTES = 256 << 10;
    private static final Duration CUT_POLL_INTERVAL = Duration.ofMillis(10);
    private static final Logger LOG = LoggerFactory.getLogger(ProxyNetwork.class);

    private record Link(String fromNodeId, String toNodeId) {}

    private final Set<Link> cutLinks = ConcurrentHashMap.newKeySet();
    private final Map<String, Duration> delaysByNodeId = new ConcurrentHashMap<>();
    private final Set<Closeable> sockets = ConcurrentHashMap.newKeySet();

    /** Starts a proxy for the node that listens on the loopback port {@code nodePort}, and returns the proxy's port. */
    int addNode(String nodeId, int nodePort) {
        ServerSocket server;
        try {
            server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        sockets.add(server);
        Thread.startVirtualThread(() -> {
            try {
                while (true) {
                    Socket source = server.accept();
                    Thread.startVirtualThread(() -> serveConnection(source, nodeId, nodePort));
                }
            } catch (IOException exception) {
                LOG.debug("The proxy of {} stopped", nodeId, exception);
            }
        });
        return server.getLocalPort();
    }

    /** Stops what {@code fromNodeId} sends to {@code toNodeId}; the other direction is not affected. */
    public void cutLink(String fromNodeId, String toNodeId) {
        cutLinks.add(new Link(fromNodeId, toNodeId));
    }

    /** Cuts both directions between the node and each of {@code peerIds}. Clients still reach it. */
    public void isolateNode(String nodeId, Collection<String> peerIds) {
        for (String peerId : peerIds) {
            cutLink(nodeId, peerId);
            cutLink(peerId, nodeId);
        }
    }

    /** Delays what the node sends and receives by one to two times {@code delay}. */
    public void delayNode(String nodeId, Duration delay) {
        delaysByNodeId.put(nodeId, delay);
    }

    public void healAll() {
        cutLinks.clear();
        delaysByNodeId.clear();
    }

    @Override
    public void close() throws IOException {
        healAll();
        for (Closeable socket : sockets) {
            socket.close();
        }
    }

    private void serveConnection(Socket source, String nodeId, int nodePort) {
        sockets.add(source);
        try (source;
                Socket target = new Socket(InetAddress.getLoopbackAddress(), nodePort)) {
            source.setTcpNoDelay(true);
            target.setTcpNoDelay(true);
            byte[] prefix = source.getInputStream().readNBytes(SENDER_OFFSET + SENDER_FIELD_BYTES);
            if (prefix.length <= SENDER_OFFSET) {
                return;
            }
            Matcher sender = NODE_ID.matcher(new String(prefix, StandardCharsets.ISO_8859_1));
            if (!sender.find(SENDER_OFFSET)) {
                throw new IllegalStateException(
                        "the first frame to " + nodeId + " names no sender: " + Arrays.toString(prefix));
            }
            String senderId = sender.group();
            target.getOutputStream().write(prefix);
            Thread.startVirtualThread(() -> forwardBytes(target, source, new Link(nodeId, senderId)));
            forwardBytes(source, target, new Link(senderId, nodeId));
        } catch (IOException exception) {
            LOG.debug("Cannot connect to {}", nodeId, exception);
        } finally {
            sockets.remove(source);
        }
    }

    private void forwardBytes(Socket source, Socket target, Link link) {
        byte[] buffer = new byte[BUFFER_BYTES];
        try (source;
                target) {
            InputStream input = source.getInputStream();
            OutputStream output = target.getOutputStream();
            while (true) {
                int length = input.read(buffer);
                Duration delay = delaysByNodeId.getOrDefault(link.fromNodeId, delaysByNodeId.get(link.toNodeId));
                if (delay != null) {
                    Waits.sleep(delay);
                }
                while (cutLinks.contains(link)) {
                    Waits.sleep(CUT_POLL_INTERVAL);
                }
                if (length < 0) {
                    return;
                }
                output.write(buffer, 0, length);
            }
        } catch (IOException exception) {
            LOG.debug("The connection of {} closed", link, exception);
        }
    }
}
