package io.orthant.cli.command.admin;

import io.orthant.cli.command.support.ConnectionOptions;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.client.api.PreparedCommand;
import io.orthant.server.backup.AbandonResult;
import io.orthant.server.backup.BackupSummary;
import java.util.HashMap;
import java.util.Map;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "restore", description = "Load a backup into an empty cluster of any size, and check the counts.")
public final class RestoreCommand implements Runnable {
    static final class Action {
        @Parameters(paramLabel = "NAME", description = "A subdirectory of the nodes' backup directory.")
        private String name = "";

        @Option(
                names = "--abandon",
                description = "End a running or interrupted restore, and discard what it has loaded.")
        private boolean abandonsRestore;
    }

    @ArgGroup(multiplicity = "1")
    private Action action = new Action();

    @Mixin
    private ConnectionOptions connection = new ConnectionOptions();

    @Override
    public void run() {
        if (action.abandonsRestore) {
            abandonRestore();
        } else {
            BackupCommand.printSummary(
                    sendFencedRequest("/v1/admin/restore", Map.of("name", action.name), BackupSummary.class),
                    "Restored and checked");
        }
    }

    /** The fencing token is older than any later request, so a delayed request cannot undo one. */
    private <T> T sendFencedRequest(String path, Map<String, Object> fields, Class<T> responseType) {
        while (true) {
            Map<String, Object> body = new HashMap<>(fields);
            body.put("prepare", true);
            PreparedCommand prepared = BackupCommand.sendRequest(connection, path, body, PreparedCommand.class);
            body.remove("prepare");
            body.put("fencing_token", prepared.fencingToken());
            try {
                return BackupCommand.sendRequest(connection, path, body, responseType);
            } catch (OrthantException e) {
                if (e.getCode() != ErrorCode.STALE_FENCING_TOKEN) {
                    throw e;
                }
            }
        }
    }

    private void abandonRestore() {
        AbandonResult result = sendFencedRequest("/v1/admin/restore/abandon", Map.of(), AbandonResult.class);
        if (result.equals(AbandonResult.ABANDONED)) {
            System.out.println("Abandoned the restore and discarded what it had loaded.");
        } else if (result.equals(AbandonResult.FINISHED)) {
            System.out.println(
                    "Finished the restore instead: it was complete, and some ranges were already serving it.");
        } else {
            System.out.println("No restore is running or interrupted; nothing was changed.");
        }
    }
}
