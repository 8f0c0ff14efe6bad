package io.orthant.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compares the manual and the journal with the files that they refer to. */
class ManualTest {
    private static final Path CHECKOUT = Path.of(System.getProperty("orthant.home"));
    private static final Pattern EXPECTED_FAILURE = Pattern.compile("(?ms)^ +@ExpectedToFail\\(.*?^ +void (\\w+)\\(");
    private static final Pattern NAMED_TEST = Pattern.compile("`(\\w+Test\\.\\w+)`");

    @Test
    void everyLinkHasItsFileAndAnchor() throws IOException {
        assertThat(MarkdownLinks.findBrokenLinks(CHECKOUT)).isEmpty();
    }

    @Test
    void linkCheckReportsMissingFilesAndAnchors(@TempDir Path root) throws IOException {
        Files.createDirectory(root.resolve("journal"));
        Files.writeString(
                Files.createDirectory(root.resolve("docs")).resolve("a.md"),
                "# `orthant` 0.4, 1,000 nodes\n## Limits\n## Limits\n```sh\n# comment\n```\n[x](../gone.md)");
        Files.writeString(root.resolve("CHANGELOG.md"), "[x](#limits) [x](https://example.com) `[x](code.md)`");
        Files.writeString(
                root.resolve("README.md"),
                "[x](docs/a.md#orthant-04-1000-nodes) [x](docs/a.md#limits-1) [`x`](docs/a.md#comment)");

        assertThat(MarkdownLinks.findBrokenLinks(root))
                .containsExactly(
                        "README.md: (docs/a.md#comment)", "CHANGELOG.md: (#limits)", "docs/a.md: (../gone.md)");
    }

    @Test
    void readmeLinksToEveryPage() throws IOException {
        assertThat(listUnlinkedPages("README.md", "docs")).isEmpty();
    }

    @Test
    void journalIndexLinksToEveryEntry() throws IOException {
        assertThat(listUnlinkedPages("journal/README.md", "journal")).isEmpty();
    }

    @Test
    void knownIssuesNameExactlyTheTestsThatAreExpectedToFail() throws IOException {
        Stream<String> namedTests = NAMED_TEST
                .matcher(Files.readString(CHECKOUT.resolve("docs/known-issues.md")))
                .results()
                .map(match -> match.group(1));

        assertThat(namedTests).isNotEmpty().containsExactlyInAnyOrderElementsOf(listExpectedFailures());
    }

    private static List<Path> listUnlinkedPages(String indexPath, String directory) throws IOException {
        Path index = CHECKOUT.resolve(indexPath);
        String text = Files.readString(index);
        try (Stream<Path> files = Files.list(CHECKOUT.resolve(directory))) {
            return files.filter(file -> file.toString().endsWith(".md") && !file.equals(index))
                    .map(index.resolve("..").normalize()::relativize)
                    .filter(link -> !text.contains("(" + link + ")"))
                    .toList();
        }
    }

    /** Returns "CLASS.METHOD" for the tests of all modules. */
    private static List<String> listExpectedFailures() throws IOException {
        List<String> testNames = new ArrayList<>();
        for (Path source : listTestSources()) {
            String className = source.getFileName().toString().replace(".java", "");
            if (!className.equals("ExpectedToFailTest")) {
                EXPECTED_FAILURE
                        .matcher(Files.readString(source))
                        .results()
                        .forEach(match -> testNames.add(className + "." + match.group(1)));
            }
        }
        return testNames;
    }

    private static List<Path> listTestSources() throws IOException {
        List<Path> sources = new ArrayList<>();
        try (DirectoryStream<Path> modules =
                Files.newDirectoryStream(CHECKOUT, module -> Files.isDirectory(module.resolve("src/test/java")))) {
            for (Path module : modules) {
                try (Stream<Path> files = Files.walk(module.resolve("src/test/java"))) {
                    files.filter(file -> file.toString().endsWith("Test.java")).forEach(sources::add);
                }
            }
        }
        return sources;
    }
}
