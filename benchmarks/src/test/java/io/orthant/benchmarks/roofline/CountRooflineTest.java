package io.orthant.benchmarks.roofline;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.benchmarks.workload.Profile;
import org.junit.jupiter.api.Test;

class CountRooflineTest {
    /** The peer benchmark finds 54 MB in the stored containers. */
    @Test
    void estimatesTheOperandBytesOfTheLocalProfile() {
        assertThat(CountRoofline.estimateOperandBytes(Profile.LOCAL.createDataset(1)))
                .isBetween(50e6, 63e6);
    }
}
