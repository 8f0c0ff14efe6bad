package io.orthant.server.ingest.format;

import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * Recognizes a serialized document or a printed table from its first lines, each of which would be a valid string ID. One bracket,
 * space or angle bracket is no evidence, because IDs contain them too.
 */
final class StructuredText {
    /** Bounds the time of the patterns. A longer line is refused as an ID. */
    private static final int MAX_LINE_LENGTH = 1024;

    /** A title or a declaration can precede the structure. */
    private static final int LEADING_LINE_COUNT = 3;

    /** An array, object or tuple that opens at the end of a line, or starts with a string or with several numbers. */
    private static final Predicate<String> CONTAINER_START = Pattern.compile(
                    "^[\\h\\[{(]*[\\[{(]\\h*($|([\"']).*\\2)|[=:]\\h[\\[{]\\h*$|^\\h*\\[\\h*-?[0-9]+,\\h*$")
            .asPredicate();

    /** As the only line: an empty container, or an array of one number. */
    private static final Predicate<String> SMALL_CONTAINER =
            Pattern.compile("\\h*(\\[\\h*(-?[0-9]+\\h*)?]|\\{\\h*})\\h*").asMatchPredicate();

    private static final Predicate<String> SINGLE_QUOTED =
            Pattern.compile("\\h*'.*'\\h*").asMatchPredicate();

    /** Unlike {@code <ann@example.org>}: a declaration, an attribute, an end tag or an empty element. */
    private static final Predicate<String> MARKUP = Pattern.compile(
                    "(?i)<\\?xml|<!doctype|<[a-z][\\w:.-]*\\h+[\\w:-]+=[\"']|</[a-z][\\w:.-]*>|<[a-z][\\w:.-]*\\h?/>")
            .asPredicate();

    private static final Predicate<String> LIST_ITEM =
            Pattern.compile("^\\h*[-*]\\h").asPredicate();

    /** A horizontal rule, or a line of a frame in box-drawing characters. */
    private static final Predicate<String> TABLE_BORDER = Pattern.compile(
                    "^(?=.*[-=]{3})[-=+:|\\h]+$|^\\h*[\\u2500-\\u257F]{3}")
            .asPredicate();

    /** The ID column's name as a word of its own, unlike in the ID {@code user_id:17}. */
    private static final Predicate<String> ID_COLUMN_WORD = Pattern.compile(
                    "(?i)(^|[\\h\"'(>|│])user_?ids?([\\h\"'),<|│]|:\\h|:?$)")
            .asPredicate();

    private static final Predicate<String> INDEXED_ROW =
            Pattern.compile("^\\h*[0-9]+\\h+\\H").asPredicate();
    private static final Predicate<String> PADDED_INDEXED_ROW =
            Pattern.compile("^\\h*[0-9]+\\h{2,}\\H|^dtype: ").asPredicate();

    private StructuredText() {}

    /** @param lines the first nonblank lines of an input without a header; at least one */
    static boolean isStructured(List<String> lines) {
        List<String> prefixes = lines.stream()
                .map(line -> line.substring(0, Math.min(line.length(), MAX_LINE_LENGTH)))
                .toList();
        return isContainer(prefixes)
                || (prefixes.getFirst().strip().startsWith("<")
                        && prefixes.stream().anyMatch(MARKUP))
                || isItemList(prefixes)
                || prefixes.stream().limit(2).anyMatch(TABLE_BORDER)
                || prefixes.stream().anyMatch(ID_COLUMN_WORD)
                || hasIndexColumn(prefixes)
                || prefixes.stream().limit(2).allMatch(PADDED_INDEXED_ROW);
    }

    /** Returns whether the first of the nonblank {@code lines} is a header that is indented past a column of row numbers. */
    static boolean hasIndexColumn(List<String> lines) {
        return lines.size() > 1
                && isIndented(lines.getFirst())
                && !INDEXED_ROW.test(lines.getFirst())
                && lines.stream().skip(1).limit(2).allMatch(INDEXED_ROW);
    }

    /** JSON or a literal of a programming language, also without its brackets. */
    private static boolean isContainer(List<String> lines) {
        if (lines.stream().limit(LEADING_LINE_COUNT).anyMatch(CONTAINER_START)
                || lines.stream().allMatch(SINGLE_QUOTED)) {
            return true;
        }
        return lines.size() == 1
                ? SMALL_CONTAINER.test(lines.getFirst())
                : lines.stream()
                        .limit(lines.size() - 1)
                        .allMatch(line -> line.strip().endsWith(","));
    }

    /** A sequence in YAML, or a list in Markdown. */
    private static boolean isItemList(List<String> lines) {
        List<String> items = lines.stream()
                .dropWhile(line -> line.strip().endsWith(":") || line.startsWith("#"))
                .toList();
        return !items.isEmpty()
                && LIST_ITEM.test(items.getFirst())
                && items.stream().allMatch(LIST_ITEM.or(StructuredText::isIndented));
    }

    private static boolean isIndented(String line) {
        return Character.isWhitespace(line.charAt(0));
    }
}
