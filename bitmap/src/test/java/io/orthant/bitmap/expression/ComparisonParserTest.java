package io.orthant.bitmap.expression;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.bitmap.expression.Expression.Comparison;
import io.orthant.bitmap.expression.Expression.Tag;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ComparisonParserTest {
    /** Valid tag names in every release. */
    private static final List<String> NAMES =
            List.of("==", "=", "==5", "a==5", "a==", "a=", "sum", "SUM", "5", "-1.5", "1e3", "a");

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            age>=25        | age  | GREATER_OR_EQUAL | 25
            age < -0.50    | age  | LESS             | -0.5
            age == 1e3     | age  | EQUAL            | 1000
            age ==7        | age  | EQUAL            | 7
            "a b"==7       | a b  | EQUAL            | 7
            a=b!=.25       | a=b  | NOT_EQUAL        | 0.25
            == == 1        | ==   | EQUAL            | 1
            sum > 0.0000001 | sum | GREATER          | 0.0000001
            """)
    void readsComparison(String text, String tag, Operator operator, BigDecimal constant) {
        assertThat(ExpressionParser.parse(text)).isEqualTo(new Comparison(Quantity.ofTag(tag), operator, constant));
    }

    @Test
    void comparisonBindsTighterThanNot() {
        Quantity sum = new Quantity(
                List.of(new Tag("a"), new Expression.Pattern("b"), new Expression.TagRange("c1", "c9"), new Tag("a")),
                true);

        Expression expression = ExpressionParser.parse("NOT sum (a, b*, c1 TO c9, a)==3 OR x");

        assertThat(expression)
                .isEqualTo(new Expression.Or(List.of(
                        new Expression.Not(new Comparison(sum, Operator.EQUAL, new BigDecimal("3.0"))), new Tag("x"))));
        assertThat(expression.listTags()).containsExactly("a", "x");
        assertThat(expression.listPrefixes()).containsExactly("b", "c");
        assertThat(ExpressionParser.parseQuantity("SUM(a, b*, c1 TO c9, a)")).isEqualTo(sum);
        assertThat(ExpressionParser.parseQuantity("sum")).isEqualTo(Quantity.ofTag("sum"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            age = 25          | 5  | tag == 42
            age <> 25         | 6  | a number such as 42 or -19.99 after <
            age > "25"        | 7  | a number
            age > 25years     | 7  | a number
            age > 1e99999     | 7  | a number
            age >             | 6  | the end of the expression
            25 <= age <= 34   | 7  | a number
            age > 1 < 5       | 9  | only a tag or SUM(...)
            (age) > 1         | 7  | only a tag or SUM(...)
            > 1               | 1  | expected a tag
            age ! 1           | 5  | unexpected character
            SUM(a)            | 7  | after SUM(...)
            SUM() > 1         | 5  | a tag, a pattern or a tag range
            SUM(a AND b) > 1  | 7  | expected "," or ")"
            ANY(a* > 1)       | 8  | only a tag or SUM(...)
            """)
    void reportsPositionOfError(String text, int position, String problem) {
        assertThatThrownBy(() -> ExpressionParser.parse(text))
                .hasMessageStartingWith("position " + position + ":")
                .hasMessageContaining(problem);
    }

    @Test
    void namesThatResembleComparisonsKeepTheirMeaning() {
        SplittableRandom random = new SplittableRandom(1);
        for (int iteration = 0; iteration < 20_000; iteration++) {
            Expression expression = createExpression(random, 3);
            assertThat(ExpressionParser.parse(format(expression))).isEqualTo(expression);
        }
    }

    /** Uses the grammar without comparisons. */
    private static Expression createExpression(SplittableRandom random, int depth) {
        String name = NAMES.get(random.nextInt(NAMES.size()));
        if (depth == 0 || random.nextInt(4) == 0) {
            return new Tag(name);
        }
        List<Expression> operands =
                new ArrayList<>(List.of(createExpression(random, depth - 1), createExpression(random, depth - 1)));
        return switch (random.nextInt(4)) {
            case 0 -> new Expression.And(List.of(operands.getFirst(), new Expression.Not(operands.getLast())));
            case 1 -> new Expression.Xor(operands);
            default -> {
                operands.add(
                        random.nextInt(3),
                        random.nextBoolean() ? new Expression.Pattern(name) : new Expression.TagRange("sum", "sum"));
                yield new Expression.Or(operands);
            }
        };
    }

    private static String format(Expression expression) {
        List<String> operands = expression.getChildren().stream()
                .map(ComparisonParserTest::format)
                .toList();
        return switch (expression) {
            case Tag tag -> tag.name();
            case Expression.Pattern pattern -> pattern.prefix() + "*";
            case Expression.TagRange range -> range.first() + " TO " + range.last();
            case Expression.Not _ -> "NOT " + operands.getFirst();
            case Expression.And _ -> operands.stream().collect(Collectors.joining(" AND ", "(", ")"));
            case Expression.Xor _ -> operands.stream().collect(Collectors.joining(" XOR ", "(", ")"));
            default -> operands.stream().collect(Collectors.joining(",", "ANY(", ")"));
        };
    }
}
