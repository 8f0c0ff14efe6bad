package io.orthant.server.coordinator.read.report;

import static java.util.stream.Collectors.joining;

import io.orthant.bitmap.Decimals;
import io.orthant.bitmap.expression.Expression;
import io.orthant.bitmap.expression.TagNames;
import io.orthant.server.coordinator.read.protocol.Operand;
import java.math.BigDecimal;
import java.util.List;
import java.util.stream.Stream;

/** The tags, patterns, tag ranges, comparisons and samples of an expression, each as an expression of its own. */
final class Leaves {
    private static final int PERCENT_SCALE = 4;

    private Leaves() {}

    static List<String> listLeaves(Expression expression) {
        return streamLeaves(expression).distinct().toList();
    }

    private static Stream<String> streamLeaves(Expression expression) {
        return switch (expression) {
            case Expression.Tag tag -> Stream.of(formatTerm(tag));
            case Expression.TagMatcher matcher -> Stream.of(new Operand(matcher).toExpression());
            case Expression.Comparison(var quantity, var operator, var constant) -> {
                String terms = quantity.terms().stream().map(Leaves::formatTerm).collect(joining(", "));
                yield Stream.of((quantity.isSum() ? "SUM(" + terms + ")" : terms) + " " + operator.getSymbol() + " "
                        + formatConstant(constant));
            }
            case Expression.Sample(int fromBucket, int toBucket, String salt) ->
                Stream.of("SAMPLE(" + formatPercent(fromBucket) + ", " + formatPercent(toBucket) + ", "
                        + TagNames.quote(salt) + ")");
            default -> expression.getChildren().stream().flatMap(Leaves::streamLeaves);
        };
    }

    private static String formatTerm(Expression.TagTerm term) {
        return new Operand(term).toArgument();
    }

    /** An expression takes a limited number of digits, and no plus sign in an exponent. */
    private static String formatConstant(BigDecimal constant) {
        String plain = constant.toPlainString();
        return Decimals.isNumber(plain) ? plain : constant.toString().replace("+", "");
    }

    private static String formatPercent(int bucket) {
        return BigDecimal.valueOf(bucket, PERCENT_SCALE).stripTrailingZeros().toPlainString();
    }
}
