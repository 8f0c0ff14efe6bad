package io.orthant.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class ProcessMemoryMetricsTest {
    @Test
    @EnabledOnOs(OS.LINUX)
    void reportsTheResidentSetInBytes() {
        SimpleMeterRegistry metrics = new SimpleMeterRegistry();
        new ProcessMemoryMetrics().bindTo(metrics);
        assertThat(metrics.get("process.resident.memory.bytes").gauge().value()).isBetween(2e7, 1e12);
    }
}
