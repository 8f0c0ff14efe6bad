package io.orthant.bitmap.expression;

import io.orthant.bitmap.Decimals;
import io.orthant.bitmap.expression.Lexer.Kind;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A recursive-descent parser. Only parentheses recurse, so {@link #MAX_DEPTH} bounds the stack.
 *
 * <pre>
 * or       = xor {OR xor}
 * xor      = and {XOR and}
 * and      = not {AND not | BUT NOT not}
 * not      = {NOT} primary
 * primary  = name | ALL | "(" or ")" | ANY "(" argument {"," argument} ")"
 *          | AT_LEAST "(" integer "," argument {"," argument} ")"
 *          | SAMPLE "(" percentage "," percentage "," name ")"
 *          | quantity ("&lt;" | "&lt;=" | "&gt;" | "&gt;=" | "==" | "!=") number
 * argument = matcher | or
 * quantity = name | SUM "(" (matcher | name) {"," (matcher | name)} ")"
 * matcher  = pattern | name TO name
 * </pre>
 */
public final class ExpressionParser {
    public static final int MAX_OPERANDS = 10_000;
    public static final int MAX_DEPTH = 64;

    private static final Pattern PERCENTAGE = Pattern.compile("100(\\.0{1,4})?|\\d{1,2}(\\.\\d{1,4})?");

    private static final int RECENT_RANGE_BITS = 13;

    /** Checking the bounds of a tag range takes longer than parsing the rest of a typical expression, and analysts use few. */
    private static final AtomicReferenceArray<Expression.@Nullable TagRange> RECENT_RANGES =
            new AtomicReferenceArray<>(1 << RECENT_RANGE_BITS);

    private final Lexer lexer;

    /** Creates the bounds of an earlier log format, or is null. */
    private final @Nullable BiFunction<String, String, TagBounds> earlierBounds;

    private int operandCount;
    private int depth;

    private ExpressionParser(String text, @Nullable BiFunction<String, String, TagBounds> earlierBounds) {
        lexer = new Lexer(text);
        this.earlierBounds = earlierBounds;
    }

    /**
     * Parses {@code text} and normalizes the tag names in it.
     *
     * @throws ExpressionException if it is malformed or past a limit
     */
    public static Expression parse(String text) {
        return new ExpressionParser(text, null).parseExpression();
    }

    /** Parses an expression that another node has validated. One of release 0.4.0 accepts tag ranges that {@link #parse} refuses. */
    public static Expression parseReceived(String text) {
        try {
            return parse(text);
        } catch (ExpressionException e) {
            return parseFormat4(text);
        }
    }

    /** Parses a tag or a {@code SUM(...)}, and throws like {@link #parse}. */
    public static Quantity parseQuantity(String text) {
        ExpressionParser parser = new ExpressionParser(text, null);
        parser.lexer.readToken();
        Quantity quantity = parser.isAtFunction("sum")
                ? parser.parseSum()
                : new Quantity(List.of(parser.parseTag("a tag or SUM(...)")), false);
        parser.expectAfterOperand(Kind.END, "the end of the expression");
        return quantity;
    }

    /** Parses a save in a log of format 3 or below, whose tag ranges have any bounds and take every name in between. */
    public static Expression parseFormat3(String text) {
        return new ExpressionParser(text, TagBounds::ofAllNames).parseExpression();
    }

    /** Parses a save in a log of format 4; see {@link Format4Ranges}. */
    public static Expression parseFormat4(String text) {
        return new ExpressionParser(text, Format4Ranges::createBounds).parseExpression();
    }

    private Expression parseExpression() {
        lexer.readToken();
        Expression expression = parseOr();
        expectAfterOperand(Kind.END, "an operator or the end of the expression");
        return expression;
    }

    private Expression parseOr() {
        return parseChain(Kind.OR, this::parseXor, Expression.Or::new);
    }

    private Expression parseXor() {
        return parseChain(Kind.XOR, this::parseAnd, Expression.Xor::new);
    }

    private Expression parseChain(
            Kind operator, Supplier<Expression> operandParser, Function<List<Expression>, Expression> constructor) {
        Expression first = operandParser.get();
        if (lexer.getKind() != operator) {
            return first;
        }
        List<Expression> operands = new ArrayList<>();
        operands.add(first);
        while (acceptToken(operator)) {
            operands.add(operandParser.get());
        }
        return constructor.apply(operands);
    }

    private Expression parseAnd() {
        List<Expression> operands = new ArrayList<>();
        do {
            operands.add(parseNot());
        } while (acceptToken(Kind.AND) || acceptBut());
        return operands.size() == 1 ? operands.getFirst() : new Expression.And(operands);
    }

    /** Leaves the NOT of BUT NOT for the next operand. */
    private boolean acceptBut() {
        if (!acceptToken(Kind.BUT)) {
            return false;
        }
        if (lexer.getKind() != Kind.NOT) {
            throw createMismatch("NOT after BUT", "");
        }
        return true;
    }

    /** Two NOTs cancel, because every set is a subset of ALL; a long chain of them therefore adds no depth. */
    private Expression parseNot() {
        boolean negated = false;
        while (acceptToken(Kind.NOT)) {
            negated = !negated;
        }
        Expression operand = parsePrimary();
        return negated ? new Expression.Not(operand) : operand;
    }

    private Expression parsePrimary() {
        return switch (lexer.getKind()) {
            case BARE_NAME, QUOTED_NAME -> {
                if (isAtFunction("sample")) {
                    yield parseSample();
                }
                if (isAtFunction("sum")) {
                    yield parseComparison(parseSum());
                }
                Expression.Tag tag = parseTag("a tag");
                yield lexer.findOperator() == null ? tag : parseComparison(new Quantity(List.of(tag), false));
            }
            case ALL -> acceptOperand(new Expression.All());
            case OPEN -> {
                openParenthesis("");
                Expression inner = parseOr();
                closeParenthesis("an operator or \")\"");
                yield inner;
            }
            case ANY -> {
                lexer.readToken();
                openParenthesis("ANY");
                yield new Expression.Or(parseArguments());
            }
            case AT_LEAST -> {
                lexer.readToken();
                openParenthesis("AT_LEAST");
                int threshold = parseThreshold();
                yield new Expression.AtLeast(threshold, parseArguments());
            }
            case PATTERN ->
                throw lexer.createError("the pattern " + lexer.describeToken()
                        + " is allowed only as a whole argument of ANY(...), AT_LEAST(k, ...) or SUM(...)");
            case AND, OR, XOR, BUT -> throw createMismatch("a tag", "; a tag named like a keyword needs quotes");
            case NOT, CLOSE, COMMA, OPERATOR, END -> throw createMismatch("a tag", "");
        };
    }

    private Expression.Tag parseTag(String expected) {
        if (!isAtName()) {
            throw createMismatch(expected, "");
        }
        return acceptOperand(new Expression.Tag(normalizeValue(TagNames::normalize)));
    }

    private Quantity parseSum() {
        lexer.readToken();
        openParenthesis("SUM");
        List<Expression.TagTerm> terms = new ArrayList<>();
        do {
            Expression.TagMatcher matcher = parseMatcher();
            terms.add(matcher != null ? matcher : parseTag("a tag, a pattern or a tag range as an argument of SUM"));
        } while (acceptToken(Kind.COMMA));
        closeParenthesis("\",\" or \")\"");
        return new Quantity(terms, true);
    }

    private Expression parseComparison(Quantity quantity) {
        Operator operator = lexer.findOperator();
        if (operator == null) {
            throw createMismatch("one of <, <=, >, >=, == and != after SUM(...)", "");
        }
        lexer.skipOperator(operator);
        if (lexer.getKind() != Kind.BARE_NAME || !Decimals.isNumber(lexer.getValue())) {
            throw createMismatch("a number such as 42 or -19.99 after " + operator.getSymbol(), "");
        }
        BigDecimal constant = new BigDecimal(lexer.getValue());
        lexer.readToken();
        return new Expression.Comparison(quantity, operator, constant);
    }

    private int parseThreshold() {
        long threshold = 0;
        String digits = lexer.getValue();
        if (lexer.getKind() == Kind.BARE_NAME && digits.chars().allMatch(TagNames::isDigit)) {
            for (int index = 0; index < digits.length(); index++) {
                // Saturating is exact: every k above the argument count gives the empty set.
                threshold = Math.min(Integer.MAX_VALUE, threshold * 10 + (digits.charAt(index) - '0'));
            }
        }
        if (threshold < 1) {
            throw createMismatch("an integer k of at least 1 as the first argument of AT_LEAST", "");
        }
        readCommaAfter("k");
        return (int) threshold;
    }

    private List<Expression> parseArguments() {
        List<Expression> arguments = new ArrayList<>();
        do {
            Expression matcher = parseMatcher();
            arguments.add(matcher != null ? matcher : parseOr());
        } while (acceptToken(Kind.COMMA));
        closeParenthesis("\",\" or \")\"");
        return arguments;
    }

    /** Returns null, and reads nothing, unless a pattern or a tag range follows. */
    private Expression.@Nullable TagMatcher parseMatcher() {
        if (lexer.getKind() == Kind.PATTERN) {
            return acceptOperand(new Expression.Pattern(normalizeValue(TagNames::normalizePrefix)));
        }
        if (!isAtName() || !lexer.peekToken().isWord("to")) {
            return null;
        }
        String first = normalizeValue(TagNames::normalize);
        lexer.readToken();
        lexer.readToken();
        if (!isAtName()) {
            throw createMismatch("a tag name after TO", "");
        }
        String last = normalizeValue(TagNames::normalize);
        if (earlierBounds != null) {
            return acceptOperand(new Expression.TagRange(first, last, earlierBounds.apply(first, last)));
        }
        return acceptOperand(createTagRange(first, last));
    }

    private Expression.TagRange createTagRange(String first, String last) {
        int index = ((31 * first.hashCode() + last.hashCode()) * 0x9E3779B9) >>> (Integer.SIZE - RECENT_RANGE_BITS);
        Expression.TagRange range = RECENT_RANGES.get(index);
        if (range != null && range.first().equals(first) && range.last().equals(last)) {
            return range;
        }
        try {
            range = new Expression.TagRange(first, last);
            VaryingField.requireAscendingBounds(first, last);
        } catch (IllegalArgumentException e) {
            throw lexer.createError("the tag range " + TagNames.describe(first) + " TO " + TagNames.describe(last) + " "
                    + e.getMessage());
        }
        RECENT_RANGES.set(index, range);
        return range;
    }

    private Expression parseSample() {
        lexer.readToken();
        openParenthesis("SAMPLE");
        int fromBucket = parsePercentage();
        readCommaAfter("the first percentage");
        int toBucket = parsePercentage();
        if (toBucket < fromBucket) {
            throw createMismatch("a second percentage that is not below the first", "");
        }
        readCommaAfter("the second percentage");
        if (!isAtName()) {
            throw createMismatch("a salt in quotes as the third argument of SAMPLE", "");
        }
        Expression sample =
                acceptOperand(new Expression.Sample(fromBucket, toBucket, normalizeValue(TagNames::normalizePrefix)));
        closeParenthesis("\")\" after the salt");
        return sample;
    }

    /** Returns the current token as a number of buckets. */
    private int parsePercentage() {
        if (lexer.getKind() != Kind.BARE_NAME
                || !PERCENTAGE.matcher(lexer.getValue()).matches()) {
            throw createMismatch("a percentage from 0 to 100 with at most four decimals", "");
        }
        return new BigDecimal(lexer.getValue()).movePointRight(4).intValueExact();
    }

    private void readCommaAfter(String argumentName) {
        lexer.readToken();
        if (!acceptToken(Kind.COMMA)) {
            throw createMismatch("\",\" after " + argumentName, "");
        }
    }

    private boolean isAtFunction(String name) {
        return lexer.isWord(name) && lexer.peekToken().getKind() == Kind.OPEN;
    }

    private boolean isAtName() {
        return lexer.getKind() == Kind.BARE_NAME || lexer.getKind() == Kind.QUOTED_NAME;
    }

    private String normalizeValue(Function<String, String> normalizer) {
        try {
            return normalizer.apply(lexer.getValue());
        } catch (IllegalArgumentException e) {
            throw lexer.createError(String.valueOf(e.getMessage()));
        }
    }

    private <T extends Expression> T acceptOperand(T operand) {
        if (++operandCount > MAX_OPERANDS) {
            throw lexer.createLimitError("the expression has more than " + MAX_OPERANDS + " operands");
        }
        lexer.readToken();
        return operand;
    }

    private void openParenthesis(String keyword) {
        if (lexer.getKind() != Kind.OPEN) {
            throw createMismatch("\"(\" after " + keyword, "; a tag named like a keyword needs quotes");
        }
        if (++depth > MAX_DEPTH) {
            throw lexer.createLimitError("the expression has more than " + MAX_DEPTH + " levels of parentheses");
        }
        lexer.readToken();
    }

    private void closeParenthesis(String expected) {
        expectAfterOperand(Kind.CLOSE, expected);
        depth--;
    }

    private void expectAfterOperand(Kind kind, String expected) {
        if (!acceptToken(kind)) {
            String hint = switch (lexer.getKind()) {
                case BARE_NAME -> {
                    if (lexer.isWord("to")) {
                        yield "; first TO last is allowed only as a whole argument of ANY(...), AT_LEAST(k, ...) or SUM(...), and a tag name with spaces needs quotes";
                    }
                    yield lexer.getValue().startsWith("=")
                            ? "; write an equality as tag == 42, and a tag name with spaces needs quotes"
                            : "; a tag name with spaces needs quotes";
                }
                case OPERATOR -> "; only a tag or SUM(...) can be compared, as in age >= 25 AND age <= 34";
                case NOT -> "; write AND NOT or BUT NOT";
                default -> "";
            };
            throw createMismatch(expected, hint);
        }
    }

    private boolean acceptToken(Kind kind) {
        if (lexer.getKind() != kind) {
            return false;
        }
        lexer.readToken();
        return true;
    }

    private ExpressionException createMismatch(String expected, String hint) {
        return lexer.createError("expected " + expected + " but found " + lexer.describeToken() + hint);
    }
}
