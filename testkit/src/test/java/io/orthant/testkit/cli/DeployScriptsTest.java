package io.orthant.testkit.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the deployment scripts with substitutes for ssh and the program, which record their arguments. */
class DeployScriptsTest {
    @TempDir
    Path directory;

    private String runScript(String script) throws IOException {
        Shell shell = new Shell(directory, Shell.CHECKOUT);
        shell.setVariable("CHECKOUT", Shell.CHECKOUT.toString());
        return shell.runScript(script);
    }

    private String startCluster(String memberHosts) throws IOException {
        return runScript("""
                mkdir bin deploy && cp "$CHECKOUT/deploy/cluster" deploy/
                printf '#!/bin/bash\\necho "$*" >>%%q/calls\\n' "$PWD" | tee bin/orthant >node
                echo '[[ $1 != init ]] || { echo "orthant: conflict: founded"; exit 1; }' >>bin/orthant
                printf '#!/bin/bash\\ncd "$1" && bash -c "$2"\\n' >ssh
                chmod +x bin/orthant node ssh
                for host in h1 h2 h3 h4 h5; do
                  mkdir -p $host/orthant/{current/deploy,data} && cp node $host/orthant/current/deploy/
                  echo "node $host" >>hosts.txt
                done
                for host in %s; do touch $host/orthant/data/cluster-identity; done
                ORTHANT_SSH=./ssh ORTHANT_INSECURE=1 deploy/cluster hosts.txt start || echo failed
                cat calls
                """.formatted(memberHosts));
    }

    @Test
    void hostsWithoutDataJoinTheOthersInsteadOfFounding() throws IOException {
        String calls = startCluster("h4 h5");

        assertThat(calls.lines().filter(line -> line.startsWith("start")))
                .hasSize(5)
                .allMatch(line -> line.contains("--seeds h4,h5 "));
        assertThat(calls.lines())
                .contains("init --nodes 5 --url http://h4:7700")
                .doesNotContain("failed");
    }

    @Test
    void conflictFailsTheStartOfANewCluster() throws IOException {
        assertThat(startCluster("").lines()).contains("failed", "init --nodes 5 --url http://h1:7700");
    }

    @Test
    void nodeDoesNotTakeAnotherListenerForItself() throws IOException {
        try (ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            String output = runScript("""
                    mkdir bin deploy && cp "$CHECKOUT/deploy/node" deploy/
                    printf '#!/bin/bash\\nexec -a io.orthant.cli.Main sleep 2\\n' >bin/orthant && chmod +x bin/orthant
                    deploy/node start --run-dir run --data-dir data --host 127.0.0.1 --seeds 127.0.0.1 --port %d 2>&1 || echo failed
                    """.formatted(listener.getLocalPort()));

            assertThat(output).contains("is in use", "failed");
            assertThat(Files.exists(directory.resolve("run/node.pid"))).isFalse();
        }
    }
}
