package io.orthant.cli.command.admin;

import io.orthant.cli.command.support.ConnectionOptions;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "move", description = "Move a range's replica to another node.")
public final class MoveCommand implements Runnable {
    @Parameters(index = "0", paramLabel = "RANGE_ID")
    private String rangeId = "";

    @Parameters(index = "1", paramLabel = "FROM_NODE")
    private String fromNodeId = "";

    @Parameters(index = "2", paramLabel = "TO_NODE")
    private String toNodeId = "";

    @Mixin
    private ConnectionOptions connection = new ConnectionOptions();

    @Override
    public void run() {
        connection.runAdminOperation(admin -> admin.move(rangeId, fromNodeId, toNodeId));
    }
}
