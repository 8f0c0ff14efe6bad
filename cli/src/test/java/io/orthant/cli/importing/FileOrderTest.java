package io.orthant.cli.importing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class FileOrderTest {
    private static final int FILE_COUNT = 400;

    static Stream<IntFunction<String>> listNamingSchemes() {
        return Stream.of(
                index -> "part" + index + ".csv",
                index -> index + "_changes.csv",
                index -> index + "changes.csv",
                index -> index + (index % 2 == 0 ? "adds" : "rm") + ".csv",
                index -> "changes.csv." + index,
                index -> "offset=" + 997 * index + "/rows.csv",
                index -> "d" + index / 24 + "h" + index % 24 + ".csv",
                index -> "part-019b9f3c-46be-7abc-8000-123456789012-" + 3 * index,
                index -> "v1." + index + ".csv",
                index -> Instant.ofEpochSecond(1_799_524_740L + 15L * index) + ".csv",
                index -> "20270109143017_" + index + ".csv",
                index -> "20270109_" + 7 * index + ".csv",
                index -> "2027." + (1 + index / 15) + "." + (1 + 2 * (index % 15)) + ".csv",
                index -> index == 0 ? "0000_snapshot.csv" : formatRandomUlid(index, new Random(index)) + ".csv",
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

        assertThat(sortUnambiguously(shuffled)).isEqualTo(expected);
    }

    @Test
    void argumentsOfOneWidthAreNotTakenForNumbers() {
        assertThat(FileOrder.findTextOrder(IntStream.range(0, FILE_COUNT)
                        .mapToObj(index -> Path.of(formatUlid(index)))
                        .toList()))
                .isNull();
    }

    /** Each of these orders is either found or reported as ambiguous, whichever of the files exist. */
    @ParameterizedTest
    @MethodSource({"listNamingSchemes", "listAmbiguousNamingSchemes"})
    void neverSortsWronglyWithoutReportingIt(IntFunction<String> scheme) {
        for (int seed = 0; seed < 100; seed++) {
            Random random = new Random(seed);
            int startIndex = random.nextBoolean() ? 0 : random.nextInt(FILE_COUNT - 50);
            List<String> expected = random.ints(random.nextInt(2, 30), startIndex, startIndex + 50)
                    .distinct()
                    .sorted()
                    .mapToObj(scheme)
                    .toList();
            List<FileOrder.Ambiguity<String>> ambiguities = new ArrayList<>();

            List<String> sorted = FileOrder.sortByName(expected.reversed(), name -> name, ambiguities::add);

            Set<String> reported = new HashSet<>();
            ambiguities.forEach(ambiguity -> reported.addAll(ambiguity.files()));
            assertThat(IntStream.range(0, sorted.size())
                            .filter(index -> !sorted.get(index).equals(expected.get(index)))
                            .mapToObj(sorted::get))
                    .as("seed %d, order %s", seed, sorted)
                    .allMatch(reported::contains);
            List<String> textOrder = expected.stream().sorted().toList();
            if (!textOrder.equals(expected)) {
                assertThat(FileOrder.findTextOrder(
                                textOrder.stream().map(Path::of).toList()))
                        .as("seed %d, arguments %s", seed, textOrder)
                        .isNotNull();
            }
        }
    }

    static Stream<IntFunction<String>> listAmbiguousNamingSchemes() {
        return Stream.of(
                index -> "changes-" + formatSeconds(index) + ".csv",
                index -> "changes-" + formatSeconds(index).replace('.', '_') + "s.csv",
                index -> "changes-" + formatSeconds(index).replace(".", "") + ".csv",
                index -> Instant.ofEpochMilli(1_799_524_777_000L + 125L * index) + ".csv",
                index -> formatDateTime(index) + ".csv",
                index -> formatDateTime(index).replace(':', '-') + ".csv",
                index -> formatDateTime(index).replace(":", "%3A") + "/rows.csv",
                index -> "x%03x".formatted(index),
                index -> "batch" + index + (index % 3 == 0 ? "drop" : "add") + ".csv",
                index -> index + (index % 3 == 0 ? "updates" : "remove") + ".csv",
                index -> (20_270_101 + index / 20) + (index % 20 == 0 ? "" : "%02d".formatted(index % 20)) + ".csv");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "changes-17.5028164.csv changes-17.570878.csv",
                "c-17.05.csv c-17.4.csv",
                "v1.2.csv v1.10.csv",
                "17Z.csv 17.5Z.csv",
                "17.csv 17.5.csv",
                "10:30Z.csv 10:30:15Z.csv",
                "2027-01-09T10-30.csv 2027-01-09T10-30-15.csv",
                "2027010812.csv 20270109.csv",
                "9.csv a.csv 10.csv",
                "x9.csv xa.csv x10.csv",
                "file9.csv filea.csv file10.csv",
                "09h10.csv 010h0.csv",
                "09d10x.csv 010d0x.csv",
                "09add.csv 010rm.csv",
                "x00602rm.csv x00addadd.csv",
                "jun.csv jul.csv",
                "snapshot.csv changes-1.csv",
                "remove-1.csv add-2.csv",
                "changes.csv.1 changes.csv",
                "2027-1-9.csv 2027-01-10.csv",
                "31-janvier-2027.csv 1-février-2027.csv",
                "000000_0_copy_1 000001_0",
                "time=12/0.csv time=1040/0.csv",
                "part-00000-9f2c1d7e-9b1a-4c55-8e21-0a1b2c3d4e5f-c000.csv part-00000-3f2c1d7e-9b1a-4c55-8e21-0a1b2c3d4e5f-c000.csv",
                "part-00001-3f2c1d7e-9b1a-4c55-8e21-0a1b2c3d4e5f-c000.csv part-00000-9f2c1d7e-9b1a-4c55-8e21-0a1b2c3d4e5f-c000.csv"
            })
    void reportsNamesThatLeaveTheOrderOpen(String names) {
        List<FileOrder.Ambiguity<String>> ambiguities = new ArrayList<>();

        FileOrder.sortByName(List.of(names.split(" ")), name -> name, ambiguities::add);

        assertThat(ambiguities)
                .singleElement()
                .satisfies(ambiguity -> assertThat(ambiguity.files()).containsExactlyInAnyOrder(names.split(" ")));
    }

    @Test
    void sortsOrReportsAHexadecimalCounterThatStartsAtALetter() {
        List<String> expected = List.of("xa.csv", "x10.csv");
        List<FileOrder.Ambiguity<String>> ambiguities = new ArrayList<>();

        List<String> sorted = FileOrder.sortByName(expected, name -> name, ambiguities::add);

        assertThat(sorted.equals(expected) || !ambiguities.isEmpty())
                .as("order %s is correct or reported as ambiguous", sorted)
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"x%02x", "log-%03x", "log%08x"})
    void sortsAPaddedHexadecimalCounter(String format) {
        for (int firstIndex = 0; firstIndex <= 1; firstIndex++) {
            List<String> expected = IntStream.rangeClosed(firstIndex, 12)
                    .mapToObj(format::formatted)
                    .toList();

            assertThat(sortUnambiguously(expected.reversed())).isEqualTo(expected);
        }
    }

    @Test
    void sortsOrReportsCountersWithSuffixesAndTimesWithoutSeconds() {
        assertThat(List.of(
                        List.of("0003add.csv", "0005rm.csv", "000arm.csv"),
                        List.of("0009add.csv", "000arm.csv"),
                        List.of("2027-01-09_20-51.csv", "2027-01-09_20-51-15.csv"),
                        List.of("2027-01-09T200245Z.csv", "2027-01-09T2003Z.csv")))
                .allMatch(expected -> {
                    List<FileOrder.Ambiguity<String>> ambiguities = new ArrayList<>();
                    return FileOrder.sortByName(expected, name -> name, ambiguities::add)
                                    .equals(expected)
                            || !ambiguities.isEmpty();
                });
    }

    /** Composes a stem, a counter or a time, and a suffix. The gaps between the values vary from 1 to thousands. */
    @Test
    void sortsOrReportsGeneratedCountersAndTimestamps() {
        List<IntFunction<String>> fields = List.of(
                Integer::toString,
                Integer::toHexString,
                "%06d"::formatted,
                "%05x"::formatted,
                "%X"::formatted,
                index -> index / 24 + "h" + index % 24,
                index -> index / 12 + "." + index % 12,
                FileOrderTest::formatSeconds,
                FileOrderTest::formatDateTime,
                index -> formatDateTime(index)
                        .replace(':', '-')
                        .replace('T', '_')
                        .replace("Z", ""),
                index -> formatDateTime(index).replace(":", ""),
                index -> formatDateTime(index).replaceAll("[-:TZ]", ""),
                index -> formatDate("yyyy-M-d", index),
                index -> formatDate("yyyy-MMM-dd", index),
                index -> formatDate("dd.MM.yyyy", index),
                index -> formatDate("M-d-yyyy", index),
                index -> formatDate("ddMMyyyy", index),
                index -> formatDate("ddMMMyyyy", index).toUpperCase(Locale.ROOT));
        List<String> stems = List.of("", "x", "file", "log-", "changes_");
        List<List<String>> suffixLists =
                List.of(List.of(""), List.of("rm"), List.of("add", "rm"), List.of("_add", "_remove"));
        Random random = new Random(1);
        for (int round = 0; round < 30_000; round++) {
            IntFunction<String> field = fields.get(round % fields.size());
            String stem = stems.get(random.nextInt(stems.size()));
            List<String> suffixes = suffixLists.get(random.nextInt(suffixLists.size()));
            int maxGap = 1 << random.nextInt(12);
            List<String> expected = IntStream.iterate(
                            random.nextInt(1 << random.nextInt(13)), index -> index + 1 + random.nextInt(maxGap))
                    .limit(random.nextInt(2, 6))
                    .mapToObj(
                            index -> stem + field.apply(index) + suffixes.get(random.nextInt(suffixes.size())) + ".csv")
                    .toList();
            List<FileOrder.Ambiguity<String>> ambiguities = new ArrayList<>();

            List<String> sorted = FileOrder.sortByName(expected, name -> name, ambiguities::add);

            if (ambiguities.isEmpty()) {
                assertThat(sorted).as("round %d", round).isEqualTo(expected);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "part-00009-3f2c1d7e-9b1a-4c55-8e21-0a1b2c3d4e5f-c000.snappy.parquet part-00010-3f2c1d7e-9b1a-4c55-8e21-0a1b2c3d4e5f-c000.snappy.parquet",
                "000000_0 000000_0_copy_1 000000_0_copy_2",
                "000000_0 000000_1 000001_0",
                "store=5/0.csv store=12/0.csv store=1040/0.csv",
                "day=1/part-00001-9f2c1d7e-9b1a-4c55-8e21-0a1b2c3d4e5f.c000.csv day=2/part-00000-3f2c1d7e-9b1a-4c55-8e21-0a1b2c3d4e5f.c000.csv",
                "year=2026/month=12/day=31/7.csv year=2027/month=1/day=30/5.csv year=2027/month=2/day=1/3.csv",
                "data_1_7_3.csv.gz data_2_1_0.csv.gz data_2_2_0.csv.gz",
                "part-1-7 part-2-3 part-10-1",
                "t+1+20.csv t+2+10.csv",
                "1_add.csv 2_remove.csv 3_add.csv",
                "1_2027-01-31.csv 2_2027-02-01.csv",
                "city=Bern/0.csv city=Den%20Haag/0.csv city=Den/0.csv city=Zürich/0.csv city=__HIVE_DEFAULT_PARTITION__/0.csv",
                "hour=2/0.csv hour=10/0.csv hour=__HIVE_DEFAULT_PARTITION__/0.csv",
                "region=eu-west-1/0.csv region=us-east-1/0.csv region=us-east-2/0.csv region=us/0.csv",
                "20270109_143017_00012_abcde_19c1d7e0-9b1a-4c55-8e21-0a1b2c3d4e5f 20270109_143017_00012_abcde_2f2c1d7e-0b1a-4c55-8e21-0a1b2c3d4e5f",
                "export-000000000009.csv export-000000000010.csv",
                "data_0_0_0.csv.gz data_0_2_0.csv.gz data_0_10_0.csv.gz data_1_0_0.csv.gz",
                "0000_part_00 0000_part_01 0001_part_00",
                "data_2.parquet data_10.parquet data_100.parquet",
                "partition=2/t+2+0000000000.csv partition=2/t+2+0000001000.csv partition=10/t+10+0000000000.csv",
                "2027-01-09--20/part-0-5 2027-01-09--20/part-0-120 2027-01-09--21/part-0-121",
                "xay xaz xba",
                "xyz xzaaa xzaab",
                "x89 x9000",
                "2027-01-09-2030.csv 2027-01-10-1945.csv 2027-02-01-2030.csv",
                "2027-01-09T20:51:15Z.csv 2027-01-10T01:00:00Z.csv",
                "30-01-2027.csv 31-01-2027.csv",
                "0003add.csv 0005rm.csv 000arm.csv"
            })
    void sortsTheOutputOfCommonTools(String names) {
        List<String> expected = List.of(names.split(" "));

        assertThat(sortUnambiguously(expected.reversed())).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "dd-MM-yyyy",
                "d.M.yy",
                "MM-dd-yy",
                "M_d_yyyy",
                "dd/MM/yyyy",
                "ddMMyyyy",
                "ddMMyyyyHHmmss",
                "MMddyyyyHHmm",
                "d-MMMM-yyyy",
                "dd MMMM yyyy",
                "ddMMMyyyy",
                "ddMMMyy",
                "MMM d, yyyy",
                "MM-yyyy",
                "MMyyyy",
                "'Q'Q-yyyy",
                "DDD-yyyy",
                "ddMM-yyyy",
                "HHmm_yyyy-MM-dd",
                "HH-mm_dd-MM-yyyy",
                "yyyy-MM-dd_hh-mma",
                "yyyyMMdd_hhmmssa",
                "yyyy-MM-dd h:mm a",
                "'dt='MMM-dd-yyyy/0",
                "'dt='dd-MM-yyyy/0",
                "'year='yyyy/'month='MMMM/0",
                "'day='d/'month='M/'year='yyyy/0"
            })
    void sortsOrReportsTimesWhoseFirstFieldIsNotTheMostSignificant(String pattern) {
        for (List<String> expected : generateTimeNames(pattern)) {
            assertSortedOrReported(expected);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "yyyy-MM-dd",
                "yyyy/MM/dd",
                "yyyyMMdd",
                "yyyyMM",
                "yyyy-MM",
                "yyyy-MM/dd",
                "yyyy-'Q'Q",
                "yyyyMMddHHmmss",
                "yyyyMMdd_HHmmss",
                "yyyy-MM-dd'T'HH:mm:ss'Z'",
                "yyyy-MM-dd_HH-mm-ss",
                "yyyy-MM-dd--HH/'part-0-0'",
                "yyyy/MM/dd/HH/'events-1-'yyyy-MM-dd-HH-mm-ss",
                "'dt='yyyy-MM-dd/'hour='HH/mm",
                "'year='yyyy/'month='M/'day='d/0"
            })
    void sortsTimesThatStartWithTheYear(String pattern) {
        for (List<String> expected : generateTimeNames(pattern)) {
            assertThat(sortUnambiguously(expected.reversed())).isEqualTo(expected);
        }
    }

    /** Returns lists of names in the order of their times. The gaps vary from a minute to a year. */
    private static List<List<String>> generateTimeNames(String pattern) {
        DateTimeFormatter formatter =
                DateTimeFormatter.ofPattern(pattern, Locale.ENGLISH).withZone(ZoneOffset.UTC);
        List<String> stems = List.of("", "crm_", "2027/", "batch1/", "ga4_", "crm_v2_", "s3-");
        Random random = new Random(1);
        List<List<String>> nameLists = new ArrayList<>();
        for (int round = 0; round < 500; round++) {
            String stem = stems.get(round % stems.size());
            int maxGapSeconds = 64 << random.nextInt(20);
            nameLists.add(Stream.iterate(
                            Instant.ofEpochSecond(1_790_000_000L + random.nextInt(30_000_000)),
                            time -> time.plusSeconds(1L + random.nextInt(maxGapSeconds)))
                    .limit(random.nextInt(2, 6))
                    .map(time -> stem + formatter.format(time) + ".csv")
                    .distinct()
                    .toList());
        }
        return nameLists;
    }

    private static void assertSortedOrReported(List<String> expected) {
        List<FileOrder.Ambiguity<String>> ambiguities = new ArrayList<>();
        List<String> sorted = FileOrder.sortByName(expected, name -> name, ambiguities::add);
        if (ambiguities.isEmpty()) {
            assertThat(sorted).isEqualTo(expected);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "2027-01-09 11.05.00\u202fAM.csv|2027-01-09 1.05.00\u202fPM.csv",
                "2027-01-09 11.05.00 a.\u00a0m..csv|2027-01-09 1.05.00 p.\u00a0m..csv",
                "crm+31+01+27.csv|crm+01+02+27.csv",
                "day=31/mm=01/0.csv|day=01/mm=02/0.csv",
                "mm=12/yy=26/0.csv|mm=01/yy=27/0.csv",
                "hour=23/ds=2027-01-09/0.csv|hour=01/ds=2027-01-10/0.csv",
                "2027-01-09 11.05.00 a.m..csv|2027-01-09 01.05.00 p.m..csv",
                "2027-01-09_11-05-00.123_AM.csv|2027-01-09_01-05-00.456_PM.csv",
                "crm+2027-01-09+11.05.00+AM.csv|crm+2027-01-09+01.05.00+PM.csv",
                "crm+31+01+2027.csv|crm+01+02+2027.csv",
                "crm+12+2026.csv|crm+01+2027.csv",
                "week=52/year=2026/0.csv|week=01/year=2027/0.csv",
                "quarter=4/year=2026/0.csv|quarter=1/year=2027/0.csv",
                "dd=31/mm=01/yyyy=2027/0.csv|dd=01/mm=02/yyyy=2027/0.csv",
                "mm=12/yyyy=2026/0.csv|mm=01/yyyy=2027/0.csv",
                "hour=23/dt=2027-01-09/0.csv|hour=01/dt=2027-01-10/0.csv"
            })
    void sortsOrReportsTwelveHourTimesAndAscendingPartitionUnits(String names) {
        assertSortedOrReported(List.of(names.split("\\|")));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'yyyy='yyyy/'mm='MM/'dd='dd/'hh='HH/0",
                "'dt='yyyy-MM-dd/'hh='HH/'mm='mm/0",
                "'year='yyyy/'quarter='Q/'month='MM/'day='dd/0",
                "'year='yyyy/'month='MM/'date='yyyy-MM-dd/'hr='HH/0"
            })
    void sortsTimePartitionsInDescendingSignificance(String pattern) {
        for (List<String> expected : generateTimeNames(pattern)) {
            assertThat(sortUnambiguously(expected.reversed())).isEqualTo(expected);
        }
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void sortsOrReportsTimesUnderAnUnknownPartitionKey() {
        assertSortedOrReported(List.of("slot=1040/0.csv", "slot=12/0.csv"));
    }

    @Test
    void sortsOrReportsADayPartitionBeforeAnAbbreviatedMonth() {
        assertSortedOrReported(List.of("yyyy=2027/dd=31/mm=01/0.csv", "yyyy=2027/dd=01/mm=02/0.csv"));
    }

    @Test
    void acceptsAMinutePartitionAfterAnHour() {
        assertThat(findAmbiguities("dd=09/hh=23/mm=55/0.csv", "dd=10/hh=00/mm=05/0.csv"))
                .isEmpty();
    }

    @Test
    @ExpectedToFail(value = "is_update= ends with the key date=", withExceptions = AssertionError.class)
    void acceptsAPartitionKeyThatOnlyEndsLikeATimeUnit() {
        assertThat(findAmbiguities(
                        "dt=2027-01-09/hour=09/is_update=1/data_7.csv", "dt=2027-01-09/hour=10/is_update=1/data_1.csv"))
                .isEmpty();
    }

    @Test
    @ExpectedToFail(value = "a plus sign is no separator of a date or a time", withExceptions = AssertionError.class)
    void acceptsATimestampWithPlusSigns() {
        assertThat(findAmbiguities("crm+2027+01+09+09+30+00.csv", "crm+2027+01+09+10+15+00.csv"))
                .isEmpty();
    }

    private static List<FileOrder.Ambiguity<String>> findAmbiguities(String... names) {
        List<FileOrder.Ambiguity<String>> ambiguities = new ArrayList<>();
        FileOrder.sortByName(List.of(names), name -> name, ambiguities::add);
        return ambiguities;
    }

    @Test
    void acceptsArgumentsWithTheYearLastInAnOrderOfNoShellPattern() {
        assertThat(FileOrder.findTextOrder(List.of(Path.of("12-31-2026.csv"), Path.of("1-1-2027.csv"))))
                .isNull();
        // The order of a locale that ignores punctuation.
        assertThat(FileOrder.findTextOrder(List.of(Path.of("10-1-2027.csv"), Path.of("1-30-2027.csv"))))
                .isNotNull();
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void sortsOrReportsDatesWithoutAYear() {
        assertSortedOrReported(List.of("3101.csv", "0102.csv"));
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void sortsOrReportsTimesOfDifferentZones() {
        assertSortedOrReported(List.of("2026-10-25T02:30+02:00.csv", "2026-10-25T02:10+01:00.csv"));
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void sortsOrReportsRandomIdentifiersOfSeparateJobs() {
        assertSortedOrReported(List.of(
                "9f2c1d7e-9b1a-4c55-8e21-0a1b2c3d4e5f.parquet", "3f2c1d7e-9b1a-4c55-8e21-0a1b2c3d4e5f.parquet"));
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void sortsOrReportsPartitionsThatNameSteps() {
        assertSortedOrReported(List.of("load=initial/0.csv", "load=delta/0.csv"));
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void findsDatesOfOneWidthThatAShellPatternReverses() {
        assertThat(FileOrder.findTextOrder(List.of(Path.of("01-02-2027.csv"), Path.of("31-01-2027.csv"))))
                .isNotNull();
    }

    @Test
    void sortsAllHexadecimalSuffixesOfSplit() {
        List<String> expected =
                IntStream.range(0, 4096).mapToObj("x%03x"::formatted).toList();

        assertThat(sortUnambiguously(expected.reversed())).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(strings = {"x10.csv xa.csv", "20-51-15.csv 20-51.csv"})
    void findsArgumentsThatAShellPatternReverses(String names) {
        List<Path> paths = Stream.of(names.split(" ")).map(Path::of).toList();

        assertThat(FileOrder.findTextOrder(paths)).isNotNull();
        assertThat(FileOrder.findTextOrder(paths.reversed())).isNull();
    }

    private static String formatDate(String pattern, int index) {
        return DateTimeFormatter.ofPattern(pattern, Locale.ENGLISH)
                .format(Instant.ofEpochSecond(1_799_524_740L + 86_400L * index).atOffset(ZoneOffset.UTC));
    }

    @Test
    void sortsUlidsBesideANumberedFile() {
        List<String> expected = List.of("0000_snapshot.csv", "01M467X.csv", "01M46ZZ.csv");

        assertThat(sortUnambiguously(expected)).isEqualTo(expected);
    }

    @Test
    void sortsNumbersBeforeAHexadecimalLetter() {
        List<String> expected = List.of("2changes.csv", "10changes.csv");

        assertThat(sortUnambiguously(expected)).isEqualTo(expected);
    }

    private static List<String> sortUnambiguously(List<String> names) {
        return FileOrder.sortByName(
                names, name -> name, ambiguity -> fail("%s and %s", ambiguity.first(), ambiguity.second()));
    }

    /** As Python prints a Unix time, without trailing zeros. */
    private static String formatSeconds(int index) {
        return BigDecimal.valueOf(1_799_524_777_000_010L + 77_773L * index, 6)
                .stripTrailingZeros()
                .toPlainString();
    }

    /** Omits seconds and fractions that are 0. */
    private static String formatDateTime(int index) {
        return Instant.ofEpochMilli(1_799_524_740_000L + 7_500L * index)
                .atOffset(ZoneOffset.UTC)
                .toString();
    }

    private static String formatRandomUlid(int index, Random random) {
        String alphabet = "0123456789ABCDEFGHJKMNPQRSTVWXYZ";
        StringBuilder ulid = new StringBuilder("0");
        Long.toString(1_799_524_777_000L + 41L * index, 32)
                .chars()
                .forEach(digit -> ulid.append(alphabet.charAt(Character.digit(digit, 32))));
        random.ints(16, 0, 32).forEach(digit -> ulid.append(alphabet.charAt(digit)));
        return ulid.toString();
    }

    private static String formatUuid(int index) {
        return "019b9f3c-%04x-7abc".formatted(0x4600 + 37 * index);
    }

    private static String formatUlid(int index) {
        return "01HZ" + Integer.toString(40_000 + 7 * index, 32);
    }
}
