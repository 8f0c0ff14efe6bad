package io.orthant.server.http.parameter;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.client.api.Dimension;
import io.orthant.client.api.Dimension.NamedExpression;
import io.orthant.server.ingest.batch.IdScheme;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** The parameters of aggregates, crosstabs and lookups. */
public final class ReportFields {
    public static final Field<String> VALUE = Field.ofText("value");

    /** In millionths. */
    public static final Field<List<Long>> BOUNDS =
            new Field<>("bounds", false, parser -> JsonValues.readList(parser, JsonValues::readDecimal));

    public static final Field<List<Dimension>> DIMENSIONS =
            new Field<>("dimensions", false, parser -> JsonValues.readList(parser, ReportFields::readDimension));

    private ReportFields() {}

    /** See {@link Fields#createUpdates}. */
    public static Field<IdSet> createUserId(Supplier<IdScheme> scheme) {
        return new Field<>(
                "user_id",
                true,
                parser -> scheme.get().hasStrings()
                        ? IdSet.ofStrings(List.of(scheme.get().readStringId(parser)))
                        : IdSet.of(JsonValues.readId(parser)));
    }

    private static Dimension readDimension(JsonParser parser) throws IOException {
        JsonValues.expectToken(parser, JsonToken.START_OBJECT, "an object");
        String prefix = null;
        List<NamedExpression> expressions = null;
        Set<String> seenNames = new HashSet<>();
        for (String name = readName(parser, seenNames); !name.isEmpty(); name = readName(parser, seenNames)) {
            switch (name) {
                case "prefix" -> prefix = JsonValues.readPrefix(parser);
                case "expressions" -> expressions = JsonValues.readList(parser, ReportFields::readNamedExpression);
                default -> throw JsonValues.createUnknownFieldError(name, List.of("prefix", "expressions"));
            }
        }
        if ((prefix == null) == (expressions == null) || (expressions != null && expressions.isEmpty())) {
            throw new IllegalArgumentException("give either \"prefix\" or at least one of \"expressions\"");
        }
        if (expressions != null
                && expressions.stream().map(NamedExpression::name).distinct().count() < expressions.size()) {
            throw new IllegalArgumentException("two expressions have the same name");
        }
        return new Dimension(prefix, expressions);
    }

    private static NamedExpression readNamedExpression(JsonParser parser) throws IOException {
        JsonValues.expectToken(parser, JsonToken.START_OBJECT, "an object");
        List<String> knownNames = List.of("name", "expression");
        Map<String, String> texts = new HashMap<>();
        Set<String> seenNames = new HashSet<>();
        for (String name = readName(parser, seenNames); !name.isEmpty(); name = readName(parser, seenNames)) {
            if (!knownNames.contains(name)) {
                throw JsonValues.createUnknownFieldError(name, knownNames);
            }
            texts.put(name, JsonValues.readText(parser));
        }
        String expression = texts.get("expression");
        if (expression == null) {
            throw new IllegalArgumentException("\"expression\" is required");
        }
        return new NamedExpression(texts.getOrDefault("name", expression), expression);
    }

    /** Moves to the next value of an object that is not null, and returns its name, or an empty string at the object's end. */
    private static String readName(JsonParser parser, Set<String> seenNames) throws IOException {
        while (parser.nextToken() != JsonToken.END_OBJECT) {
            String name = parser.currentName();
            if (name.isEmpty()) {
                throw new IllegalArgumentException("the name of a field is empty");
            }
            if (!seenNames.add(name)) {
                throw JsonValues.createDuplicateFieldError();
            }
            if (parser.nextToken() != JsonToken.VALUE_NULL) {
                return name;
            }
        }
        return "";
    }
}
