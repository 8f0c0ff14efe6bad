package io.orthant.bitmap.expression;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class TagNamesTest {
    @Test
    void measuresLengthAfterNormalization() {
        assertThat(TagNames.normalize("e\u0301".repeat(128))).isEqualTo("\u00e9".repeat(128));
        assertThat(TagNames.normalize("a".repeat(256))).hasSize(256);
    }

    @Test
    void readsNoBreakSpacesAsSpaces() {
        assertThat(TagNames.normalize("a\u00a0b\u2007c\u202fd")).isEqualTo("a b c d");
        assertThat(ExpressionParser.parse("\"New\u00a0York\"")).isEqualTo(ExpressionParser.parse("\"New York\""));
        assertThat(TagNames.normalizePrefix("New\u00a0")).isEqualTo("New ");
    }

    @Test
    void refusesInvalidNames() {
        for (String name : List.of("", " a", "a\u00a0", "a\nb", "a\uD83D", "a".repeat(257), "\u00e9".repeat(129))) {
            assertThatIllegalArgumentException().as(name).isThrownBy(() -> TagNames.normalize(name));
        }
    }

    @Test
    void ordersLikeUtf8Bytes() {
        List<String> names = List.of("a", "ab", "b", "\uFF21", "😀", "😀a", "😁");
        assertThat(names.reversed().stream().sorted(TagNames.ORDER)).containsExactlyElementsOf(names);
        assertThat(names.stream()
                        .map(name -> name.getBytes(StandardCharsets.UTF_8))
                        .toList())
                .isSortedAccordingTo(Arrays::compareUnsigned);
    }

    @Test
    void describesTextOnOneShortLine() {
        assertThat(TagNames.describe("a\nb")).isEqualTo("\"a\\u000Ab\"");
        assertThat(TagNames.describe("x".repeat(1000))).hasSizeLessThan(70).endsWith("...\"");
    }

    @Test
    void comparesRunsOfDigitsAsNumbers() {
        List<String> names =
                List.of("a", "a-", "a0", "a2", "a08", "a8-9", "a8-10", "a8b", "a10", "a" + "9".repeat(30), "a:", "aé");
        for (String left : names) {
            for (String right : names) {
                assertThat(Integer.signum(TagNames.compareNaturally(
                                left.getBytes(UTF_8), right.replace("08", "8").getBytes(UTF_8))))
                        .as("%s and %s", left, right)
                        .isEqualTo(Integer.signum(names.indexOf(left) - names.indexOf(right)));
            }
        }
    }
}
