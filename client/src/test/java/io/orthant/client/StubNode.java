package io.orthant.client;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.orthant.client.api.Json;
import io.orthant.client.api.NodeInfo;
import io.orthant.client.api.NodesResponse;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** An HTTP server on loopback with scripted responses. */
final class StubNode implements AutoCloseable {
    interface Handler {
        void handle(HttpExchange exchange, String body) throws IOException, InterruptedException;
    }

    /** Never answers, like a paused process. */
    static final Handler PAUSED = (exchange, body) -> Thread.sleep(Long.MAX_VALUE);

    /** The request bodies, except those of discovery and probes. */
    final List<String> bodies = new CopyOnWriteArrayList<>();

    /** Their query strings. */
    final List<String> queries = new CopyOnWriteArrayList<>();

    volatile Handler handler;
    volatile List<String> memberUrls = List.of();

    private final HttpServer server;
    private final ExecutorService threads = Executors.newCachedThreadPool();

    static {
        System.setProperty("sun.net.httpserver.nodelay", "true");
    }

    StubNode(Handler handler) throws IOException {
        this.handler = handler;
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 512);
        server.setExecutor(threads);
        server.createContext("/", this::dispatch);
        server.start();
    }

    static Handler respond(int status, String json) {
        return (exchange, body) -> send(exchange, status, json.getBytes(StandardCharsets.UTF_8));
    }

    static void send(HttpExchange exchange, int status, byte[] bytes) throws IOException {
        exchange.sendResponseHeaders(status, bytes.length);
        exchange.getResponseBody().write(bytes);
        exchange.close();
    }

    String getUrl() {
        return "http://127.0.0.1:" + server.getAddress().getPort();
    }

    @Override
    public void close() {
        server.stop(0);
        threads.shutdownNow();
    }

    private void dispatch(HttpExchange exchange) throws IOException {
        String body = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
        String path = exchange.getRequestURI().getPath();
        try {
            if (path.equals("/v1/nodes")) {
                List<NodeInfo> nodes = memberUrls.stream()
                        .map(url -> new NodeInfo(url, url, "up", null, null))
                        .toList();
                send(exchange, 200, Json.MAPPER.writeValueAsBytes(new NodesResponse(nodes)));
                return;
            }
            if (!path.equals("/readyz") && !path.equals("/healthz")) {
                queries.add(String.valueOf(exchange.getRequestURI().getQuery()));
                bodies.add(body);
            }
            handler.handle(exchange, body);
        } catch (InterruptedException e) {
            exchange.close();
        }
    }
}
