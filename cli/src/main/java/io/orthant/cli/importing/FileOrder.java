package io.orthant.cli.importing;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.orthant.bitmap.expression.TagNames;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The order of an import's files, which decides between an add and a removal of the same pair. */
final class FileOrder {
    /** Jobs number their partitions without leading zeros, so {@code day=2} precedes {@code day=10}. */
    static final Comparator<String> BY_NAME = Comparator.comparing(
                    (String name) -> name.getBytes(UTF_8), TagNames::compareNaturally)
            .thenComparing(Comparator.naturalOrder());

    /** Digits before a hexadecimal letter may belong to a hash or a UUID. */
    private static final Pattern NUMBER = Pattern.compile("[0-9]++(?![a-fA-F])");

    private FileOrder() {}

    /** Describes two adjacent {@code paths} whose numbers are sorted as text, as by a shell pattern, or returns null. */
    static @Nullable String findTextOrder(List<Path> paths) {
        for (int index = 1; index < paths.size(); index++) {
            if (hasLongerNumber(
                    paths.get(index - 1).toString(), paths.get(index).toString())) {
                return paths.get(index - 1) + " precedes " + paths.get(index);
            }
        }
        return null;
    }

    /** Compares the numbers in which the names first differ. */
    private static boolean hasLongerNumber(String first, String second) {
        int startIndex = Math.max(0, Arrays.mismatch(first.toCharArray(), second.toCharArray()));
        while (startIndex > 0 && Character.isDigit(first.charAt(startIndex - 1))) {
            startIndex--;
        }
        Matcher firstNumber = NUMBER.matcher(first.substring(startIndex));
        Matcher secondNumber = NUMBER.matcher(second.substring(startIndex));
        return firstNumber.lookingAt() && secondNumber.lookingAt() && firstNumber.end() > secondNumber.end();
    }
}
