package io.orthant.server.http.exchange;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.client.api.Json;
import io.orthant.server.coordinator.read.export.ExportStream;
import io.orthant.server.runtime.MemoryPool;
import io.orthant.server.security.Role;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class ResultEncoderTest {
    private static final int POOL_BYTES = 2 << 20;

    private final RequestBodyBudget budget = new RequestBodyBudget(MemoryPool.ofFixedLimit(POOL_BYTES));
    private final List<Thread> threads = Collections.synchronizedList(new ArrayList<>());
    private final ResultEncoder encoder = new ResultEncoder(task -> {
        Thread thread = Thread.ofVirtual().unstarted(task);
        threads.add(thread);
        thread.start();
    });

    /** An element takes 100 bytes. */
    @ParameterizedTest
    @CsvSource({
        "COUNT, 10, false, 0",
        "COUNT, 1000, false, 100001",
        "COUNT, 10000, false, 1000001",
        "COUNT, 50000, true, 2097152",
        "WRITE, 1000, false, 0",
        "WRITE, 10000, true, 0"
    })
    void aBodyIsReservedOrStreamed(Role role, int elementCount, boolean isStreamed, long reservedBytes)
            throws IOException {
        List<String> result = Collections.nCopies(elementCount, "x".repeat(97));

        Response response = encodeResult(role, result);

        assertThat(response instanceof Response.Streamed).isEqualTo(isStreamed);
        assertThat(budget.getReservedBytes()).isEqualTo(reservedBytes);
        assertThat(readBody(response)).isEqualTo(Json.MAPPER.writeValueAsBytes(result));
    }

    @Test
    void aFullPoolRefusesAReadButNotAWrite() throws IOException {
        budget.reserveBytes(1, 0, POOL_BYTES);
        List<String> result = Collections.nCopies(10_000, "x".repeat(97));

        assertThatThrownBy(() -> encodeResult(Role.COUNT, result))
                .satisfies(failure ->
                        assertThat(OrthantException.from(failure).getCode()).isEqualTo(ErrorCode.OVERLOADED));
        assertThat(readBody(encodeResult(Role.WRITE, result))).hasSize(1_000_001);
    }

    @Test
    void anEndlessBodyIsEncodedOnlyAsFarAsItIsRead() throws InterruptedException {
        AtomicLong writtenBytes = new AtomicLong();
        EncodableResult endless = new EncodableResult("text/csv", Map.of(), "small", output -> {
            for (writtenBytes.set(0); ; writtenBytes.addAndGet(1_000)) {
                output.write(new byte[1_000]);
            }
        });

        try (ExportStream stream = ((Response.Streamed) encodeResult(Role.COUNT, endless)).stream()) {
            long readBytes = 0;
            while (readBytes < 10L * POOL_BYTES) {
                readBytes += stream.readBlock().join().remaining();
            }
            assertThat(writtenBytes.get()).isLessThan(readBytes + (256 << 10));
        }

        for (Thread thread : threads) {
            thread.join();
        }
        assertThat(budget.getReservedBytes()).isEqualTo(ResultEncoder.MAX_INLINE_BYTES);
    }

    @Test
    void aFailureOfTheEncoderFailsTheStream() {
        EncodableResult failing = new EncodableResult("text/csv", Map.of(), "small", output -> {
            output.write("x".repeat(POOL_BYTES).getBytes(UTF_8));
            throw new IllegalStateException("injected");
        });

        Response response = encodeResult(Role.COUNT, failing);

        assertThatThrownBy(() -> readBody(response)).hasRootCauseMessage("injected");
    }

    private Response encodeResult(Role role, Object result) {
        EmbeddedChannel channel = new EmbeddedChannel() {
            @Override
            protected SocketAddress remoteAddress0() {
                return new InetSocketAddress(InetAddress.getLoopbackAddress(), 1);
            }
        };
        Request request =
                new Request(new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.POST, "/"), channel, budget);
        Endpoint endpoint = Endpoint.ofApi(
                "/test",
                role,
                Endpoint.Input.JSON,
                List.of(),
                Endpoint.Execution.INLINE,
                _ -> new CompletableFuture<>());
        return encoder.encodeResult(request, endpoint, result).join();
    }

    private static byte[] readBody(Response response) {
        if (response instanceof Response.Buffered buffered) {
            return buffered.body();
        }
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        try (ExportStream stream = ((Response.Streamed) response).stream()) {
            for (ByteBuffer block; (block = stream.readBlock().join()) != null; ) {
                body.write(block.array(), block.arrayOffset() + block.position(), block.remaining());
            }
        }
        return body.toByteArray();
    }
}
