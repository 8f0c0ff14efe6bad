package io.orthant.bitmap.expression;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A tag range whose bounds differ in one ISO date, and have {@code prefix} before it and {@code suffix} after it. */
public record DateRange(String prefix, LocalDate firstDay, int dayCount, String suffix) {
    private static final Pattern DATE = Pattern.compile("(?<![0-9])[0-9]{4}-[0-9]{2}-[0-9]{2}(?![0-9])");
    private static final int DATE_LENGTH = "2027-01-31".length();

    /** Returns null if the bounds of {@code range} are not two dates. */
    public static @Nullable DateRange find(Expression.TagRange range) {
        String first = range.first();
        String last = range.last();
        if (first.length() != last.length() || first.length() < DATE_LENGTH) {
            return null;
        }
        for (Matcher date = DATE.matcher(first); date.find(); ) {
            String prefix = first.substring(0, date.start());
            String suffix = first.substring(date.end());
            if (last.startsWith(prefix) && last.endsWith(suffix)) {
                LocalDate firstDay = parseDate(first, date.start());
                LocalDate lastDay = parseDate(last, date.start());
                return firstDay == null || lastDay == null
                        ? null
                        : new DateRange(prefix, firstDay, (int) ChronoUnit.DAYS.between(firstDay, lastDay) + 1, suffix);
            }
        }
        return null;
    }

    /** Returns the tag of the day with the index {@code dayIndex}. Without a suffix, the range also selects the tags that start with it. */
    public String getDayTag(int dayIndex) {
        return prefix + firstDay.plusDays(dayIndex) + suffix;
    }

    /** Returns null for a day that no calendar has, such as the bound {@code 2027-02-31}. */
    private static @Nullable LocalDate parseDate(String name, int start) {
        try {
            return LocalDate.parse(name.subSequence(start, start + DATE_LENGTH));
        } catch (DateTimeException e) {
            return null;
        }
    }
}
