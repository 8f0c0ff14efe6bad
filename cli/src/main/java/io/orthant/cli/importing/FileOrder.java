package io.orthant.cli.importing;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.orthant.bitmap.expression.TagNames;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The order of an import's files, which decides between an add and a removal of the same pair. */
final class FileOrder {
    private static final Comparator<String> NUMERIC_ORDER =
            Comparator.comparing(token -> token.getBytes(UTF_8), TagNames::compareNaturally);

    private static final Pattern TOKEN = Pattern.compile("[0-9A-Za-z]*");

    /** Digits before a hexadecimal letter may belong to a hash or a UUID. */
    private static final Pattern NUMBER = Pattern.compile("[0-9]++(?![a-fA-F])");

    private FileOrder() {}

    /**
     * Sorts by name as text, which is right for padded numbers, UUIDs and ULIDs. Only where that puts a longer number first, as
     * {@code day=10} before {@code day=2}, the tokens at that position are compared as numbers.
     */
    static <T> List<T> sortByName(List<T> files, Function<T, String> nameGetter) {
        return sortNumberedTokens(
                files.stream().sorted(Comparator.comparing(nameGetter)).toList(), nameGetter, 0);
    }

    /** The names of {@code files} are in text order, and equal before {@code offset}. */
    private static <T> List<T> sortNumberedTokens(List<T> files, Function<T, String> nameGetter, int offset) {
        Map<String, List<T>> filesByToken = new LinkedHashMap<>();
        for (T file : files) {
            String name = nameGetter.apply(file);
            // With its separator, so that each group is contiguous in the text order.
            String token = name.substring(offset, Math.min(name.length(), findTokenEnd(name, offset) + 1));
            filesByToken.computeIfAbsent(token, _ -> new ArrayList<>()).add(file);
        }
        List<String> tokens = new ArrayList<>(filesByToken.keySet());
        if (IntStream.range(1, tokens.size())
                .anyMatch(index -> hasLongerNumber(tokens.get(index - 1), tokens.get(index)))) {
            tokens.sort(NUMERIC_ORDER);
        }
        List<T> sorted = new ArrayList<>();
        for (String token : tokens) {
            List<T> group = Objects.requireNonNull(filesByToken.get(token));
            sorted.addAll(
                    group.size() == 1 || token.isEmpty()
                            ? group
                            : sortNumberedTokens(group, nameGetter, offset + token.length()));
        }
        return sorted;
    }

    private static int findTokenEnd(String name, int offset) {
        Matcher token = TOKEN.matcher(name).region(offset, name.length());
        return token.lookingAt() ? token.end() : offset;
    }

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

    /** Compares the numbers in which the names first differ, unless their tokens have the same width. */
    private static boolean hasLongerNumber(String first, String second) {
        int startIndex = Math.max(0, Arrays.mismatch(first.toCharArray(), second.toCharArray()));
        while (startIndex > 0 && Character.isDigit(first.charAt(startIndex - 1))) {
            startIndex--;
        }
        Matcher firstNumber = NUMBER.matcher(first.substring(startIndex));
        Matcher secondNumber = NUMBER.matcher(second.substring(startIndex));
        return firstNumber.lookingAt()
                && secondNumber.lookingAt()
                && firstNumber.end() > secondNumber.end()
                && findTokenEnd(first, startIndex) != findTokenEnd(second, startIndex);
    }
}
