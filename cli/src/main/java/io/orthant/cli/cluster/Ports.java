package io.orthant.cli.cluster;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;

/** Checks loopback ports by binding them. */
public final class Ports {
    /** Below Linux's ephemeral ports, so that no outgoing connection takes a port while its node restarts. */
    private static final int FIRST_PORT = 20_000;

    private static final int LAST_PORT = 32_000;

    /** Room for nodes that are added later. */
    private static final int SPARE_PORTS = 20;

    private static final int MAX_SEARCH_ATTEMPTS = 100;

    private Ports() {}

    /** Returns the first of {@code portCount} consecutive ports that are free now. */
    public static int findFreeBlock(int portCount) {
        for (int attempt = 0; attempt < MAX_SEARCH_ATTEMPTS; attempt++) {
            int firstPort = ThreadLocalRandom.current().nextInt(FIRST_PORT, LAST_PORT - portCount);
            if (areFree(firstPort, portCount + SPARE_PORTS)) {
                return firstPort;
            }
        }
        throw new IllegalStateException("found no " + portCount + " consecutive free ports");
    }

    public static boolean areFree(int firstPort, int portCount) {
        for (int port = firstPort; port < firstPort + portCount; port++) {
            try (ServerSocket socket = new ServerSocket()) {
                socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
            } catch (IOException e) {
                return false;
            }
        }
        return true;
    }
}
