package io.orthant.cli.command;

import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "init", description = "Found a cluster from running servers, once, and wait until it serves.")
public final class InitCommand implements Runnable {
    @Option(names = "--nodes", required = true, paramLabel = "N", description = "The number of servers to wait for.")
    private int nodeCount;

    @Mixin
    private ConnectionOptions connection = new ConnectionOptions();

    @Override
    public void run() {
        connection.runAdminOperation(admin -> admin.initialize(nodeCount));
        System.out.println("The cluster serves with " + nodeCount + " nodes.");
    }
}
