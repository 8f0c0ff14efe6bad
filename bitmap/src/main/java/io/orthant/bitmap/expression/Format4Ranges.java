package io.orthant.bitmap.expression;

import java.time.LocalDate;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Tag ranges as release 0.4.0 reads them, in which every number of a bound varies. Its logs hold saves with that meaning, and its
 * nodes take part in queries until the cluster's feature version rises.
 */
public final class Format4Ranges {
    private static final Pattern NUMBER = Pattern.compile("[0-9]+");
    private static final Pattern DATE = Pattern.compile("(?<![0-9])[0-9]{4}-[0-9]{2}-[0-9]{2}(?![0-9])");

    /** Two numbers around one point or comma, except for the seconds of a time. */
    private static final Pattern DECIMAL =
            Pattern.compile("(?<![0-9]|[0-9][.,]|:[0-9][0-9]:)[0-9]++[.,][0-9]++(?![.,][0-9])");

    /** A day or a month with its year last: {@code 31.01.2027}, {@code 01-Jan-2027}, {@code 1/31/27} or {@code 01/2027}. */
    private static final Pattern YEAR_LAST = Pattern.compile("(?<![0-9]|[0-9][-/.])"
            + "([0-9]{1,2}([-/. ])([0-9]{1,2}|\\p{L}{3})\\2(19|20)|[0-9]{1,2}/[0-9]{1,2}/|(?<!\\p{L})[01]?[0-9][-/](19|20))"
            + "[0-9]{2}(?![-/.]?[0-9])");

    private Format4Ranges() {}

    /** Returns whether a node of that release fails to parse {@code range}, which this release has accepted. */
    public static boolean isRefused(Expression.TagRange range) {
        String first = range.first();
        String last = range.last();
        int mismatch = Arrays.mismatch(first.toCharArray(), last.toCharArray());
        int commonLength = mismatch < 0 ? first.length() : mismatch;
        return (hasOwnMatch(YEAR_LAST, first, commonLength) && hasOwnMatch(YEAR_LAST, last, commonLength))
                || hasOwnMatch(DECIMAL, first, commonLength)
                || hasOwnMatch(DECIMAL, last, commonLength);
    }

    /** Returns the days that a node of that release checks for {@code range}, or null. */
    public static @Nullable DateRange findDays(Expression.TagRange range) {
        String first = range.first();
        String last = range.last();
        for (Matcher date = DATE.matcher(first); first.length() == last.length() && date.find(); ) {
            String prefix = first.substring(0, date.start());
            String suffix = first.substring(date.end());
            if (last.startsWith(prefix) && last.endsWith(suffix)) {
                try {
                    LocalDate firstDay = LocalDate.parse(date.group());
                    LocalDate lastDay = LocalDate.parse(last.substring(date.start(), date.end()));
                    return new DateRange(
                            prefix, firstDay, (int) ChronoUnit.DAYS.between(firstDay, lastDay) + 1, false, suffix);
                } catch (DateTimeParseException e) {
                    return null;
                }
            }
        }
        return null;
    }

    static TagBounds createBounds(String first, String last) {
        if (!NUMBER.matcher(first).find() || !VaryingField.haveSameForm(first, last)) {
            return TagBounds.ofAllNames(first, last);
        }
        MatchResult firstNumber = NUMBER.matcher(first).results().toList().getLast();
        MatchResult lastNumber = NUMBER.matcher(last).results().toList().getLast();
        String amountPrefix = first.substring(0, firstNumber.start());
        return new TagBounds(
                "",
                first.substring(0, firstNumber.end()),
                last.substring(0, lastNumber.end()),
                first.substring(firstNumber.end()),
                TagBounds.findTailIndex(first),
                true,
                amountPrefix.equals(last.substring(0, lastNumber.start())) ? amountPrefix : null,
                null);
    }

    /** Ignores a match that ends before {@code commonLength}, since both bounds have it. */
    private static boolean hasOwnMatch(Pattern pattern, String name, int commonLength) {
        return pattern.matcher(name).results().mapToInt(MatchResult::end).anyMatch(end -> end >= commonLength);
    }
}
