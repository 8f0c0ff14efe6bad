package io.orthant.testkit.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.testkit.model.StagedCommitModel.Operation;
import io.orthant.testkit.model.StagedCommitModel.Result;
import io.orthant.testkit.model.StagedCommitModel.Rule;
import io.orthant.testkit.model.StagedCommitModel.Violation;
import java.util.EnumSet;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** In a scenario, {@code a=b} saves tag a from tag b, and {@code a=-} drops it. */
class StagedCommitModelTest {
    @ParameterizedTest
    @CsvSource({"a=a a=a", "a=b b=a", "a=a a=-", "b=a a=-", "a=b b=-"})
    void holdsWithAllRules(String scenario) {
        Result result = StagedCommitModel.exploreStates(parseScenario(scenario), EnumSet.allOf(Rule.class));
        assertThat(result.violation()).isEqualTo(Violation.NONE);
        assertThat(result.stateCount()).isGreaterThan(10_000);
    }

    @ParameterizedTest
    @CsvSource({
        "SERIALIZE_CONFLICTS, a=a a=a, MIXED_ANSWER",
        "SERIALIZE_CONFLICTS, a=b b=-, MIXED_ANSWER",
        "COMMIT_AFTER_ALL_STAGES, a=b, BLOCKED_QUERY",
        "AWAIT_ACKNOWLEDGEMENTS, a=b, MIXED_ANSWER",
        "STAGE_ONCE, a=-, LOST_ADD",
        "UPDATE_BOTH_COPIES, a=a, LOST_ADD",
        "REFUSE_BELOW_WATERMARK, a=-, LEAKED_COPY",
        "KEEP_TOMBSTONES, a=-, MIXED_ANSWER",
        "COMPARE_IDS, a=b, MIXED_ANSWER",
        "COMPARE_WATERMARKS, a=b, MIXED_ANSWER",
        "READ_STAGED_COPIES, a=b, BLOCKED_QUERY",
        "CARRY_WATERMARK, a=b, BLOCKED_QUERY"
    })
    void failsWithoutRule(Rule rule, String scenario, Violation expected) {
        Result result =
                StagedCommitModel.exploreStates(parseScenario(scenario), EnumSet.complementOf(EnumSet.of(rule)));
        assertThat(result.violation()).isEqualTo(expected);
    }

    private static List<Operation> parseScenario(String scenario) {
        return Stream.of(scenario.split(" "))
                .map(text -> new Operation(
                        text.charAt(0) - 'a',
                        text.charAt(2) == '-' ? StagedCommitModel.NO_SOURCE : text.charAt(2) - 'a'))
                .toList();
    }
}
