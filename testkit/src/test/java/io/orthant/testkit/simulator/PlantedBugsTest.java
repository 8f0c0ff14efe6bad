package io.orthant.testkit.simulator;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** {@code testkit/plant-bugs} is too slow for every build, so an outdated patch would go unnoticed. */
class PlantedBugsTest {
    private static final String TARGET_PREFIX = "+++ b/";

    static List<Path> listPatches() throws IOException {
        try (Stream<Path> patches = Files.list(Path.of("planted-bugs"))) {
            return patches.toList();
        }
    }

    @ParameterizedTest
    @MethodSource("listPatches")
    void patchMatchesItsSourceFile(Path patch) throws IOException {
        String[] sections = Files.readString(patch).split("(?m)^@@.*\n", -1);
        String header = sections[0];
        String sourcePath = header.substring(header.indexOf(TARGET_PREFIX) + TARGET_PREFIX.length())
                .strip();
        String source = Files.readString(Path.of("..", sourcePath));
        for (int index = 1; index < sections.length; index++) {
            String expected = sections[index]
                    .lines()
                    .filter(line -> !line.startsWith("+"))
                    .map(line -> line.isEmpty() ? line : line.substring(1))
                    .collect(joining("\n"));
            assertThat(source)
                    .withFailMessage("%s lacks these lines of %s:%n%s", sourcePath, patch, expected)
                    .contains(expected);
        }
    }
}
