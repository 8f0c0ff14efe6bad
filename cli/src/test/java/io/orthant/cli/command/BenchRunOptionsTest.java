package io.orthant.cli.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.orthant.benchmarks.result.LoadSettings;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class BenchRunOptionsTest {
    @Test
    void longestListSetsTheStepsAndShorterOnesRepeatTheirLastValue() {
        BenchRunOptions options =
                CommandLine.populateCommand(new BenchRunOptions(), "--duration", "5,20", "--exports", "0,300,0");

        assertThat(options.listSteps(100))
                .extracting(LoadSettings::durationSeconds, LoadSettings::countsPerSecond, LoadSettings::exportCount)
                .containsExactly(tuple(5.0, 100.0, 0), tuple(20.0, 100.0, 300), tuple(20.0, 100.0, 0));
    }
}
