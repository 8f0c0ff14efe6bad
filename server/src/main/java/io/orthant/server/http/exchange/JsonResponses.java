package io.orthant.server.http.exchange;

import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.orthant.bitmap.expression.ExpressionException;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.client.Problem;
import io.orthant.client.api.Json;
import io.orthant.server.http.parameter.Fields;
import io.orthant.server.http.parameter.Parameters;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.concurrent.CancellationException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Encodes results and failures as JSON responses. */
final class JsonResponses {
    private static final Logger LOGGER = LoggerFactory.getLogger(JsonResponses.class);

    /** The shortest delay that {@code Retry-After} can express. */
    private static final Map<String, String> RETRY_HEADERS = Map.of("retry-after", "1");

    private JsonResponses() {}

    static EncodableResult createResult(@Nullable Object value, Parameters parameters) {
        Object source = value == null ? Map.of() : value;
        return new EncodableResult(
                "application/json",
                Map.of(),
                source,
                output -> getWriter(parameters).writeValue(output, source));
    }

    static Response.Buffered encodeFailure(Throwable failure, Parameters parameters) {
        OrthantException error = toError(failure);
        Object problem = Problem.from(error);
        if (error.getCause() instanceof ExpressionException malformed) {
            problem = Json.MAPPER.<ObjectNode>valueToTree(problem).put("position", malformed.getPosition());
        }
        Map<String, String> headers = switch (error.getCode()) {
            case OVERLOADED -> RETRY_HEADERS;
            case UNAUTHENTICATED -> Map.of("www-authenticate", "Bearer");
            default -> Map.of();
        };
        return createProblem(
                error.getCode().getHttpStatus(), error.getCode(), encodeJson(problem, parameters), headers);
    }

    static Response.Buffered encodeWrongMethod(HttpMethod method, String path, String allowedMethods) {
        HttpResponseStatus status = HttpResponseStatus.METHOD_NOT_ALLOWED;
        ErrorCode code = ErrorCode.INVALID_REQUEST;
        String detail = path + " takes " + allowedMethods + ", not " + method;
        Problem problem = new Problem("method not allowed", status.code(), code.getWireName(), detail, null);
        return createProblem(
                status.code(), code, encodeJson(problem, Parameters.EMPTY), Map.of("allow", allowedMethods));
    }

    private static Response.Buffered createProblem(
            int status, ErrorCode code, byte[] body, Map<String, String> headers) {
        return new Response.Buffered(status, "application/problem+json", body, headers, code);
    }

    /** Classifies a failure, and logs it if it is a bug. */
    static OrthantException toError(Throwable failure) {
        OrthantException error = OrthantException.from(failure);
        if (error.getCode() != ErrorCode.INTERNAL) {
            return error;
        }
        if (error.getCause() instanceof ExpressionException malformed) {
            ErrorCode code = malformed.isLimitExceeded() ? ErrorCode.LIMIT_EXCEEDED : ErrorCode.INVALID_EXPRESSION;
            return new OrthantException(code, String.valueOf(malformed.getMessage()), malformed);
        }
        if (error.getCause() instanceof CancellationException) {
            return Request.createDisconnectError();
        }
        LOGGER.error("Request failed", failure);
        return error;
    }

    private static ObjectWriter getWriter(Parameters parameters) {
        return IdEncoding.ofIdsAsStrings(parameters.find(Fields.IDS_AS_STRINGS)).getWriter();
    }

    private static byte[] encodeJson(Object value, Parameters parameters) {
        try {
            return getWriter(parameters).writeValueAsBytes(value);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
