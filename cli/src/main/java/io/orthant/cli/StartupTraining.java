package io.orthant.cli;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.List;

/**
 * Runs common commands against a stub on loopback, so that {@code bin/orthant} can record their classes in the JVM's
 * ahead-of-time cache. See journal/command-start-up.md.
 */
public final class StartupTraining {
    /** Has the fields of every response that the commands below read. */
    private static final byte[] RESPONSE = """
            {"count": 1, "update_count": 1, "tags": [{"tag": "a", "count": 1}], "user_ids": [1], "parts": [],
             "nodes": [], "ranges": []}""".getBytes(StandardCharsets.UTF_8);

    private StartupTraining() {}

    public static void main(String[] arguments) throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            try (exchange) {
                exchange.getRequestBody().readAllBytes();
                exchange.sendResponseHeaders(200, RESPONSE.length);
                exchange.getResponseBody().write(RESPONSE);
            }
        });
        server.start();
        String url = " --url http://127.0.0.1:" + server.getAddress().getPort();
        for (String command : List.of(
                "count a",
                "breakdown a",
                "tags --format table",
                "users a",
                "export a",
                "ranges",
                "save a b",
                "import /dev/null")) {
            Main.execute((command + url).split(" ", -1));
        }
        System.exit(Main.execute("--help"));
    }
}
