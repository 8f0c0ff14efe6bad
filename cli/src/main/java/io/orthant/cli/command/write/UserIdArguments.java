package io.orthant.cli.command.write;

import io.orthant.bitmap.expression.TagNames;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.StringId;
import io.orthant.cli.command.support.ConnectionOptions;
import io.orthant.cli.importing.source.Source;
import io.orthant.client.OrthantClient;
import io.orthant.client.OrthantException;
import io.orthant.server.ingest.batch.IdScheme;
import io.orthant.server.ingest.batch.InvalidImportException;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The user IDs of a command, from its arguments and files. */
final class UserIdArguments {
    /** A tenth of the limit of one request. */
    private static final int IDS_PER_REQUEST = 100_000;

    /** Reads the IDs of a file, and returns the names of its ignored columns. */
    interface TableReader {
        List<String> readUserIds(InputStream input, IdScheme scheme, Consumer<IdSet> userIds) throws IOException;
    }

    @Parameters(paramLabel = "ID")
    private List<String> arguments = new ArrayList<>();

    @Option(
            names = "--file",
            arity = "1..*",
            paramLabel = "FILE",
            description = "UTF-8 files with one ID per line, tables with a user_id column, or - for standard input.")
    private List<Path> files = new ArrayList<>();

    @Spec(Spec.Target.MIXEE)
    private @Nullable CommandSpec command;

    /** Passes the IDs to {@code sender} in parts, and returns its responses. All input is validated before the first part. */
    <T> List<T> sendUserIds(
            ConnectionOptions connection, TableReader reader, BiFunction<OrthantClient, List<String>, T> sender)
            throws IOException {
        if (arguments.isEmpty() && files.isEmpty()) {
            throw new IllegalArgumentException("pass user IDs or --file");
        }
        checkArgumentsNameNoInput();
        try (OrthantClient client = connection.connect()) {
            IdScheme scheme = IdScheme.of(client.getIdType());
            List<IdSet> parts = new ArrayList<>();
            parts.add(parseArguments(scheme));
            for (Path file : files) {
                readUserIds(file, reader, scheme, parts::add);
            }
            long idCount = parts.stream().mapToLong(IdSet::getCardinality).sum();
            List<T> responses = new ArrayList<>();
            AtomicLong sentCount = new AtomicLong();
            parts.forEach(part -> sendPart(scheme, part, texts -> {
                try {
                    responses.add(sender.apply(client, texts));
                } catch (OrthantException e) {
                    boolean isAccurate = texts.size() == idCount
                            || (sentCount.get() == 0 && e.getFailedRanges().isEmpty());
                    throw isAccurate
                            ? e
                            : e.toPartialWriteFailure("only " + sentCount + " of " + idCount
                                    + " IDs are confirmed, so repeat the command");
                }
                sentCount.addAndGet(texts.size());
            }));
            return responses;
        }
    }

    /** Any text is a string ID, so the name of an input would pass for an unknown user. */
    private void checkArgumentsNameNoInput() {
        List<String> commandLine =
                Objects.requireNonNull(command).commandLine().getParseResult().originalArgs();
        int delimiterIndex = commandLine.indexOf("--");
        int literalCount = delimiterIndex < 0 ? 0 : commandLine.size() - delimiterIndex - 1;
        for (String argument : arguments.subList(0, Math.max(0, arguments.size() - literalCount))) {
            if (Source.looksLikeInput(argument)) {
                throw new IllegalArgumentException("argument " + TagNames.describe(argument)
                        + " could be a user ID or an input; put --file before inputs, or -- before IDs");
            }
        }
    }

    private IdSet parseArguments(IdScheme scheme) {
        return scheme.hasStrings()
                ? IdSet.ofStrings(arguments.stream()
                        .map(text -> StringId.parse(text, scheme.hash()))
                        .toList())
                : IdSet.of(arguments.stream()
                        .mapToLong(UserIdArguments::parseUserId)
                        .toArray());
    }

    /** The API also takes integer IDs as text. */
    private static void sendPart(IdScheme scheme, IdSet userIds, Consumer<List<String>> sender) {
        List<String> texts = scheme.formatIds(userIds);
        for (int start = 0; start < texts.size(); start += IDS_PER_REQUEST) {
            sender.accept(texts.subList(start, Math.min(texts.size(), start + IDS_PER_REQUEST)));
        }
    }

    private static void readUserIds(Path file, TableReader reader, IdScheme scheme, Consumer<IdSet> userIds)
            throws IOException {
        try (InputStream input = Source.openFile(file)) {
            ImportCommand.printIgnoredColumns(reader.readUserIds(input, scheme, userIds));
        } catch (InvalidImportException | ZipException | EOFException e) {
            throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
        }
    }

    private static long parseUserId(String text) {
        String problem = "argument " + TagNames.describe(text) + " is not a user ID from 0 to 2^63 - 1";
        try {
            long userId = Long.parseLong(text);
            if (userId < 0) {
                throw new IllegalArgumentException(problem);
            }
            return userId;
        } catch (NumberFormatException e) {
            throw new IllegalArgumentException(problem, e);
        }
    }
}
