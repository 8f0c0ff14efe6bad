package io.orthant.client;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.filter.FilteringParserDelegate;
import com.fasterxml.jackson.core.filter.JsonPointerBasedFilter;
import com.fasterxml.jackson.core.filter.TokenFilter;
import com.fasterxml.jackson.core.util.ByteArrayBuilder;
import com.fasterxml.jackson.databind.DeserializationFeature;
import io.orthant.client.api.CountResponse;
import io.orthant.client.api.ExportFormat;
import io.orthant.client.api.Json;
import io.orthant.client.api.QueryOptions;
import io.orthant.client.api.Update;
import io.orthant.client.api.UpdateResponse;
import io.orthant.client.api.UsersResponse;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes request bodies and query strings, and decodes response bodies. */
final class Bodies {
    /** Counts and updates use only the streaming API, which loads in a fraction of the mapper's time. */
    private static final JsonFactory FACTORY = new JsonFactory();

    private Bodies() {}

    /** Writes the fields of a JSON object. */
    interface FieldWriter {
        void writeFields(JsonGenerator json) throws IOException;
    }

    static byte[] encodeObject(Duration timeout, FieldWriter fields) {
        ByteArrayBuilder bytes = new ByteArrayBuilder();
        try (JsonGenerator json = FACTORY.createGenerator(bytes)) {
            json.writeStartObject();
            fields.writeFields(json);
            json.writeNumberField("timeout_ms", timeout.toMillis());
            json.writeEndObject();
        } catch (IOException e) {
            throw new OrthantException(ErrorCode.INVALID_REQUEST, "cannot encode the request: " + e.getMessage(), e);
        }
        return bytes.toByteArray();
    }

    static byte[] encodeQuery(QueryOptions options, Duration timeout, FieldWriter fields) {
        return encodeObject(timeout, json -> {
            fields.writeFields(json);
            if (options.fromId() != 0) {
                json.writeNumberField("from_id", options.fromId());
            }
            if (options.toId() != null) {
                json.writeNumberField("to_id", options.toId());
            }
            if (options.allowUnknownTags()) {
                json.writeBooleanField("allow_unknown_tags", true);
            }
            if (options.today() != null) {
                json.writeStringField("today", options.today().toString());
            }
        });
    }

    static byte[] encodeExport(
            String expression,
            ExportFormat format,
            boolean hasEndMarker,
            @Nullable String version,
            QueryOptions options,
            Duration timeout) {
        return encodeQuery(options, timeout, json -> {
            json.writeStringField("expression", expression);
            json.writeStringField("format", format.getWireName());
            json.writeBooleanField("end_marker", hasEndMarker);
            if (version != null) {
                json.writeStringField("version", version);
            }
        });
    }

    static void writeUpdates(JsonGenerator json, List<Update> updates) throws IOException {
        json.writeArrayFieldStart("updates");
        for (Update update : updates) {
            json.writeStartObject();
            json.writeStringField(
                    "op",
                    switch (update.op()) {
                        case ADD -> "add";
                        case REMOVE -> "remove";
                        case DELETE, SUPPRESS -> "delete";
                        case PUT -> "put";
                        case INCREMENT -> "increment";
                        case ASSIGN -> "assign";
                    });
            // The server refuses a deletion with a tag, which was probably meant as a removal.
            boolean needsTag = !update.op().deletesUsers() && update.op() != Update.Op.ASSIGN;
            if (needsTag || !update.tag().isEmpty()) {
                json.writeStringField("tag", update.tag());
            }
            if (update.op() == Update.Op.ASSIGN) {
                json.writeStringField("prefix", update.prefix());
            }
            if (update.op().hasValues()) {
                writeStrings(
                        json,
                        "values",
                        update.values().stream().map(BigDecimal::toString).toList());
            }
            if (update.op() == Update.Op.SUPPRESS) {
                json.writeBooleanField("suppress", true);
            }
            writeUserIds(json, update.userIds(), update.stringIds());
            json.writeEndObject();
        }
        json.writeEndArray();
    }

    static void writeUserIds(JsonGenerator json, long[] userIds) throws IOException {
        writeUserIds(json, userIds, List.of());
    }

    private static void writeUserIds(JsonGenerator json, long[] integerIds, List<String> stringIds) throws IOException {
        json.writeArrayFieldStart("user_ids");
        for (long userId : integerIds) {
            json.writeNumber(userId);
        }
        for (String userId : stringIds) {
            json.writeString(userId);
        }
        json.writeEndArray();
    }

    static void writeStrings(JsonGenerator json, String name, List<String> values) throws IOException {
        json.writeFieldName(name);
        json.writeArray(values.toArray(String[]::new), 0, values.size());
    }

    static byte[] encodeValue(Object value) {
        try {
            return Json.MAPPER.writeValueAsBytes(value);
        } catch (IOException e) {
            throw new IllegalArgumentException("cannot encode a " + value.getClass() + " as JSON", e);
        }
    }

    /** Builds a request target from a path and alternating parameter names and values. Null values are omitted. */
    static String encodeTarget(String path, @Nullable Object... namesAndValues) {
        StringBuilder target = new StringBuilder(path);
        for (int index = 0; index < namesAndValues.length; index += 2) {
            Object value = namesAndValues[index + 1];
            if (value != null) {
                target.append(target.length() == path.length() ? '?' : '&')
                        .append(namesAndValues[index])
                        .append('=')
                        .append(URLEncoder.encode(value.toString(), StandardCharsets.UTF_8));
            }
        }
        return target.toString();
    }

    static <T> T parse(byte[] body, Class<T> type) {
        try {
            T value = Json.MAPPER
                    .readerFor(type)
                    .with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
                    .readValue(body);
            if (value == null) {
                throw new IOException("the body is null");
            }
            return value;
        } catch (IOException e) {
            throw new OrthantException(ErrorCode.INTERNAL, "the response is not a " + type.getSimpleName(), e);
        }
    }

    /** Parses {@code {"count": N}} without the mapper, and any other shape with it. */
    static CountResponse parseCount(byte[] body) {
        try (JsonParser json = FACTORY.createParser(body)) {
            if (json.nextToken() == JsonToken.START_OBJECT
                    && "count".equals(json.nextFieldName())
                    && json.nextToken() == JsonToken.VALUE_NUMBER_INT) {
                long count = json.getLongValue();
                if (json.nextToken() == JsonToken.END_OBJECT && json.nextToken() == null) {
                    return new CountResponse(count, null, null);
                }
            }
        } catch (IOException e) {
            throw new OrthantException(ErrorCode.INTERNAL, "the response is not a count", e);
        }
        return parse(body, CountResponse.class);
    }

    /** Refuses string IDs, since the mapper would read the user "007" as 7. */
    static UsersResponse parseIntegerUsers(byte[] body) {
        try (JsonParser json = new FilteringParserDelegate(
                FACTORY.createParser(body),
                new JsonPointerBasedFilter("/user_ids/0"),
                TokenFilter.Inclusion.ONLY_INCLUDE_ALL,
                false)) {
            if (json.nextToken() == JsonToken.VALUE_STRING) {
                throw new OrthantException(
                        ErrorCode.INVALID_REQUEST, "the cluster has string IDs; call listStringUsers");
            }
        } catch (IOException e) {
            throw new OrthantException(ErrorCode.INTERNAL, "the response is not a page of users", e);
        }
        return parse(body, UsersResponse.class);
    }

    static long parseUpdateCount(byte[] body) {
        return getUpdateCount(parse(body, UpdateResponse.class));
    }

    /** Throws {@link OverflowException}, since the count alone would hide an increment that was not applied. */
    static long getUpdateCount(UpdateResponse response) {
        if (response.overflows() != null) {
            throw new OverflowException(response.overflows());
        }
        return response.updateCount();
    }

    static OrthantException parseError(URI url, int status, byte[] body) {
        Exception cause = null;
        try {
            Problem problem = Json.MAPPER.readValue(body, Problem.class);
            if (problem != null && problem.code() != null) {
                return problem.toException();
            }
        } catch (IOException e) {
            cause = e;
        }
        // The response is from a proxy or another service.
        ErrorCode code = switch (status) {
            case 413 -> ErrorCode.LIMIT_EXCEEDED;
            case 429 -> ErrorCode.OVERLOADED;
            case 502, 503, 504 -> ErrorCode.TRANSPORT;
            default -> ErrorCode.INTERNAL;
        };
        return new OrthantException(
                code, url + ": HTTP status " + status + " without a problem document, probably from a proxy", cause);
    }
}
