package io.orthant.server.http.parameter;

import com.fasterxml.jackson.core.JsonParser;
import java.io.IOException;
import java.util.List;

/**
 * A named request parameter.
 *
 * @param isText whether a query string's value is text even if it looks like a number or a Boolean
 */
public record Field<T>(String name, boolean isText, ValueReader<T> reader) {
    /** Reads the value at the parser's current token, and throws {@link IllegalArgumentException} for an invalid one. */
    public interface ValueReader<T> {
        T readValue(JsonParser parser) throws IOException;
    }

    private record ListReader<T>(ValueReader<T> elementReader) implements ValueReader<List<T>> {
        @Override
        public List<T> readValue(JsonParser parser) throws IOException {
            return JsonValues.readList(parser, elementReader);
        }
    }

    /** A query string repeats the name for each element, which is text. */
    static <T> Field<List<T>> ofList(String name, ValueReader<T> elementReader) {
        return new Field<>(name, true, new ListReader<>(elementReader));
    }

    boolean isList() {
        return reader instanceof ListReader;
    }

    public static Field<String> ofText(String name) {
        return new Field<>(name, true, JsonValues::readText);
    }

    public static Field<String> ofTag(String name) {
        return new Field<>(name, true, JsonValues::readTag);
    }

    public static Field<Boolean> ofBoolean(String name) {
        return new Field<>(name, false, JsonValues::readBoolean);
    }

    /** Values above {@code limit} are {@code limit_exceeded}. */
    public static Field<Integer> ofPositiveInteger(String name, int limit) {
        return new Field<>(name, false, parser -> (int) JsonValues.readPositiveInteger(parser, limit));
    }

    /** The values are the constants' names in lower case. */
    public static <E extends Enum<E>> Field<E> ofEnum(String name, Class<E> type) {
        return new Field<>(name, true, parser -> JsonValues.readEnum(parser, type));
    }
}
