package io.orthant.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ServerJvmOptionsTest {
    @ParameterizedTest
    @CsvSource({
        "-Xmx999m, true",
        "-Xmx524288k, true",
        "-XX:MaxHeapSize=536870912, true",
        "-XX:MaxRAM=2g, true",
        "-Xmx2g -Xmx512m, true",
        "-Xmx512m -Xmx2g, false",
        "-XX:MaxRAM=2g -XX:MaxRAMPercentage=75, false",
        "-Xmx1g, false",
        "-Xmx512m -XX:+UseZGC, false"
    })
    void selectsG1ByTheEffectiveHeapSize(String userOptions, boolean expectsG1) throws IOException {
        List<String> options = ServerJvmOptions.selectOptions(List.of(userOptions.split(" ")));

        assertThat(options).contains("-XX:+ExitOnOutOfMemoryError").allMatch(option -> option.startsWith("-"));
        assertThat(options.contains("-XX:+UseG1GC")).isEqualTo(expectsG1);
        assertThat(options.getFirst().startsWith("-XX:SoftMaxHeapSize=")).isNotEqualTo(expectsG1);
    }
}
