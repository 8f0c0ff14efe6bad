package io.orthant.testkit.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.io.TempDir;

/** What {@code orthant server} reports about its machine. */
class ServerStartTest {
    @TempDir
    private Path directory;

    /** The systemd unit does not restart after status 2. */
    @Test
    void exitsWithStatus1WhileItsHostNameDoesNotResolve() throws IOException {
        Shell.Result result = startWithUnknownHost("");
        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(result.errors()).contains("orthant: cannot resolve the host of address 'node.invalid:7701'");
    }

    @Test
    @EnabledOnOs(architectures = {"amd64", "x86_64"})
    void warnsWithoutAvx2() throws IOException {
        assertThat(startWithUnknownHost("-XX:UseAVX=0").errors()).contains("AVX2 is not available (UseAVX=0)");
    }

    private Shell.Result startWithUnknownHost(String javaOptions) throws IOException {
        Shell shell = new Shell(directory, Shell.CHECKOUT);
        // Replaces DNS.
        Path hostsFile = Files.writeString(directory.resolve("hosts"), "127.0.0.1 localhost\n");
        shell.setVariable("ORTHANT_SERVER_JAVA_OPTS", "-Djdk.net.hosts.file=" + hostsFile + " " + javaOptions);
        return shell.tryOrthant("server", "--node-id", "n1", "--data-dir", "data", "--listen", "node.invalid:7701");
    }
}
