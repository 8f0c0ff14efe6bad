package io.orthant.bitmap.expression;

/** An expression that is malformed or past a limit. The message names the position and the text found there. */
public final class ExpressionException extends IllegalArgumentException {
    private final String problem;
    private final int position;
    private final boolean limitExceeded;

    ExpressionException(String problem, String text, int charIndex, boolean limitExceeded) {
        this(problem, text.codePointCount(0, charIndex) + 1, limitExceeded);
    }

    private ExpressionException(String problem, int position, boolean limitExceeded) {
        super("position " + position + ": " + problem);
        this.problem = problem;
        this.position = position;
        this.limitExceeded = limitExceeded;
    }

    /** Returns the message without the position. */
    String getProblem() {
        return problem;
    }

    /** Returns the position of the error in code points; the first one has position 1. */
    public int getPosition() {
        return position;
    }

    /** Returns whether the error is {@code limit_exceeded} as opposed to {@code invalid_expression}. */
    public boolean isLimitExceeded() {
        return limitExceeded;
    }
}
