package io.orthant.server.http.exchange;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpMethod;
import io.orthant.server.http.parameter.Field;
import io.orthant.server.http.parameter.Fields;
import io.orthant.server.security.Role;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One operation of the API.
 *
 * @param path a last segment {@code *} matches any name
 * @param role null if no token is needed
 * @param fields the parameters, in a JSON body or the query string, as {@code input} says
 */
public record Endpoint(
        HttpMethod method,
        String path,
        @Nullable Role role,
        Input input,
        List<Field<?>> fields,
        Execution execution,
        Handler handler) {
    /** Computes a {@link Response}, a record to send as JSON, or null for {@code {}}. */
    public interface Handler {
        CompletableFuture<?> handleRequest(Request request) throws IOException;

        /**
         * Throws {@code overloaded} if a large {@code body}, which has waited {@code waitedNanos} for a worker, is not worth parsing. It is called
         * before the body is read too, with an empty one and the wait in its socket.
         */
        default void checkCapacity(ByteBuf body, long waitedNanos) {}
    }

    /** Where a request's content is. */
    public enum Input {
        /** The query string is ignored, as browsers and probes expect. */
        NONE(0),
        QUERY_STRING(0),
        /** Holds 10,000 operands of 256 bytes several times over, or all tag names of a breakdown. */
        JSON(8L << 20),
        BULK_JSON(64L << 20),
        /** Parameters in the query string, and a body that the handler reads while it arrives. */
        STREAM(Long.MAX_VALUE);

        private final long maxBodyBytes;

        Input(long maxBodyBytes) {
            this.maxBodyBytes = maxBodyBytes;
        }

        long getMaxBodyBytes() {
            return maxBodyBytes;
        }

        public boolean isJson() {
            return this == JSON || this == BULK_JSON;
        }
    }

    /** Where a handler runs. */
    public enum Execution {
        /** Never blocks and has a small response, so it runs and is encoded on the connection's thread. */
        INLINE,
        /** May block or have a large response. */
        BLOCKING,
        /** Like {@link #BLOCKING}, and starts only once the audit log has the request. */
        AUDITED
    }

    /** Returns an operation under {@code /v1}, which also takes the fields that all of them share. */
    public static Endpoint ofApi(
            String path, Role role, Input input, List<Field<?>> fields, Execution execution, Handler handler) {
        List<Field<?>> allFields = new ArrayList<>(fields);
        allFields.add(Fields.TIMEOUT_MS);
        allFields.add(Fields.IDS_AS_STRINGS);
        HttpMethod method = input == Input.QUERY_STRING ? HttpMethod.GET : HttpMethod.POST;
        return new Endpoint(method, "/v1" + path, role, input, List.copyOf(allFields), execution, handler);
    }

    /** Returns a GET endpoint without parameters. */
    public static Endpoint ofResource(String path, @Nullable Role role, Execution execution, Handler handler) {
        return new Endpoint(HttpMethod.GET, path, role, Input.NONE, List.of(), execution, handler);
    }

    /** Returns this endpoint as a GET, whose parameters are in the query string. */
    public Endpoint toGet() {
        return new Endpoint(HttpMethod.GET, path, role, Input.QUERY_STRING, fields, execution, handler);
    }

    /** Returns this endpoint with {@code check} as its {@link Handler#checkCapacity}. */
    public Endpoint withCapacityCheck(ObjLongConsumer<ByteBuf> check) {
        return new Endpoint(method, path, role, input, fields, execution, new Handler() {
            @Override
            public CompletableFuture<?> handleRequest(Request request) throws IOException {
                return handler.handleRequest(request);
            }

            @Override
            public void checkCapacity(ByteBuf body, long waitedNanos) {
                check.accept(body, waitedNanos);
            }
        });
    }

    public String getName() {
        return method + " " + path;
    }
}
