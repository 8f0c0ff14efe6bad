package io.orthant.cli.command.write;

import io.orthant.cli.command.support.ConnectionOptions;
import io.orthant.cli.command.support.Terminal;
import io.orthant.client.OrthantClient;
import io.orthant.client.api.UnsuppressResponse;
import io.orthant.server.ingest.format.TableImportReader;
import java.io.IOException;
import java.util.List;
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
        List<UnsuppressResponse> responses = userIds.sendUserIds(
                connection, TableImportReader::readUnsuppressedUserIds, OrthantClient::unsuppressUsers);
        long unsuppressedCount = responses.stream()
                .mapToLong(UnsuppressResponse::unsuppressedCount)
                .sum();
        long unknownCount =
                responses.stream().mapToLong(UnsuppressResponse::unknownCount).sum();
        System.err.println("Unsuppressed " + Terminal.formatQuantity(unsuppressedCount, "user ID") + "; "
                + Terminal.formatNumber(unknownCount) + (unknownCount == 1 ? " was" : " were") + " not suppressed");
        return 0;
    }
}
