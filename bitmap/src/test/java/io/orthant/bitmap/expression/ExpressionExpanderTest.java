package io.orthant.bitmap.expression;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.time.LocalDate;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExpressionExpanderTest {
    private final Map<String, String> definitions = new HashMap<>(Map.of(
            "either", "a OR b",
            "high value", "NOT @either",
            "not", "c",
            "recent", "ANY(d:{today-1} TO d:{today})",
            "future", "ANY(d:2028-03-02 TO d:{today})",
            "broken", "x AND @deleted"));

    private final ExpressionExpander expander = new ExpressionExpander(this::resolveName, LocalDate.of(2028, 3, 1));

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            x AND @either                  | x AND (a OR b)
            AT_LEAST(2,@either,@not)       | AT_LEAST(2,(a OR b),(c))
            @"high value" OR @“high value” | (NOT (a OR b)) OR (NOT (a OR b))
            @recent                        | (ANY(d:2028-02-29 TO d:2028-03-01))
            a:{TODAY - 366}:b OR {today+1} | a:2027-03-01:b OR 2028-03-02
            "a b:"{today-1} OR ANY('c'{today}*) | "a b:2028-02-29" OR ANY('c2028-03-01'*)
            ANY(d:{today}*)                | ANY(d:2028-03-01*)
            "\\"@either" OR d:{today}       | "\\"@either" OR d:2028-03-01
            """)
    void replacesReferencesAndRelativeDates(String text, String expected) {
        assertThat(expander.expandExpression(text)).isEqualTo(expected);
    }

    @Test
    void leavesQuotedNamesAlone() {
        String text = "\"bob@either\" OR 'd:{today}' OR „@either“";

        assertThat(expander.expandExpression(text)).isSameAs(text);
        assertThat(expander.hasUsedDefinitions()).isFalse();
        assertThat(expander.hasUsedToday()).isFalse();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            "😀" OR @either AND )     | position 20: expected a tag but found ")"
            d:{today} OR             | position 13: expected a tag but found the end
            a @either                | position 3: expected an operator or the end of the expression but found the definition @either
            a OR @missing            | position 6: no missing
            a OR @broken             | position 6: no deleted
            a OR @future             | position 6: in @future, the tag range "d:2028-03-02" TO "d:2028-03-01" has a first bound above
            bob@example.com          | position 4: unexpected character "@"
            ANY(@ei*)                | position 5: unexpected character "@"
            a OR @                   | position 6: unexpected character "@"
            d:{yesterday}            | position 3: expected {today} or {today-N}
            @either OR "a            | position 12: the quote " is never closed
            """)
    void errorsHavePositionsInTheSourceText(String text, String expected) {
        assertThat(catchError(text)).hasMessageStartingWith(expected);
    }

    @Test
    void refusesACycle() {
        assertThat(catchThrowableOfType(
                        ExpressionException.class, () -> expander.expandDefinition("either", "x OR @\"high value\"")))
                .hasMessage("position 6: a definition cannot use itself: @either uses @\"high value\" uses @either");
    }

    @ParameterizedTest
    @CsvSource({"14, @%1$s OR @%1$s, 10000 operands", "60, @%1$s OR @%1$s, 1048576 characters", "100, @%s, 64 levels"})
    void limitsApplyAfterTheExpansion(int levelCount, String format, String expectedLimit) {
        definitions.put("d0", "a");
        for (int level = 1; level <= levelCount; level++) {
            definitions.put("d" + level, format.formatted("d" + (level - 1)));
        }

        ExpressionException error = catchError("a OR @d" + levelCount);

        assertThat(error).hasMessageStartingWith("position 6").hasMessageContaining(expectedLimit);
        assertThat(error.isLimitExceeded()).isTrue();
    }

    @Test
    void expressionsOfARequestShareTheLengthLimit() {
        definitions.put("long", "a" + " ".repeat(600_000));
        expander.expandExpression("@long");

        assertThat(catchError("@long").isLimitExceeded()).isTrue();
    }

    @Test
    void listsDirectReferences() {
        assertThat(ExpressionExpander.listReferences("@a OR \"@b\" OR @'c d' OR @a"))
                .containsExactly("a", "c d");
    }

    private ExpressionException catchError(String text) {
        return catchThrowableOfType(ExpressionException.class, () -> expander.expandExpression(text));
    }

    private String resolveName(String name) {
        if (!definitions.containsKey(name)) {
            throw new IllegalArgumentException("no " + name);
        }
        return definitions.get(name);
    }
}
