package io.orthant.cli.importing;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Decides whether a later field of two names can outweigh the first one that differs, as the month does in {@code 01-02-2027} and
 * {@code 31-01-2027}. It can if it orders the names the other way and may be a calendar field, unless the first field is known to be
 * the most significant one.
 */
final class FieldSignificance {
    private static final String YEAR = "(?:19|20)[0-9]{2}";
    private static final String PADDED_DAY = "(?:0[1-9]|[12][0-9]|3[01])";
    private static final String PADDED_MONTH = "(?:0[1-9]|1[0-2])";
    private static final String MONTH_NAME =
            "(?<![A-Za-z])(?i:jan(?:uary)?|feb(?:ruary)?|mar(?:ch)?|apr(?:il)?|may|june?"
                    + "|july?|aug(?:ust)?|sep(?:t|tember)?|oct(?:ober)?|(?:nov|dec)(?:ember)?)(?![A-Za-z])";

    private static final String YEAR_FIRST_DATE = "(?<![0-9])" + YEAR + "(?:" + PADDED_MONTH + PADDED_DAY
            + "[0-9]*|(?<separator>[-._/])[0-5]?[0-9]\\k<separator>[0-3]?[0-9]|[-._][01]?[0-9](?=/)|[-._]?[QW][0-9]{1,2})(?![0-9])";
    private static final String TIME_SEPARATOR = "(?:[-_.:/ Th]|--|%3A)";

    /** Dates with the year last and without separators. Each has four groups. */
    private static final List<Pattern> COMPACT_DATES = List.of(
            Pattern.compile("(?<![0-9])(" + PADDED_DAY + ")(" + PADDED_DAY + "|)(20[0-9]{2})([0-9]*)"),
            Pattern.compile("(?<![0-9])(?!" + YEAR + PADDED_MONTH + ")(" + PADDED_DAY + ")(" + PADDED_DAY
                    + ")([23][0-9])()(?![0-9])"),
            Pattern.compile("(?<![0-9])(" + PADDED_DAY + ")(" + PADDED_DAY + ")[-._ ](" + YEAR + ")()(?![-._]?[0-9])"),
            Pattern.compile("(?<![0-9A-Za-z])([0-9]{1,2})(" + MONTH_NAME + ")([0-9]{2,})()"));

    private static final Pattern MONTH = Pattern.compile(MONTH_NAME);
    private static final Pattern DATE = Pattern.compile(YEAR_FIRST_DATE);
    private static final Pattern TIMESTAMP =
            Pattern.compile(YEAR_FIRST_DATE + "(?:" + TIME_SEPARATOR + "[0-9]{1,6}(?![0-9])){0,3}");
    private static final Pattern DATE_BETWEEN_YEARS =
            Pattern.compile("(" + YEAR + ")(?:[-._/][0-9]{1,2}){2}[-._/](" + YEAR + ")(?![-._]?[0-9])");
    private static final Pattern CLOCK_TIME = Pattern.compile("[0-9]{1,2}(?:(?::|%3A)[0-9]{2})+");
    private static final Pattern TWELVE_HOUR_TIME = Pattern.compile("(?<![0-9])[0-9]+(?:" + TIME_SEPARATOR
            + "[0-9]{2}){0,2}" + "(?:[.,][0-9]+)?(?:[-_.+\\h]|%20)?(?i:[ap]\\.?\\h?m)(?![A-Za-z])");

    /** The counters of a task and of its files, as Spark, Flink, Snowflake and Kafka Connect write them. */
    private static final Pattern TASK_COUNTERS = Pattern.compile("part-[0-9]{5}-|part-[0-9]+-[0-9]+(?![-_.]?[0-9])"
            + "|_[0-9]{1,3}_[0-9]{1,3}_0(?![-_]?[0-9])|\\+(?!(?:[0-9]{1,2}\\+){1,2}" + YEAR
            + "(?![0-9])|(?:[0-9]{1,2}\\+){2}[0-9]{2}(?![0-9]))[0-9]+\\+[0-9]+");

    /** In descending significance. */
    private static final List<String> TIME_PARTITION_KEYS = List.of(
            "year=",
            "yyyy=",
            "/yy=",
            "quarter=",
            "month=",
            "mm=",
            "week=",
            "day=",
            "dd=",
            "date=",
            "dt=",
            "/ds=",
            "hour=",
            "hh=",
            "hr=");

    private static final Pattern FIELD = Pattern.compile(TIMESTAMP.pattern() + "|[0-9]+|\\p{L}+");
    private static final Pattern NUMBER = Pattern.compile("[0-9]+");
    private static final Pattern YEAR_FIELD = Pattern.compile(YEAR);

    /** A day, a month or a year of two digits. A field that restarts at 0 is none. */
    private static final Pattern SHORT_CALENDAR_FIELD = Pattern.compile("0?[1-9]|[1-9][0-9]");

    private final String first;
    private final String second;
    private final int mismatchIndex;

    private FieldSignificance(String first, String second) {
        this.first = first;
        this.second = second;
        mismatchIndex = NamePair.findMismatch(first, second);
    }

    /** Returns whether {@code second} may precede {@code first}, although their first difference is ascending. */
    static boolean mayBeOutweighed(String first, String second) {
        FieldSignificance names = new FieldSignificance(first, second);
        if (names.differsInCounter()) {
            return false;
        }
        for (Pattern date : COMPACT_DATES) {
            if (names.differsIn(date) && !names.differsIn(DATE)) {
                return new FieldSignificance(
                                date.matcher(first).replaceAll("$1 $2 $3 $4"),
                                date.matcher(second).replaceAll("$1 $2 $3 $4"))
                        .hasOpposingField();
            }
        }
        return names.hasOpposingField();
    }

    /** As in {@code part-1-7} or {@code offset=120637/}. */
    private boolean differsInCounter() {
        MatchResult value = NamePair.findAtIndex(NamePair.PARTITION_VALUE, second, mismatchIndex);
        return NamePair.findAtIndex(TASK_COUNTERS, second, mismatchIndex) != null
                || (value != null
                        && value.group().matches("[0-9]{1,7}")
                        && !precedesLargerTimeUnit(second, value)
                        && NamePair.BEFORE_PLAIN_PARTITION_VALUE
                                .matcher(second.substring(0, value.start()))
                                .find());
    }

    /** As in {@code 2027/05/04/2027}, where the date could start at either year. */
    private boolean hasDateBetweenYears(String name) {
        MatchResult date = NamePair.findAtIndex(DATE_BETWEEN_YEARS, name, mismatchIndex);
        return date != null && Math.abs(Integer.parseInt(date.group(1)) - Integer.parseInt(date.group(2))) <= 1;
    }

    private boolean hasOpposingField() {
        if (differsIn(MONTH)) {
            return true;
        }
        if (differsIn(DATE) && !(hasDateBetweenYears(first) && hasDateBetweenYears(second))) {
            return false;
        }
        if (differsIn(TWELVE_HOUR_TIME)) {
            return true;
        }
        MatchResult identifier = NamePair.findAtIndex(NamePair.IDENTIFIER, first, mismatchIndex);
        if (identifier != null && !NUMBER.matcher(identifier.group()).matches()) {
            return false;
        }
        MatchResult firstNumber = NamePair.findAtIndex(NUMBER, first, mismatchIndex);
        MatchResult secondNumber = NamePair.findAtIndex(NUMBER, second, mismatchIndex);
        if (firstNumber == null || secondNumber == null) {
            return false;
        }
        List<String> firstFields = readFields(first, firstNumber.end());
        List<String> secondFields = readFields(second, secondNumber.end());
        // These numbers are no day or month, so only a date after them can count more.
        boolean needsYear = firstNumber.group().length() > 2
                || secondNumber.group().length() > 2
                || differsIn(TIMESTAMP)
                || differsIn(CLOCK_TIME);
        boolean hasYear = firstFields.stream().anyMatch(YEAR_FIELD.asMatchPredicate())
                && secondFields.stream().anyMatch(YEAR_FIELD.asMatchPredicate());
        return IntStream.range(0, Math.min(firstFields.size(), secondFields.size()))
                .anyMatch(index -> isLaterTimestamp(firstFields.get(index), secondFields.get(index))
                        || ((hasYear || !needsYear) && mayBeLaterCalendarField(firstFields, secondFields, index)));
    }

    /** The fields after a partition's value restart in each partition, so they are left out. */
    private List<String> readFields(String name, int startIndex) {
        MatchResult value = NamePair.findAtIndex(NamePair.PARTITION_VALUE, name, mismatchIndex);
        int endIndex = value == null || precedesLargerTimeUnit(name, value) ? name.length() : value.end();
        String rest = NamePair.IDENTIFIER
                .matcher(name.substring(startIndex, endIndex))
                .replaceAll(match -> NUMBER.matcher(match.group()).matches() ? match.group() : "");
        return FIELD.matcher(rest).results().map(MatchResult::group).toList();
    }

    /** As in {@code month=12/year=2026/}. A later {@code mm=} counts only directly after a day, since it may hold minutes. */
    private static boolean precedesLargerTimeUnit(String name, MatchResult value) {
        String prefix = name.substring(0, value.start()).toLowerCase(Locale.ROOT);
        String rest = name.substring(value.end()).toLowerCase(Locale.ROOT);
        return TIME_PARTITION_KEYS.stream().anyMatch(prefix::endsWith)
                && TIME_PARTITION_KEYS.stream()
                        .takeWhile(key -> !prefix.endsWith(key))
                        .anyMatch(key -> key.equals("mm=")
                                ? (prefix.endsWith("dd=") || prefix.endsWith("day=")) && rest.startsWith("/mm=")
                                : rest.contains(key));
    }

    private static boolean mayBeLaterCalendarField(List<String> firstFields, List<String> secondFields, int index) {
        String firstField = firstFields.get(index);
        String secondField = secondFields.get(index);
        if (matchesBoth(YEAR_FIELD, firstField, secondField)
                || matchesBoth(SHORT_CALENDAR_FIELD, firstField, secondField)) {
            return Integer.parseInt(firstField) > Integer.parseInt(secondField);
        }
        // A word before a year may name a month in any language.
        boolean precedesYear = Character.isLetter(firstField.codePointAt(0))
                && index + 1 < firstFields.size()
                && YEAR_FIELD.matcher(firstFields.get(index + 1)).matches();
        return !firstField.equals(secondField) && (precedesYear || matchesBoth(MONTH, firstField, secondField));
    }

    private static boolean isLaterTimestamp(String firstField, String secondField) {
        return matchesBoth(TIMESTAMP, firstField, secondField)
                && Arrays.compare(parseNumbers(firstField), parseNumbers(secondField)) > 0;
    }

    private static BigInteger[] parseNumbers(String text) {
        return NUMBER.matcher(text)
                .results()
                .map(match -> new BigInteger(match.group()))
                .toArray(BigInteger[]::new);
    }

    private static boolean matchesBoth(Pattern pattern, String firstField, String secondField) {
        return pattern.matcher(firstField).matches()
                && pattern.matcher(secondField).matches();
    }

    /** Returns whether both names have a match of {@code pattern} at their first difference, and these matches differ. */
    private boolean differsIn(Pattern pattern) {
        MatchResult firstMatch = NamePair.findAtIndex(pattern, first, mismatchIndex);
        MatchResult secondMatch = NamePair.findAtIndex(pattern, second, mismatchIndex);
        return firstMatch != null && secondMatch != null && !firstMatch.group().equals(secondMatch.group());
    }
}
