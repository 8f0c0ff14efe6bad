package io.orthant.cli.command.bench;

import io.orthant.benchmarks.load.ClientGroup;
import io.orthant.server.transport.Addresses;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that join the benchmark processes of several client machines. */
final class BenchGroupOptions {
    @Option(
            names = "--client-count",
            description = "The number of client machines that run this same command (default: 1).")
    int clientCount = 1;

    @Option(names = "--client-index", description = "This machine's index, from 0. Client 0 prints the merged report.")
    int clientIndex;

    @Option(
            names = "--first-client",
            paramLabel = "HOST:PORT",
            description = "The address on which client 0 waits for the others. It has no authentication.")
    @Nullable
    String firstClientAddress;

    ClientGroup joinGroup() throws IOException {
        if (clientCount == 1 && clientIndex == 0) {
            return ClientGroup.createSingle();
        }
        if (firstClientAddress == null) {
            throw new IllegalArgumentException("--client-count " + clientCount + " needs --first-client");
        }
        return ClientGroup.joinGroup(clientIndex, clientCount, Addresses.resolveAddress(firstClientAddress));
    }
}
