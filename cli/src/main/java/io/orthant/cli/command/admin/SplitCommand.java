package io.orthant.cli.command.admin;

import io.orthant.cli.command.support.ConnectionOptions;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "split", description = "Make an ID a range boundary.")
public final class SplitCommand implements Runnable {
    @Parameters(paramLabel = "AT_ID", description = "A multiple of 65,536.")
    private long atId;

    @Mixin
    private ConnectionOptions connection = new ConnectionOptions();

    @Override
    public void run() {
        connection.runAdminOperation(admin -> admin.split(atId));
    }
}
