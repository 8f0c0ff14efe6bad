package io.orthant.testkit.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.orthant.cli.cluster.Ports;
import io.orthant.client.OrthantClient;
import io.orthant.client.api.Update;
import io.orthant.testkit.MarkdownLinks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The release archive and a fresh clone each run the main job outside the checkout. */
class InstallationTest {
    @TempDir
    Path directory;

    @Test
    void runsFromTheReleaseArchiveThroughASymbolicLink() throws IOException {
        Shell shell = new Shell(directory, directory);
        shell.setVariable("CHECKOUT", Shell.CHECKOUT.toString());
        shell.runScript("""
                mkdir 'my programs' bin
                tar -xzf "$("$CHECKOUT/bin/release" "$PWD/dist")" --strip-components 1 -C 'my programs'
                ln -s '../my programs/bin/orthant' bin/orthant
                """);

        assertThat(directory.resolve("my programs/deploy/systemd/orthant.service"))
                .exists();
        assertThat(directory.resolve("my programs/completion/orthant.bash"))
                .content()
                .contains("breakdown");
        assertThat(MarkdownLinks.findBrokenLinks(directory.resolve("my programs")))
                .isEmpty();
        assertThat(shell.runScript(
                        "\"$(\"$CHECKOUT/bin/find-jdk\")/bin/jar\" tf 'my programs'/lib/orthant-benchmarks-*"))
                .contains("benchmarks/load/")
                .doesNotContain("benchmarks/peers/", "benchmarks/ids/");
        String serverFlags = shell.runScript("""
                echo -XX:+PrintCommandLineFlags >> 'my programs/lib/server-jvm.options'
                ORTHANT_SERVER_JAVA_OPTS=-Xmx524288k "$ORTHANT" server --help
                """);
        assertThat(serverFlags).contains("-XX:+UseG1GC");
        assertMainJob(shell);
    }

    @Test
    void buildsOnceWhenAFreshCloneIsUsedConcurrently() throws IOException {
        assumeTrue(Files.exists(Shell.CHECKOUT.resolve(".git")), "the sources are not a git checkout");
        Shell shell = new Shell(directory, directory.resolve("clone"));
        shell.setVariable("REPOSITORY_URL", "file://" + Shell.CHECKOUT);

        String output = shell.runScript("""
                git clone --quiet "$REPOSITORY_URL" clone
                "$ORTHANT" --version &
                "$ORTHANT" --version
                wait $!
                ls clone/build | grep -c version-
                git -C clone status --short
                """);

        assertThat(output).matches("(orthant \\S+\n){2}1\n");
        assertMainJob(shell);
    }

    private void assertMainJob(Shell shell) throws IOException {
        int basePort = Ports.findFreeBlock(6);
        String url = "http://127.0.0.1:" + basePort;
        try (OrthantClient client = OrthantClient.connect(url)) {
            assertThat(shell.runOrthant("demo", "--base-port", basePort)).contains("2,000,000  ALL");
            client.update(List.of(Update.add("a", 1, 2, 3), Update.add("b", 2, 3, 4), Update.add("c", 3)));
            assertThat(shell.runOrthant("count", "(a and b) but not c", "--url", url))
                    .isEqualTo("1\n");
        } finally {
            shell.tryOrthant("cluster", "stop", "--data-dir", "orthant-demo");
        }
        assertThat(Ports.areFree(basePort, 6)).isTrue();
    }
}
