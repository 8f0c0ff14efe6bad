package io.orthant.bitmap.expression;

import java.math.BigInteger;
import java.time.Month;
import java.util.Arrays;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The bounds of a tag range, split into a common {@code prefix}, the one field that varies, and a common {@code suffix}. The
 * selection and the missing days both follow from this split.
 *
 * <p>Only the {@link Kind}s span several numbers. Bounds with any other arrangement of numbers that has two readings are refused, so
 * an unknown spelling gives an error and never a wrong selection.
 */
record VaryingField(String prefix, Kind kind, String first, String last, String suffix) {
    private static final String YEAR = "(?:19|20)[0-9]{2}";
    private static final String ONE_OR_TWO_DIGITS = "[0-9]{1,2}";
    private static final String MINUTES = "(?::[0-5][0-9]){1,2}(?:\\.[0-9]++)?";

    /** In the order in which they are tried. */
    enum Kind {
        /** A day with its year first, and optionally a time of day. */
        DAY("(?:[0-9]{4}(?:([-/._ ])" + ONE_OR_TWO_DIGITS + "\\1|-W[0-9]{2}-)" + ONE_OR_TWO_DIGITS
                + "|" + YEAR + "(?:(?::" + ONE_OR_TWO_DIGITS + "){2}|(?:\\p{L}" + ONE_OR_TWO_DIGITS
                + "){2}|[01][0-9][0-3][0-9]))"
                + "(?:T[0-9]++(?::[0-9]++)*+(?:\\.[0-9]++)?| " + ONE_OR_TWO_DIGITS + "(?::[0-9]++)++(?:\\.[0-9]++)?)?"),
        VERSION("[0-9]++(?:\\.[0-9]++){2,}+"),
        /** A month, week, quarter, half or day of a year, after that year. */
        PERIOD("[0-9]{4}(?:[-/_ ]|[-/._ ]?(?i:[QWMH年]))[0-9]{1,3}"),
        TIME("(?:[01]?[0-9]|2[0-4])" + MINUTES),
        /** A bucket of numbers, such as {@code 18-24} or {@code 25k-50k}. */
        INTERVAL("[0-9]++(\\p{L}*+) ?(?:[-–_]|to) ?\\p{Sc}?[0-9]++(?=\\1)"),
        INTEGER("[0-9]++"),
        /** The rest of two names whose numbers are the same. */
        WORD("[^0-9:=/_]*+");

        private final Pattern pattern;

        Kind(String regex) {
            pattern = Pattern.compile("(?<![0-9])" + regex + "(?![0-9])");
        }
    }

    private static final Pattern NUMBER = Pattern.compile("[0-9]+");
    private static final Pattern WHOLE_YEAR = Pattern.compile("(?<![0-9])" + YEAR + "(?![0-9])");

    private static final String MONTH_NAME = Arrays.stream(Month.values())
            .map(month -> month.name().substring(0, 3) + "(?:" + month.name().substring(3) + ")?")
            .collect(Collectors.joining("|", "(?<!\\p{L})(?i:", ")(?!\\p{L})"));

    /** Ends a text in whose last part a day, week, month or quarter can precede a year. */
    private static final Pattern BEFORE_YEAR =
            Pattern.compile("(?:(?<![0-9])[0-9]{1,3}|" + MONTH_NAME + ")[^0-9:=]*+$");

    /** Ends a text with a day and a month, in either order, which can precede a year of two digits. */
    private static final Pattern BEFORE_SHORT_YEAR = Pattern.compile(
            "(?<![0-9])(?:[0-9]{1,2}|" + MONTH_NAME + ")([-/._ ])(?:[0-9]{1,2}|" + MONTH_NAME + ")\\1$");

    private static final Pattern DOTTED_DAY = Pattern.compile("[0-9]{1,2}\\.[0-9]{1,2}\\." + YEAR);
    private static final Pattern NUMBER_IN_SAME_PART = Pattern.compile("[^0-9:]*+[0-9]");
    private static final Pattern ZONE_OFFSET = Pattern.compile("[-+][0-9]{2}(?::?[0-9]{2})?(?![0-9])");

    /** A series is rarely numbered 0, but a window of hours usually starts there. */
    private static final Pattern FIRST_NUMBER_ZERO = Pattern.compile("[^0-9]*+0++(?![0-9])");

    /** Windows of times start and end at these minutes. Other equal ones can be a fixed number. */
    private static final Pattern USUAL_MINUTES = Pattern.compile("(?::(?:00|15|30|45|59))++");

    private static final Pattern BEFORE_FRACTION = Pattern.compile("[0-9][.,]$");
    private static final Pattern FRACTION = Pattern.compile("[.,][0-9]++");

    /** Throws {@link IllegalArgumentException} with the cause if the bounds have no split, or two readings. */
    static VaryingField parse(String first, String last) {
        return NUMBER.matcher(first).find() && haveSameForm(first, last)
                ? splitNumbers(first, last)
                : splitWords(first, last);
    }

    static void requireAscendingBounds(String first, String last) {
        if (TagNames.compareNaturally(first, last) > 0) {
            throw new IllegalArgumentException("has a first bound above its last" + getSignHint(first, last));
        }
    }

    static boolean haveSameForm(String first, String last) {
        return NUMBER.matcher(first).replaceAll("0").equals(NUMBER.matcher(last).replaceAll("0"));
    }

    private static VaryingField splitWords(String first, String last) {
        int length = getCommonLength(first, last);
        if (!Kind.WORD
                .pattern
                .matcher(first.substring(length) + last.substring(length))
                .matches()) {
            if (haveSameForm(
                    FRACTION.matcher(first).replaceAll(""),
                    FRACTION.matcher(last).replaceAll(""))) {
                throw createFractionError();
            }
            throw new IllegalArgumentException(
                    "has bounds with different prefixes or forms; they may differ only in their numbers, or only in"
                            + " a last word" + getSignHint(first, last));
        }
        return new VaryingField(
                first.substring(0, length), Kind.WORD, first.substring(length), last.substring(length), "");
    }

    private static VaryingField splitNumbers(String first, String last) {
        int index = first.equals(last) ? findLastFieldStart(first) : getCommonLength(first, last);
        while (index > 0 && TagNames.isDigit(first.charAt(index - 1))) {
            index--;
        }
        for (Kind kind : Kind.values()) {
            VaryingField field = findField(kind, first, last, index);
            if (field != null && field.isPlausible(index)) {
                field.requireOneReading(last);
                return field;
            }
        }
        throw new AssertionError("no number starts at index " + index + " of " + TagNames.describe(first));
    }

    /** Equal bounds vary in their last day or period, as a window of one day does, or else in their last number. */
    private static int findLastFieldStart(String name) {
        return Stream.of(Kind.DAY, Kind.PERIOD, Kind.INTEGER)
                .flatMap(kind -> kind.pattern.matcher(name).results().reduce((_, later) -> later).stream())
                .findFirst()
                .orElseThrow()
                .start();
    }

    /** Returns the field of {@code kind} that has the number at {@code index} in both bounds, or null. */
    private static @Nullable VaryingField findField(Kind kind, String first, String last, int index) {
        MatchResult firstMatch = findMatch(kind, first, index);
        MatchResult lastMatch = findMatch(kind, last, index);
        return firstMatch == null
                        || lastMatch == null
                        || firstMatch.start() != lastMatch.start()
                        || !haveSameForm(firstMatch.group(), lastMatch.group())
                ? null
                : new VaryingField(
                        first.substring(0, firstMatch.start()),
                        kind,
                        firstMatch.group(),
                        lastMatch.group(),
                        first.substring(firstMatch.end()));
    }

    private static @Nullable MatchResult findMatch(Kind kind, String name, int index) {
        return kind.pattern
                .matcher(name)
                .results()
                .filter(match -> match.start() <= index && index < match.end())
                .findFirst()
                .orElse(null);
    }

    /** {@code index} is that of the first number in which the bounds differ. */
    private boolean isPlausible(int index) {
        return switch (kind) {
            case PERIOD ->
                WHOLE_YEAR.matcher(first).lookingAt()
                        || WHOLE_YEAR.matcher(last).lookingAt();
            // If only the last number varies, as in store:12:10 TO store:12:50, an integer selects the same times.
            case TIME -> first.indexOf(':', index - prefix.length()) >= 0;
            case INTERVAL -> {
                List<BigInteger> ends = NUMBER.matcher(first + " " + last)
                        .results()
                        .map(number -> new BigInteger(number.group()))
                        .toList();
                yield ends.equals(ends.stream().sorted().toList())
                        && !ends.get(0).equals(ends.get(2))
                        && !ends.get(1).equals(ends.get(3));
            }
            case DAY, VERSION, INTEGER, WORD -> true;
        };
    }

    private void requireOneReading(String lastBound) {
        if (hasYearLast()) {
            throw new IllegalArgumentException("has dates that end with their year, but numbers compare from left to"
                    + " right; name the tags with the year first, as in 2027-01-31, or list them");
        }
        if (kind == Kind.INTEGER
                && (BEFORE_FRACTION.matcher(prefix).find()
                        || FRACTION.matcher(suffix).lookingAt())) {
            throw createFractionError();
        }
        if (kind == Kind.TIME && hasUnusualEqualMinutes()) {
            throw new IllegalArgumentException(
                    "can vary in a time of day, or in one number before a fixed one; list the tags");
        }
        String advice =
                "; write one range for each value of the later number, or end the bounds before it to take all its"
                        + " values; dates need the year first, as in 2027-01-31T17";
        if (!lastBound.equals(prefix + last + suffix)) {
            throw new IllegalArgumentException(
                    "has bounds that differ in more than one number, date, time or version" + advice);
        }
        if (!first.equals(last) && mayContinueInSuffix()) {
            throw new IllegalArgumentException("has a number in " + TagNames.describe(suffix)
                    + " that can be fixed, or a"
                    + " further part of " + TagNames.describe(first) + "; list the tags, or end the bounds before that"
                    + " number to take all its values; dates need the year first, as in 2027-01-31T17");
        }
    }

    private boolean hasUnusualEqualMinutes() {
        String minutes = first.substring(first.indexOf(':'));
        return minutes.equals(last.substring(last.indexOf(':')))
                && !USUAL_MINUTES.matcher(minutes).matches();
    }

    private boolean hasYearLast() {
        return switch (kind) {
            case VERSION ->
                DOTTED_DAY.matcher(first).matches() && DOTTED_DAY.matcher(last).matches();
            case INTEGER -> {
                boolean areYears = WHOLE_YEAR.matcher(first).matches()
                        && WHOLE_YEAR.matcher(last).matches();
                boolean haveTwoDigits = first.length() == 2 && last.length() == 2;
                yield !first.equals(last)
                        && ((areYears && BEFORE_YEAR.matcher(prefix).find())
                                || (haveTwoDigits
                                        && BEFORE_SHORT_YEAR.matcher(prefix).find()));
            }
            case DAY, PERIOD, TIME, INTERVAL, WORD -> false;
        };
    }

    /** A colon ends a part of a name, unless the parts spell a date out, as in {@code year:2027:month:1:day:31}. */
    private boolean mayContinueInSuffix() {
        if (kind == Kind.DAY) {
            boolean hasZone = hasTime()
                    && first.indexOf(':') >= 0
                    && ZONE_OFFSET.matcher(suffix).lookingAt();
            return !hasZone
                    && (NUMBER_IN_SAME_PART.matcher(suffix).lookingAt()
                            || FIRST_NUMBER_ZERO.matcher(suffix).lookingAt());
        }
        return NUMBER_IN_SAME_PART.matcher(suffix).lookingAt()
                || (kind == Kind.INTEGER
                        && NUMBER.matcher(suffix).find()
                        && WHOLE_YEAR.matcher(prefix + first).find());
    }

    boolean hasTime() {
        return kind == Kind.DAY && (first.indexOf('T') >= 0 || (first.indexOf(' ') >= 0 && first.indexOf(':') >= 0));
    }

    private static int getCommonLength(String first, String last) {
        int length = 0;
        while (length < Math.min(first.length(), last.length())
                && first.codePointAt(length) == last.codePointAt(length)) {
            length = first.offsetByCodePoints(length, 1);
        }
        return length;
    }

    private static IllegalArgumentException createFractionError() {
        return new IllegalArgumentException(
                "has a bound with a fraction, which sorts one way as an amount and another as a version;"
                        + " use whole numbers for amounts, and three parts such as 1.2.0 for versions");
    }

    private static String getSignHint(String first, String last) {
        return (first + " " + last).matches(".*(^|[^\\p{L}0-9])-[0-9].*")
                ? "; a minus sign is not part of a number"
                : "";
    }
}
