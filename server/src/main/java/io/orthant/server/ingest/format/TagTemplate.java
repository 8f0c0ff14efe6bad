package io.orthant.server.ingest.format;

import io.orthant.bitmap.expression.TagNames;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A tag name with placeholders, such as {@code visits:{section}:{ts:date}}.
 *
 * @param literals the text before each placeholder, and after the last
 */
record TagTemplate(List<String> literals, List<Placeholder> placeholders) {
    record Placeholder(String column, boolean isDate) {}

    private static final Pattern PLACEHOLDER = Pattern.compile("\\{([^{}:]+)(:date)?}");

    static TagTemplate parse(String text) {
        List<String> literals = new ArrayList<>();
        List<Placeholder> placeholders = new ArrayList<>();
        int end = 0;
        for (Matcher matcher = PLACEHOLDER.matcher(text); matcher.find(); end = matcher.end()) {
            literals.add(text.substring(end, matcher.start()));
            placeholders.add(new Placeholder(matcher.group(1).strip(), matcher.group(2) != null));
        }
        literals.add(text.substring(end));
        if (literals.stream().anyMatch(literal -> literal.contains("{") || literal.contains("}"))) {
            throw new IllegalArgumentException(
                    "tag_template " + TagNames.describe(text) + " has a brace outside {COLUMN} and {COLUMN:date}");
        }
        TagNames.normalize(String.join("x", literals));
        return new TagTemplate(literals, placeholders);
    }
}
