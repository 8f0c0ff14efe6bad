package io.orthant.server.http.parameter;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.orthant.bitmap.Decimals;
import io.orthant.bitmap.expression.TagNames;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import java.io.IOException;
import java.math.BigInteger;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.apache.commons.text.similarity.LevenshteinDistance;

/** Reads single values at a parser's current token. {@link Parameters} adds the field's path to the errors. */
final class JsonValues {
    /** Bounds the heap of a list to a few megabytes, however short its elements are. */
    private static final int MAX_LIST_SIZE = 100_000;

    /** Finds a swapped pair of letters, or camel case, and still tells the API's names apart. */
    private static final LevenshteinDistance SPELLING_DISTANCE = new LevenshteinDistance(3);

    private static final Pattern DECIMAL = Pattern.compile("[0-9]+");
    private static final String ID_SPACE_END = Long.toUnsignedString(Long.MIN_VALUE);

    private JsonValues() {}

    static String readText(JsonParser parser) throws IOException {
        expectToken(parser, JsonToken.VALUE_STRING, "a string");
        return parser.getText();
    }

    /** Returns a valid ISO date with a year of four digits. */
    static String readDate(JsonParser parser) throws IOException {
        String text = readText(parser);
        try {
            if (LocalDate.parse(text).toString().length() == "2027-01-31".length()) {
                return text;
            }
        } catch (DateTimeException _) {
            // The error below covers this case too.
        }
        throw new IllegalArgumentException("expected a date such as 2027-01-31, but found " + TagNames.describe(text));
    }

    static String readTag(JsonParser parser) throws IOException {
        return TagNames.normalize(readText(parser));
    }

    static String readPrefix(JsonParser parser) throws IOException {
        return TagNames.normalizePrefix(readText(parser));
    }

    static boolean readBoolean(JsonParser parser) throws IOException {
        if (!parser.currentToken().isBoolean()) {
            throw createMismatch(parser, "true or false");
        }
        return parser.getBooleanValue();
    }

    static long readPositiveInteger(JsonParser parser, long limit) throws IOException {
        if (!parser.hasToken(JsonToken.VALUE_NUMBER_INT)
                || parser.getBigIntegerValue().signum() <= 0) {
            throw createMismatch(parser, "an integer of at least 1");
        }
        if (parser.getBigIntegerValue().compareTo(BigInteger.valueOf(limit)) > 0) {
            throw new OrthantException(
                    ErrorCode.LIMIT_EXCEEDED, describeValue(parser) + " is above the limit of " + limit);
        }
        return parser.getLongValue();
    }

    /** Refuses {@code 1.0} and {@code 1e3} too: a program that writes them has already rounded large IDs. */
    static long readId(JsonParser parser) throws IOException {
        long id = -1;
        if (parser.hasToken(JsonToken.VALUE_NUMBER_INT)) {
            if (parser.getNumberType() != JsonParser.NumberType.BIG_INTEGER) {
                id = parser.getLongValue();
            }
        } else if (parser.hasToken(JsonToken.VALUE_STRING)
                && DECIMAL.matcher(parser.getText()).matches()) {
            try {
                id = Long.parseLong(parser.getText());
            } catch (NumberFormatException _) {
                // An overflow, reported below.
            }
        }
        if (id < 0) {
            throw createMismatch(parser, "an integer in [0, 2^63), as a number or a decimal string");
        }
        return id;
    }

    /** Returns millionths. It reads the digits of a number, so none is rounded to binary. */
    static long readDecimal(JsonParser parser) throws IOException {
        if (!parser.currentToken().isNumeric() && !parser.hasToken(JsonToken.VALUE_STRING)) {
            throw createMismatch(parser, "a number or a decimal string");
        }
        try {
            return Decimals.parse(parser.getText());
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(TagNames.describe(parser.getText()) + " " + e.getMessage(), e);
        }
    }

    static long readLastId(JsonParser parser) throws IOException {
        return parser.getText().equals(ID_SPACE_END) ? Long.MAX_VALUE : readId(parser) - 1;
    }

    static <E extends Enum<E>> E readEnum(JsonParser parser, Class<E> type) throws IOException {
        List<String> names = new ArrayList<>();
        for (E constant : type.getEnumConstants()) {
            String name = constant.name().toLowerCase(Locale.ROOT);
            if (parser.hasToken(JsonToken.VALUE_STRING) && name.equals(parser.getText())) {
                return constant;
            }
            names.add('"' + name + '"');
        }
        throw createMismatch(parser, "one of " + String.join(", ", names));
    }

    static <T> List<T> readList(JsonParser parser, Field.ValueReader<T> elementReader) throws IOException {
        expectToken(parser, JsonToken.START_ARRAY, "an array");
        List<T> elements = new ArrayList<>();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
            if (elements.size() == MAX_LIST_SIZE) {
                throw new OrthantException(ErrorCode.LIMIT_EXCEEDED, "the limit is " + MAX_LIST_SIZE + " elements");
            }
            elements.add(elementReader.readValue(parser));
        }
        return elements;
    }

    static void expectToken(JsonParser parser, JsonToken token, String expected) throws IOException {
        if (!parser.hasToken(token)) {
            throw createMismatch(parser, expected);
        }
    }

    static IllegalArgumentException createMismatch(JsonParser parser, String expected) throws IOException {
        return new IllegalArgumentException("expected " + expected + " but found " + describeValue(parser));
    }

    static IllegalArgumentException createDuplicateFieldError() {
        return new IllegalArgumentException("the field occurs more than once");
    }

    static IllegalArgumentException createUnknownFieldError(String name, List<String> knownNames) {
        String hint = knownNames.stream()
                .filter(known -> SPELLING_DISTANCE.apply(known, name) >= 0)
                .min(Comparator.comparing(known -> SPELLING_DISTANCE.apply(known, name)))
                .map(nearest -> "did you mean \"" + nearest + "\"?")
                .orElseGet(() -> "the fields are " + String.join(", ", knownNames));
        return new IllegalArgumentException("unknown field; " + hint);
    }

    private static String describeValue(JsonParser parser) throws IOException {
        return switch (parser.currentToken()) {
            case null -> "nothing";
            case START_OBJECT -> "an object";
            case START_ARRAY -> "an array";
            case VALUE_STRING -> TagNames.describe(parser.getText());
            default -> parser.getText();
        };
    }
}
