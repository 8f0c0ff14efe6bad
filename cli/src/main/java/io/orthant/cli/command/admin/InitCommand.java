package io.orthant.cli.command.admin;

import io.orthant.cli.command.support.ConnectionOptions;
import io.orthant.cli.command.support.Terminal;
import io.orthant.client.AdminClient;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.client.api.IdType;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "init", description = "Found a cluster from running servers, once, and wait until it serves.")
public final class InitCommand implements Runnable {
    private static final int MAX_CONNECT_ATTEMPTS = 30;

    @Option(names = "--nodes", required = true, paramLabel = "N", description = "The number of servers to wait for.")
    private int nodeCount;

    @Option(
            names = "--id-type",
            paramLabel = "TYPE",
            description = "The user IDs: integer (the default) or string. It cannot be changed later.")
    private IdType idType = IdType.INTEGER;

    @Mixin
    private ConnectionOptions connection = new ConnectionOptions();

    @Override
    public void run() {
        // Attempts at two nodes could found two clusters.
        connection.runAdminOperation(true, this::initialize);
        System.out.println("The cluster serves with " + Terminal.formatQuantity(nodeCount, "node") + ".");
    }

    /** Waits for a server that was started a moment ago and does not listen yet. */
    private void initialize(AdminClient admin) {
        for (int attempt = 1; ; attempt++) {
            try {
                admin.initialize(nodeCount, idType);
                return;
            } catch (OrthantException e) {
                if (e.getCode() != ErrorCode.TRANSPORT || attempt == MAX_CONNECT_ATTEMPTS) {
                    throw e;
                }
                LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1));
            }
        }
    }
}
