package io.orthant.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.opentest4j.TestAbortedException;

class ExpectedToFailTest {
    @Test
    void skipsAFailureWithTheExpectedMessage() throws NoSuchMethodException {
        assertThat(judgeTest(() -> assertThat(1).isEqualTo(2))).hasMessage("known");
    }

    @Test
    void failsOnAnotherMessageOfTheSameExceptionType() {
        assertThatThrownBy(() -> judgeTest(() -> assertThat(3).isEqualTo(2)))
                .isInstanceOf(AssertionError.class)
                .hasMessageStartingWith("expected a failure that matches");
    }

    @Test
    void failsIfTheTestPasses() {
        assertThatThrownBy(() -> judgeTest(() -> {})).hasMessageStartingWith("the test passes");
    }

    @ExpectedToFail(reason = "known", message = "expected: 2.*but was: 1")
    private static TestAbortedException judgeTest(Runnable test) throws NoSuchMethodException {
        return ExpectedToFail.Interceptor.judgeInvocation(
                () -> {
                    test.run();
                    return null;
                },
                ExpectedToFailTest.class
                        .getDeclaredMethod("judgeTest", Runnable.class)
                        .getAnnotation(ExpectedToFail.class));
    }
}
