package io.orthant.cli.command;

import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "restore", description = "Load a backup into an empty cluster of any size, and check the counts.")
public final class RestoreCommand implements Runnable {
    @Parameters(paramLabel = "NAME", description = "A subdirectory of the nodes' backup directory.")
    private String name = "";

    @Mixin
    private ConnectionOptions connection = new ConnectionOptions();

    @Override
    public void run() {
        BackupCommand.runOperation(connection, "/v1/admin/restore", name, "Restored and checked");
    }
}
