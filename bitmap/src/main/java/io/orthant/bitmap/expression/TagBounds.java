package io.orthant.bitmap.expression;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The names that a tag range selects: those from {@link #getLowest} through {@link #getHighest} in the order of {@link
 * TagNames#compareNaturally} that {@link #hasForm} accepts.
 *
 * <p>A selected name has the text around the bounds' {@link VaryingField} literally, and the <em>form</em> of that field: its text
 * without the values of its numbers. It is compared at the precision of the bounds: it may go on after their last number, as a day
 * does after a month, and may omit their {@link #OPTIONAL_TAIL}. A fraction is part of an integer field, so 200.05 lies above 200, and
 * a comma before three digits separates its thousands, as it does in an import.
 */
public final class TagBounds {
    /** The further parts of a version, or a time of day. A name without them stands for their zeros. */
    private static final Pattern OPTIONAL_TAIL =
            Pattern.compile("(?<=[0-9])((\\.[0-9]+)++|[T ][0-9]+(:[0-9]+)++(\\.[0-9]+)?Z?)$");

    private static final Pattern TRAILING_ZEROS = Pattern.compile("([^0-9]0+)*+$");

    private static final Pattern GROUPED_NUMBER = Pattern.compile("[1-9][0-9]{0,2}(,[0-9]{3})+(?![0-9])");

    private final byte[] lowest;
    private final byte[] highest;

    /** Every selected name starts with exactly these bytes, also where they are digits. */
    private final byte[] prefix;

    /** The lower bound, whose text every selected tag must have. It is empty if every name in between is selected. */
    private final byte[] form;

    /** The length of {@link #form} without its optional tail. */
    private final int requiredLength;

    /** The length of {@link #form} up to the end of its last number that varies. */
    private final int numbersLength;

    /** Whether a point or comma and digits after {@link #numbersLength} are a fraction of that number. */
    private final boolean allowsFraction;

    /** The text before the only number that varies, or null if several do. */
    private final @Nullable String amountPrefix;

    /** Below {@link #lowest} if a selected name can sort there because of its thousands separators. */
    private final byte[] lowestGrouped;

    private final @Nullable DateRange days;

    /** Selects the names with {@code prefix} from {@code first} through {@code last}, whatever their form. */
    private TagBounds(String prefix, String first, String last) {
        this.prefix = prefix.getBytes(UTF_8);
        lowest = first.getBytes(UTF_8);
        lowestGrouped = lowest;
        highest = last.getBytes(UTF_8);
        form = new byte[0];
        requiredLength = 0;
        numbersLength = 0;
        allowsFraction = false;
        amountPrefix = null;
        days = null;
    }

    /** {@code first} and {@code last} are the bounds without their common {@code suffix}, and end with a number. */
    TagBounds(
            String prefix,
            String first,
            String last,
            String suffix,
            int requiredLength,
            boolean allowsFraction,
            @Nullable String amountPrefix,
            @Nullable DateRange days) {
        this.prefix = prefix.getBytes(UTF_8);
        this.allowsFraction = allowsFraction;
        this.amountPrefix = amountPrefix;
        this.days = days;
        form = (first + suffix).getBytes(UTF_8);
        this.requiredLength = (first + suffix).substring(0, requiredLength).getBytes(UTF_8).length;
        numbersLength = first.getBytes(UTF_8).length;
        int tailIndex = Math.min(requiredLength, first.length());
        lowest = (first.substring(0, tailIndex)
                        + TRAILING_ZEROS.matcher(first.substring(tailIndex)).replaceFirst(""))
                .getBytes(UTF_8);
        byte[] lastNumbers = last.getBytes(UTF_8);
        // No name has this byte, so every name that continues the last number lies below it.
        highest = Arrays.copyOf(lastNumbers, lastNumbers.length + 1);
        highest[lastNumbers.length] = (byte) 0xFF;
        byte[] firstGroup = (amountPrefix + "1").getBytes(UTF_8);
        boolean reachesThousands = amountPrefix != null
                && TagNames.compareNaturally((amountPrefix + "1000").getBytes(UTF_8), highest) <= 0;
        lowestGrouped = reachesThousands && TagNames.compareNaturally(firstGroup, lowest) < 0 ? firstGroup : lowest;
    }

    /** Throws {@link IllegalArgumentException} with the cause if the range cannot mean what it would select. */
    static TagBounds of(String first, String last) {
        VaryingField field = VaryingField.parse(first, last);
        String prefix = field.prefix();
        if (field.kind() == VaryingField.Kind.WORD) {
            return new TagBounds(prefix, first, last);
        }
        boolean isInteger = field.kind() == VaryingField.Kind.INTEGER;
        int tailIndex = findTailIndex(first);
        boolean hasTail = (field.kind() == VaryingField.Kind.VERSION || field.hasTime())
                && tailIndex < prefix.length() + field.first().length();
        return new TagBounds(
                prefix,
                prefix + field.first(),
                prefix + field.last(),
                field.suffix(),
                hasTail ? tailIndex : first.length(),
                isInteger,
                isInteger ? prefix : null,
                DateRange.find(field));
    }

    /** Selects every name from {@code first} through {@code last}, whatever its form. */
    static TagBounds ofAllNames(String first, String last) {
        return new TagBounds("", first, last);
    }

    /** Returns null unless the bounds vary in an ISO date. */
    public @Nullable DateRange findDays() {
        return days;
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
        if (name.length < prefix.length || !Arrays.equals(name, 0, prefix.length, prefix, 0, prefix.length)) {
            return false;
        }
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
            boolean isNumber = index < numbersLength && TagNames.isDigit(form[index]);
            if (nameIndex == name.length
                    || (isNumber ? !TagNames.isDigit(name[nameIndex]) : name[nameIndex] != form[index])) {
                return index >= requiredLength;
            }
            index = isNumber ? skipNumber(form, index) : index + 1;
            nameIndex = isNumber ? skipNumber(name, nameIndex) : nameIndex + 1;
            if (index == numbersLength && allowsFraction) {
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
                && Arrays.equals(prefix, bounds.prefix)
                && Arrays.equals(form, bounds.form)
                && requiredLength == bounds.requiredLength
                && allowsFraction == bounds.allowsFraction
                && Objects.equals(amountPrefix, bounds.amountPrefix);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(lowest);
    }

    private boolean hasHighestNumbers(byte[] name, int length) {
        return TagNames.compareNaturally(Arrays.copyOf(name, length), Arrays.copyOf(highest, highest.length - 1)) == 0;
    }

    static int findTailIndex(String name) {
        Matcher tail = OPTIONAL_TAIL.matcher(name);
        return tail.find() ? tail.start() : name.length();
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
