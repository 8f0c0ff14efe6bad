package io.orthant.cli.importing;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class FileOrderTest {
    private static final int FILE_COUNT = 400;

    static Stream<IntFunction<String>> listNamingSchemes() {
        return Stream.of(
                index -> "part" + index + ".csv",
                index -> index + "_changes.csv",
                index -> "2027-" + (1 + index / 31) + "-" + (1 + index % 31) + ".csv",
                index -> "%05d%s.csv".formatted(index, index % 2 == 0 ? "adds" : "rm"),
                index -> formatUuid(index) + ".parquet",
                index -> formatUlid(index) + ".csv",
                index -> "day=" + index / 20 + "/" + formatUuid(index) + ".parquet",
                index -> "data_" + index + "_" + formatUuid(FILE_COUNT - index) + ".parquet");
    }

    @ParameterizedTest
    @MethodSource("listNamingSchemes")
    void sortsFilesInTheOrderOfTheirCreation(IntFunction<String> scheme) {
        List<String> expected = IntStream.range(0, FILE_COUNT).mapToObj(scheme).toList();
        List<String> shuffled = new ArrayList<>(expected);
        Collections.shuffle(shuffled, new Random(1));

        assertThat(FileOrder.sortByName(shuffled, name -> name)).isEqualTo(expected);
    }

    @Test
    void argumentsOfOneWidthAreNotTakenForNumbers() {
        assertThat(FileOrder.findTextOrder(IntStream.range(0, FILE_COUNT)
                        .mapToObj(index -> Path.of(formatUlid(index)))
                        .toList()))
                .isNull();
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void sortsFractionsOfASecond() {
        List<String> expected = List.of("changes-17.5028164.csv", "changes-17.570878.csv");

        assertThat(FileOrder.sortByName(expected, name -> name)).isEqualTo(expected);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void sortsUlidsBesideANumberedFile() {
        List<String> expected = List.of("0000_snapshot.csv", "01M467X.csv", "01M46ZZ.csv");

        assertThat(FileOrder.sortByName(expected, name -> name)).isEqualTo(expected);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void sortsNumbersBeforeAHexadecimalLetter() {
        List<String> expected = List.of("2changes.csv", "10changes.csv");

        assertThat(FileOrder.sortByName(expected, name -> name)).isEqualTo(expected);
    }

    private static String formatUuid(int index) {
        return "019b9f3c-%04x-7abc".formatted(0x4600 + 37 * index);
    }

    private static String formatUlid(int index) {
        return "01HZ" + Integer.toString(40_000 + 7 * index, 32);
    }
}
