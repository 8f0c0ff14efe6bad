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
                ClusterEndpoints.createFencedCommand(
                        _ -> backups.issueFencingToken(),
                        "restore",
                        (parameters, options) -> CompletableFuture.completedFuture(
                                backups.restoreBackup(parameters.require(Fields.NAME), options)),
                        Fields.NAME),
                ClusterEndpoints.createFencedCommand(
                        _ -> backups.issueFencingToken(),
                        "restore/abandon",
                        (_, options) -> backups.abandonRestore(options)));
    }

    private static Endpoint createCommand(String name, Function<String, BackupSummary> operation) {
        return ClusterEndpoints.createCommand(
                name,
                (parameters, _) -> CompletableFuture.completedFuture(operation.apply(parameters.require(Fields.NAME))),
                Fields.NAME);
    }
}
