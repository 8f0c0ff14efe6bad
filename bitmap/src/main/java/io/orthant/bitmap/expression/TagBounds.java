package io.orthant.bitmap.expression;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The names that a tag range selects: those from {@link #getLowest} through {@link #getHighest} in the order of {@link
 * TagNames#compareNaturally} that {@link #hasForm} accepts.
 *
 * <p>The <em>form</em> of a name is its text without the values of its numbers. Two bounds of one form select the tags of that form,
 * compared at the precision of the bounds: a tag may go on after their last number, as a day does after a month, and may omit
 * their {@link #OPTIONAL_TAIL}. A fraction is part of its number, so 200.05 lies above 200. Where
 * the bounds differ only in their last number, a comma before three digits separates thousands, as it does in an import.
 */
public final class TagBounds {
    private static final Pattern NUMBER = Pattern.compile("[0-9]+");

    /** The further parts of a version, or a time of day. A name without them stands for their zeros. */
    private static final Pattern OPTIONAL_TAIL =
            Pattern.compile("(?<=[0-9])((\\.[0-9]+)++|[T ][0-9]+(:[0-9]+)++(\\.[0-9]+)?Z?)$");

    private static final Pattern TRAILING_ZEROS = Pattern.compile("([^0-9]0+)*+Z?$");
    private static final Pattern TRAILING_TEXT = Pattern.compile("(?<=[0-9])[^0-9]*+$");

    /** Two numbers around one point or comma, except for the seconds of a time. */
    private static final Pattern DECIMAL =
            Pattern.compile("(?<![0-9]|[0-9][.,]|:[0-9][0-9]:)[0-9]++[.,][0-9]++(?![.,][0-9])");

    /** A day or a month with its year last: {@code 31.01.2027}, {@code 01-Jan-2027}, {@code 1/31/27} or {@code 01/2027}. */
    private static final Pattern YEAR_LAST = Pattern.compile("(?<![0-9]|[0-9][-/.])"
            + "([0-9]{1,2}([-/. ])([0-9]{1,2}|\\p{L}{3})\\2(19|20)|[0-9]{1,2}/[0-9]{1,2}/|(?<!\\p{L})[01]?[0-9][-/](19|20))"
            + "[0-9]{2}(?![-/.]?[0-9])");

    /** What bounds of different forms may differ in: neither a number nor the end of a prefix. */
    private static final Pattern WORDS = Pattern.compile("[^0-9:=/_]*");

    private static final Pattern GROUPED_NUMBER = Pattern.compile("[1-9][0-9]{0,2}(,[0-9]{3})+(?![0-9])");

    private final byte[] lowest;
    private final byte[] highest;

    /** The lower bound, whose text every selected tag must have. It is empty if every name in between is selected. */
    private final byte[] form;

    /** The length of {@link #form} without its optional tail, and without the text after its last number. */
    private final int requiredLength;

    private final int numbersLength;

    /** The text before the last number of both bounds, or null if they differ there. */
    private final @Nullable String amountPrefix;

    /** Below {@link #lowest} if a selected name can sort there because of its thousands separators. */
    private final byte[] lowestGrouped;

    private TagBounds(byte[] lowest, byte[] highest, String form, @Nullable String amountPrefix) {
        this.amountPrefix = amountPrefix;
        byte[] first = (amountPrefix + "1").getBytes(UTF_8);
        boolean reachesThousands = amountPrefix != null
                && TagNames.compareNaturally((amountPrefix + "1000").getBytes(UTF_8), highest) <= 0;
        lowestGrouped = reachesThousands && TagNames.compareNaturally(first, lowest) < 0 ? first : lowest;
        this.lowest = lowest;
        this.highest = highest;
        this.form = form.getBytes(UTF_8);
        requiredLength = form.substring(0, findTailIndex(form)).getBytes(UTF_8).length;
        numbersLength = removeTrailingText(form).getBytes(UTF_8).length;
    }

    static TagBounds of(String first, String last) {
        if (!NUMBER.matcher(first).find() || !haveSameForm(first, last)) {
            return ofAllNames(first, last);
        }
        int tailIndex = findTailIndex(first);
        String tail = TRAILING_ZEROS.matcher(first.substring(tailIndex)).replaceFirst("");
        byte[] lastNumbers = removeTrailingText(last).getBytes(UTF_8);
        // No name has this byte, so every name that continues the last number lies below it.
        byte[] highest = Arrays.copyOf(lastNumbers, lastNumbers.length + 1);
        highest[lastNumbers.length] = (byte) 0xFF;
        return new TagBounds(
                removeTrailingText(first.substring(0, tailIndex) + tail).getBytes(UTF_8),
                highest,
                first,
                findAmountPrefix(first).equals(findAmountPrefix(last)) ? findAmountPrefix(first) : null);
    }

    private static String findAmountPrefix(String name) {
        return name.substring(
                0, NUMBER.matcher(name).results().toList().getLast().start());
    }

    /** Selects every name from {@code first} through {@code last}, whatever its form. */
    static TagBounds ofAllNames(String first, String last) {
        return new TagBounds(first.getBytes(UTF_8), last.getBytes(UTF_8), "", null);
    }

    /** Returns why the range from {@code first} to {@code last} cannot mean what it would select, or null. */
    static @Nullable String findProblem(String first, String last) {
        int mismatch = Arrays.mismatch(first.toCharArray(), last.toCharArray());
        int commonLength = mismatch < 0 ? first.length() : mismatch;
        if (hasOwnMatch(YEAR_LAST, first, commonLength) && hasOwnMatch(YEAR_LAST, last, commonLength)) {
            return "has dates that end with their year, but numbers compare from left to right; name the tags with"
                    + " the year first, as in 2027-01-31, or list them";
        }
        if (hasOwnMatch(DECIMAL, first, commonLength) || hasOwnMatch(DECIMAL, last, commonLength)) {
            return "has a bound with a fraction, which sorts one way as an amount and another as a version;"
                    + " use whole numbers for amounts, and three parts such as 1.2.0 for versions";
        }
        String signHint = (first + " " + last).matches(".*(^|[^\\p{L}0-9])-[0-9].*")
                ? "; a minus sign is not part of a number"
                : "";
        if (!haveSameForm(first, last)
                && !WORDS.matcher(first.substring(commonLength) + last.substring(commonLength))
                        .matches()) {
            return "has bounds with different prefixes or forms; they may differ only in their numbers, or only in"
                    + " a last word" + signHint;
        }
        return TagNames.compareNaturally(first.getBytes(UTF_8), last.getBytes(UTF_8)) > 0
                ? "has a first bound above its last" + signHint
                : null;
    }

    /** The caller must not change the result. */
    public byte[] getLowest() {
        return lowestGrouped;
    }

    /** The caller must not change the result. */
    public byte[] getHighest() {
        return highest;
    }

    /** Returns whether a UTF-8 name between {@link #getLowest} and {@link #getHighest} is selected. */
    public boolean hasForm(byte[] name) {
        if (amountPrefix == null) {
            return hasPlainForm(name);
        }
        byte[] plainName = removeThousandsSeparators(name, amountPrefix);
        return TagNames.compareNaturally(plainName, lowest) >= 0
                && TagNames.compareNaturally(plainName, highest) <= 0
                && hasPlainForm(plainName);
    }

    private static byte[] removeThousandsSeparators(byte[] name, String prefix) {
        String text = new String(name, UTF_8);
        if (text.indexOf(',') < 0 || !text.startsWith(prefix)) {
            return name;
        }
        Matcher number = GROUPED_NUMBER.matcher(text).region(prefix.length(), text.length());
        return number.lookingAt()
                ? (prefix + number.group().replace(",", "") + text.substring(number.end())).getBytes(UTF_8)
                : name;
    }

    private boolean hasPlainForm(byte[] name) {
        int nameIndex = 0;
        for (int index = 0; index < form.length; ) {
            boolean isNumber = TagNames.isDigit(form[index]);
            if (nameIndex == name.length
                    || (isNumber ? !TagNames.isDigit(name[nameIndex]) : name[nameIndex] != form[index])) {
                return index >= requiredLength;
            }
            index = isNumber ? skipNumber(form, index) : index + 1;
            nameIndex = isNumber ? skipNumber(name, nameIndex) : nameIndex + 1;
            if (index == numbersLength) {
                int fractionEnd = skipFraction(name, nameIndex);
                if (!isZero(name, nameIndex, fractionEnd) && hasHighestNumbers(name, nameIndex)) {
                    return false;
                }
                nameIndex = fractionEnd;
            }
        }
        return numbersLength == form.length || nameIndex == name.length;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof TagBounds bounds
                && Arrays.equals(lowest, bounds.lowest)
                && Arrays.equals(highest, bounds.highest)
                && Arrays.equals(form, bounds.form);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(lowest);
    }

    private boolean hasHighestNumbers(byte[] name, int length) {
        return TagNames.compareNaturally(Arrays.copyOf(name, length), Arrays.copyOf(highest, highest.length - 1)) == 0;
    }

    private static boolean haveSameForm(String first, String last) {
        return NUMBER.matcher(first).replaceAll("0").equals(NUMBER.matcher(last).replaceAll("0"));
    }

    /** Returns whether {@code pattern} occurs in a bound. Ignores a match that ends before {@code commonLength}, since both bounds have it. */
    private static boolean hasOwnMatch(Pattern pattern, String name, int commonLength) {
        return pattern.matcher(name).results().mapToInt(MatchResult::end).anyMatch(end -> end >= commonLength);
    }

    private static int findTailIndex(String name) {
        Matcher tail = OPTIONAL_TAIL.matcher(name);
        return tail.find() ? tail.start() : name.length();
    }

    private static String removeTrailingText(String name) {
        return TRAILING_TEXT.matcher(name).replaceFirst("");
    }

    private static int skipNumber(byte[] name, int from) {
        return TagNames.skipDigits(name, from, '9');
    }

    private static int skipFraction(byte[] name, int from) {
        int index = from;
        while (index + 1 < name.length
                && (name[index] == '.' || name[index] == ',')
                && TagNames.isDigit(name[index + 1])) {
            index = skipNumber(name, index + 1);
        }
        return index;
    }

    private static boolean isZero(byte[] name, int from, int to) {
        for (int index = from; index < to; index++) {
            if (name[index] > '0') {
                return false;
            }
        }
        return true;
    }
}
