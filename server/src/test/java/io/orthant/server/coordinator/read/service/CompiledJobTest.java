package io.orthant.server.coordinator.read.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.server.coordinator.read.protocol.Computation;
import io.orthant.server.coordinator.read.protocol.Job;
import org.junit.jupiter.api.Test;

class CompiledJobTest {
    @Test
    void compilesATagRangeThatOnlyRelease040Accepts() {
        String expression = "ANY(h:2027-01-01-00 TO h:2027-01-03-00)";

        CompiledJob job = new CompiledJob(new Job(new Computation.Count(expression), 1 + 3));

        assertThat(job.plans()).hasSize(1);
        assertThat(job.days().dayCount()).isEqualTo(3);
    }
}
