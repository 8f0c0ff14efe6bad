package io.orthant.testkit.simulator;

import java.util.List;
import java.util.function.IntBinaryOperator;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** An expression's text and, independently of the product's parser and evaluator, its meaning. */
record ModelExpression(String text, Meaning meaning) {
    interface Meaning {
        /** Returns the users of a cell of {@code producer} that match. */
        int selectUsers(int producer, CellState state);
    }

    static final ModelExpression ALL = new ModelExpression("ALL", (_, state) -> state.getKnownUsers());

    static ModelExpression ofTag(int owner, int tag) {
        return new ModelExpression(
                Users.getTagName(owner, tag), (producer, state) -> producer == owner ? state.getMembers(tag) : 0);
    }

    /** Selects the members whose value is below {@code halves / 2}. */
    static ModelExpression ofComparison(int owner, int tag, int halves) {
        return new ModelExpression(
                Users.getTagName(owner, tag) + " < " + halves / 2.0,
                (producer, state) -> producer == owner
                        ? state.getMembers(tag) & selectUsers(user -> state.getHalves(tag, user) < halves)
                        : 0);
    }

    /** {@code halves} must be positive, so that the sum selects no user of another producer. */
    private static ModelExpression ofSum(int owner, int first, int second, int halves) {
        return new ModelExpression(
                "SUM(" + Users.getTagName(owner, first) + ", " + Users.getTagName(owner, second) + ") >= "
                        + halves / 2.0,
                (producer, state) -> producer == owner
                        ? selectUsers(user -> state.getHalves(first, user) + state.getHalves(second, user) >= halves)
                        : 0);
    }

    private static int selectUsers(IntPredicate filter) {
        return IntStream.range(0, Users.USERS_PER_CELL)
                .filter(filter)
                .map(user -> 1 << user)
                .sum();
    }

    /** Returns a random expression over the tags of {@code owner}, which selects only that producer's users. */
    static ModelExpression drawOverTags(RandomGenerator random, int owner, int depth) {
        if (depth == 0) {
            int tag = random.nextInt(Users.TAGS_PER_PRODUCER);
            return switch (random.nextInt(8)) {
                case 0, 1 -> ofComparison(owner, tag, random.nextInt(-2, 7));
                case 2 -> ofSum(owner, tag, random.nextInt(Users.TAGS_PER_PRODUCER), random.nextInt(1, 9));
                default -> ofTag(owner, tag);
            };
        }
        return drawOverTags(random, owner, depth - 1)
                .combineOperands(random, drawOverTags(random, owner, random.nextInt(depth)));
    }

    /** Returns a random query that mostly concerns the tags of {@code owner}. */
    static ModelExpression drawQuery(RandomGenerator random, int owner) {
        ModelExpression base = drawOverTags(random, owner, random.nextInt(3));
        return switch (random.nextInt(10)) {
            case 0 -> ALL;
            case 1 ->
                new ModelExpression(
                        "NOT " + base.text, ALL.applyOperator(" ", base, (all, users) -> all & ~users).meaning);
            case 2 -> base.combineOperands(random, drawOverTags(random, random.nextInt(Users.PRODUCER_COUNT), 1));
            case 3 ->
                new ModelExpression(
                        "ANY(" + Users.getTagPrefix(owner) + "*)",
                        (producer, state) -> producer != owner
                                ? 0
                                : IntStream.range(0, Users.TAGS_PER_PRODUCER)
                                        .map(state::getMembers)
                                        .reduce(0, (a, b) -> a | b));
            default -> base;
        };
    }

    /** Returns the tags of {@code owner} that the expression names or matches. */
    List<Integer> listReadTags(int owner) {
        return IntStream.range(0, Users.TAGS_PER_PRODUCER)
                .filter(tag ->
                        text.contains(Users.getTagName(owner, tag)) || text.contains(Users.getTagPrefix(owner) + "*"))
                .boxed()
                .toList();
    }

    ModelExpression intersect(ModelExpression other) {
        return applyOperator(" AND ", other, (left, right) -> left & right);
    }

    ModelExpression toggle(ModelExpression other) {
        return applyOperator(" XOR ", other, (left, right) -> left ^ right);
    }

    @Override
    public String toString() {
        return text;
    }

    private ModelExpression combineOperands(RandomGenerator random, ModelExpression other) {
        return switch (random.nextInt(4)) {
            case 0 -> intersect(other);
            case 1 -> toggle(other);
            case 2 -> applyOperator(" OR ", other, (left, right) -> left | right);
            default -> applyOperator(" AND NOT ", other, (left, right) -> left & ~right);
        };
    }

    private ModelExpression applyOperator(String operatorText, ModelExpression other, IntBinaryOperator operator) {
        return new ModelExpression(
                "(" + text + operatorText + other.text + ")",
                (producer, state) -> operator.applyAsInt(
                        meaning.selectUsers(producer, state), other.meaning.selectUsers(producer, state)));
    }
}
