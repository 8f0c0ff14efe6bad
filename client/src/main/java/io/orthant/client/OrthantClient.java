package io.orthant.client;

import static io.orthant.client.Dispatcher.await;

import io.orthant.client.api.ClusterResponse;
import io.orthant.client.api.IdType;
import io.orthant.client.api.Identity;
import io.orthant.client.api.NodeInfo;
import io.orthant.client.api.NodesResponse;
import io.orthant.client.api.RangeInfo;
import io.orthant.client.api.RangesResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A connection to an Orthant cluster. Thread-safe; share one instance per process. It inherits the queries from {@link QueryClient}
 * and the writes from {@link WriteClient}, and adds the methods that concern the cluster and the connection.
 *
 * <pre>{@code
 * try (OrthantClient client = OrthantClient.connect("http://127.0.0.1:7700")) {
 *     client.update(List.of(Update.add("sports", 1, 2, 3), Update.add("churned", 2)));
 *     long count = client.count("sports AND NOT churned");
 * }
 * }</pre>
 *
 * <p>Every failure is an {@link OrthantException}. The futures of the {@code Async} methods complete on the client's
 * threads, so their callbacks must not block. Cancelling such a future, or interrupting a waiting thread, stops the call; the
 * outcome of a write is then unknown.
 */
public final class OrthantClient extends WriteClient implements AutoCloseable {
    OrthantClient(ClientOptions options) {
        super(options);
    }

    public static ClientBuilder builder() {
        return new ClientBuilder();
    }

    /** Creates a client with the default settings. */
    public static OrthantClient connect(String... urls) {
        return builder().urls(urls).build();
    }

    public Identity getIdentity() {
        return get("/v1/identity", Identity.class);
    }

    public String getClusterId() {
        return get("/v1/cluster", ClusterResponse.class).clusterId();
    }

    public IdType getIdType() {
        return get("/v1/cluster", ClusterResponse.class).idType();
    }

    public List<RangeInfo> getRanges() {
        return get("/v1/ranges", RangesResponse.class).ranges();
    }

    public List<NodeInfo> getNodes() {
        return get("/v1/nodes", NodesResponse.class).nodes();
    }

    /** Returns the Prometheus metrics of the node at {@code nodeUrl}. */
    public CompletableFuture<String> getMetricsAsync(String nodeUrl) {
        Request request = new Request("/metrics", Request.JSON, null, options.queryTimeout, RequestKind.SCAN);
        return Futures.mapResult(
                dispatcher.getTransport().send(ClientBuilder.parseUrl(nodeUrl), request, request.timeout()),
                body -> new String(body, StandardCharsets.UTF_8));
    }

    public AdminClient getAdmin() {
        return new AdminClient(this);
    }

    /** Posts {@code body} as JSON to any endpoint of the API. It is sent again only if no node has received it. */
    public <T> T post(String target, Object body, Class<T> responseType) {
        return await(postAsync(target, body, responseType, options.writeTimeout));
    }

    public <T> CompletableFuture<T> postAsync(String target, Object body, Class<T> responseType, Duration timeout) {
        return Futures.mapResult(
                sendCommand(target, Bodies.encodeValue(body), timeout),
                response -> Bodies.parse(response, responseType));
    }

    /** Returns how many extra attempts this client has sent for late requests. */
    public long getHedgeCount() {
        return dispatcher.getHedgeCount();
    }

    /** Returns how many attempts this client has sent after a failed one. */
    public long getRetryCount() {
        return dispatcher.getRetryCount();
    }

    /** Closes the connections. Requests in flight fail, so close producers first. */
    @Override
    public void close() {
        dispatcher.close();
    }

    CompletableFuture<byte[]> sendCommand(String target, byte[] body, Duration timeout) {
        return dispatcher.send(new Request(target, Request.JSON, body, timeout, RequestKind.COMMAND));
    }
}
