package io.orthant.bitmap.storage;

import io.orthant.bitmap.Decimals;
import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.expression.Expression;
import io.orthant.bitmap.expression.Quantity;
import io.orthant.bitmap.expression.TagNames;
import io.orthant.bitmap.ids.IdValues;
import io.orthant.bitmap.ids.UpdateBatch;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/** The tags of a range as library bitmaps, with every operation written the obvious way. */
final class ReferenceModel {
    final NavigableMap<String, Roaring64NavigableMap> tags = new TreeMap<>(TagNames.ORDER);
    final Map<String, Long> addSecondsByTag = new HashMap<>();

    /** The millionths of the users who have got a value since they became members. No inner map is changed. */
    final Map<String, Map<Long, Long>> valuesByTag = new HashMap<>();

    Roaring64NavigableMap knownUsers = new Roaring64NavigableMap();
    Roaring64NavigableMap suppressedUsers = new Roaring64NavigableMap();

    /** Bitmaps are never changed in place, so copies of the model share them. */
    ReferenceModel slice(IdInterval interval) {
        ReferenceModel copy = new ReferenceModel();
        tags.forEach((tag, members) -> copy.tags.put(tag, clip(members, interval)));
        copy.addSecondsByTag.putAll(addSecondsByTag);
        copy.valuesByTag.putAll(valuesByTag);
        copy.knownUsers = clip(knownUsers, interval);
        copy.suppressedUsers = clip(suppressedUsers, interval);
        return copy;
    }

    void apply(UpdateBatch.Kind kind, String tag, long[] userIds) {
        Roaring64NavigableMap ids = subtract(Roaring64NavigableMap.bitmapOf(userIds), suppressedUsers);
        switch (kind) {
            case ADD -> {
                tags.put(tag, unite(getMembers(tag), ids));
                knownUsers = unite(knownUsers, ids);
            }
            case REMOVE -> tags.computeIfPresent(tag, (_, members) -> subtract(members, ids));
            case CLEAR -> tags.put(tag, new Roaring64NavigableMap());
            case DROP -> tags.remove(tag);
            case DELETE_USERS -> {
                tags.replaceAll((_, members) -> subtract(members, ids));
                knownUsers = subtract(knownUsers, ids);
            }
            case ADD_KNOWN_USERS -> knownUsers = unite(knownUsers, ids);
            case SUPPRESS_USERS -> {
                apply(UpdateBatch.Kind.DELETE_USERS, tag, userIds);
                suppressedUsers = unite(suppressedUsers, ids);
            }
            case UNSUPPRESS_USERS ->
                suppressedUsers = subtract(suppressedUsers, Roaring64NavigableMap.bitmapOf(userIds));
            default -> throw new IllegalArgumentException("the model cannot apply " + kind);
        }
        valuesByTag.replaceAll((name, values) -> {
            Map<Long, Long> kept = values;
            if (!kind.addsUsers() && (tag.equals(name) || kind.deletesUsers())) {
                Roaring64NavigableMap members = getMembers(name);
                kept = new HashMap<>(values);
                kept.keySet().removeIf(userId -> !members.contains(userId));
            }
            return kept;
        });
    }

    /** Applies a put or an increment, and returns the number of overflows. */
    int applyValues(UpdateBatch.Kind kind, String tag, IdValues pairs) {
        Map<Long, Long> values = new HashMap<>(valuesByTag.getOrDefault(tag, Map.of()));
        long[] userIds = pairs.getIds().toArray();
        int overflowCount = 0;
        for (int index = 0; index < userIds.length; index++) {
            long value = pairs.getValues()[index] + (kind == UpdateBatch.Kind.PUT ? 0 : getValue(tag, userIds[index]));
            if (!Decimals.isValid(value)) {
                overflowCount++;
            } else if (!suppressedUsers.contains(userIds[index])) {
                values.put(userIds[index], value);
            }
        }
        apply(UpdateBatch.Kind.ADD, tag, userIds);
        valuesByTag.put(tag, values);
        return overflowCount;
    }

    /** Returns 0 for a user who is no member. */
    long getValue(String tag, long userId) {
        return tags.containsKey(tag) && tags.get(tag).contains(userId)
                ? valuesByTag.getOrDefault(tag, Map.of()).getOrDefault(userId, Decimals.ONE)
                : 0;
    }

    /** Returns the sum of each user who is in one of the tags of {@code quantity}. */
    Map<Long, BigDecimal> computeNumbers(Quantity quantity) {
        Map<Long, BigDecimal> numbers = new HashMap<>();
        for (Expression.TagTerm term : quantity.terms()) {
            for (String tag :
                    term instanceof Expression.Pattern pattern ? listTags(pattern.prefix()) : term.listTags()) {
                getMembers(tag)
                        .forEach((long userId) -> numbers.merge(
                                userId,
                                BigDecimal.valueOf(getValue(tag, userId), Decimals.MAX_SCALE),
                                BigDecimal::add));
            }
        }
        return numbers;
    }

    private Roaring64NavigableMap compare(Expression.Comparison comparison) {
        Map<Long, BigDecimal> numbers = computeNumbers(comparison.quantity());
        Roaring64NavigableMap users = new Roaring64NavigableMap();
        numbers.forEach((userId, number) -> {
            if (comparison.operator().acceptsOrder(number.compareTo(comparison.constant()))) {
                users.addLong(userId);
            }
        });
        boolean acceptsZero = comparison.operator().acceptsOrder(BigDecimal.ZERO.compareTo(comparison.constant()));
        return comparison.quantity().isSum() && acceptsZero
                ? unite(users, subtract(knownUsers, evaluate(new Expression.Or(comparison.getChildren()))))
                : users;
    }

    Roaring64NavigableMap getMembers(String tag) {
        return tags.getOrDefault(tag, new Roaring64NavigableMap());
    }

    List<String> listTags(String prefix) {
        return tags.keySet().stream().filter(tag -> tag.startsWith(prefix)).toList();
    }

    Roaring64NavigableMap evaluate(Expression expression) {
        List<Roaring64NavigableMap> operands = expression.getChildren().stream()
                .flatMap(child -> child instanceof Expression.Pattern pattern
                        ? listTags(pattern.prefix()).stream().map(this::getMembers)
                        : Stream.of(evaluate(child)))
                .toList();
        return switch (expression) {
            case Expression.Tag tag -> getMembers(tag.name());
            case Expression.All _ -> knownUsers;
            case Expression.Comparison comparison -> compare(comparison);
            case Expression.Not _ -> subtract(knownUsers, operands.getFirst());
            case Expression.And _ -> selectAtLeast(operands.size(), operands);
            case Expression.Or _ -> selectAtLeast(1, operands);
            case Expression.AtLeast atLeast -> selectAtLeast(atLeast.threshold(), operands);
            case Expression.Xor _ ->
                operands.stream()
                        .reduce((left, right) -> subtract(unite(left, right), intersect(left, right)))
                        .orElseThrow();
            default -> throw new IllegalArgumentException("the model cannot evaluate " + expression);
        };
    }

    static Roaring64NavigableMap clip(Roaring64NavigableMap members, IdInterval interval) {
        return interval.equals(IdInterval.ALL)
                ? members
                : Roaring64NavigableMap.bitmapOf(Arrays.stream(members.toArray())
                        .filter(interval::contains)
                        .toArray());
    }

    static Roaring64NavigableMap intersect(Roaring64NavigableMap left, Roaring64NavigableMap right) {
        return subtract(left, subtract(left, right));
    }

    private static Roaring64NavigableMap selectAtLeast(int threshold, List<Roaring64NavigableMap> operands) {
        Roaring64NavigableMap[] atLeast = new Roaring64NavigableMap[threshold];
        Arrays.setAll(atLeast, _ -> new Roaring64NavigableMap());
        for (Roaring64NavigableMap operand : operands) {
            for (int index = threshold - 1; index >= 0; index--) {
                atLeast[index] = unite(atLeast[index], index == 0 ? operand : intersect(atLeast[index - 1], operand));
            }
        }
        return atLeast[threshold - 1];
    }

    private static Roaring64NavigableMap unite(Roaring64NavigableMap left, Roaring64NavigableMap right) {
        Roaring64NavigableMap result = new Roaring64NavigableMap();
        result.or(left);
        result.or(right);
        return result;
    }

    private static Roaring64NavigableMap subtract(Roaring64NavigableMap left, Roaring64NavigableMap right) {
        Roaring64NavigableMap result = new Roaring64NavigableMap();
        result.or(left);
        result.andNot(right);
        return result;
    }
}
