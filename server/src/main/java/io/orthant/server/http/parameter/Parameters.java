package io.orthant.server.http.parameter;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.expression.TagNames;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.server.ingest.batch.IdScheme;
import java.io.CharConversionException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The validated parameters of one request. A null value counts as absent; unknown and repeated names are errors. */
public final class Parameters {
    public static final Parameters EMPTY = new Parameters();

    /** Twice the longest expression. Jackson's own limit would let one string take 40 MB while it is read. */
    private static final int MAX_STRING_CHARS = 2 << 20;

    static final JsonFactory FACTORY = JsonFactory.builder()
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxStringLength(MAX_STRING_CHARS)
                    .build())
            .build();

    private static final Pattern INTEGER = Pattern.compile("-?[0-9]{1,30}");
    private static final Pattern PLAIN_NAME = Pattern.compile("[\\w-]{1,40}");

    /** The parts of Jackson's messages that name its configuration. */
    private static final Pattern LIBRARY_DETAILS = Pattern.compile("Source: [^;]*; |, from `[^`]*`");

    private final Map<String, @Nullable Object> values = new LinkedHashMap<>();

    private Parameters() {}

    /** Parses a JSON object from the first {@code length} of {@code bytes}; an empty body has no fields. */
    public static Parameters parseJson(byte[] bytes, int length, List<Field<?>> fields) {
        Parameters scanned = tryScanUpdates(bytes, length, fields);
        return scanned != null ? scanned : parseTokens(bytes, length, fields);
    }

    /** Returns null unless {@link UpdatesScanner} takes the body and the rest is valid, so that every error has its true position. */
    static @Nullable Parameters tryScanUpdates(byte[] bytes, int length, List<Field<?>> fields) {
        Field<?> field = findField(fields, Fields.UPDATES_NAME);
        UpdatesScanner.Result result = field != null
                        && field.reader() instanceof UpdatesReader.FieldReader(Supplier<IdScheme> scheme)
                        && !scheme.get().hasStrings()
                ? UpdatesScanner.scanBody(bytes, length, FACTORY)
                : null;
        if (result == null) {
            return null;
        }
        try {
            Parameters parameters = parseTokens(result.remainder(), result.remainder().length, fields);
            // No other field accepts a nested one of this name, so the scanner has read this field's array.
            return parameters.values.replace(Fields.UPDATES_NAME, result.updates()) == null ? null : parameters;
        } catch (OrthantException e) {
            return null;
        }
    }

    static Parameters parseTokens(byte[] bytes, int length, List<Field<?>> fields) {
        try (JsonParser parser = FACTORY.createParser(bytes, 0, length)) {
            return parser.nextToken() == null ? EMPTY : readObject(parser, fields);
        } catch (StreamConstraintsException e) {
            throw new OrthantException(ErrorCode.LIMIT_EXCEEDED, "the body is past a limit: " + describeJsonError(e));
        } catch (JsonProcessingException e) {
            JsonLocation location = e.getLocation();
            String position =
                    location == null ? "" : " at line " + location.getLineNr() + ", column " + location.getColumnNr();
            throw createError("the body is not valid JSON" + position + ": " + describeJsonError(e));
        } catch (CharConversionException e) {
            throw createError("the body is not valid UTF-8: " + e.getMessage());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static String describeJsonError(JsonProcessingException error) {
        return LIBRARY_DETAILS.matcher(error.getOriginalMessage()).replaceAll("");
    }

    /** Parses a decoded query string by the same rules as a JSON object. */
    public static Parameters parseQuery(Map<String, List<String>> query, List<Field<?>> fields) {
        try (TokenBuffer tokens = new TokenBuffer(null, false)) {
            tokens.writeStartObject();
            for (Map.Entry<String, List<String>> entry : query.entrySet()) {
                Field<?> field = findField(fields, entry.getKey());
                if (field != null && field.isList()) {
                    tokens.writeFieldName(entry.getKey());
                    tokens.writeArray(
                            entry.getValue().toArray(String[]::new),
                            0,
                            entry.getValue().size());
                    continue;
                }
                for (String value : entry.getValue()) {
                    tokens.writeFieldName(entry.getKey());
                    writeQueryValue(tokens, value, field == null || field.isText());
                }
            }
            tokens.writeEndObject();
            return readObject(tokens.asParserOnFirstToken(), fields);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void writeQueryValue(TokenBuffer tokens, String value, boolean isText) throws IOException {
        if (!isText && INTEGER.matcher(value).matches()) {
            BigInteger number = new BigInteger(value);
            if (number.bitLength() < Long.SIZE) {
                tokens.writeNumber(number.longValue());
            } else {
                tokens.writeNumber(number);
            }
        } else if (!isText && (value.equals("true") || value.equals("false"))) {
            tokens.writeBoolean(Boolean.parseBoolean(value));
        } else {
            tokens.writeString(value);
        }
    }

    private static Parameters readObject(JsonParser parser, List<Field<?>> fields) throws IOException {
        Parameters parameters;
        try {
            parameters = readNestedObject(parser, fields);
        } catch (IllegalArgumentException e) {
            throw createError(formatPath(parser.getParsingContext()) + ": " + e.getMessage());
        } catch (OrthantException e) {
            throw new OrthantException(
                    e.getCode(), formatPath(parser.getParsingContext()) + ": " + e.getDetail(), e.getFailedRanges());
        }
        if (parser.nextToken() != null) {
            throw createError("the body has more content after its JSON object");
        }
        return parameters;
    }

    /** Reads the object at the current token. Its errors have no path yet. */
    static Parameters readNestedObject(JsonParser parser, List<Field<?>> fields) throws IOException {
        Parameters parameters = new Parameters();
        JsonValues.expectToken(parser, JsonToken.START_OBJECT, "a JSON object");
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
            Field<?> field = findField(fields, name);
            if (field == null) {
                throw JsonValues.createUnknownFieldError(
                        name, fields.stream().map(Field::name).toList());
            }
            if (parameters.values.containsKey(name)) {
                throw JsonValues.createDuplicateFieldError();
            }
            boolean isNull = parser.nextToken() == JsonToken.VALUE_NULL;
            parameters.values.put(name, isNull ? null : field.reader().readValue(parser));
        }
        return parameters;
    }

    private static @Nullable Field<?> findField(List<Field<?>> fields, String name) {
        for (Field<?> field : fields) {
            if (field.name().equals(name)) {
                return field;
            }
        }
        return null;
    }

    /** Returns a path such as {@code updates[3].user_ids[0]}. */
    private static String formatPath(JsonStreamContext innermost) {
        StringBuilder path = new StringBuilder();
        for (JsonStreamContext context = innermost; context != null; context = context.getParent()) {
            String name = context.getCurrentName();
            if (context.inObject() && name != null) {
                path.insert(0, "." + (PLAIN_NAME.matcher(name).matches() ? name : TagNames.describe(name)));
            } else if (context.inArray() && context.hasCurrentIndex()) {
                path.insert(0, "[" + context.getCurrentIndex() + "]");
            }
        }
        return path.isEmpty() ? "body" : path.substring(1);
    }

    /** Returns an {@code invalid_request} error. */
    public static OrthantException createError(String detail) {
        return new OrthantException(ErrorCode.INVALID_REQUEST, detail);
    }

    @SuppressWarnings("unchecked") // Only the field's own reader stores a value under its name.
    public <T> @Nullable T find(Field<T> field) {
        return (T) values.get(field.name());
    }

    public <T> T getOrDefault(Field<T> field, T defaultValue) {
        return Objects.requireNonNullElse(find(field), defaultValue);
    }

    public <T> T require(Field<T> field) {
        T value = find(field);
        if (value == null) {
            throw createError("the field \"" + field.name() + "\" is required");
        }
        return value;
    }

    /** Returns the interval of {@code from_id} and {@code to_id}. */
    public IdInterval getInterval() {
        long firstId = getOrDefault(Fields.FROM_ID, 0L);
        long lastId = getOrDefault(Fields.LAST_ID, Long.MAX_VALUE);
        if (lastId < firstId - 1) {
            throw createError("from_id " + firstId + " is greater than to_id " + (lastId + 1));
        }
        return new IdInterval(firstId, lastId);
    }

    /** Returns whether an update of the request deletes users. */
    public boolean hasUserDeletion() {
        return values.get(Fields.UPDATES_NAME) instanceof Updates updates && updates.deletedIdCount() > 0;
    }

    /** Returns the values as text for a log. Lists of user IDs are personal data, so only their sizes appear. */
    public Map<String, Object> summarize() {
        Map<String, Object> summary = new LinkedHashMap<>();
        values.forEach((name, value) -> {
            if (value != null) {
                String text = switch (value) {
                    case Updates updates ->
                        updates.submittedPairCount() + " pairs"
                                + (updates.deletedIdCount() == 0
                                        ? ""
                                        : ", of which " + updates.deletedIdCount() + " delete users");
                    case IdSet userIds -> userIds.getCardinality() + " IDs";
                    case Long lastId when name.equals(Fields.LAST_ID.name()) -> Long.toUnsignedString(lastId + 1);
                    case Enum<?> constant -> constant.name().toLowerCase(Locale.ROOT);
                    default -> value.toString();
                };
                summary.put(name, text);
            }
        });
        return summary;
    }
}
