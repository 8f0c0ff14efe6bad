package io.orthant.server.ingest.format;

import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.Month;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the date of a cell of {@code {column:date}}. A cell is accepted if all of its readings have the same date. */
public final class EventTimes {
    /** Follows a time that may be in UTC or a local one, as Parquet's INT96 type stores both. */
    public static final String UNKNOWN_ZONE_SUFFIX = " (UTC or local)";

    /** The groups are the hour, minute, second, half of the day, offset and name of the zone. */
    private static final String TIME =
            "(?:(?:[Tt:]|,? )([0-9]{1,2}):([0-9]{2})(?::([0-9]{2})(?:[.,][0-9]+)?)?(?:\\h?([AaPp])[Mm])?"
                    + " ?([Zz]|(?:UTC|GMT)?[+-][0-9]{1,2}(?::?[0-9]{2})?)?(?: ?[\\[(]?([A-Z][\\w/+ -]*)[\\])]?)?)?";

    private static final String WEEKDAY = "(?:(?:Mon|Tue|Wed|Thu|Fri|Sat|Sun)[a-z]*,? )?";
    private static final int TIME_GROUP = 4;
    private static final int SECONDS_DIGIT_COUNT = 10;

    /** A way to write a time. The components are the numbers of groups, and those of {@link #TIME} follow them. */
    private record Layout(Pattern pattern, int yearGroup, int monthGroup, int dayGroup) {
        Layout(String regex, int yearGroup, int monthGroup, int dayGroup) {
            this(Pattern.compile(regex), yearGroup, monthGroup, dayGroup);
        }
    }

    /** The year comes first, or the month has its English name. The order of day and month is otherwise unknown. */
    private static final Layout[] LAYOUTS = {
        new Layout("([0-9]{4})[-/.]([0-9]{1,2})[-/.]([0-9]{1,2})" + TIME, 1, 2, 3),
        new Layout(
                "((?:19|20)[0-9]{2})([0-9]{2})([0-9]{2})(?:[T _-]?([0-9]{2}):?([0-9]{2}):?([0-9]{2})(?:[.,][0-9]+)?()"
                        + "(Z|[+-][0-9]{2}(?::?[0-9]{2})?)?())?",
                1, 2, 3),
        new Layout(WEEKDAY + "([0-9]{1,2})[-/ ]([A-Za-z]{3,9})[-/ ]([0-9]{4})" + TIME, 3, 2, 1),
        new Layout(WEEKDAY + "([A-Za-z]{3,9}) ([0-9]{1,2}),? ([0-9]{4})" + TIME, 3, 1, 2)
    };

    /** Seconds, milliseconds, microseconds or nanoseconds, from 2001 to 2286. */
    private static final Pattern UNIX_TIME = Pattern.compile("[1-9][0-9]{9}(?:[0-9]{3}){0,3}(?:\\.[0-9]+)?");

    /** The forms yyyyMMddHH from 1970 on, and yyMMddHHmm from 2020 on. As Unix seconds, they are from 2032 on. */
    private static final Pattern CALENDAR_DIGITS = Pattern.compile("(19[7-9]|20[0-9])[0-9]"
            + "(0[1-9]|1[0-2])[0-3][0-9][0-2][0-9]" + "|[2-9][0-9](0[1-9]|1[0-2])[0-3][0-9][0-2][0-9][0-5][0-9]");

    private static final Pattern SCIENTIFIC = Pattern.compile("[1-9](\\.[0-9]+)?[eE]\\+?[01]?[0-9]");

    private static final String INVALID = "is not a time such as 2027-01-09 or 2027-01-09T13:30:00Z, or a Unix time";

    private EventTimes() {}

    /**
     * Returns the date of a time in {@code zone}. A time without a zone is a local one.
     *
     * @throws IllegalArgumentException whose message continues "the value ..."
     */
    static LocalDate parseDate(String text, ZoneId zone) {
        if (text.endsWith(UNKNOWN_ZONE_SUFFIX)) {
            String local = text.substring(0, text.indexOf(UNKNOWN_ZONE_SUFFIX));
            return requireSameDate(
                    parseDate(local, zone),
                    parseDate(local + "Z", zone),
                    "since its file does not say which it is; write the column with a zone or, for the dates as stored,"
                            + " set time_zone to UTC");
        }
        // The character spares most calendar times the pattern.
        if (text.length() > 4
                && Character.isDigit(text.charAt(4))
                && UNIX_TIME.matcher(text).matches()) {
            return parseUnixTime(text, zone);
        }
        try {
            for (Layout layout : LAYOUTS) {
                Matcher time = layout.pattern.matcher(text);
                if (time.matches()) {
                    return parseCalendarTime(time, layout, zone);
                }
            }
        } catch (DateTimeException e) {
            throw new IllegalArgumentException(INVALID, e);
        }
        if (!SCIENTIFIC.matcher(text).matches()) {
            throw new IllegalArgumentException(INVALID);
        }
        return parseScientific(text, zone);
    }

    private static LocalDate parseUnixTime(String text, ZoneId zone) {
        String seconds = text.substring(0, SECONDS_DIGIT_COUNT);
        if (text.length() == SECONDS_DIGIT_COUNT
                && CALENDAR_DIGITS.matcher(seconds).matches()) {
            throw new IllegalArgumentException(
                    "could be Unix seconds, or a date with its hour; write it like 2027-01-09T23:00, or in Unix milliseconds");
        }
        return LocalDate.ofInstant(Instant.ofEpochSecond(Long.parseLong(seconds)), zone);
    }

    /** A spreadsheet writes {@code E+}, and rounds to the digits that it shows. Java omits the sign, and only zeros. */
    private static LocalDate parseScientific(String text, ZoneId zone) {
        BigDecimal number = new BigDecimal(text);
        BigDecimal error = text.contains("+") ? number.ulp().divide(BigDecimal.TWO) : BigDecimal.ZERO;
        return requireSameDate(
                parseUnixNumber(number.subtract(error), zone),
                parseUnixNumber(number.add(error), zone),
                "since a spreadsheet has probably dropped digits; export the times again from their source");
    }

    private static LocalDate parseUnixNumber(BigDecimal number, ZoneId zone) {
        String text = number.toPlainString();
        if (!UNIX_TIME.matcher(text).matches()) {
            throw new IllegalArgumentException(INVALID);
        }
        return parseUnixTime(text, zone);
    }

    private static LocalDate parseCalendarTime(Matcher time, Layout layout, ZoneId zone) {
        LocalDate date = LocalDate.of(
                parseGroup(time, layout.yearGroup),
                parseMonth(time.group(layout.monthGroup)),
                parseGroup(time, layout.dayGroup));
        LocalDateTime local = date.atTime(
                parseHour(parseGroup(time, TIME_GROUP), time.group(TIME_GROUP + 3)),
                parseGroup(time, TIME_GROUP + 1),
                parseGroup(time, TIME_GROUP + 2));
        String offset = time.group(TIME_GROUP + 4);
        if (offset != null) {
            ZoneOffset zoneOffset =
                    ZoneOffset.of(offset.length() == 1 ? "Z" : offset.substring(offset.charAt(0) > '9' ? 3 : 0));
            return LocalDate.ofInstant(local.toInstant(zoneOffset), zone);
        }
        String name = time.group(TIME_GROUP + 5);
        if (name == null || name.isEmpty()) {
            return date;
        }
        if (!name.contains("/") && !name.equals("UTC") && !name.equals("GMT")) {
            throw new IllegalArgumentException(
                    "has a zone whose name may stand for several; write an offset such as +01:00, or a region such as Europe/Berlin");
        }
        ZonedDateTime zoned = local.atZone(ZoneId.of(name));
        return requireSameDate(
                zoned.withZoneSameInstant(zone).toLocalDate(),
                zoned.withLaterOffsetAtOverlap().withZoneSameInstant(zone).toLocalDate(),
                "since that hour occurs twice; write its offset");
    }

    private static Month parseMonth(String text) {
        if (text.charAt(0) <= '9') {
            return Month.of(Integer.parseInt(text));
        }
        return Stream.of(Month.values())
                .filter(month -> month.name().startsWith(text.toUpperCase(Locale.ROOT)))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(INVALID));
    }

    private static int parseHour(int hour, @Nullable String halfOfDay) {
        if (halfOfDay == null || halfOfDay.isEmpty()) {
            return hour;
        }
        if (hour > 12) {
            throw new IllegalArgumentException(INVALID);
        }
        return hour % 12 + (halfOfDay.equalsIgnoreCase("P") ? 12 : 0);
    }

    private static LocalDate requireSameDate(LocalDate first, LocalDate second, String cause) {
        if (!first.equals(second)) {
            throw new IllegalArgumentException("could be on " + first + " or on " + second + ", " + cause);
        }
        return first;
    }

    /** Returns 0 for an absent group. */
    private static int parseGroup(Matcher matcher, int group) {
        String digits = matcher.group(group);
        return digits == null ? 0 : Integer.parseInt(digits);
    }
}
