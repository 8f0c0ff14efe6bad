package io.orthant.server.http.endpoint;

import io.orthant.server.backup.BackupCoordinator;
import io.orthant.server.backup.BackupSchedule;
import io.orthant.server.backup.BackupSummary;
import io.orthant.server.backup.RestoreOptions;
import io.orthant.server.http.exchange.Endpoint;
import io.orthant.server.http.parameter.Field;
import io.orthant.server.http.parameter.Fields;
import io.orthant.server.http.parameter.Parameters;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Backups, named within the location that the operator gave to the nodes. They run to their end without a timeout. */
public final class BackupEndpoints {
    private static final Field<Boolean> SKIP_ERASURES = Field.ofBoolean("skip_erasures");
    private static final Field<Boolean> ALLOW_MISSING_ERASURES = Field.ofBoolean("allow_missing_erasures");
    private static final Field<Boolean> NEW_DATA_SET = Field.ofBoolean("new_data_set");
    private static final Field<Boolean> TAKE_OVER = Field.ofBoolean("take_over");
    private static final Field<Integer> INTERVAL_SECONDS =
            Field.ofPositiveInteger("interval_seconds", BackupSchedule.MAX_SECONDS);
    private static final Field<Integer> OFFSET_SECONDS =
            Field.ofPositiveInteger("offset_seconds", BackupSchedule.MAX_SECONDS);
    private static final Field<Integer> KEEP_COUNT = Field.ofPositiveInteger("keep_count", Integer.MAX_VALUE);

    private BackupEndpoints() {}

    public static List<Endpoint> listEndpoints(BackupCoordinator backups) {
        return List.of(
                createCommand("backup", backups::createBackup),
                createCommand("backup/verify", backups::verifyBackup),
                ClusterEndpoints.createCommand(
                        "backup/list", (_, _) -> CompletableFuture.completedFuture(backups.listBackups())),
                ClusterEndpoints.createFencedCommand(
                        backups::issueScheduleToken,
                        "backup/schedule",
                        (parameters, options) -> backups.setSchedule(readSchedule(parameters), options),
                        INTERVAL_SECONDS,
                        OFFSET_SECONDS,
                        KEEP_COUNT),
                ClusterEndpoints.createFencedCommand(
                        _ -> backups.issueFencingToken(),
                        "restore",
                        (parameters, options) -> CompletableFuture.completedFuture(backups.restoreBackup(
                                parameters.require(Fields.NAME), readRestoreOptions(parameters), options)),
                        Fields.NAME,
                        SKIP_ERASURES,
                        ALLOW_MISSING_ERASURES,
                        NEW_DATA_SET,
                        TAKE_OVER),
                ClusterEndpoints.createFencedCommand(
                        _ -> backups.issueFencingToken(),
                        "restore/abandon",
                        (_, options) -> backups.abandonRestore(options)));
    }

    private static BackupSchedule.@Nullable Request readSchedule(Parameters parameters) {
        if (Stream.of(INTERVAL_SECONDS, OFFSET_SECONDS, KEEP_COUNT).allMatch(field -> parameters.find(field) == null)) {
            return null;
        }
        return new BackupSchedule.Request(
                parameters.require(INTERVAL_SECONDS),
                parameters.getOrDefault(OFFSET_SECONDS, 0),
                parameters.find(KEEP_COUNT));
    }

    private static RestoreOptions readRestoreOptions(Parameters parameters) {
        return new RestoreOptions(
                parameters.getOrDefault(SKIP_ERASURES, false),
                parameters.getOrDefault(ALLOW_MISSING_ERASURES, false),
                parameters.getOrDefault(NEW_DATA_SET, false),
                parameters.getOrDefault(TAKE_OVER, false));
    }

    private static Endpoint createCommand(String name, Function<String, BackupSummary> operation) {
        return ClusterEndpoints.createCommand(
                name,
                (parameters, _) -> CompletableFuture.completedFuture(operation.apply(parameters.require(Fields.NAME))),
                Fields.NAME);
    }
}
