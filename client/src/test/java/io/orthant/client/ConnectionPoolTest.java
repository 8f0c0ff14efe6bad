package io.orthant.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ConnectionPoolTest extends StubNodeFixture {
    private static final Duration TIMEOUT = Duration.ofSeconds(20);

    @Test
    void connectsToOtherNodesDuringASlowLookup() throws Exception {
        CompletableFuture<Void> lookupEnd = new CompletableFuture<>();
        HostResolver resolver = new HostResolver(host -> {
            if (host.equals("slow.invalid")) {
                lookupEnd.join();
                throw new UnknownHostException(host);
            }
            return new InetAddress[] {InetAddress.getLoopbackAddress()};
        });
        URI healthyUrl = URI.create(startNode(StubNode.PAUSED).getUrl().replace("127.0.0.1", "healthy.invalid"));
        try (ConnectionPool pool = new ConnectionPool(null, SharedEventLoops.INTERACTIVE, Duration.ZERO, resolver)) {
            List<CompletableFuture<Connection>> waiting = IntStream.range(0, 8)
                    .mapToObj(index -> pool.acquire(URI.create("http://slow.invalid"), TIMEOUT))
                    .toList();

            assertThat(pool.acquire(healthyUrl, TIMEOUT).get().getChannel().isActive())
                    .isTrue();

            lookupEnd.complete(null);
            assertThat(waiting)
                    .allMatch(connection ->
                            HttpTransport.isConnectFailure(catchFailure(() -> Dispatcher.await(connection))));
        }
    }

    @Test
    void transfersFailWithinTheirTimeoutIfTheEventLoopsRunNoTask() throws Exception {
        URI url = URI.create(startNode(StubNode.PAUSED).getUrl());
        Duration timeout = Duration.ofMillis(100);
        CompletableFuture<Void> testEnd = new CompletableFuture<>();
        SharedEventLoops.BULK.acquire().forEach(loop -> loop.execute(testEnd::join));
        try (HttpTransport transport =
                new HttpTransport(new ClientOptions(List.of(url), null, null, TIMEOUT, TIMEOUT, false, false, false))) {
            Request export = new Request("/v1/export", Request.JSON, null, timeout, RequestKind.SCAN);

            assertThatThrownBy(() -> transport.upload(url, "/v1/import", InputStream.nullInputStream(), timeout))
                    .isInstanceOfSatisfying(
                            OrthantException.class,
                            failure -> assertThat(failure).matches(HttpTransport::isConnectFailure));
            assertThatThrownBy(() -> transport.download(url, export)).hasMessageContaining("within the timeout");
        } finally {
            testEnd.complete(null);
            SharedEventLoops.BULK.release();
        }
    }

    @Test
    void updateGetsAReleasedConnectionBeforeALaterCount() throws Exception {
        Semaphore lookups = new Semaphore(1);
        HostResolver resolver = new HostResolver(host -> {
            lookups.acquireUninterruptibly();
            return new InetAddress[] {InetAddress.getLoopbackAddress()};
        });
        URI url = URI.create(startNode(StubNode.respond(200, "{}")).getUrl().replace("127.0.0.1", "node.invalid"));
        try (ConnectionPool pool = new ConnectionPool(null, SharedEventLoops.INTERACTIVE, Duration.ZERO, resolver)) {
            Connection connection = pool.acquire(url, TIMEOUT).get();
            CompletableFuture<Connection> update = pool.acquire(url, Duration.ofSeconds(30));
            CompletableFuture<Connection> count = pool.acquire(url, TIMEOUT);

            connection.start(new Connection.Exchange(
                    new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/v1/count"),
                    new ClusterPin(List.of(url)),
                    TIMEOUT,
                    null,
                    null,
                    new CompletableFuture<>()));

            CompletableFuture.anyOf(update, count).get();
            assertThat(update).isCompletedWithValue(connection);
        } finally {
            lookups.release(2);
        }
    }

    /** The connection must close before its caller adds the listener, which needs more callers than cores. */
    @Test
    void failsEachTlsConnectionThatItsPeerClosesAtOnce() throws Exception {
        int callerCount = 64;
        ExecutorService threads = Executors.newCachedThreadPool();
        try (ServerSocket forwarder = new ServerSocket(0, callerCount, InetAddress.getLoopbackAddress());
                ConnectionPool pool = new ConnectionPool(
                        null,
                        SharedEventLoops.INTERACTIVE,
                        Duration.ZERO,
                        new HostResolver(InetAddress::getAllByName))) {
            Future<?> unused = threads.submit(() -> {
                while (true) {
                    forwarder.accept().close();
                }
            });
            List<Callable<Void>> callers = IntStream.range(0, callerCount)
                    .mapToObj(index -> URI.create("https://127.0.0.1:" + forwarder.getLocalPort() + "/" + index))
                    .<Callable<Void>>map(url -> () -> {
                        for (int attempt = 0; attempt < 50; attempt++) {
                            assertThat(pool.acquire(url, TIMEOUT))
                                    .failsWithin(TIMEOUT)
                                    .withThrowableOfType(ExecutionException.class);
                        }
                        return null;
                    })
                    .toList();

            for (Future<Void> caller : threads.invokeAll(callers)) {
                caller.get();
            }
        } finally {
            threads.shutdownNow();
        }
    }
}
