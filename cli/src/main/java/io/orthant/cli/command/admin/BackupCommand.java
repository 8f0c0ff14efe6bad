package io.orthant.cli.command.admin;

import io.orthant.cli.command.support.ConnectionOptions;
import io.orthant.client.OrthantClient;
import io.orthant.client.OrthantException;
import io.orthant.server.backup.BackupSummary;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "backup", description = "Write a backup into the nodes' backup directory while the cluster serves.")
public final class BackupCommand implements Runnable {
    /** The nodes notice stalled work themselves, and a large cluster on slow storage takes hours. */
    private static final Duration TIMEOUT = Duration.ofDays(1);

    @Parameters(paramLabel = "NAME", description = "The backup's subdirectory, such as 2027-01-31.")
    private String name = "";

    @Option(names = "--verify", description = "Check the files of an existing backup instead of writing one.")
    private boolean verifiesOnly;

    @Mixin
    private ConnectionOptions connection = new ConnectionOptions();

    @Override
    public void run() {
        if (verifiesOnly) {
            runOperation(connection, "/v1/admin/backup/verify", name, "Verified");
        } else {
            runOperation(connection, "/v1/admin/backup", name, "Wrote");
        }
    }

    private static void runOperation(ConnectionOptions connection, String path, String name, String verb) {
        printSummary(sendRequest(connection, path, Map.of("name", name), BackupSummary.class), verb);
    }

    static void printSummary(BackupSummary summary, String verb) {
        System.out.printf(
                Locale.ROOT,
                "%s backup %s of %s: %,d users, %,d pairs, %,d bytes in %,d files.%n",
                verb,
                summary.name(),
                summary.createdAt(),
                summary.userCount(),
                summary.pairCount(),
                summary.byteCount(),
                summary.fileCount());
    }

    static <T> T sendRequest(
            ConnectionOptions connection, String path, Map<String, Object> body, Class<T> responseType) {
        try (OrthantClient client = connection.connect()) {
            return client.postAsync(path, body, responseType, TIMEOUT).join();
        } catch (CompletionException e) {
            throw OrthantException.from(e);
        }
    }
}
