package io.orthant.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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

    @ParameterizedTest
    @CsvSource({
        "-XX:MaxRAM=8g, ''",
        "-XX:MaxRAM=16g, -Xmx2048m",
        "-XX:MaxRAM=32g, -Xmx2048m",
        "-XX:MaxRAM=128g, -Xmx8192m",
        "-XX:MaxRAM=32g -Xmx8g, ''",
        "-XX:MaxRAM=32g -Xms4g, ''",
        "-XX:MaxRAM=32g -XX:MaxRAMPercentage=50, ''"
    })
    void limitsTheDefaultHeapOfALargeMachine(String userOptions, String expectedOption) throws IOException {
        assertThat(ServerJvmOptions.selectOptions(List.of(userOptions.split(" "))).stream()
                        .filter(option -> option.startsWith("-Xmx"))
                        .findFirst()
                        .orElse(""))
                .isEqualTo(expectedOption);
    }

    @ParameterizedTest
    @CsvSource({"-Xmx128m, 1m", "-Xmx224m, 1m", "-Xmx256m, 4m", "-Xmx512m, 4m"})
    void selectsTheRegionSizeByTheHeapSize(String heapOption, String regionSize) throws IOException {
        assertThat(ServerJvmOptions.selectOptions(List.of(heapOption)))
                .filteredOn(option -> option.startsWith("-XX:G1HeapRegionSize="))
                .last()
                .isEqualTo("-XX:G1HeapRegionSize=" + regionSize);
    }

    @ParameterizedTest
    @CsvSource({"-Xmx1g, G1", "-Xmx512m, G1", "-Xmx1g, Parallel", "-Xmx512m, Serial", "-Xmx512m, Z"})
    void jvmOfANodeStartsWithTheCollectorOfTheUser(String heapOption, String collector) throws IOException {
        List<String> userOptions = List.of(heapOption, "-XX:+Use" + collector + "GC");
        List<String> command = new ArrayList<>(List.of(ServerJvmOptions.JAVA_PROGRAM));
        command.addAll(ServerJvmOptions.selectOptions(userOptions));
        command.addAll(userOptions);
        command.addAll(List.of("-Xlog:gc", "-version"));

        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();

        assertThat(process.getInputStream()).asString(UTF_8).containsPattern("Using (The )?" + collector);
    }

    /** After new code and a collection, a JVM that ages code logs after how many collections it unloads an idle method. */
    @ParameterizedTest
    @ValueSource(strings = {"-Xmx512m", "-Xmx1g"})
    void jvmOfANodeKeepsIdleCompiledCode(String heapOption, @TempDir Path directory) throws IOException {
        Path source = Files.writeString(directory.resolve("Collect.java"), """
                void main() {
                    for (int round = 0; round < 5; round++) {
                        for (int index = 0; index < 1000 << round; index++) "%d".formatted(index);
                        System.gc();
                    }
                    IO.println("collected");
                }
                """);
        List<String> command = new ArrayList<>(List.of(ServerJvmOptions.JAVA_PROGRAM));
        command.addAll(ServerJvmOptions.selectOptions(List.of(heapOption)));
        command.addAll(List.of(heapOption, "-Xlog:codecache", source.toString()));

        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();

        assertThat(process.getInputStream())
                .asString(UTF_8)
                .contains("collected")
                .doesNotContain("cold gc count");
    }

    @ParameterizedTest
    @CsvSource({"2, 1, true", "1, 2, false"})
    void limitsInliningOnlyOnOneCore(int overriddenCoreCount, int coreCount, boolean expectsLimit) throws IOException {
        List<String> options = ServerJvmOptions.selectOptions(
                List.of("-XX:ActiveProcessorCount=" + overriddenCoreCount, "-XX:ActiveProcessorCount=" + coreCount));

        assertThat(options.contains("-XX:FreqInlineSize=80")).isEqualTo(expectsLimit);
    }

    /** The JVM ignores the option where the C library cannot trim, so its log is the evidence. */
    @ParameterizedTest
    @ValueSource(strings = {"-Xmx512m", "-Xmx1g"})
    @EnabledOnOs(OS.LINUX)
    void jvmOfANodeTrimsTheNativeHeap(String heapOption) throws IOException {
        List<String> command = new ArrayList<>(List.of(ServerJvmOptions.JAVA_PROGRAM));
        command.addAll(ServerJvmOptions.selectOptions(List.of(heapOption)));
        command.addAll(List.of(heapOption, "-Xlog:trimnative", "-version"));

        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();

        assertThat(process.getInputStream()).asString(UTF_8).contains("Periodic native trim enabled");
    }
}
