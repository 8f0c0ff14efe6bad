package io.orthant.bitmap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DecimalsTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            19.99                | 19990000            | 19.99
            -0.000001            | -1                  | -0.000001
            +1.50000000000       | 1500000             | 1.5
            1E3                  | 1000000000          | 1000
            -0.0                 | 0                   | 0
            0e999                | 0                   | 0
            -999999999999.999999 | -999999999999999999 | -999999999999.999999
            """)
    void parsesAndFormatsExactly(String text, long millionths, String formatted) {
        assertThat(Decimals.parse(text)).isEqualTo(millionths);
        assertThat(Decimals.format(millionths)).isEqualTo(formatted);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            0.30000000000000004 | more than 6 decimal places
            1e-999              | more than 6 decimal places
            -1e12               | out of range
            1e999999999         | not a number
            1,5                 | not a number
            NaN                 | not a number
            ٣                   | not a number
            ''                  | not a number
            """)
    void refusesWhatItCannotHold(String text, String problem) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Decimals.parse(text))
                .withMessageContaining(problem);
    }
}
