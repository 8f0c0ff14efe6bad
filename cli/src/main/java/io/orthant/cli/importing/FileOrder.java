package io.orthant.cli.importing;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.orthant.bitmap.expression.TagNames;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The order of an import's files, which decides between an add and a removal of the same pair. */
final class FileOrder {
    private static final Comparator<String> NUMERIC_ORDER =
            Comparator.comparing(token -> token.getBytes(UTF_8), TagNames::compareNaturally);

    /** The names of {@code files} leave their order open. {@code first} and {@code second} are an example. */
    record Ambiguity<T>(T first, T second, List<T> files) {}

    /** The sorted files whose names start with {@code prefix}. */
    private record Group<T>(String prefix, List<T> files, String firstName, String lastName) {
        boolean precedesGroup(Group<T> other) {
            return new NamePair(lastName, other.firstName).isAscending();
        }
    }

    private FileOrder() {}

    /**
     * Sorts by name, token by token. At each position it takes the text order or the numeric one, if all adjacent names confirm it.
     * Otherwise it reports these files to {@code ambiguities}, and keeps the text order.
     */
    static <T> List<T> sortByName(List<T> files, Function<T, String> nameGetter, Consumer<Ambiguity<T>> ambiguities) {
        return sortNumberedTokens(
                files.stream().sorted(Comparator.comparing(nameGetter)).toList(), nameGetter, 0, ambiguities);
    }

    /** The names of {@code files} are in text order, and equal before {@code offset}. */
    private static <T> List<T> sortNumberedTokens(
            List<T> files, Function<T, String> nameGetter, int offset, Consumer<Ambiguity<T>> ambiguities) {
        Map<String, List<T>> filesByPrefix = new LinkedHashMap<>();
        for (T file : files) {
            String name = nameGetter.apply(file);
            // With the token's separator, so that each group is contiguous in the text order.
            int endIndex = offset + NamePair.readToken(name, offset).length() + 1;
            filesByPrefix
                    .computeIfAbsent(name.substring(0, Math.min(name.length(), endIndex)), _ -> new ArrayList<>())
                    .add(file);
        }
        List<Group<T>> groups = new ArrayList<>();
        filesByPrefix.forEach((prefix, members) -> {
            List<T> sorted = members.size() == 1 || prefix.length() == offset
                    ? members
                    : sortNumberedTokens(members, nameGetter, prefix.length(), ambiguities);
            groups.add(new Group<>(
                    prefix, sorted, nameGetter.apply(sorted.getFirst()), nameGetter.apply(sorted.getLast())));
        });
        return listFiles(chooseGroupOrder(groups, ambiguities));
    }

    /** The prefixes of the groups differ only in their last token and in its separator. */
    private static <T> List<Group<T>> chooseGroupOrder(List<Group<T>> textOrder, Consumer<Ambiguity<T>> ambiguities) {
        List<Integer> indexes = findUnorderedPairs(textOrder);
        if (indexes.isEmpty()) {
            return textOrder;
        }
        List<Group<T>> numericOrder = textOrder.stream()
                .sorted(Comparator.comparing(Group::prefix, NUMERIC_ORDER))
                .toList();
        List<Integer> numericIndexes = findUnorderedPairs(numericOrder);
        if (numericIndexes.isEmpty()) {
            return numericOrder;
        }
        int startIndex = indexes.getFirst();
        int endIndex = indexes.getLast() + 2;
        List<Group<T>> unordered = textOrder.subList(startIndex, endIndex);
        boolean areOthersOrdered = unordered.stream()
                .allMatch(group ->
                        (startIndex == 0 || textOrder.get(startIndex - 1).precedesGroup(group))
                                && (endIndex == textOrder.size() || group.precedesGroup(textOrder.get(endIndex))));
        // The order with fewer such pairs has the more specific example.
        List<Group<T>> example = numericIndexes.size() < indexes.size()
                ? numericOrder.subList(numericIndexes.getFirst(), numericOrder.size())
                : unordered;
        ambiguities.accept(new Ambiguity<>(
                example.get(0).files().getLast(),
                example.get(1).files().getFirst(),
                listFiles(areOthersOrdered ? unordered : textOrder)));
        return textOrder;
    }

    /** Returns the indexes of the groups whose names do not show that they precede the next one. */
    private static <T> List<Integer> findUnorderedPairs(List<Group<T>> groups) {
        return IntStream.range(0, groups.size() - 1)
                .filter(index -> !groups.get(index).precedesGroup(groups.get(index + 1)))
                .boxed()
                .toList();
    }

    private static <T> List<T> listFiles(List<Group<T>> groups) {
        return groups.stream().flatMap(group -> group.files().stream()).toList();
    }

    /** Describes two adjacent {@code paths} whose numbers are sorted as text, as by a shell pattern, or returns null. */
    static @Nullable String findTextOrder(List<Path> paths) {
        for (int index = 1; index < paths.size(); index++) {
            if (new NamePair(paths.get(index - 1).toString(), paths.get(index).toString()).mayBeReversedByTextOrder()) {
                return paths.get(index - 1) + " precedes " + paths.get(index);
            }
        }
        return null;
    }
}
