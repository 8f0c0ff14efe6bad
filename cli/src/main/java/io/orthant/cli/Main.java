package io.orthant.cli;

import io.orthant.bitmap.IdInterval;
import io.orthant.cli.command.admin.BackupCommand;
import io.orthant.cli.command.admin.CertificatesCommand;
import io.orthant.cli.command.admin.ClusterCommand;
import io.orthant.cli.command.admin.DemoCommand;
import io.orthant.cli.command.admin.GroupCommand;
import io.orthant.cli.command.admin.InitCommand;
import io.orthant.cli.command.admin.MoveCommand;
import io.orthant.cli.command.admin.NodeCommand;
import io.orthant.cli.command.admin.NodesCommand;
import io.orthant.cli.command.admin.RangesCommand;
import io.orthant.cli.command.admin.RecoverCommand;
import io.orthant.cli.command.admin.RestoreCommand;
import io.orthant.cli.command.admin.ServerCommand;
import io.orthant.cli.command.admin.SignOnCommand;
import io.orthant.cli.command.admin.SplitCommand;
import io.orthant.cli.command.admin.TimeZoneCommand;
import io.orthant.cli.command.admin.TokenCommand;
import io.orthant.cli.command.bench.BenchCommand;
import io.orthant.cli.command.query.AggregateCommand;
import io.orthant.cli.command.query.BreakdownCommand;
import io.orthant.cli.command.query.CountCommand;
import io.orthant.cli.command.query.CountsCommand;
import io.orthant.cli.command.query.CrosstabCommand;
import io.orthant.cli.command.query.DefinitionsCommand;
import io.orthant.cli.command.query.ExplainCommand;
import io.orthant.cli.command.query.ExportCommand;
import io.orthant.cli.command.query.OverlapCommand;
import io.orthant.cli.command.query.TagsCommand;
import io.orthant.cli.command.query.UserCommand;
import io.orthant.cli.command.query.UsersCommand;
import io.orthant.cli.command.support.DurationConverter;
import io.orthant.cli.command.write.DefineCommand;
import io.orthant.cli.command.write.DeleteUsersCommand;
import io.orthant.cli.command.write.DropCommand;
import io.orthant.cli.command.write.ImportCommand;
import io.orthant.cli.command.write.IngestCommand;
import io.orthant.cli.command.write.RetentionCommand;
import io.orthant.cli.command.write.SaveCommand;
import io.orthant.cli.command.write.UnsuppressUsersCommand;
import io.orthant.client.ErrorCode;
import io.orthant.client.FailedRange;
import io.orthant.client.OrthantException;
import io.orthant.server.placement.cluster.Release;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import picocli.AutoComplete.GenerateCompletion;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;

/** The {@code orthant} command. Exits with 0 on success, 2 for invalid input, and 1 for any other failure. */
@Command(
        name = "orthant",
        description = "Exact counts of set expressions over user IDs.",
        version = "orthant " + Release.CURRENT_VERSION,
        mixinStandardHelpOptions = true,
        usageHelpAutoWidth = true,
        scope = ScopeType.INHERIT)
public final class Main {
    private static final List<Class<?>> SUBCOMMANDS = List.of(
            DemoCommand.class,
            CountCommand.class,
            ExplainCommand.class,
            CountsCommand.class,
            BreakdownCommand.class,
            OverlapCommand.class,
            AggregateCommand.class,
            CrosstabCommand.class,
            UserCommand.class,
            UsersCommand.class,
            TagsCommand.class,
            ExportCommand.class,
            ImportCommand.class,
            SaveCommand.class,
            DefineCommand.class,
            DefinitionsCommand.class,
            DropCommand.class,
            DeleteUsersCommand.class,
            UnsuppressUsersCommand.class,
            RetentionCommand.class,
            TimeZoneCommand.class,
            ClusterCommand.class,
            ServerCommand.class,
            InitCommand.class,
            NodesCommand.class,
            NodeCommand.class,
            RangesCommand.class,
            SplitCommand.class,
            MoveCommand.class,
            CertificatesCommand.class,
            TokenCommand.class,
            GroupCommand.class,
            SignOnCommand.class,
            BackupCommand.class,
            RestoreCommand.class,
            RecoverCommand.class,
            IngestCommand.class,
            BenchCommand.class,
            GenerateCompletion.class);

    private Main() {}

    public static void main(String[] arguments) {
        System.exit(execute(arguments));
    }

    static int execute(String... arguments) {
        CommandLine commandLine = new CommandLine(new Main());
        selectSubcommands(arguments).forEach(commandLine::addSubcommand);
        return commandLine
                .setOut(new PrintWriter(System.out, true, StandardCharsets.UTF_8))
                .setErr(new PrintWriter(System.err, true, StandardCharsets.UTF_8))
                .setExpandAtFiles(false)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .registerConverter(Duration.class, DurationConverter::parseDuration)
                .setExecutionStrategy(parsed -> {
                    ArgumentChecks.checkArguments(parsed);
                    return new CommandLine.RunLast().execute(parsed);
                })
                .setParameterExceptionHandler((failure, ignored) -> reportUsageError(failure))
                .setExecutionExceptionHandler((failure, command, ignored) -> reportFailure(failure, command.getErr()))
                .execute(arguments);
    }

    /** Building the model of a command takes milliseconds, so only help and completion build them all. */
    private static List<Class<?>> selectSubcommands(String[] arguments) {
        for (Class<?> type : SUBCOMMANDS) {
            if (arguments.length > 0
                    && type != GenerateCompletion.class
                    && type.getAnnotation(Command.class).name().equals(arguments[0])) {
                return List.of(type);
            }
        }
        return SUBCOMMANDS;
    }

    private static int reportUsageError(ParameterException failure) {
        CommandLine command = failure.getCommandLine();
        PrintWriter err = command.getErr();
        err.println("orthant: " + failure.getMessage());
        UnmatchedArgumentException.printSuggestions(failure, err);
        if (command.getSubcommands().isEmpty() || failure instanceof UnmatchedArgumentException) {
            err.println("See '" + command.getCommandSpec().qualifiedName() + " --help'.");
        } else {
            command.usage(err);
        }
        return ExitCode.USAGE;
    }

    private static int reportFailure(Throwable failure, PrintWriter err) {
        switch (failure) {
            case UncheckedIOException unchecked -> {
                return reportFailure(Objects.requireNonNull(unchecked.getCause()), err);
            }
            case OrthantException known -> {
                err.println("orthant: " + known.getMessage());
                known.getFailedRanges().forEach(range -> err.println("  failed: " + describe(range)));
                boolean isInvalid =
                        known.getCode().getHttpStatus() == 400 || known.getCode() == ErrorCode.LIMIT_EXCEEDED;
                return isInvalid ? ExitCode.USAGE : ExitCode.SOFTWARE;
            }
            case IllegalArgumentException invalid -> {
                err.println("orthant: " + invalid.getMessage());
                return ExitCode.USAGE;
            }
            case NoSuchFileException missing -> {
                err.println("orthant: " + missing.getFile() + ": no such file or directory");
                return ExitCode.USAGE;
            }
            case AccessDeniedException denied -> err.println("orthant: " + denied.getFile() + ": permission denied");
            case IOException io -> {
                // A closed pipe means that the reader, such as head, has seen enough.
                if (!"Broken pipe".equals(io.getMessage())) {
                    err.println("orthant: " + Objects.requireNonNullElse(io.getMessage(), io.toString()));
                }
            }
            default -> failure.printStackTrace(err);
        }
        return ExitCode.SOFTWARE;
    }

    private static String describe(FailedRange range) {
        String outcome = range.outcome() == null
                ? ""
                : ", outcome " + range.outcome().name().toLowerCase(Locale.ROOT);
        return "IDs " + IdInterval.ofHalfOpen(range.fromId(), range.toId()) + outcome;
    }
}
