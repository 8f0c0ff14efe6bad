package io.orthant.bitmap.expression;

import java.time.LocalDate;
import java.time.YearMonth;
import java.time.temporal.ChronoUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The days of a tag range whose bounds vary in an ISO date, with {@code prefix} before it, and {@code suffix} after it and its time. */
public record DateRange(String prefix, LocalDate firstDay, int dayCount, boolean hasTime, String suffix) {
    private static final Pattern DATE = Pattern.compile("([0-9]{4}-(?:0[1-9]|1[0-2]))-([0-9]{2})");

    /** Returns null unless {@code field} spans at least one day of the calendar. A bound such as {@code 2027-02-31} need not be one. */
    static @Nullable DateRange find(VaryingField field) {
        Matcher first = DATE.matcher(field.first());
        Matcher last = DATE.matcher(field.last());
        if (!first.lookingAt() || !last.lookingAt()) {
            return null;
        }
        YearMonth firstMonth = YearMonth.parse(first.group(1));
        YearMonth lastMonth = YearMonth.parse(last.group(1));
        LocalDate firstDay = firstMonth
                .atDay(1)
                .plusDays(Math.clamp(Integer.parseInt(first.group(2)) - 1L, 0, firstMonth.lengthOfMonth()));
        LocalDate endDay =
                lastMonth.atDay(1).plusDays(Math.min(Integer.parseInt(last.group(2)), lastMonth.lengthOfMonth()));
        int dayCount = (int) ChronoUnit.DAYS.between(firstDay, endDay);
        // A tag need not have the Z of a time in UTC.
        String suffix = field.hasTime() && field.suffix().equals("Z") ? "" : field.suffix();
        return dayCount < 1 ? null : new DateRange(field.prefix(), firstDay, dayCount, field.hasTime(), suffix);
    }

    /** Returns the text with which the tags of the day with the index {@code dayIndex} start. */
    public String getDayPrefix(int dayIndex) {
        return prefix + firstDay.plusDays(dayIndex);
    }

    /** Returns the tag of that day, without a time. Without a suffix, the range also selects the tags that start with it. */
    public String getDayTag(int dayIndex) {
        return getDayPrefix(dayIndex) + suffix;
    }
}
