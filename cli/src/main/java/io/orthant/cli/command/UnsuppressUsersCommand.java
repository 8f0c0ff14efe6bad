package io.orthant.cli.command;

import io.orthant.client.OrthantClient;
import io.orthant.server.ingest.TableImportReader;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "unsuppress-users", description = "Let suppressed users be added again. They regain no tag.")
public final class UnsuppressUsersCommand implements Callable<Integer> {
    @Mixin
    private UserIdArguments userIds = new UserIdArguments();

    @Mixin
    private ConnectionOptions connection = new ConnectionOptions();

    @Override
    public Integer call() throws IOException {
        long idCount = userIds.sendUserIds(
                connection, TableImportReader::readUnsuppressedUserIds, OrthantClient::unsuppressUsers);
        System.err.println("Unsuppressed " + Terminal.formatNumber(idCount) + " user IDs");
        return 0;
    }
}
