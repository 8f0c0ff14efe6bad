package io.orthant.server.http.endpoint;

import io.orthant.server.backup.BackupCoordinator;
import io.orthant.server.backup.BackupSummary;
import io.orthant.server.http.exchange.Endpoint;
import io.orthant.server.http.parameter.Fields;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Backups, named within the directory that the operator gave to the nodes. They run to their end without a timeout. */
public final class BackupEndpoints {
    private BackupEndpoints() {}

    public static List<Endpoint> listEndpoints(BackupCoordinator backups) {
        return List.of(
                createCommand("backup", backups::createBackup),
                createCommand("backup/verify", backups::verifyBackup),
                createCommand("restore", backups::restoreBackup),
                ClusterEndpoints.createCommand("restore/abandon", (_, _) -> backups.abandonRestore()));
    }

    private static Endpoint createCommand(String name, Function<String, BackupSummary> operation) {
        return ClusterEndpoints.createCommand(
                name,
                (parameters, _) -> CompletableFuture.completedFuture(operation.apply(parameters.require(Fields.NAME))),
                Fields.NAME);
    }
}
