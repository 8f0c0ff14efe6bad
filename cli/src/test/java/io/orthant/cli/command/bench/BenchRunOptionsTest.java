package io.orthant.cli.command.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.orthant.benchmarks.result.LoadSettings;
import io.orthant.benchmarks.workload.Profile;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class BenchRunOptionsTest {
    @Test
    void longestListSetsTheStepsAndShorterOnesRepeatTheirLastValue() {
        BenchRunOptions options =
                CommandLine.populateCommand(new BenchRunOptions(), "--duration", "5,20", "--exports", "0,300,0");

        assertThat(options.listSteps(Profile.SMALL.createDataset(1), Profile.SMALL))
                .extracting(LoadSettings::durationSeconds, LoadSettings::countsPerSecond, LoadSettings::exportCount)
                .containsExactly(tuple(5.0, 200.0, 0), tuple(20.0, 200.0, 300), tuple(20.0, 200.0, 0));
    }

    @Test
    void analystDataSetsTheDefaultRates() {
        assertThat(Stream.of(Profile.ANALYST_LOCAL, Profile.ANALYST_QUARTER, Profile.ANALYST_FULL)
                        .flatMap(profile -> new BenchRunOptions().listSteps(profile.createDataset(1), null).stream()))
                .extracting(LoadSettings::countsPerSecond, LoadSettings::updatesPerSecond, LoadSettings::repeatShare)
                .containsExactly(tuple(3e3, 187_500.0, 0.8), tuple(3e3, 750_000.0, 0.8), tuple(3e3, 3e6, 0.8));
    }

    @Test
    void refusesRepetitionOnReferenceData() {
        BenchRunOptions options = CommandLine.populateCommand(new BenchRunOptions(), "--repeat-share", "0.8");

        assertThatThrownBy(() -> options.listSteps(Profile.LOCAL.createDataset(1), null))
                .hasMessageContaining("--repeat-share needs");
    }
}
