package io.orthant.cli.importing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.orthant.cli.importing.source.ImportSettings;
import io.orthant.cli.importing.source.SourceList;
import io.orthant.client.api.IdType;
import io.orthant.client.api.TableColumns;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.roaringbitmap.RoaringBitmap;

class InputCheckTest {
    private static final long MAX_REMOVAL_BYTES = 1 << 20;

    @TempDir
    Path directory;

    /** Every second seed has so little heap that the removals need several partitions. */
    @ParameterizedTest
    @EnumSource
    void refusesExactlyTheSetsInWhichOneFileRemovesAPairThatAnotherAdds(IdType idType) throws IOException {
        int conflictCount = 0;
        for (int seed = 0; seed < 60; seed++) {
            Random random = new Random(seed);
            List<Set<String>> additions = new ArrayList<>();
            List<Set<String>> removals = new ArrayList<>();
            for (int fileIndex = 0; fileIndex < 3; fileIndex++) {
                additions.add(generatePairs(random));
                removals.add(generatePairs(random));
                writeFile(
                        seed + "/" + fileIndex + ".csv",
                        "user_id,tag,op\n" + formatRows(additions.getLast(), "add")
                                + formatRows(removals.getLast(), "remove"));
            }
            boolean hasConflict = IntStream.range(0, 9)
                    .anyMatch(index -> index / 3 != index % 3
                            && !Collections.disjoint(additions.get(index / 3), removals.get(index % 3)));
            Path path = directory.resolve(Integer.toString(seed));
            long maxRemovalBytes = seed % 2 == 0 ? MAX_REMOVAL_BYTES : 600;

            Throwable error = catchThrowable(() -> checkPath(path, createSettings(null, ""), idType, maxRemovalBytes));

            if (hasConflict) {
                assertThat(error).as("seed %d", seed).hasMessageContaining("--in-order");
                conflictCount++;
            } else {
                assertThat(error).as("seed %d", seed).isNull();
            }
        }
        assertThat(conflictCount).isBetween(15, 45);
    }

    @Test
    void namesThePairAndBothFilesOfAConflictWithABitmap() throws IOException {
        writeFile("changes.csv", "tag,user_id,op\ngolf,0070000,remove\n");
        try (DataOutputStream output = new DataOutputStream(Files.newOutputStream(directory.resolve("golf.roaring")))) {
            RoaringBitmap.bitmapOfRange(0, 100_000).serialize(output);
        }

        assertThatThrownBy(() -> checkDirectory(null, "", IdType.INTEGER))
                .hasMessageContainingAll("golf.roaring adds the user 70000 to the tag \"golf\"", "changes.csv removes");
    }

    @Test
    void refusesTwoFilesWhoseNamesGiveOneTag() throws Exception {
        writeFile("golf/users.txt", "1\n");
        writeFile("ski/users.csv", "user_id\n2\n");

        assertThatThrownBy(() -> checkDirectory(null, "segment:", IdType.INTEGER))
                .hasMessageContainingAll("golf/users.txt", "ski/users.csv", "\"segment:users\"");
        checkDirectory("merged", "", IdType.INTEGER);
    }

    @Test
    void refusesALineOfCommaSeparatedIdsOnlyAsAPart() throws Exception {
        Path file = writeFile("buyers.txt", "1001,25\n");

        assertThatThrownBy(() -> checkDirectory("a", "", IdType.INTEGER)).hasMessageContaining("one row of a table");
        checkDirectory(null, "list:", IdType.INTEGER);
        checkPath(file, createSettings("a", ""), IdType.INTEGER, MAX_REMOVAL_BYTES);

        writeFile("part-00000.csv", "1002,31\n");
        assertThatThrownBy(() -> checkDirectory(null, "list:", IdType.INTEGER)).hasMessageContaining("part-00000.csv");
    }

    @Test
    void refusesAPartWithoutTheHeaderOfTheOthers() throws IOException {
        writeFile("0000_part_00", "user_id|age\nann|25\n");
        writeFile("0001_part_00", "bob|31\n");

        assertThatThrownBy(() -> checkDirectory("a", "", IdType.STRING))
                .hasMessageContaining("0001_part_00: it has no header");
    }

    @Test
    void refusesPartsThatAreEachOneRowWithAStringId() throws Exception {
        writeFile("0000_part_00", "auth0|17\n");
        writeFile("0001_part_00", "auth0|18\n");
        checkDirectory("a", "", IdType.STRING);

        writeFile("0000_part_00", formatUuids(1, 2).strip() + "|25\n");
        writeFile("0001_part_00", formatUuids(2, 3).strip() + "|31\n");
        assertThatThrownBy(() -> checkDirectory("a", "", IdType.STRING)).hasMessageContaining("one row of a table");
    }

    @Test
    void judgesTheShapeOfStringIdsOverAllParts() throws Exception {
        writeFile("a.txt", formatUuids(0, 300));
        writeFile("b.txt", formatUuids(300, 320) + "ann@example.org\n");

        assertThatThrownBy(() -> checkDirectory("a", "", IdType.STRING))
                .hasMessageContainingAll("b.txt: line 21", "--allow-mixed-ids");

        writeFile(
                "c.txt",
                IntStream.range(0, 90)
                        .mapToObj(index -> index + "@example.org\n")
                        .collect(Collectors.joining()));
        checkDirectory("a", "", IdType.STRING);
    }

    private static String formatUuids(int startIndex, int endIndex) {
        return IntStream.range(startIndex, endIndex)
                .mapToObj(index -> new UUID(index * 0x9E3779B97F4A7C15L, index) + "\n")
                .collect(Collectors.joining());
    }

    private static Set<String> generatePairs(Random random) {
        Set<String> pairs = new HashSet<>();
        for (int count = random.nextInt(7); count > 0; count--) {
            pairs.add((random.nextInt(30) << 16) + (random.nextBoolean() ? ",a" : ",b"));
        }
        return pairs;
    }

    private static String formatRows(Set<String> pairs, String op) {
        return pairs.stream().map(pair -> pair + "," + op + "\n").collect(Collectors.joining());
    }

    private static ImportSettings createSettings(@Nullable String tag, String tagPrefix) {
        return new ImportSettings(null, tag, tagPrefix, TableColumns.DEFAULT, false, false, 8);
    }

    private void checkDirectory(@Nullable String tag, String tagPrefix, IdType idType) throws Exception {
        checkPath(directory, createSettings(tag, tagPrefix), idType, MAX_REMOVAL_BYTES);
    }

    private static void checkPath(Path path, ImportSettings settings, IdType idType, long maxRemovalBytes)
            throws IOException, InterruptedException {
        try (SourceList list = new SourceList(settings, _ -> {})) {
            list.addPaths(List.of(path));
            new InputCheck(settings, idType, maxRemovalBytes).checkSets(List.of(list.getSources()));
        }
    }

    private Path writeFile(String name, String content) throws IOException {
        Path file = directory.resolve(name);
        Files.createDirectories(file.getParent());
        return Files.writeString(file, content);
    }
}
