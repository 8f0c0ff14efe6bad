package io.orthant.bitmap.expression;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.orthant.bitmap.expression.Expression.All;
import io.orthant.bitmap.expression.Expression.And;
import io.orthant.bitmap.expression.Expression.AtLeast;
import io.orthant.bitmap.expression.Expression.Not;
import io.orthant.bitmap.expression.Expression.Or;
import io.orthant.bitmap.expression.Expression.Pattern;
import io.orthant.bitmap.expression.Expression.Tag;
import io.orthant.bitmap.expression.Expression.Xor;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExpressionParserTest {
    private static final Tag A = new Tag("a");
    private static final Tag B = new Tag("b");
    private static final Tag C = new Tag("c");

    @Test
    void appliesPrecedence() {
        assertThat(ExpressionParser.parse("a OR b XOR c AND NOT all"))
                .isEqualTo(new Or(List.of(A, new Xor(List.of(B, new And(List.of(C, new Not(new All()))))))));
        assertThat(ExpressionParser.parse("(a and b) but not c"))
                .isEqualTo(new And(List.of(new And(List.of(A, B)), new Not(C))));
        assertThat(ExpressionParser.parse("not a BUT NOT b And c"))
                .isEqualTo(new And(List.of(new Not(A), new Not(B), C)));
    }

    @Test
    void keepsAnyAroundPatternSoThatItIsOneArgument() {
        assertThat(ExpressionParser.parse("AT_LEAST(2, ANY(x*), \"y z\"*, and*, *, a, a)"))
                .isEqualTo(new AtLeast(
                        2,
                        List.of(
                                new Or(List.of(new Pattern("x"))),
                                new Pattern("y z"),
                                new Pattern("and"),
                                new Pattern(""),
                                A,
                                A)));
    }

    @Test
    void saturatesThreshold() {
        assertThat(ExpressionParser.parse("at_least(99999999999999999999999, a)"))
                .isEqualTo(new AtLeast(Integer.MAX_VALUE, List.of(A)));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            visited:2027-03/x=1._ | visited:2027-03/x=1._
            1                     | 1
            हिन्दी                   | हिन्दी
            cafe\u0301            | caf\u00e9
            "and"                 | and
            'it\\'s "x" \\\\'     | it's "x" \\
            “bought shoes”        | bought shoes
            „gekauft“             | gekauft
            ‘a b’                 | a b
            “men’s shoes”         | men’s shoes
            "say “hi”"            | say “hi”
            "a*"                  | a*
            """)
    void readsTagName(String text, String expectedName) {
        assertThat(ExpressionParser.parse(text)).isEqualTo(new Tag(expectedName));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            ``             | 1  | expected a tag but found the end
            a AND          | 6  | expected a tag but found the end
            bought shoes   | 8  | with spaces needs quotes
            a & b          | 3  | unexpected character "&"
            "😀" b         | 5  | found "b"
            (a             | 3  | expected an operator or ")"
            a)             | 2  | found ")"
            a NOT b        | 3  | AND NOT
            a BUT b        | 7  | NOT after BUT
            a OR or        | 6  | named like a keyword
            any            | 4  | named like a keyword
            a OR "b        | 6  | never closed
            "a\\n"         | 3  | backslash
            ""             | 1  | empty
            " a"           | 1  | starts or ends with a space
            a*             | 1  | whole argument
            ANY(NOT a*)    | 9  | whole argument
            ANY(a* AND b)  | 8  | expected "," or ")"
            ANY()          | 5  | expected a tag
            AT_LEAST(0, a) | 10 | at least 1
            AT_LEAST(a, b) | 10 | at least 1
            AT_LEAST(2)    | 11 | "," after k
            """)
    void reportsPositionOfError(String text, int expectedPosition, String expectedMessage) {
        ExpressionException error = parseInvalid(text);
        assertThat(error).hasMessageContaining(expectedMessage).hasMessageContaining("position " + expectedPosition);
        assertThat(error.getPosition()).isEqualTo(expectedPosition);
        assertThat(error.isLimitExceeded()).isFalse();
    }

    @Test
    void enforcesLimitsExactly() {
        assertThat(ExpressionParser.parse("a" + " OR a".repeat(9_999)).getChildren())
                .hasSize(10_000);
        assertThat(parseInvalid("a" + " OR a".repeat(10_000)).isLimitExceeded()).isTrue();
        assertThat(ExpressionParser.parse("(".repeat(64) + "a" + ")".repeat(64)))
                .isEqualTo(A);
        assertThat(parseInvalid("ANY(".repeat(65) + "a" + ")".repeat(65)).isLimitExceeded())
                .isTrue();
    }

    @Test
    void parsesLongInputWithoutDeepRecursion() {
        assertThat(ExpressionParser.parse("NOT ".repeat(1_000_001) + "a")).isEqualTo(new Not(A));
        assertThat(parseInvalid("(".repeat(1_000_000)).getPosition()).isEqualTo(65);
        assertThat(parseInvalid("a" + "\u0301\u0323".repeat(1_000_000)).getMessage())
                .hasSizeLessThan(200);
    }

    @Test
    void listsDistinctOperandsInOrder() {
        Expression expression = ExpressionParser.parse("b AND ANY(x*, a, x*) AND NOT b");
        assertThat(expression.listTags()).containsExactly("b", "a");
        assertThat(expression.listPrefixes()).containsExactly("x");
    }

    @Test
    void randomInputFailsWithPositionOrSurvivesFormatting() {
        String[] fragments = {
            "a",
            "b ",
            " AND ",
            " or ",
            " XOR ",
            "NOT ",
            " BUT ",
            "ALL",
            "ANY(",
            "AT_LEAST(2,",
            "(",
            ")",
            ")",
            ",",
            "*",
            "\"",
            "'",
            "“",
            "’",
            "\\",
            "\u0301",
            "😀",
            "\uD83D",
            "\0",
            "\u00a0",
            "7",
            "'x y'"
        };
        SplittableRandom random = new SplittableRandom(1);
        int validCount = 0;
        for (int iteration = 0; iteration < 200_000; iteration++) {
            String text = random.ints(random.nextInt(1, 9), 0, fragments.length)
                    .mapToObj(index -> fragments[index])
                    .collect(Collectors.joining());
            Expression expression;
            try {
                expression = ExpressionParser.parse(text);
            } catch (ExpressionException e) {
                assertThat(e.getPosition()).as(text).isBetween(1, text.codePointCount(0, text.length()) + 1);
                continue;
            }
            validCount++;
            assertThat(ExpressionParser.parse(format(expression))).as(text).isEqualTo(expression);
        }
        assertThat(validCount).isGreaterThan(5000);
    }

    private static String format(Expression expression) {
        List<String> operands = expression.getChildren().stream()
                .map(ExpressionParserTest::format)
                .toList();
        return switch (expression) {
            case Expression.TagRange _, Expression.Sample _, Expression.Comparison _ ->
                throw new IllegalArgumentException("cannot format " + expression);
            case Tag tag -> TagNames.quote(tag.name());
            case Pattern pattern -> TagNames.quote(pattern.prefix()) + "*";
            case All _ -> "ALL";
            case Not _ -> "NOT (" + operands.getFirst() + ")";
            case And _ -> "(" + String.join(" AND ", operands) + ")";
            case Xor _ -> "(" + String.join(" XOR ", operands) + ")";
            case Or _ -> "ANY(" + String.join(", ", operands) + ")";
            case AtLeast atLeast -> "AT_LEAST(" + atLeast.threshold() + ", " + String.join(", ", operands) + ")";
        };
    }

    @Test
    void readsToAndSampleAsKeywordsOnlyWhereNoTagCanStand() {
        assertThat(ExpressionParser.parse("sample AND ANY(to, to To 'u b') AND Sample (0.0001, 100, to)"))
                .isEqualTo(new Expression.And(List.of(
                        new Expression.Tag("sample"),
                        new Expression.Or(List.of(new Expression.Tag("to"), new Expression.TagRange("to", "u b"))),
                        new Expression.Sample(1, 1_000_000, "to"))));
        assertThat(ExpressionParser.parse("ANY(day:2026-12 TO day:2027-01, ab TO ac)")
                        .listPrefixes())
                .containsExactly("day:", "a");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            a TO b                | 3  | whole argument
            ANY(a TO b*)          | 10 | a tag name after TO
            ANY(NOT a TO b)       | 11 | whole argument
            SAMPLE(0, 100.1, s)   | 11 | from 0 to 100
            SAMPLE(0.00001, 1, s) | 8  | four decimals
            SAMPLE(-1, 1, s)      | 8  | from 0 to 100
            SAMPLE(20, 10, s)     | 12 | not below the first
            SAMPLE(0, 10)         | 13 | after the second percentage
            """)
    void rejectsMalformedRangesAndSamples(String text, int position, String problem) {
        assertThat(parseInvalid(text))
                .hasMessageStartingWith("position " + position + ":")
                .hasMessageContaining(problem);
    }

    private static ExpressionException parseInvalid(String text) {
        return catchThrowableOfType(ExpressionException.class, () -> ExpressionParser.parse(text));
    }
}
