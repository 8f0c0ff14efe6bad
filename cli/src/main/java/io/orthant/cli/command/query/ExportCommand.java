package io.orthant.cli.command.query;

import io.orthant.cli.command.support.ConnectionOptions;
import io.orthant.cli.command.support.QueryArguments;
import io.orthant.cli.command.support.QueryWarnings;
import io.orthant.cli.command.support.Terminal;
import io.orthant.client.ErrorCode;
import io.orthant.client.Export;
import io.orthant.client.OrthantClient;
import io.orthant.client.OrthantException;
import io.orthant.client.api.ExportFormat;
import io.orthant.client.api.ExportPlan;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "export", description = "Write all matching user IDs, fetched in parallel from the replicas.")
public final class ExportCommand implements Callable<Integer> {
    private static final int MAX_ATTEMPT_COUNT = 5;

    @Parameters(paramLabel = "EXPRESSION")
    private String expression = "";

    @Option(
            names = {"-o", "--output"},
            paramLabel = "FILE",
            description = "Appears only when complete, readable only by you. Default: standard output.")
    private @Nullable Path file;

    @Option(
            names = "--format",
            paramLabel = "FORMAT",
            description = "text (one ID per line; the default) or roaring64.")
    private ExportFormat format = ExportFormat.TEXT;

    @Mixin
    private QueryArguments query = new QueryArguments();

    @Mixin
    private ConnectionOptions connection = new ConnectionOptions();

    @Override
    public Integer call() throws IOException {
        if (file == null && format != ExportFormat.TEXT && Terminal.isInteractive()) {
            throw new IllegalArgumentException("roaring64 is binary: pass --output or redirect standard output");
        }
        try (OrthantClient client = connection.connect()) {
            Export export = client.export(expression, query.toOptions());
            ExportPlan firstPlan = export.getPlan();
            QueryWarnings.printWarnings(firstPlan);
            if (file == null || Set.of("-", "/dev/stdout").contains(file.toString())) {
                export.writeTo(Terminal.openOutput(), format);
            } else if (Files.exists(file) && !Files.isRegularFile(file)) {
                // A rename would replace the device or pipe.
                try (OutputStream output = Files.newOutputStream(file)) {
                    export.writeTo(output, format);
                }
            } else {
                long idCount = writeAtomically(export, Files.exists(file) ? file.toRealPath() : file.toAbsolutePath());
                System.err.println("Exported " + Terminal.formatQuantity(idCount, "ID") + " to " + file);
            }
            // An export that has started again has another plan, which may lack a tag that was dropped meanwhile.
            if (!QueryWarnings.listWarnings(firstPlan).equals(QueryWarnings.listWarnings(export.getPlan()))) {
                QueryWarnings.printWarnings(export.getPlan());
            }
        }
        return 0;
    }

    private long writeAtomically(Export export, Path target) throws IOException {
        Path directory = Objects.requireNonNull(target.getParent());
        if (!Files.isDirectory(directory)) {
            throw new NoSuchFileException(directory.toString());
        }
        Path temporaryFile = Files.createTempFile(directory, ".orthant-export-", ".partial");
        temporaryFile.toFile().deleteOnExit(); // Also after an interrupt signal.
        long idCount;
        try (FileChannel channel = FileChannel.open(temporaryFile, StandardOpenOption.WRITE)) {
            idCount = writeFile(export, channel);
            channel.force(false);
        }
        Files.move(temporaryFile, target, StandardCopyOption.ATOMIC_MOVE);
        return idCount;
    }

    /** Unlike a pipe, a file can start again after a save, replace or drop of one of the audience's tags. */
    private long writeFile(Export export, FileChannel channel) throws IOException {
        for (int attemptCount = 1; ; attemptCount++) {
            try {
                return export.writeTo(Channels.newOutputStream(channel.truncate(0)), format);
            } catch (OrthantException e) {
                if (e.getCode() != ErrorCode.TAG_INCOMPLETE || attemptCount == MAX_ATTEMPT_COUNT) {
                    throw e;
                }
            }
        }
    }
}
