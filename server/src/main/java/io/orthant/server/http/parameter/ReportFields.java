package io.orthant.server.http.parameter;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.orthant.bitmap.expression.TagNames;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.client.api.Dimension;
import io.orthant.client.api.Dimension.NamedExpression;
import io.orthant.client.api.TagSelection;
import io.orthant.server.ingest.batch.IdScheme;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** The parameters of reports. */
public final class ReportFields {
    /** The encoding of a response. */
    public enum Format {
        JSON,
        CSV
    }

    public static final Field<Format> FORMAT = Field.ofEnum("format", Format.class);
    public static final Field<String> BASE = Field.ofText("base");
    public static final Field<TagSelection.Sort> SORT = Field.ofEnum("sort", TagSelection.Sort.class);
    public static final Field<Long> MIN_COUNT = new Field<>("min_count", false, JsonValues::readId);
    public static final Field<String> VALUE = Field.ofText("value");

    /** In millionths. */
    public static final Field<List<Long>> BOUNDS = Field.ofList("bounds", JsonValues::readDecimal);

    public static final Field<List<Dimension>> DIMENSIONS = Field.ofList("dimensions", ReportFields::readDimension);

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
        Dimension dimension = parser.hasToken(JsonToken.VALUE_STRING)
                ? Dimension.parse(parser.getText())
                : readDimensionObject(parser);
        String prefix = dimension.prefix();
        List<NamedExpression> expressions = dimension.expressions();
        if ((prefix == null) == (expressions == null) || (expressions != null && expressions.isEmpty())) {
            throw new IllegalArgumentException("give either \"prefix\" or at least one of \"expressions\"");
        }
        if (expressions != null
                && expressions.stream().map(NamedExpression::name).distinct().count() < expressions.size()) {
            throw new IllegalArgumentException("two expressions have the same name");
        }
        return prefix == null ? dimension : Dimension.ofPrefix(TagNames.normalizePrefix(prefix));
    }

    private static Dimension readDimensionObject(JsonParser parser) throws IOException {
        JsonValues.expectToken(parser, JsonToken.START_OBJECT, "an object or a string");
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
