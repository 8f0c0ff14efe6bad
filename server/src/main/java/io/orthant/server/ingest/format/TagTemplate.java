package io.orthant.server.ingest.format;

import io.orthant.bitmap.expression.TagNames;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A tag name with placeholders, such as {@code visits:{section}:{ts:date}}.
 *
 * @param literals the text before each placeholder, and after the last
 */
record TagTemplate(List<String> literals, List<Placeholder> placeholders) {
    record Placeholder(String column, boolean isDate) {}

    private static final Pattern PLACEHOLDER = Pattern.compile("\\{([^{}:]+)(:date)?}");

    /** ISO 8601, and what PostgreSQL, BigQuery and Snowflake print. The groups are the date, the time and the offset. */
    private static final Pattern TIMESTAMP = Pattern.compile("([0-9]{4})-([0-9]{2})-([0-9]{2})"
            + "(?:[T ]([0-9]{1,2}):([0-9]{2})(?::([0-9]{2})(?:[.,][0-9]+)?)? ?(Z|UTC|[+-][0-9]{2}(?::?[0-9]{2})?)?)?");

    /** Seconds or milliseconds, from 2001 to 2286. A shorter number could be a date without separators. */
    private static final Pattern UNIX_TIME = Pattern.compile("([1-9][0-9]{9})([0-9]{3})?(\\.[0-9]+)?");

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

    /** Returns the date of a timestamp in {@code zone}, or null if it is invalid. A time without an offset is a local one. */
    static @Nullable LocalDate parseDate(String text, ZoneId zone) {
        Matcher timestamp = TIMESTAMP.matcher(text);
        if (!timestamp.matches()) {
            Matcher unixTime = UNIX_TIME.matcher(text);
            return unixTime.matches()
                    ? LocalDate.ofInstant(Instant.ofEpochSecond(parseGroup(unixTime, 1)), zone)
                    : null;
        }
        try {
            LocalDate date = LocalDate.of(
                    (int) parseGroup(timestamp, 1), (int) parseGroup(timestamp, 2), (int) parseGroup(timestamp, 3));
            LocalTime time = LocalTime.of(
                    (int) parseGroup(timestamp, 4), (int) parseGroup(timestamp, 5), (int) parseGroup(timestamp, 6));
            String offset = timestamp.group(7);
            return offset == null
                    ? date
                    : LocalDate.ofInstant(
                            date.atTime(time).toInstant(offset.equals("UTC") ? ZoneOffset.UTC : ZoneOffset.of(offset)),
                            zone);
        } catch (DateTimeException _) {
            return null;
        }
    }

    /** Returns 0 for an absent group. */
    private static long parseGroup(Matcher matcher, int group) {
        String digits = matcher.group(group);
        return digits == null ? 0 : Long.parseLong(digits);
    }
}
