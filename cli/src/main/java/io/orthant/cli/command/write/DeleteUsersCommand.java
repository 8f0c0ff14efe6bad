package io.orthant.cli.command.write;

import io.orthant.cli.command.support.ConnectionOptions;
import io.orthant.cli.command.support.Terminal;
import io.orthant.client.OrthantClient;
import io.orthant.client.api.DeleteResponse;
import io.orthant.server.ingest.format.TableImportReader;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "delete-users", description = "Remove users from every tag and from ALL.")
public final class DeleteUsersCommand implements Callable<Integer> {
    @Option(names = "--suppress", description = "Also ignore every later add of these users, until unsuppress-users.")
    private boolean suppresses;

    @Mixin
    private UserIdArguments userIds = new UserIdArguments();

    @Mixin
    private ConnectionOptions connection = new ConnectionOptions();

    @Override
    public Integer call() throws IOException {
        List<DeleteResponse> responses = userIds.sendUserIds(
                connection,
                TableImportReader::readUserIds,
                suppresses ? OrthantClient::suppressUsers : OrthantClient::deleteUsers);
        long deletedCount =
                responses.stream().mapToLong(DeleteResponse::deletedCount).sum();
        long unknownCount =
                responses.stream().mapToLong(DeleteResponse::unknownCount).sum();
        System.err.println("Deleted " + Terminal.formatQuantity(deletedCount, "user") + "; "
                + Terminal.formatQuantity(unknownCount, "ID") + (unknownCount == 1 ? " was" : " were") + " unknown"
                + (suppresses ? ". All of these IDs are now suppressed" : ""));
        return 0;
    }
}
