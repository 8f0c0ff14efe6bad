package io.orthant.bitmap.expression;

/** The operator of an {@link Expression.Comparison}. A symbol precedes those that are a prefix of it. */
public enum Operator {
    LESS_OR_EQUAL("<="),
    LESS("<"),
    GREATER_OR_EQUAL(">="),
    GREATER(">"),
    EQUAL("=="),
    NOT_EQUAL("!=");

    private final String symbol;

    Operator(String symbol) {
        this.symbol = symbol;
    }

    public String getSymbol() {
        return symbol;
    }

    /** Returns whether the operator holds for two numbers whose {@code compareTo} gave {@code order}. */
    public boolean acceptsOrder(int order) {
        return switch (this) {
            case LESS_OR_EQUAL -> order <= 0;
            case LESS -> order < 0;
            case GREATER_OR_EQUAL -> order >= 0;
            case GREATER -> order > 0;
            case EQUAL -> order == 0;
            case NOT_EQUAL -> order != 0;
        };
    }
}
