package io.orthant.cli.importing;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Decides whether the first difference of two file names determines their order. It does only in the cases listed here. */
final class NamePair {
    private static final Pattern DIGITS = Pattern.compile("[0-9]*");
    private static final Pattern TOKEN = Pattern.compile("[0-9A-Za-z]*");

    /** Ends before the name of an operation, as in {@code 1add}. */
    private static final Pattern HEXADECIMAL_DIGITS = Pattern.compile("(?i)((?!add|del|drop)[0-9a-f])*+");

    /** A UUID, a hash or a ULID. */
    static final Pattern IDENTIFIER = Pattern.compile("(?<![0-9A-Za-z])"
            + "(\\p{XDigit}{8}(-\\p{XDigit}{4}){2,3}(-\\p{XDigit}{12})?|\\p{XDigit}{8,}|01[A-Z][0-9A-Za-z]{4,})"
            + "(?![0-9A-Za-z])");

    /** The rests of two tokens after the digit that a counter increments, with {@code /} between them. {@code split} widens its suffix at {@code z}. */
    private static final Pattern CARRY = Pattern.compile("z*/a*|f*/0*");

    static final Pattern PARTITION_VALUE = Pattern.compile("(?<==)[^/=]*(?=/)");

    /** The key of a partition whose values are not times, directly before its value. */
    static final Pattern BEFORE_PLAIN_PARTITION_VALUE =
            Pattern.compile("(?i)(^|/)(?![^/]*(time|date|month|day|hour|hh|period)|(t|ts|dt|ds|h|hr)=)[^/=]+=$");

    /** Group 1 is the directory, and group 2 identifies the job. */
    private static final Pattern SPARK_PART = Pattern.compile(
            "(.*/|)part-[0-9]{5,}-(tid-[0-9]+|\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12})[^/]*");

    /** The rest of the name of a file that a later Hive job has added, from within its task number on. */
    private static final Pattern HIVE_COPY_REST = Pattern.compile("[0-9]+_[0-9]+_copy_[^/]*");

    /** Its first field is not the most significant one. */
    private static final Pattern YEAR_LAST_DATE = Pattern.compile("(?<![0-9]|[0-9][-._/])"
            + "([0-3]?[0-9]([-._/ ])[0-3]?[0-9]\\2|[0-3]?[0-9][-._ ]?[A-Za-z]{3}[-._ ]?|((?!00)[0-3][0-9]){2})"
            + "(19|20)[0-9]{2}(?![0-9])");

    /** A decimal separator, or any separator after the seconds of a Unix time or of a date and time. */
    private static final Pattern BEFORE_FRACTION =
            Pattern.compile("([0-9][.,]|(?<![0-9])(1[0-9]{9}|20[0-9]{2}(\\D?[0-9]{2}){5})[-_:])$");

    private static final Pattern BEFORE_MONTH_OR_DAY =
            Pattern.compile("(?<![0-9.])(19|20)[0-9]{2}\\.([0-9]{1,2}\\.)?$");

    /** Its width gives its precision, and not its magnitude. */
    private static final Pattern COMPACT_TIMESTAMP =
            Pattern.compile("20[0-9]{2}(0[1-9]|1[0-2])([0-3][0-9][0-9]*)?|1[5-9][0-9]{8,}");

    /** Further fields of a number or a time, such as a fraction or the seconds. A colon may be escaped or replaced. */
    private static final Pattern TRAILING_FIELDS = Pattern.compile("(?<=[0-9])(([-_.,:]|%3A)[0-9]+)++");

    private final String first;
    private final String second;
    private final int mismatchIndex;

    /** The common text before the numbers. */
    private final String prefix;

    private final String firstNumber;
    private final String secondNumber;

    /** The numbers, if read as hexadecimal. */
    private final String firstHexadecimal;

    private final String secondHexadecimal;

    NamePair(String first, String second) {
        this.first = first;
        this.second = second;
        mismatchIndex = findMismatch(first, second);
        int numberIndex = mismatchIndex;
        while (numberIndex > 0 && isDigitAt(first, numberIndex - 1)) {
            numberIndex--;
        }
        prefix = first.substring(0, numberIndex);
        firstNumber = readMatch(DIGITS, first, numberIndex);
        secondNumber = readMatch(DIGITS, second, numberIndex);
        firstHexadecimal = readMatch(HEXADECIMAL_DIGITS, first, numberIndex);
        secondHexadecimal = readMatch(HEXADECIMAL_DIGITS, second, numberIndex);
    }

    static int findMismatch(String first, String second) {
        return Math.max(0, Arrays.mismatch(first.toCharArray(), second.toCharArray()));
    }

    /** Returns the letters and digits from {@code offset} on. */
    static String readToken(String name, int offset) {
        return readMatch(TOKEN, name, offset);
    }

    /** Returns whether the names show that {@code first} precedes {@code second}. */
    boolean isAscending() {
        return hasAscendingDifference() && !isOfSeparateJobs() && !FieldSignificance.mayBeOutweighed(first, second);
    }

    /** The task numbers of jobs that have appended to one directory do not order these jobs. */
    private boolean isOfSeparateJobs() {
        Matcher firstPart = SPARK_PART.matcher(first);
        Matcher secondPart = SPARK_PART.matcher(second);
        if (firstPart.matches() && secondPart.matches()) {
            return firstPart.group(1).equals(secondPart.group(1))
                    && !firstPart.group(2).equals(secondPart.group(2));
        }
        return HIVE_COPY_REST.matcher(first.substring(mismatchIndex)).matches();
    }

    private boolean hasAscendingDifference() {
        MatchResult firstDate = findAtMismatch(YEAR_LAST_DATE, first);
        MatchResult secondDate = findAtMismatch(YEAR_LAST_DATE, second);
        if (firstDate != null && secondDate != null) {
            return differsInOneField(firstDate, secondDate) && hasAscendingNumbers();
        }
        if (isInIdentifiers() || isInPaddedHexadecimals() || isInTextPartition() || isHiveCopy()) {
            return first.compareTo(second) < 0;
        }
        return hasAscendingNumbers() || hasConsecutiveLetters();
    }

    /** Returns whether the names are like {@code day=10} and {@code day=2}, or {@code 17.5Z} and {@code 17Z}, which a text order reverses. */
    boolean mayBeReversedByTextOrder() {
        boolean hasLongerNumberFirst = !secondNumber.isEmpty()
                && firstNumber.length() > secondNumber.length()
                && compareNumbers(firstNumber, secondNumber, 10) >= 0;
        return (hasLongerNumberFirst || hasLongerHexadecimalFirst() || hasTrailingFieldsFirst())
                && !hasAscendingDifference()
                && (mayBeInTextOrder() || !FieldSignificance.mayBeOutweighed(second, first));
    }

    /** Some locales ignore punctuation when they sort. */
    private boolean mayBeInTextOrder() {
        return first.compareTo(second) < 0
                || first.replaceAll("\\p{Punct}| ", "").compareTo(second.replaceAll("\\p{Punct}| ", "")) <= 0;
    }

    private boolean hasAscendingNumbers() {
        if (firstNumber.isEmpty() || secondNumber.isEmpty() || compareNumbers(firstNumber, secondNumber, 10) >= 0) {
            return false;
        }
        // A padded number has one width, so this "add" is a part of it.
        if (secondNumber.startsWith("0")
                && firstNumber.length() < secondNumber.length()
                && first.startsWith("add", mismatchIndex)) {
            return false;
        }
        boolean isPadded = firstNumber.startsWith("0") && firstNumber.length() == secondNumber.length();
        // As fractions, or as times of different precision, the digits compare as text.
        return (isPadded || compareNumbers(firstHexadecimal, secondHexadecimal, 16) < 0)
                && (firstNumber.compareTo(secondNumber) < 0 || hasIntegers());
    }

    /** The second number is longer than the first one. */
    private boolean hasIntegers() {
        // From 9 to 10, or from 99 to 100. No format gives a fraction of varying width a last digit of 0.
        if (firstNumber.matches("9+") && secondNumber.equals("1" + "0".repeat(firstNumber.length()))) {
            return true;
        }
        boolean isDatePart = BEFORE_MONTH_OR_DAY.matcher(prefix).find() && secondNumber.length() <= 2;
        boolean mayBeFraction =
                secondNumber.startsWith("0") || (BEFORE_FRACTION.matcher(prefix).find() && !isDatePart);
        boolean isPlainPartition = BEFORE_PLAIN_PARTITION_VALUE.matcher(prefix).find()
                && first.startsWith("/", prefix.length() + firstNumber.length())
                && second.startsWith("/", prefix.length() + secondNumber.length())
                && !COMPACT_TIMESTAMP.matcher(secondNumber).matches();
        boolean mayBeTimes =
                (!isPlainPartition && firstNumber.length() > 1 && secondNumber.length() > firstNumber.length() + 1)
                        || (COMPACT_TIMESTAMP.matcher(firstNumber).matches()
                                && COMPACT_TIMESTAMP.matcher(secondNumber).matches());
        String firstToken = readToken(first, prefix.length());
        String secondToken = readToken(second, prefix.length());
        boolean mayBeIdentifiers = firstToken.length() == secondToken.length()
                && !firstToken.replaceAll("[0-9]+", "0").equals(secondToken.replaceAll("[0-9]+", "0"));
        return !mayBeFraction && !mayBeTimes && !mayBeIdentifiers;
    }

    /** As from {@code xaz} to {@code xba}, or from {@code x9f} to {@code xa0}. */
    private boolean hasConsecutiveLetters() {
        String firstRest = readToken(first, mismatchIndex).toLowerCase(Locale.ROOT);
        String secondRest = readToken(second, mismatchIndex).toLowerCase(Locale.ROOT);
        return !firstRest.isEmpty()
                && !secondRest.isEmpty()
                && !isDigitAt(secondRest, 0)
                && Character.digit(secondRest.charAt(0), 36) == Character.digit(firstRest.charAt(0), 36) + 1
                && (firstRest.length() == secondRest.length() || secondRest.startsWith("zaa"))
                && CARRY.matcher(firstRest.substring(1) + "/" + secondRest.substring(1))
                        .matches();
    }

    private boolean isInIdentifiers() {
        MatchResult firstIdentifier = findAtMismatch(IDENTIFIER, first);
        MatchResult secondIdentifier = findAtMismatch(IDENTIFIER, second);
        return firstIdentifier != null
                && secondIdentifier != null
                && firstIdentifier.start() == secondIdentifier.start()
                && firstIdentifier.end() == secondIdentifier.end()
                && mismatchIndex < firstIdentifier.end();
    }

    /** As in {@code 0005rm} and {@code 000arm}. */
    private boolean isInPaddedHexadecimals() {
        return firstNumber.startsWith("0")
                && secondNumber.startsWith("0")
                && firstHexadecimal.length() == secondHexadecimal.length()
                && !firstHexadecimal.equals(secondHexadecimal)
                && !(isDigitAt(first, mismatchIndex) && isDigitAt(second, mismatchIndex));
    }

    /** As in {@code country=DE/} and {@code country=US/}. */
    private boolean isInTextPartition() {
        MatchResult firstValue = findAtMismatch(PARTITION_VALUE, first);
        MatchResult secondValue = findAtMismatch(PARTITION_VALUE, second);
        return firstValue != null
                && secondValue != null
                && !(isDigitAt(firstValue.group(), 0) && isDigitAt(secondValue.group(), 0))
                && (firstNumber.isEmpty() || secondNumber.isEmpty() || firstNumber.equals(secondNumber))
                && !hasLongerHexadecimalFirst();
    }

    /** As in {@code 000000_0} and {@code 000000_0_copy_1}. */
    private boolean isHiveCopy() {
        return !firstNumber.isEmpty() && second.startsWith("_copy_", mismatchIndex);
    }

    /** As in {@code x10} and {@code xa}. */
    private boolean hasLongerHexadecimalFirst() {
        return !secondHexadecimal.isEmpty()
                && firstHexadecimal.length() > secondHexadecimal.length()
                && firstHexadecimal.chars().anyMatch(Character::isDigit)
                && readToken(first, prefix.length() + firstHexadecimal.length())
                        .equals(readToken(second, prefix.length() + secondHexadecimal.length()));
    }

    /** As in {@code 17.5Z} and {@code 17Z}, or {@code 20-51-15} and {@code 20-51}. */
    private boolean hasTrailingFieldsFirst() {
        for (int index = Math.max(0, mismatchIndex - 1); index <= mismatchIndex; index++) {
            Matcher fields =
                    TRAILING_FIELDS.matcher(first).region(index, first.length()).useTransparentBounds(true);
            if (fields.lookingAt() && !isDigitAt(second, mismatchIndex)) {
                return fields.end() == first.length()
                        ? index == second.length()
                        : first.regionMatches(fields.end(), second, index, 1);
            }
        }
        return false;
    }

    /** Returns whether two dates are equal after the field that has the mismatch. A field has at most 2 digits, except the year. */
    private boolean differsInOneField(MatchResult firstDate, MatchResult secondDate) {
        int fieldIndex = mismatchIndex - (mismatchIndex - prefix.length()) % 2;
        return mismatchIndex >= firstDate.end() - 4
                || readDateRest(first, fieldIndex, firstDate).equals(readDateRest(second, fieldIndex, secondDate));
    }

    private static String readDateRest(String name, int fieldIndex, MatchResult date) {
        return name.substring(fieldIndex, date.end()).replaceFirst("^[0-9]{1,2}", "");
    }

    /** Returns the match of {@code pattern} that contains {@code mismatchIndex} or ends at it, or null. */
    private @Nullable MatchResult findAtMismatch(Pattern pattern, String name) {
        return findAtIndex(pattern, name, mismatchIndex);
    }

    static @Nullable MatchResult findAtIndex(Pattern pattern, String name, int index) {
        return pattern.matcher(name)
                .results()
                .filter(match -> match.start() <= index && index <= match.end())
                .findFirst()
                .orElse(null);
    }

    private static int compareNumbers(String firstDigits, String secondDigits, int radix) {
        return new BigInteger(firstDigits, radix).compareTo(new BigInteger(secondDigits, radix));
    }

    private static boolean isDigitAt(String name, int index) {
        return index < name.length() && name.charAt(index) >= '0' && name.charAt(index) <= '9';
    }

    private static String readMatch(Pattern pattern, String name, int offset) {
        Matcher matcher = pattern.matcher(name).region(offset, name.length());
        return matcher.lookingAt() ? matcher.group() : "";
    }
}
