package io.orthant.testkit.simulator;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.spi.ToolProvider;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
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
    void patchAppliesAndCompiles(Path patch, @TempDir Path outputDirectory) throws IOException {
        String[] sections = Files.readString(patch).split("(?m)^@@.*\n", -1);
        String header = sections[0];
        Path sourceFile = Path.of(
                "..",
                header.substring(header.indexOf(TARGET_PREFIX) + TARGET_PREFIX.length())
                        .strip());
        String source = Files.readString(sourceFile);
        for (int index = 1; index < sections.length; index++) {
            String expected = selectLines(sections[index], "+");
            assertThat(source)
                    .withFailMessage("%s lacks these lines of %s:%n%s", sourceFile, patch, expected)
                    .contains(expected);
            source = source.replace(expected, selectLines(sections[index], "-"));
        }
        Path patchedFile = Files.writeString(outputDirectory.resolve(sourceFile.getFileName()), source);

        StringWriter messages = new StringWriter();
        PrintWriter writer = new PrintWriter(messages);
        int exitCode = ToolProvider.findFirst("javac")
                .orElseThrow()
                .run(
                        writer,
                        writer,
                        "-proc:none",
                        "--add-modules=jdk.incubator.vector",
                        "-cp",
                        System.getProperty("java.class.path"),
                        patchedFile.toString());

        assertThat(exitCode)
                .withFailMessage("%s does not compile:%n%s", patch, messages)
                .isZero();
    }

    /** Returns the old text of {@code hunk} if {@code omittedMarker} is a plus, and its new text if it is a minus. */
    private static String selectLines(String hunk, String omittedMarker) {
        return hunk.lines()
                .filter(line -> !line.startsWith(omittedMarker))
                .map(line -> line.isEmpty() ? line : line.substring(1))
                .collect(joining("\n"));
    }
}
