package io.orthant.cli.command.admin;

import io.orthant.cli.command.support.ConnectionOptions;
import io.orthant.server.backup.AbandonResult;
import io.orthant.server.backup.BackupSummary;
import java.util.HashMap;
import java.util.Map;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "restore",
        description =
                "Load a backup into an empty cluster of any size, without the users erased since, and check the counts.")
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

    @Option(
            names = "--skip-erasures",
            description =
                    "Also restore the users who were deleted or suppressed after the backup, as after a mistaken deletion.")
    private boolean skipsErasures;

    @Option(
            names = "--allow-missing-erasures",
            description = "Restore although the backup location lacks some of the erasures since the backup.")
    private boolean allowsMissingErasures;

    @Option(
            names = "--new-data-set",
            description = "For a test copy: its erasures and its schedule never touch the backups of the original.")
    private boolean startsNewDataSet;

    @Option(
            names = "--take-over",
            description = "For the cluster that replaces the original, even if that still runs or starts again.")
    private boolean takesOver;

    @Mixin
    private ConnectionOptions connection = new ConnectionOptions();

    @Override
    public void run() {
        if (action.abandonsRestore) {
            abandonRestore();
        } else {
            Map<String, Object> fields = new HashMap<>(Map.of(
                    "name", action.name,
                    "skip_erasures", skipsErasures,
                    "allow_missing_erasures", allowsMissingErasures,
                    "new_data_set", startsNewDataSet));
            // Release 0.4.0 refuses the field.
            if (takesOver) {
                fields.put("take_over", true);
            }
            BackupCommand.printSummary(
                    BackupCommand.sendFencedRequest(connection, "/v1/admin/restore", fields, BackupSummary.class),
                    "Restored and checked");
        }
    }

    private void abandonRestore() {
        AbandonResult result =
                BackupCommand.sendFencedRequest(connection, "/v1/admin/restore/abandon", Map.of(), AbandonResult.class);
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
