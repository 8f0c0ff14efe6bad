package io.orthant.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.server.coordinator.read.export.ExportStream;
import io.orthant.server.http.exchange.AccessControl;
import io.orthant.server.http.exchange.ConnectionHandler;
import io.orthant.server.http.exchange.Endpoint;
import io.orthant.server.http.exchange.Endpoint.Execution;
import io.orthant.server.http.exchange.Endpoint.Input;
import io.orthant.server.http.exchange.EndpointRouter;
import io.orthant.server.http.exchange.HeaderMemory;
import io.orthant.server.http.exchange.RequestBodyBudget;
import io.orthant.server.http.exchange.RequestRecorder;
import io.orthant.server.http.exchange.Response;
import io.orthant.server.http.parameter.Fields;
import io.orthant.server.runtime.MemoryPool;
import io.orthant.server.runtime.MemoryPools;
import io.orthant.server.security.AuditLog;
import io.orthant.server.security.Role;
import io.orthant.server.security.TokenRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketAddress;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Connection handling, on real sockets with handlers that the test controls. */
@Timeout(60)
class HttpServerTest {
    private static final int BUDGET_BYTES = 2 << 20;
    private static final int BLOCK_BYTES = 1 << 20;
    private static final String CLOSE = "Connection: close\r\n";

    private final RequestBodyBudget budget = new RequestBodyBudget(MemoryPool.ofFixedLimit(BUDGET_BYTES));
    private final CompletableFuture<Object> pendingResult = new CompletableFuture<>();
    private final CompletableFuture<InputStream> uploadBody = new CompletableFuture<>();
    private final FakeStream stream = new FakeStream();
    private volatile long clusterId = 0xabc;
    private AccessControl accessControl;
    private AuditLog auditLog;
    private EndpointRouter dispatcher;
    private HttpServer server;

    @TempDir
    Path directory;

    @BeforeEach
    void startServer() throws IOException {
        List<Endpoint> endpoints = List.of(
                createEndpoint(
                        "/echo",
                        Input.JSON,
                        request -> CompletableFuture.completedFuture(
                                request.getParameters().summarize())),
                Endpoint.ofApi(
                        "/tags",
                        Role.COUNT,
                        Input.QUERY_STRING,
                        List.of(Fields.TAGS),
                        Execution.INLINE,
                        request -> CompletableFuture.completedFuture(
                                request.getParameters().require(Fields.TAGS).size())),
                createEndpoint("/pending", Input.JSON, request -> request.cancelOnDisconnect(pendingResult)),
                createEndpoint("/upload", Input.STREAM, request -> {
                    uploadBody.complete(request.getBodyStream());
                    return pendingResult;
                }),
                Endpoint.ofApi(
                        "/audited",
                        Role.WRITE,
                        Input.JSON,
                        List.of(Fields.EXPRESSION),
                        Execution.AUDITED,
                        _ -> pendingResult),
                Endpoint.ofApi(
                        "/download",
                        Role.EXPORT,
                        Input.JSON,
                        List.of(),
                        Execution.AUDITED,
                        _ -> CompletableFuture.completedFuture(new Response.Streamed("text/plain", Map.of(), stream))));
        InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        MeterRegistry metrics = new SimpleMeterRegistry();
        TokenRegistry tokens = new TokenRegistry(null, null, null, null, null);
        accessControl = new AccessControl(tokens, false, address);
        auditLog = new AuditLog(directory.resolve("audit.log"));
        RequestRecorder recorder = new RequestRecorder(auditLog, metrics, Duration.ofMinutes(1));
        dispatcher = new EndpointRouter(
                endpoints,
                accessControl,
                () -> clusterId,
                () -> clusterId == 0xdef ? List.of(0x12L, 0xabcL) : List.of(),
                recorder,
                budget,
                _ -> Runnable::run,
                error -> error);
        server = HttpServer.listen(address, null, dispatcher, new MemoryPools(1 << 30), Long.MAX_VALUE, metrics);
    }

    @AfterEach
    void checkThatMemoryIsReleased() {
        pendingResult.complete(null);
        waitUntil(() -> budget.getReservedBytes() == 0);
        server.close();
    }

    @Test
    void waitsFiveMinutesForTheFirstByteOfAnUpload() {
        EmbeddedChannel channel = createEmbeddedChannel();
        ConnectionHandler connection = new ConnectionHandler(channel, dispatcher, new HeaderMemory(budget, 0));
        channel.pipeline().addLast(connection);

        channel.writeInbound(new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.POST, "/v1/upload"));

        assertThat(uploadBody).succeedsWithin(Duration.ofSeconds(30));
        assertThat(connection).extracting("timeout").isEqualTo(Duration.ofMinutes(5));
        channel.finishAndReleaseAll();
    }

    @ParameterizedTest
    @CsvSource({
        "http://localhost:7700/v1/echo, other.example, 200",
        "HTTP://[::1]/v1/echo, localhost, 200",
        "http://other.example/v1/echo, localhost, 403",
        "http://localhost/v1/echo?tag=a, localhost, 400",
        "http://localhost, localhost, 404",
        "http://localhost:1@other.example/v1/echo, localhost, 404"
    })
    void readsTargetInAbsoluteFormAndIgnoresTheHostHeader(String target, String host, int status) throws IOException {
        assertThat(exchange("POST " + target + " HTTP/1.1\r\nHost: " + host + "\r\n" + CLOSE + "\r\n"))
                .startsWith("HTTP/1.1 " + status);
    }

    @Test
    void answersPipelinedRequestsInOrder() throws IOException {
        String requests = formatPost("/pending", "", "")
                + formatPost("/missing", "", "{}")
                + formatPost("/echo", "", "{\"tag\":\"second\"}").repeat(1000)
                + formatPost("/echo", CLOSE, "{\"tag\":\"last\"}");
        try (Socket socket = sendText(requests)) {
            waitUntil(() -> pendingResult.getNumberOfDependents() > 0);
            pendingResult.complete(Map.of("tag", "first"));
            String responses = readAll(socket);
            assertThat(responses).containsSubsequence("first", "404 Not Found", "second", "last");
            assertThat(responses.split("200 OK", -1)).hasSize(1003);
        }
    }

    @Test
    void drainingAnswersRequestsInProgressAndRefusesNewConnections() throws Exception {
        InetSocketAddress address = server.getAddress();
        try (Socket socket = sendText(formatPost("/pending", "", "{}"))) {
            waitUntil(() -> pendingResult.getNumberOfDependents() > 0);
            assertThat(server.drainRequests(Duration.ZERO)).isFalse();
            assertThatThrownBy(() -> new Socket(address.getAddress(), address.getPort()).close())
                    .isInstanceOf(ConnectException.class);
            pendingResult.complete(Map.of("tag", "finished"));
            assertThat(readAll(socket)).containsSubsequence("200 OK", "connection: close", "finished");
            assertThat(server.drainRequests(Duration.ofSeconds(30))).isTrue();
        }
    }

    @Test
    void cancelsQueryWhenClientDisconnects() throws IOException {
        try (Socket _ = sendText(formatPost("/pending", "", "{}"))) {
            waitUntil(() -> pendingResult.getNumberOfDependents() > 0);
            assertThat(pendingResult).isNotDone();
        }
        waitUntil(pendingResult::isCancelled);
    }

    @Test
    void refusesLargeBodyButNotSmallOneWhenBudgetIsUsed() throws IOException {
        String largeBody = " ".repeat(BUDGET_BYTES + 1);
        try (Socket _ = sendText(formatPost("/pending", "", largeBody))) {
            waitUntil(() -> pendingResult.getNumberOfDependents() > 0);
            assertThat(exchange(formatPost("/echo", "", largeBody) + formatPost("/echo", CLOSE, "{}")))
                    .containsSubsequence("HTTP/1.1 429", "retry-after: 1", "overloaded", "HTTP/1.1 200");
        }
        waitUntil(() -> budget.getReservedBytes() == 0);
        assertThat(exchange(formatPost("/echo", CLOSE, largeBody))).startsWith("HTTP/1.1 200");
    }

    @Test
    void chargesHeaderFieldsBeyondAnOrdinaryRequest() {
        RequestBodyBudget headerBudget = new RequestBodyBudget(MemoryPool.ofFixedLimit(1 << 20));
        String stalledHead = "POST /v1/echo HTTP/1.1\r\n" + "a:b\r\n".repeat(3200);
        List<EmbeddedChannel> channels = Stream.generate(() -> openChannel(headerBudget, stalledHead))
                .limit(10)
                .toList();

        assertThat(headerBudget.getReservedBytes()).isBetween(400L << 10, 1L << 20);
        assertThat(readOutbound(channels.getLast())).startsWith("HTTP/1.1 429");
        EmbeddedChannel ordinary =
                openChannel(headerBudget, "GET /missing HTTP/1.1\r\n" + "a:b\r\n".repeat(40) + "\r\n");
        assertThat(readOutbound(ordinary)).startsWith("HTTP/1.1 404");

        channels.forEach(EmbeddedChannel::finishAndReleaseAll);
        ordinary.writeInbound(
                Unpooled.copiedBuffer("GET /missing HTTP/1.1\r\n" + "a:b\r\n".repeat(3200) + "\r\n", UTF_8));
        assertThat(headerBudget.getReservedBytes()).isZero();
        ordinary.finishAndReleaseAll();
    }

    @Test
    void refusesALargeResponseWhileAnotherIsUnread() throws IOException {
        pendingResult.complete(Map.of("tag", "x".repeat(16 << 20)));
        try (Socket unread = sendText(formatPost("/pending", CLOSE, "{}"))) {
            assertThat(unread.getInputStream().read()).isPositive();

            assertThat(exchange(formatPost("/pending", CLOSE, "{}")).substring(0, 12))
                    .isEqualTo("HTTP/1.1 429");
            assertThat(exchange(formatPost("/echo", CLOSE, "{}"))).contains("200 OK");
        }
    }

    @Test
    void chargesTheParsedFormOfAWideExpression() throws IOException {
        String wideBody = "{\"expression\":\"ANY(" + "a,".repeat(10_000) + "a)\"}";
        try (Socket _ = sendText(formatPost("/pending", CLOSE, wideBody))) {
            waitUntil(() -> pendingResult.getNumberOfDependents() > 0);

            assertThat(exchange(formatPost("/echo", CLOSE, wideBody))).startsWith("HTTP/1.1 429");
            assertThat(exchange(formatPost("/echo", CLOSE, "{\"expression\":\"" + "a OR ".repeat(100) + "a\"}")))
                    .contains("200 OK");
        }
    }

    @Test
    void forbiddenRequestsCannotFillTheAuditLog() throws IOException {
        pendingResult.completeExceptionally(new OrthantException(ErrorCode.FORBIDDEN, "no"));
        String padded = formatPost("/pending", CLOSE, "{\"expression\":\"" + "x".repeat(100_000) + "\"}");

        assertThat(exchange(padded)).startsWith("HTTP/1.1 403");
        assertThat(Files.size(directory.resolve("audit.log"))).isBetween(1000L, 2000L);

        // The test's timeout keeps the limit from growing by more than 60.
        for (int index = 0; index < 11; index++) {
            exchange(formatPost("/pending", "", "{}").repeat(100) + formatPost("/echo", CLOSE, "{}"));
        }
        assertThat(Files.readAllLines(directory.resolve("audit.log"))).hasSizeBetween(1000, 1060);
    }

    @Test
    void requestsThatAreForbiddenAfterTheirStartEventCannotFillTheAuditLog() throws IOException {
        pendingResult.completeExceptionally(new OrthantException(ErrorCode.FORBIDDEN, "no"));
        String padded = formatPost("/audited", CLOSE, "{\"expression\":\"" + "x".repeat(600_000) + "\"}");

        assertThat(exchange(padded)).startsWith("HTTP/1.1 403");
        for (int index = 0; index < 10; index++) {
            assertThat(exchange(padded)).startsWith("HTTP/1.1 429");
        }

        assertThat(Files.size(directory.resolve("audit.log"))).isBetween(600_000L, 603_000L);
        assertThat(exchange(formatPost("/audited", CLOSE, "{}"))).startsWith("HTTP/1.1 403");
    }

    @Test
    void queryStringKeepsAllItsParameters() throws IOException {
        assertThat(exchange("GET /v1/tags?" + "tags=a&".repeat(1200) + "tags=z HTTP/1.1\r\n" + CLOSE + "\r\n"))
                .startsWith("HTTP/1.1 200")
                .contains("\r\n\r\n1201");
    }

    @Test
    void closesConnectionsBeyondItsShareOfFileDescriptors() throws IOException {
        server.close();
        InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        server = HttpServer.listen(address, null, dispatcher, new MemoryPools(1 << 30), 1, new SimpleMeterRegistry());

        try (Socket first = sendText(formatPost("/echo", "", "{}"))) {
            assertThat(first.getInputStream().readNBytes(12)).asString().isEqualTo("HTTP/1.1 200");
            try (Socket second = sendText("")) {
                assertThat(second.getInputStream().read()).isEqualTo(-1);
            }
        }
    }

    @Test
    void stalledBodiesReserveNoMemory() throws IOException {
        String headers = " HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: " + BUDGET_BYTES + "\r\n\r\n  ";
        try (Socket json = sendText("POST /v1/echo" + headers);
                Socket upload = sendText("POST /v1/upload" + headers)) {
            for (Socket socket : List.of(json, upload)) {
                assertThat(socket.getInputStream().readNBytes(12)).asString().isEqualTo("HTTP/1.1 100");
            }
            assertThat(budget.getReservedBytes()).isZero();
            assertThat(exchange(formatPost("/echo", CLOSE, " ".repeat(BUDGET_BYTES))))
                    .startsWith("HTTP/1.1 200");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void bodyThatStallsAtItsEndIsEvictedForAnotherRequest(int bytesPerStep) throws Exception {
        String request = formatPost("/pending", "", " ".repeat(BUDGET_BYTES));
        try (Socket stalled = sendText(request.substring(0, request.length() - 100))) {
            waitUntil(() -> budget.getReservedBytes() == BUDGET_BYTES);
            for (int step = 0; step < 6; step++) {
                Thread.sleep(500);
                stalled.getOutputStream().write(" ".repeat(bytesPerStep).getBytes(UTF_8));
            }
            assertThat(stalled.getInputStream().available()).isZero();

            assertThat(exchange(formatPost("/echo", CLOSE, " ".repeat(100_000))))
                    .startsWith("HTTP/1.1 200");

            waitUntil(() -> budget.getReservedBytes() == 0);
            String remainder = " ".repeat(100 - 6 * bytesPerStep) + formatPost("/echo", CLOSE, "{}");
            stalled.getOutputStream().write(remainder.getBytes(UTF_8));
            assertThat(readAll(stalled)).containsSubsequence("HTTP/1.1 429", "nothing was applied", "HTTP/1.1 200");
            assertThat(pendingResult.getNumberOfDependents()).isZero();
        }
    }

    @Test
    void slowBodyAndSmallStalledBodyAreNotEvicted() throws Exception {
        int stepBytes = 2_000;
        String largeRequest = formatPost("/echo", "", " ".repeat(BUDGET_BYTES / 2));
        String smallRequest = formatPost("/echo", "", " ".repeat(BUDGET_BYTES / 32));
        EmbeddedChannel slow = openChannel(budget, largeRequest.substring(0, largeRequest.length() - 11 * stepBytes));
        EmbeddedChannel small = openChannel(budget, smallRequest.substring(0, smallRequest.length() - stepBytes));
        for (int step = 0; step < 10; step++) {
            Thread.sleep(250);
            slow.writeInbound(Unpooled.copiedBuffer(" ".repeat(stepBytes), UTF_8));
        }

        EmbeddedChannel refused = openChannel(budget, formatPost("/echo", "", " ".repeat(BUDGET_BYTES)));

        try {
            assertThat(readOutbound(refused)).startsWith("HTTP/1.1 429");
            for (EmbeddedChannel channel : List.of(slow, small)) {
                channel.writeInbound(Unpooled.copiedBuffer(" ".repeat(stepBytes), UTF_8));
                channel.runPendingTasks();
                assertThat(readOutbound(channel)).startsWith("HTTP/1.1 200");
            }
        } finally {
            List.of(slow, small, refused).forEach(EmbeddedChannel::finishAndReleaseAll);
        }
    }

    @Test
    void smallStalledBodyIsEvictedOnlyForARequestThatIsOtherwiseAlone() throws Exception {
        String request = formatPost("/echo", "", " ".repeat(BUDGET_BYTES / 32));
        EmbeddedChannel stalled = openChannel(budget, request.substring(0, request.length() - 1));
        Thread.sleep(2_100);

        List<String> responses = new ArrayList<>();
        for (int bodyBytes : List.of(BUDGET_BYTES / 2, BUDGET_BYTES)) {
            EmbeddedChannel channel = openChannel(budget, formatPost("/echo", "", " ".repeat(bodyBytes)));
            channel.runPendingTasks();
            stalled.runPendingTasks();
            responses.add(readOutbound(channel));
            responses.add(readOutbound(stalled));
            channel.finishAndReleaseAll();
        }

        stalled.finishAndReleaseAll();
        assertThat(responses)
                .map(response -> response.lines().findFirst().orElse(""))
                .containsExactly("HTTP/1.1 200 OK", "", "HTTP/1.1 200 OK", "HTTP/1.1 429 Too Many Requests");
    }

    @Test
    void smallStalledBodiesAreEvictedIfTheyFillTheBudgetTogether() throws Exception {
        String request = formatPost("/echo", "", " ".repeat(BUDGET_BYTES / 32));
        List<EmbeddedChannel> stalled = IntStream.range(0, 24)
                .mapToObj(_ -> openChannel(budget, request.substring(0, request.length() - 1)))
                .toList();
        long stalledBytes = budget.getReservedBytes();
        Thread.sleep(2_100);

        EmbeddedChannel admitted = openChannel(budget, formatPost("/echo", "", " ".repeat(BUDGET_BYTES / 2)));

        admitted.runPendingTasks();
        String response = readOutbound(admitted);
        admitted.finishAndReleaseAll();
        stalled.forEach(EmbeddedChannel::finishAndReleaseAll);
        assertThat(stalledBytes).isGreaterThan(BUDGET_BYTES / 2);
        assertThat(response).startsWith("HTTP/1.1 200");
    }

    @Test
    void completeBodyAndArrivingBodyAreNotEvicted() throws Exception {
        int partBytes = BUDGET_BYTES / 8;
        String head = "POST /v1/echo HTTP/1.1\r\nContent-Length: " + 4 * partBytes + "\r\n\r\n";
        EmbeddedChannel complete = openChannel(budget, formatPost("/pending", "", " ".repeat(2 * partBytes)));
        EmbeddedChannel arriving = openChannel(budget, head + " ".repeat(2 * partBytes));
        Thread.sleep(2_100);
        arriving.writeInbound(Unpooled.copiedBuffer(" ".repeat(partBytes), UTF_8));

        EmbeddedChannel refused = openChannel(budget, formatPost("/echo", "", " ".repeat(4 * partBytes)));

        assertThat(readOutbound(refused)).startsWith("HTTP/1.1 429");
        arriving.writeInbound(Unpooled.copiedBuffer(" ".repeat(partBytes), UTF_8));
        pendingResult.complete(Map.of());
        for (EmbeddedChannel channel : List.of(complete, arriving)) {
            channel.runPendingTasks();
            assertThat(readOutbound(channel)).startsWith("HTTP/1.1 200");
        }
        List.of(complete, arriving, refused).forEach(EmbeddedChannel::finishAndReleaseAll);
    }

    @Test
    void refusesBodyPastLimitWithOrWithoutLength() throws IOException {
        assertThat(exchange("POST /v1/echo HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 99999999999\r\n\r\n"))
                .startsWith("HTTP/1.1 413")
                .contains("8 MiB");
        String chunk = "100000\r\n" + " ".repeat(1 << 20) + "\r\n";
        assertThat(exchange(formatChunkedHead("/echo") + chunk.repeat(9) + "0\r\n\r\n"))
                .startsWith("HTTP/1.1 413");
        assertThat(exchange(formatChunkedHead("/echo") + chunk.repeat(8) + "0\r\n\r\n"))
                .startsWith("HTTP/1.1 200");
    }

    @Test
    void reportsProtocolErrorsAsProblems() throws IOException {
        assertThat(exchange(formatPost("/echo", CLOSE + "Expect: 100-continue\r\n", "{}")))
                .containsSubsequence("HTTP/1.1 100", "HTTP/1.1 200");
        assertThat(exchange("GET /v1/echo HTTP/1.0\r\n\r\n")).contains("HTTP/1.1 405", "allow: POST");
        assertThat(exchange("GET /a b HTTP/1.1\r\n\r\n")).contains("HTTP/1.1 400", "application/problem+json");
        assertThat(exchange(formatChunkedHead("/echo") + "zz\r\n")).startsWith("HTTP/1.1 400");
        assertThat(exchange(formatPost("/echo?tag=a", CLOSE, ""))).contains("in the JSON body");
        for (String tag : List.of("%e9", "%zz", "\u00e9")) {
            assertThat(exchange(formatPost("/upload?tag=" + tag, CLOSE, ""))).contains("percent-encoded UTF-8");
        }
    }

    @Test
    void refusesOtherOriginsAndHostNames() throws IOException {
        for (String headers : List.of(
                "Host: 127.0.0.1:1\r\nOrigin: http://127.0.0.1:2\r\n",
                "Host: 127.0.0.1:1\r\nOrigin: null\r\n",
                "Host: 127.0.0.1:1\r\nSec-Fetch-Site: cross-site\r\n",
                "Host: page.invalid:1\r\nOrigin: http://page.invalid:1\r\n")) {
            assertThat(exchange(formatPost("/echo", CLOSE + headers, "")))
                    .as(headers)
                    .startsWith("HTTP/1.1 403");
        }
        for (String headers : List.of("Host: localhost:1\r\nOrigin: http://localhost:1\r\n", "Host: [::1]:1\r\n")) {
            assertThat(exchange(formatPost("/echo", CLOSE + headers, "")))
                    .as(headers)
                    .startsWith("HTTP/1.1 200");
        }
    }

    @Test
    void pausesUploadUntilItIsRead() throws Exception {
        int blockCount = 128;
        AtomicInteger sentBlockCount = new AtomicInteger();
        String head = "POST /v1/upload HTTP/1.1\r\nContent-Length: " + blockCount * BLOCK_BYTES + "\r\n\r\n";
        try (Socket socket = sendText(head);
                ExecutorService sender = Executors.newSingleThreadExecutor()) {
            sender.submit(() -> {
                for (; sentBlockCount.get() < blockCount; sentBlockCount.incrementAndGet()) {
                    socket.getOutputStream().write(new byte[BLOCK_BYTES]);
                }
                return null;
            });
            int stalledBlockCount = waitUntilConstant(sentBlockCount);
            assertThat(uploadBody.get().transferTo(OutputStream.nullOutputStream()))
                    .isEqualTo((long) blockCount * BLOCK_BYTES);
            assertThat(stalledBlockCount).isLessThan(blockCount / 2);
        }
    }

    /** On a socket, a stalled thread looks like back-pressure too. An embedded channel has no threads. */
    @Test
    void stopsReadingTheConnectionWhileAnUploadIsUnread() throws Exception {
        EmbeddedChannel channel =
                openChannel(budget, "POST /v1/upload HTTP/1.1\r\nContent-Length: " + 128 * BLOCK_BYTES + "\r\n\r\n");
        int blockCount = 0;
        for (; channel.config().isAutoRead() && blockCount < 64; blockCount++) {
            channel.writeInbound(Unpooled.wrappedBuffer(new byte[BLOCK_BYTES]));
        }
        assertThat(blockCount).isBetween(1, 63);

        uploadBody.get().skipNBytes((long) blockCount * BLOCK_BYTES);
        channel.runPendingTasks();

        assertThat(channel.config().isAutoRead()).isTrue();
        channel.finishAndReleaseAll();
    }

    @Test
    void readsTheNextBlockOfADownloadOnlyAfterTheLastOneIsWritten() {
        // Ends the stream if it is read without back-pressure.
        stream.failingBlockIndex = 64;
        EmbeddedChannel channel = openChannel(budget, formatPost("/pending", "", ""));
        channel.pipeline().addFirst(new ChannelOutboundHandlerAdapter() {
            @Override
            public void flush(ChannelHandlerContext context) {}
        });

        pendingResult.complete(new Response.Streamed("text/plain", Map.of(), stream));
        channel.runPendingTasks();
        assertThat(stream.readBlockCount).hasValue(1);

        channel.unsafe().flush();
        channel.runPendingTasks();
        assertThat(stream.readBlockCount).hasValue(2);

        channel.finishAndReleaseAll();
        assertThat(stream.isClosed).isTrue();
    }

    @Test
    void truncatedUploadNeverLooksComplete() throws Exception {
        try (Socket _ = sendText(formatChunkedHead("/upload") + "2\r\n1\n\r\n")) {
            assertThat(uploadBody.get().readNBytes(2)).asString().isEqualTo("1\n");
        }
        assertThatIOException().isThrownBy(uploadBody.get()::read);
    }

    @Test
    void pausesDownloadAndClosesItOnDisconnect() throws IOException {
        try (Socket _ = sendText(formatPost("/download", "", ""))) {
            assertThat(waitUntilConstant(stream.readBlockCount)).isLessThan(64);
        }
        waitUntil(stream.isClosed::get);
    }

    @Test
    void refusesRequestThatNamesAnotherCluster() throws IOException {
        String namedRequest = formatPost("/echo", CLOSE + "Orthant-Cluster: abc\r\n", "{}");
        assertThat(exchange(formatPost("/echo", CLOSE, "{}"))).contains("HTTP/1.1 200", "orthant-cluster: abc");
        assertThat(exchange(namedRequest)).startsWith("HTTP/1.1 200");

        clusterId = 0xdef;
        assertThat(exchange(namedRequest))
                .contains("HTTP/1.1 421", "wrong_cluster", "orthant-cluster: def", "orthant-previous-clusters: 12,abc");
        assertThat(exchange(namedRequest.replace("abc", "def")))
                .startsWith("HTTP/1.1 200")
                .doesNotContain("previous");
        clusterId = 0;
        assertThat(exchange(namedRequest)).startsWith("HTTP/1.1 503").doesNotContain("orthant-cluster:");
    }

    @Test
    void failedDownloadEndsWithoutLastChunk() throws IOException {
        stream.failingBlockIndex = 2;
        assertThat(exchange(formatPost("/download", "", "")))
                .startsWith("HTTP/1.1 200")
                .doesNotEndWith("0\r\n\r\n");
        assertThat(directory.resolve("audit.log")).content().containsSubsequence("started", "range_unavailable");
    }

    @Test
    void downloadThatFailsAfterAllOfItsLengthIsResetBeforeItsLastBlock() throws IOException {
        stream.byteCount = 2L * BLOCK_BYTES;
        stream.failingBlockIndex = 2;
        ByteArrayOutputStream received = new ByteArrayOutputStream();
        try (Socket socket = sendText(formatPost("/download", "", ""))) {
            assertThatThrownBy(() -> socket.getInputStream().transferTo(received))
                    .isInstanceOf(SocketException.class);
        }
        assertThat(received.toString(StandardCharsets.US_ASCII)).contains("content-length: " + stream.byteCount);
        assertThat(received.size()).isLessThan(2 * BLOCK_BYTES);
    }

    @Test
    void downloadThatFailsAtOnceGetsStatusCode() throws IOException {
        stream.failingBlockIndex = 0;
        assertThat(exchange(formatPost("/download", CLOSE, ""))).startsWith("HTTP/1.1 503");
    }

    @Test
    void refusesAuditedRequestIfLogCannotBeWritten() throws IOException {
        Files.createDirectory(directory.resolve("audit.log"));
        assertThat(exchange(formatPost("/download", CLOSE, ""))).contains("HTTP/1.1 429", "audit log");
        assertThat(stream.readBlockCount).hasValue(0);
    }

    @Test
    void refusesAuditedRequestWhileTheLogIsStalled() throws IOException {
        AuditLog stalledLog = auditLog;
        synchronized (stalledLog) {
            try (Socket socket = sendText(formatPost("/download", CLOSE, "{\"timeout_ms\":1000}"))) {
                socket.setSoTimeout(20_000);
                assertThat(readAll(socket)).startsWith("HTTP/1.1 429").contains("audit log");
            }
        }
    }

    private EmbeddedChannel openChannel(RequestBodyBudget headerBudget, String text) {
        EmbeddedChannel channel = createEmbeddedChannel();
        HttpServer.addHttpHandlers(channel, dispatcher, headerBudget);
        channel.writeInbound(Unpooled.copiedBuffer(text, UTF_8));
        return channel;
    }

    private static String readOutbound(EmbeddedChannel channel) {
        ByteBuf bytes = channel.readOutbound();
        return bytes == null ? "" : bytes.toString(UTF_8);
    }

    private static EmbeddedChannel createEmbeddedChannel() {
        return new EmbeddedChannel() {
            @Override
            protected SocketAddress remoteAddress0() {
                return new InetSocketAddress(InetAddress.getLoopbackAddress(), 1);
            }
        };
    }

    private static Endpoint createEndpoint(String path, Input input, Endpoint.Handler handler) {
        return Endpoint.ofApi(
                path, Role.COUNT, input, List.of(Fields.TAG, Fields.EXPRESSION), Execution.INLINE, handler);
    }

    private static String formatPost(String path, String headers, String body) {
        return "POST /v1" + path + " HTTP/1.1\r\n" + headers + "Content-Length: " + body.length() + "\r\n\r\n" + body;
    }

    private static String formatChunkedHead(String path) {
        return "POST /v1" + path + " HTTP/1.1\r\n" + CLOSE + "Transfer-Encoding: chunked\r\n\r\n";
    }

    private Socket sendText(String text) throws IOException {
        Socket socket =
                new Socket(server.getAddress().getAddress(), server.getAddress().getPort());
        socket.setSoTimeout(30_000);
        socket.getOutputStream().write(text.getBytes(ISO_8859_1));
        return socket;
    }

    private String exchange(String requests) throws IOException {
        try (Socket socket = sendText(requests)) {
            return readAll(socket);
        }
    }

    private static String readAll(Socket socket) throws IOException {
        return new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
    }

    private static void waitUntil(BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            assertThat(Thread.interrupted()).as("timed out").isFalse();
            LockSupport.parkNanos(1_000_000);
        }
    }

    private static int waitUntilConstant(AtomicInteger counter) {
        waitUntil(() -> {
            int before = counter.get();
            LockSupport.parkNanos(200_000_000);
            return before > 0 && counter.get() == before;
        });
        return counter.get();
    }

    private static final class FakeStream implements ExportStream {
        final AtomicInteger readBlockCount = new AtomicInteger();
        final AtomicBoolean isClosed = new AtomicBoolean();
        volatile int failingBlockIndex = -1;
        volatile Long byteCount;

        @Override
        public Long findByteCount() {
            return byteCount;
        }

        @Override
        public List<String> getUnverifiedTags() {
            return List.of();
        }

        @Override
        public CompletableFuture<ByteBuffer> readBlock() {
            return readBlockCount.getAndIncrement() == failingBlockIndex
                    ? CompletableFuture.failedFuture(new OrthantException(ErrorCode.RANGE_UNAVAILABLE, "injected"))
                    : CompletableFuture.completedFuture(ByteBuffer.allocate(BLOCK_BYTES));
        }

        @Override
        public void close() {
            isClosed.set(true);
        }
    }
}
