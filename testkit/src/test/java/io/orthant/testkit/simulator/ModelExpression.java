package io.orthant.testkit.simulator;

import java.util.List;
import java.util.function.IntBinaryOperator;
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

    /** Returns a random expression over the tags of {@code owner}, which selects only that producer's users. */
    static ModelExpression drawOverTags(RandomGenerator random, int owner, int depth) {
        if (depth == 0) {
            return ofTag(owner, random.nextInt(Users.TAGS_PER_PRODUCER));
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
