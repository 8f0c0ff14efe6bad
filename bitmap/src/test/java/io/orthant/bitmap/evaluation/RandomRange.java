package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.expression.Expression;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.bitmap.storage.RangeStore;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/** A store with random tags of every encoding, beside a plain model: one {@link BitSet} per tag over the users in ID order. */
final class RandomRange {
    static final int TAG_COUNT = 110;

    final RangeStore store;
    final NavigableMap<String, BitSet> tags = new TreeMap<>();
    final long[] ids;

    private final SplittableRandom random;
    private final BitSet knownUsers = new BitSet();

    RandomRange(NativeHeap heap, SplittableRandom random, int userCount, long maxIdGap) {
        this.random = random;
        store = RangeStore.create(heap, IdInterval.ALL);
        ids = random.longs(userCount, 1, maxIdGap + 1).toArray();
        Arrays.parallelPrefix(ids, Long::sum);
        for (int index = 0; index < TAG_COUNT; index++) {
            applyUpdate(UpdateBatch.Kind.ADD, "t" + index, drawUsers(index));
        }
    }

    /** Leaves tails, some of which repeat members of their block. */
    void applySmallUpdates() {
        for (int index = 0; index < 4 * TAG_COUNT; index++) {
            String tag = "t" + random.nextInt(TAG_COUNT);
            int user = random.nextInt(ids.length);
            BitSet users = new BitSet();
            users.set(random.nextInt(3) == 0 ? Math.max(user, getMembers(tag).nextSetBit(user)) : user);
            applyUpdate(random.nextInt(5) == 0 ? UpdateBatch.Kind.REMOVE : UpdateBatch.Kind.ADD, tag, users);
        }
    }

    void deleteUsers() {
        applyUpdate(UpdateBatch.Kind.DELETE_USERS, "", drawUsers(random.nextInt(3, 8)));
    }

    BitSet getMembers(String tag) {
        return (BitSet) tags.getOrDefault(tag, new BitSet()).clone();
    }

    BitSet evaluate(Expression expression, IdInterval interval) {
        BitSet users = evaluate(expression);
        int first = Arrays.binarySearch(ids, interval.firstId());
        int last = Arrays.binarySearch(ids, interval.lastId());
        users.clear(0, first >= 0 ? first : ~first);
        users.clear(last >= 0 ? last + 1 : ~last, ids.length);
        return users;
    }

    IdInterval drawInterval() {
        long[] bounds = random.ints(2, 0, ids.length)
                .mapToLong(user -> ids[user])
                .sorted()
                .toArray();
        return switch (random.nextInt(8)) {
            case 0, 1 -> new IdInterval(bounds[0], bounds[1]);
            case 2 -> new IdInterval(bounds[0], bounds[0] + random.nextInt(-1, 100));
            default -> IdInterval.ALL;
        };
    }

    Expression drawExpression(int depth) {
        return switch (depth == 0 ? -1 : random.nextInt(13)) {
            case 0, 1, 2, 3 -> new Expression.And(drawOperands(depth, false));
            case 4, 5, 6 -> new Expression.Or(drawOperands(depth, true));
            case 7 -> new Expression.Xor(drawOperands(depth, false));
            case 8 -> new Expression.AtLeast(random.nextInt(1, random.nextInt(2, 12)), drawOperands(depth, true));
            case 11 -> drawSample();
            case 9, 10 -> new Expression.Not(drawExpression(depth));
            default ->
                random.nextInt(40) == 0
                        ? new Expression.All()
                        : new Expression.Tag("t" + random.nextInt(TAG_COUNT + 1));
        };
    }

    private List<Expression> drawOperands(int depth, boolean allowsPatterns) {
        int count = random.nextInt(20) == 0 ? random.nextInt(7, 100) : random.nextInt(1, 5);
        return Stream.generate(() -> allowsPatterns && random.nextInt(12) == 0
                        ? drawPattern()
                        : drawExpression(count > 20 ? 0 : depth - 1))
                .limit(count)
                .toList();
    }

    private Expression drawSample() {
        int[] buckets = random.ints(2, -200_000, 1_200_000)
                .map(bucket -> Math.clamp(bucket, 0, 1_000_000))
                .sorted()
                .toArray();
        return new Expression.Sample(buckets[0], buckets[1], "abc");
    }

    private Expression drawPattern() {
        return random.nextBoolean()
                ? new Expression.TagRange("t" + random.nextInt(TAG_COUNT), "t0" + random.nextInt(TAG_COUNT + 20))
                : new Expression.Pattern(List.of("", "t", "t1", "t5", "x").get(random.nextInt(5)));
    }

    /** The densities halve from one tag to the next. Some tags are runs, and some cover only a part of the users. */
    private BitSet drawUsers(int tagIndex) {
        int from = random.nextInt(4) == 0 ? random.nextInt(ids.length) : 0;
        int to = random.nextInt(4) == 0 ? random.nextInt(from, ids.length) + 1 : ids.length;
        BitSet users = new BitSet();
        if (tagIndex % 7 == 6) {
            int maxLength = 1 << random.nextInt(5, 18);
            random.ints(random.nextInt(1, 40), from, to)
                    .forEach(first -> users.set(first, Math.min(to, first + 1 + random.nextInt(maxLength))));
        } else {
            random.ints(1 + (Math.min(to - from, 300_000) >> (tagIndex % 19)), from, to)
                    .forEach(users::set);
        }
        return users;
    }

    private void applyUpdate(UpdateBatch.Kind kind, String tag, BitSet users) {
        IdSet.Builder userIds = new IdSet.Builder();
        users.stream().forEach(user -> userIds.add(ids[user]));
        store.apply(new UpdateBatch.Builder().append(kind, tag, userIds.build()).build());
        if (kind == UpdateBatch.Kind.DELETE_USERS) {
            tags.values().forEach(members -> members.andNot(users));
            knownUsers.andNot(users);
        } else if (kind == UpdateBatch.Kind.REMOVE) {
            tags.computeIfAbsent(tag, _ -> new BitSet()).andNot(users);
        } else {
            tags.computeIfAbsent(tag, _ -> new BitSet()).or(users);
            knownUsers.or(users);
        }
    }

    private BitSet evaluate(Expression expression) {
        List<BitSet> operands = expression.getChildren().stream()
                .flatMap(child -> child instanceof Expression.TagMatcher matcher
                        ? tags.keySet().stream()
                                .filter(tag -> matches(matcher, tag))
                                .map(this::getMembers)
                        : Stream.of(evaluate(child)))
                .toList();
        return switch (expression) {
            case Expression.Tag tag -> getMembers(tag.name());
            case Expression.All _, Expression.And _ -> combine(knownUsers, operands, BitSet::and);
            case Expression.Not _ -> combine(knownUsers, operands, BitSet::andNot);
            case Expression.Or _ -> combine(new BitSet(), operands, BitSet::or);
            case Expression.Xor _ -> combine(new BitSet(), operands, BitSet::xor);
            case Expression.AtLeast atLeast -> selectAtLeast(atLeast.threshold(), operands);
            case Expression.Sample sample -> selectSample(sample);
            case Expression.TagMatcher _, Expression.Comparison _ ->
                throw new IllegalArgumentException("the model cannot evaluate " + expression);
        };
    }

    private static boolean matches(Expression.TagMatcher matcher, String tag) {
        return matcher instanceof Expression.TagRange range
                ? parseNumber(range.first()) <= parseNumber(tag) && parseNumber(tag) <= parseNumber(range.last())
                : tag.startsWith(matcher.prefix());
    }

    private static int parseNumber(String tag) {
        return Integer.parseInt(tag.substring(1));
    }

    /** Follows docs/expressions.md. The SHA-256 of the salt "abc" starts with the two keys. */
    private BitSet selectSample(Expression.Sample sample) {
        BitSet users = new BitSet();
        knownUsers.stream().forEach(user -> {
            long hash = mixBits(mixBits((ids[user] % (1L << 32)) ^ 0xBA7816BFL) ^ (ids[user] >> 32) ^ 0x8F01CFEAL);
            long bucket = (hash * 1_000_000) >> 32;
            if (sample.fromBucket() <= bucket && bucket < sample.toBucket()) {
                users.set(user);
            }
        });
        return users;
    }

    private static long mixBits(long value) {
        long mixed = Math.multiplyExact(value ^ (value >> 16), 569_420_461) % (1L << 32);
        mixed = Math.multiplyExact(mixed ^ (mixed >> 15), 1_935_289_751) % (1L << 32);
        return mixed ^ (mixed >> 15);
    }

    private BitSet selectAtLeast(int threshold, List<BitSet> operands) {
        BitSet[] atLeast = new BitSet[threshold + 1];
        Arrays.setAll(atLeast, count -> count == 0 ? knownUsers : new BitSet());
        for (BitSet operand : operands) {
            for (int count = threshold; count > 0; count--) {
                atLeast[count].or(combine(atLeast[count - 1], List.of(operand), BitSet::and));
            }
        }
        return atLeast[threshold];
    }

    private static BitSet combine(BitSet first, List<BitSet> operands, BiConsumer<BitSet, BitSet> operator) {
        BitSet result = (BitSet) first.clone();
        operands.forEach(operand -> operator.accept(result, operand));
        return result;
    }
}
