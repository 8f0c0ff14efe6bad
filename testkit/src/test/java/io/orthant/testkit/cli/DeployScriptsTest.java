package io.orthant.testkit.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.cli.cluster.Ports;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

    @ParameterizedTest
    @CsvSource({
        "internal, false",
        "range_unavailable, true",
        "overloaded, true",
        "range_unavailable: repeat an interrupted restore, false"
    })
    void startSucceedsOnlyAfterASuccessfulCount(String error, boolean isRetryable) throws IOException {
        String output = runScript("""
                mkdir -p bin deploy h1/orthant/current/deploy && cp "$CHECKOUT/deploy/cluster" deploy/
                cat >bin/orthant <<'PROGRAM'
                #!/bin/bash
                [[ $1 == count ]] || exit 0
                [[ -e refused ]] || { touch refused; echo "orthant: %s: first count" >&2; exit 1; }
                touch counted
                PROGRAM
                printf '#!/bin/bash\\ncd "$1" && bash -c "$2"\\n' >ssh
                printf '#!/bin/bash\\n' >h1/orthant/current/deploy/node
                chmod +x bin/orthant ssh h1/orthant/current/deploy/node
                echo 'node h1' >hosts.txt
                ORTHANT_SSH=./ssh ORTHANT_INSECURE=1 deploy/cluster hosts.txt start 2>&1 || echo failed
                """.formatted(error));

        assertThat(Files.exists(directory.resolve("counted"))).isEqualTo(isRetryable);
        assertThat(output.contains("first count") && output.contains("failed")).isEqualTo(!isRetryable);
    }

    @Test
    void restartStopsEachNodeOnlyOnceThatIsSafe() throws IOException {
        String calls = runScript("""
                mkdir bin deploy && cp "$CHECKOUT/deploy/cluster" deploy/
                cat >bin/orthant <<'PROGRAM'
                #!/bin/bash
                echo "$1 $3" >>calls
                [[ $3 != h2 || -e refused ]] || { touch refused; echo "not safe: no in-sync majority"; exit 1; }
                PROGRAM
                printf '#!/bin/bash\\necho "$1 ${PWD##*/}" >>../calls\\n' >node
                printf '#!/bin/bash\\ncd "$1" && bash -c "$2"\\n' >ssh
                chmod +x bin/orthant node ssh
                for host in h1 h2 h3; do
                  mkdir -p $host/orthant/current/deploy && cp node $host/orthant/current/deploy/
                  echo "node $host" >>hosts.txt
                done
                ORTHANT_SSH=./ssh ORTHANT_INSECURE=1 deploy/cluster hosts.txt restart >/dev/null
                head -n 11 calls | paste -s -d ,
                """);

        assertThat(calls.strip())
                .isEqualTo(
                        "node h1,stop h1,start h1,count --url,node h2,node h2,stop h2,start h2,count --url,node h3,stop h3");
    }

    @Test
    void usesTheTokenOfTheEnvironmentOnceTheBootstrapTokenIsRefused() throws IOException {
        String output = runScript("""
                mkdir -p bin deploy security h1/orthant/{current/{bin,deploy},security} && cp "$CHECKOUT/deploy/cluster" deploy/
                echo revoked | tee security/admin-token >h1/orthant/security/admin-token
                cat >bin/orthant <<'PROGRAM'
                #!/bin/bash
                subcommand=$1
                until [[ $1 == --token-file ]]; do shift; done
                [[ $(cat "$2") == valid ]] || { echo "orthant: unauthenticated: revoked" >&2; exit 1; }
                echo "accepted $subcommand"
                PROGRAM
                printf '#!/bin/bash\\ncd "$1" && bash -c "$2"\\n' >ssh
                printf '#!/bin/bash\\n' >h1/orthant/current/deploy/node
                chmod +x bin/orthant ssh h1/orthant/current/deploy/node && cp bin/orthant h1/orthant/current/bin/
                printf 'node h1\\nclient h1\\n' >hosts.txt
                export ORTHANT_SSH=./ssh ORTHANT_SECURITY_DIR=security ORTHANT_TOKEN=valid
                for action in start load; do deploy/cluster hosts.txt $action 2>&1 || echo failed; done
                """);

        assertThat(output).contains("accepted nodes", "accepted bench").doesNotContain("failed");
    }

    @Test
    void stopSparesAnotherNodeWithTheIdOfAStalePidFile() throws IOException {
        String output = runScript("""
                mkdir run other
                (exec -a io.orthant.cli.Main sleep 30 >other/node.log 2>&1) &
                until grep -qa io.orthant.cli.Main /proc/$!/cmdline && [[ /proc/$!/fd/1 -ef other/node.log ]]; do sleep 0.01; done
                echo $! | tee run/node.pid >other/node.pid
                for run_directory in run other; do
                  "$CHECKOUT/deploy/node" stop --run-dir $run_directory
                  if grep -qsa io.orthant.cli.Main /proc/$!/cmdline; then echo "running after $run_directory"; fi
                done
                """);

        assertThat(output).contains("running after run").doesNotContain("running after other");
    }

    @Test
    void stopEndsANodeWhoseLogWasMoved() throws IOException {
        String output = runScript("""
                mkdir bin deploy old && cp "$CHECKOUT/deploy/node" deploy/
                printf '#!/bin/bash\\nexec -a io.orthant.cli.Main sleep 30\\n' >bin/orthant && chmod +x bin/orthant
                deploy/node start --run-dir run --data-dir data --host 127.0.0.1 --seeds 127.0.0.1 --port %d 2>/dev/null &
                until [[ -s run/node.pid ]] && grep -qsa io.orthant.cli.Main "/proc/$(<run/node.pid)/cmdline"; do sleep 0.01; done
                mv run/node.log old/
                deploy/node stop --run-dir run
                grep -qsa io.orthant.cli.Main "/proc/$(<run/node.pid)/cmdline" && echo running || echo stopped
                """.formatted(findFreePort()));

        assertThat(output.lines()).containsExactly("stopped");
    }

    @Test
    void nodesOfOneHostGetTheirOwnIdsPortsAndDirectories() throws IOException {
        int port = Ports.findFreeBlock(4);
        String output = runScript("""
                mkdir bin deploy && cp "$CHECKOUT/deploy/node" deploy/
                printf '#!/bin/bash\\necho "$*" >>calls\\n' >bin/orthant && chmod +x bin/orthant
                deploy/node start --run-dir run --data-dir data --host 127.0.0.1 --seeds h1,h2 --port %d --count 2 --heap 1g \\
                  --node-id n 2>/dev/null || true
                sort calls; ls run/*/node.pid
                """.formatted(port));

        String template =
                "server --node-id n-%1$d --data-dir data/%1$d --http 127.0.0.1:%2$d --listen 127.0.0.1:%3$d --seeds h1:%4$d,h2:%4$d";
        assertThat(output.lines())
                .containsExactly(
                        template.formatted(0, port, port + 1, port + 1),
                        template.formatted(1, port + 2, port + 3, port + 1),
                        "run/0/node.pid",
                        "run/1/node.pid");
    }

    @Test
    void clusterFoundsAndRestartsEveryNodeOfEachHost() throws IOException {
        String calls = runScript("""
                mkdir bin deploy && cp "$CHECKOUT/deploy/cluster" deploy/
                printf '#!/bin/bash\\necho "$*" >>%q/calls\\n' "$PWD" | tee bin/orthant >node
                printf '#!/bin/bash\\ncd "$1" && bash -c "$2"\\n' >ssh
                chmod +x bin/orthant node ssh
                for host in h1 h2; do
                  mkdir -p $host/orthant/current/deploy && cp node $host/orthant/current/deploy/
                  echo "node $host" >>hosts.txt
                done
                export ORTHANT_SSH=./ssh ORTHANT_INSECURE=1 ORTHANT_NODES_PER_HOST=2
                deploy/cluster hosts.txt start && deploy/cluster hosts.txt restart
                cat calls
                """);

        assertThat(calls)
                .containsSubsequence(
                        "init --nodes 4 ",
                        "count ALL --url http://h1:7700,http://h1:7702,http://h2:7700,http://h2:7702\n",
                        "safe-to-stop h1-0 ",
                        "safe-to-stop h1-1 ",
                        "stop --run-dir orthant --count 2 --index 1\n",
                        "--count 2 --index 1 --",
                        "count ALL --url http://h1:7702\n",
                        "safe-to-stop h2-0 ");
    }

    /** Returns the arguments of the last start of a node. */
    private String runWithTwoHosts(String commands) throws IOException {
        return runScript("""
                mkdir bin deploy && cp "$CHECKOUT/deploy/cluster" deploy/
                printf '#!/bin/bash\\nprintf "[%%s]" "$@" >../last-$1\\n' >node
                printf '#!/bin/bash\\n' >bin/orthant
                printf '#!/bin/bash\\ncd "$1" && bash -c "$2"\\n' >ssh
                chmod +x bin/orthant node ssh
                for host in h1 h2; do mkdir -p $host/orthant/current/deploy && cp node $host/orthant/current/deploy/; done
                echo 'node h1' >hosts.txt
                export ORTHANT_SSH=./ssh ORTHANT_INSECURE=1
                """ + commands + "cat last-start");
    }

    @Test
    void restartKeepsTheOptionsThatItDoesNotName() throws IOException {
        String arguments = runWithTwoHosts("""
                deploy/cluster hosts.txt start --heap 2g --anchor-dir /a -- --backup-dir '/my backups' --warm-up=1
                deploy/cluster hosts.txt restart -- --warm-up 30
                echo 'node h2' >>hosts.txt
                deploy/cluster hosts.txt restart --heap 4g
                """);

        assertThat(arguments)
                .contains("[--host][h2]", "[--heap][4g]", "[--warm-up][30]")
                .containsSubsequence("[--anchor-dir][/a]", "[--]", "[--backup-dir][/my backups]")
                .doesNotContain("2g", "--warm-up=1");
    }

    @Test
    void restartKeepsTheBackupLocationOfANodeWithoutStoredOptions() throws IOException {
        String arguments = runWithTwoHosts("""
                mkfifo end
                bash -c 'read -t 30 <>end' server --backup-dir /backups --insecure >/dev/null 2>&1 &
                echo $! >h1/orthant/node.pid
                until grep -qa backup-dir /proc/$!/cmdline; do sleep 0.01; done
                deploy/cluster hosts.txt restart --heap 4g
                kill $!
                """);

        assertThat(arguments).contains("[--heap][4g][--][--backup-dir][/backups][--insecure]");
    }

    private static int findFreePort() throws IOException {
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return socket.getLocalPort();
        }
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
