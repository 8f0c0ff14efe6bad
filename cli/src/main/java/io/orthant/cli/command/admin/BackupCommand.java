package io.orthant.cli.command.admin;

import io.orthant.cli.command.support.ConnectionOptions;
import io.orthant.cli.command.support.TableOutput;
import io.orthant.cli.command.support.Terminal;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantClient;
import io.orthant.client.OrthantException;
import io.orthant.client.api.PreparedCommand;
import io.orthant.server.backup.BackupList;
import io.orthant.server.backup.BackupSchedule;
import io.orthant.server.backup.BackupSummary;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalTime;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "backup",
        description = "Write, list or schedule backups in the nodes' backup location, while the cluster serves.")
public final class BackupCommand implements Runnable {
    /** The nodes notice stalled work themselves, and a large cluster on slow storage takes hours. */
    private static final Duration TIMEOUT = Duration.ofDays(1);

    @Parameters(paramLabel = "NAME", arity = "0..1", description = "The backup's subdirectory, such as 2027-01-31.")
    private @Nullable String name;

    @Option(
            names = "--verify",
            description = "Check the files and erasures that a restore needs, instead of writing a backup.")
    private boolean verifiesOnly;

    @Mixin
    private ConnectionOptions connection = new ConnectionOptions();

    @Spec
    private @Nullable CommandSpec spec;

    @Override
    public void run() {
        if (name == null) {
            throw new IllegalArgumentException("pass the NAME of a backup, or one of the commands list and schedule");
        }
        if (verifiesOnly) {
            runOperation(connection, "/v1/admin/backup/verify", name, "Verified");
        } else {
            runOperation(connection, "/v1/admin/backup", name, "Wrote");
        }
    }

    @Command(name = "list", description = "List the backups, oldest first.")
    void listBackups(@Mixin TableOutput output, @Mixin ConnectionOptions listConnection) throws IOException {
        requireNoParentArguments();
        BackupList list = sendRequest(listConnection, "/v1/admin/backup/list", Map.of(), BackupList.class);
        output.print(
                list,
                List.of("name", "created_at", "user_count", "pair_count", "byte_count", "data_set_id", "cluster_id"),
                list.backups().stream()
                        .map(backup -> List.of(
                                backup.name(),
                                backup.createdAt(),
                                backup.userCount(),
                                backup.pairCount(),
                                backup.byteCount(),
                                Objects.toString(backup.dataSetId(), ""),
                                Objects.toString(backup.clusterId(), "")))
                        .toList());
        list.incomplete()
                .forEach(backup -> System.err.println("Not complete: " + backup.name() + ": " + backup.detail()));
    }

    @Command(name = "schedule", description = "Show, set or end the cluster's schedule of backups.")
    void changeSchedule(
            @Option(names = "--every", paramLabel = "DURATION", description = "The interval, such as 1d or 6h.")
                    @Nullable
                    Duration interval,
            @Option(
                            names = "--at",
                            paramLabel = "HH:MM",
                            description = "A time in UTC at which an interval starts. Default: 00:00.")
                    @Nullable
                    LocalTime startTime,
            @Option(
                            names = "--keep",
                            paramLabel = "N",
                            description =
                                    "Delete all but the newest N scheduled backups. Default: that of the running schedule;"
                                            + " a new one keeps 7 of its own, and all earlier ones.")
                    @Nullable
                    Integer keepCount,
            @Option(names = "--off", description = "End the schedule. Its backups stay.") boolean endsSchedule,
            @Mixin ConnectionOptions scheduleConnection) {
        requireNoParentArguments();
        if (interval == null ? startTime != null || keepCount != null : endsSchedule) {
            throw new IllegalArgumentException("--at and --keep need --every, and --off excludes it");
        }
        if (interval != null || endsSchedule) {
            Map<String, Object> fields = new HashMap<>();
            if (interval != null) {
                fields.put("interval_seconds", interval.toSeconds());
            }
            if (keepCount != null) {
                fields.put("keep_count", keepCount);
            }
            if (startTime != null && startTime.toSecondOfDay() > 0) {
                fields.put("offset_seconds", startTime.toSecondOfDay());
            }
            var _ = sendFencedRequest(scheduleConnection, "/v1/admin/backup/schedule", fields, Map.class);
        }
        System.out.println(
                describeSchedule(sendRequest(scheduleConnection, "/v1/admin/backup/list", Map.of(), BackupList.class)
                        .schedule()));
    }

    /** A {@code --url} before the subcommand would be ignored, and the request would go to another cluster. */
    private void requireNoParentArguments() {
        if (spec != null && !spec.commandLine().getParseResult().matchedArgs().isEmpty()) {
            throw new IllegalArgumentException(
                    "write list or schedule directly after backup, and the options after it");
        }
    }

    private static String describeSchedule(@Nullable BackupSchedule schedule) {
        return schedule == null
                ? "No backups are scheduled."
                : String.format(
                        Locale.ROOT,
                        "A backup every %s from %s UTC; the newest %,d are kept.%s",
                        Duration.ofSeconds(schedule.intervalSeconds())
                                .toString()
                                .substring(2)
                                .toLowerCase(Locale.ROOT),
                        LocalTime.MIDNIGHT.plusSeconds(schedule.offsetSeconds()),
                        schedule.keepCount(),
                        schedule.pruneFromSeconds() == null
                                ? ""
                                : " Those from before " + Instant.ofEpochSecond(schedule.pruneFromSeconds())
                                        + " stay until you pass --keep.");
    }

    private static void runOperation(ConnectionOptions connection, String path, String name, String verb) {
        printSummary(sendRequest(connection, path, Map.of("name", name), BackupSummary.class), verb);
    }

    static void printSummary(BackupSummary summary, String verb) {
        System.out.printf(
                Locale.ROOT,
                "%s backup %s of %s: %s, %s, %,d bytes in %s.%n",
                verb,
                summary.name(),
                summary.createdAt(),
                Terminal.formatQuantity(summary.userCount(), "user"),
                Terminal.formatQuantity(summary.pairCount(), "pair"),
                summary.byteCount(),
                Terminal.formatQuantity(summary.fileCount(), "file"));
        if (summary.erasedUserCount() > 0) {
            System.out.println("Omitted " + Terminal.formatQuantity(summary.erasedUserCount(), "user")
                    + " erased since the backup.");
        }
        if (summary.erasuresUntil() != null) {
            System.out.println("The backup location has no erasure after " + summary.erasuresUntil()
                    + "; a restore needs any later one repeated.");
        }
    }

    /** The fencing token is older than any later request, so a delayed request cannot undo one. */
    static <T> T sendFencedRequest(
            ConnectionOptions connection, String path, Map<String, Object> fields, Class<T> responseType) {
        while (true) {
            Map<String, Object> body = new HashMap<>(fields);
            body.put("prepare", true);
            PreparedCommand prepared = sendRequest(connection, path, body, PreparedCommand.class);
            body.remove("prepare");
            body.put("fencing_token", prepared.fencingToken());
            try {
                return sendRequest(connection, path, body, responseType);
            } catch (OrthantException e) {
                if (e.getCode() != ErrorCode.STALE_FENCING_TOKEN) {
                    throw e;
                }
            }
        }
    }

    private static <T> T sendRequest(
            ConnectionOptions connection, String path, Map<String, Object> body, Class<T> responseType) {
        try (OrthantClient client = connection.connect()) {
            return client.postAsync(path, body, responseType, TIMEOUT).join();
        } catch (CompletionException e) {
            throw OrthantException.from(e);
        }
    }
}
