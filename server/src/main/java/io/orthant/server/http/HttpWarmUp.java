package io.orthant.server.http;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpServerCodec;
import io.orthant.bitmap.expression.ExpressionParser;
import io.orthant.client.api.CountResponse;
import io.orthant.client.api.UpdateResponse;
import io.orthant.server.http.exchange.AccessControl;
import io.orthant.server.http.exchange.ConnectionHandler;
import io.orthant.server.http.exchange.Dispatcher;
import io.orthant.server.http.exchange.Endpoint;
import io.orthant.server.http.exchange.MemoryBudget;
import io.orthant.server.http.exchange.RequestRecorder;
import io.orthant.server.http.parameter.Field;
import io.orthant.server.http.parameter.Fields;
import io.orthant.server.http.parameter.Parameters;
import io.orthant.server.http.parameter.Updates;
import io.orthant.server.ingest.IdScheme;
import io.orthant.server.security.AuditLog;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Sends requests through an in-memory connection to stub handlers, so that a restarted node's first client does not wait
 * for classes to load (journal/http-server.md). It touches no data, metric or log of the node.
 */
final class HttpWarmUp {
    /** Above the invocation count at which the JVM first compiles a method. */
    private static final int REQUEST_COUNT = 300;

    private static final String COUNT_BODY = "{\"expression\":\"(a AND b) OR NOT c\",\"timeout_ms\":1}";
    private static final String UPDATE_BODY = "{\"updates\":[{\"op\":\"add\",\"tag\":\"a\",\"user_ids\":[1,2]}]}";

    private static final Field<Updates> UPDATES = Fields.createUpdates(() -> IdScheme.INTEGER);

    private HttpWarmUp() {}

    /** Returns the last responses. */
    static String sendRequests(AccessControl accessControl, AuditLog auditLog) {
        Endpoint endpoint = new Endpoint(
                HttpMethod.POST,
                "/",
                null,
                Endpoint.Input.JSON,
                List.of(Fields.EXPRESSION, UPDATES, Fields.TIMEOUT_MS),
                Endpoint.Execution.INLINE,
                request -> CompletableFuture.completedFuture(createResult(request.getParameters())));
        MeterRegistry metrics = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
        RequestRecorder recorder = new RequestRecorder(auditLog, metrics, Duration.ofDays(1));
        Dispatcher dispatcher =
                new Dispatcher(List.of(endpoint), accessControl, recorder, new MemoryBudget(0), Runnable::run);
        EmbeddedChannel channel = new EmbeddedChannel() {
            @Override
            protected SocketAddress remoteAddress0() {
                return new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
            }
        };
        channel.pipeline().addLast(new HttpServerCodec(), new ConnectionHandler(channel, dispatcher));
        StringBuilder responses = new StringBuilder();
        for (int index = 0; index < REQUEST_COUNT; index++) {
            responses.setLength(0);
            for (String body : List.of(COUNT_BODY, UPDATE_BODY)) {
                String request = "POST / HTTP/1.1\r\nContent-Length: " + body.length() + "\r\n\r\n" + body;
                channel.writeInbound(Unpooled.copiedBuffer(request, StandardCharsets.US_ASCII));
            }
            for (ByteBuf bytes = channel.readOutbound(); bytes != null; bytes = channel.readOutbound()) {
                responses.append(bytes.toString(StandardCharsets.US_ASCII));
                bytes.release();
            }
        }
        channel.finishAndReleaseAll();
        return responses.toString();
    }

    private static Object createResult(Parameters parameters) {
        String expression = parameters.find(Fields.EXPRESSION);
        return expression == null
                ? new UpdateResponse(parameters.require(UPDATES).submittedPairCount())
                : new CountResponse(
                        ExpressionParser.parse(expression).listTags().size(), null, null);
    }
}
