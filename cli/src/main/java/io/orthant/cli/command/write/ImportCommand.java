package io.orthant.cli.command.write;

import io.orthant.bitmap.expression.TagNames;
import io.orthant.cli.command.support.ConnectionOptions;
import io.orthant.cli.command.support.Terminal;
import io.orthant.cli.importing.AttributeCheck;
import io.orthant.cli.importing.BulkImport;
import io.orthant.cli.importing.PendingIncrement;
import io.orthant.cli.importing.prefix.PrefixReplace;
import io.orthant.cli.importing.source.ImportSettings;
import io.orthant.cli.importing.source.ObjectDownloads;
import io.orthant.client.OrthantClient;
import io.orthant.client.api.ImportFormat;
import io.orthant.client.api.ReplacedPrefix;
import io.orthant.client.api.TableColumns;
import io.orthant.client.api.UserMatches;
import io.orthant.server.storage.Storage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "import",
        description = {
            "Load CSV and Parquet files, ID lists and Roaring bitmaps, also in gzip or zstd. Safe to repeat, except after a successful --increment.",
            "A table has the columns user_id, tag and optionally op, unless you name others. A bitmap or a zip entry goes into the tag"
                    + " named like its file, unless you pass --tag."
        })
public final class ImportCommand implements Callable<Integer> {
    @Parameters(
            arity = "1..*",
            paramLabel = "FILE",
            description =
                    "Files, directories, zip archives, s3:// URLs of objects or prefixes, or - for standard input.")
    private List<String> arguments = List.of();

    @Option(names = "--tag", paramLabel = "TAG", description = "Add all IDs to this tag.")
    private @Nullable String tag;

    @Option(
            names = "--tag-prefix",
            paramLabel = "PREFIX",
            description = "Name each file's tag with this prefix and the file name.")
    private String tagPrefix = "";

    @Mixin
    private RowOptions rows = new RowOptions();

    @Option(
            names = "--increment",
            description = "Add the sums to the tags' values. After a failure, repeat the command to continue.")
    private boolean increments;

    @Option(
            names = "--increment-id",
            paramLabel = "ID",
            description = "Like --increment. For a day, commands with this ID and the same input apply once together.")
    private @Nullable String incrementId;

    @Option(
            names = "--format",
            paramLabel = "FORMAT",
            description = "csv, ids, roaring32, roaring64 or bundle. Default: detected.")
    private @Nullable ImportFormat format;

    @Option(
            names = "--replace",
            description =
                    "Replace the members of the tag, or of all tags of the columns or the template, instead of adding to them.")
    private boolean replaces;

    @Option(
            names = "--append",
            description = "Add to the tags of --tag-columns, also if that gives users a second one.")
    private boolean appends;

    @Option(
            names = "--replace-prefix",
            paramLabel = "PREFIX",
            description = "Make the input the whole content of the tags with this prefix, each tag atomically.")
    private @Nullable String replacedPrefix;

    @Option(
            names = "--allow-shrink",
            description = "Let a replace leave a tag, a tag column or a prefix with less than half of its members.")
    private boolean allowsShrink;

    @Option(names = "--allow-empty", description = "Like --allow-shrink, and also accept an input without users.")
    private boolean allowsEmpty;

    @Option(
            names = "--allow-mixed-ids",
            description = "Accept a few string IDs that lack the shape of all others, such as a name among UUIDs.")
    private boolean allowsMixedIds;

    @Option(
            names = "--in-order",
            description =
                    "Load each argument after the previous one. Required if one removes a pair that another adds.")
    private boolean isInOrder;

    @Option(names = "--parallelism", paramLabel = "N", description = "Requests in flight. Default: ${DEFAULT-VALUE}.")
    private int parallelism = 8;

    @Mixin
    private ConnectionOptions connection = new ConnectionOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        try (ObjectDownloads downloads = new ObjectDownloads(Storage::open)) {
            try {
                return runImport(downloads);
            } catch (RuntimeException e) {
                throw downloads.restoreUrls(e);
            }
        }
    }

    private int runImport(ObjectDownloads downloads) throws IOException, InterruptedException {
        TableColumns columns = rows.createColumns().withMixedIds(allowsMixedIds);
        if ((increments || incrementId != null) && (replaces || !columns.rules().hasSums())) {
            throw new IllegalArgumentException("--increment needs --sum or --count-rows, and excludes --replace");
        }
        if (replacedPrefix != null
                && (increments || incrementId != null || columns.rules().upserts())) {
            throw new IllegalArgumentException("--replace-prefix excludes --increment and --upsert");
        }
        // A bundle holds no values, so a node replaces the prefix of such rows as a whole.
        boolean replacesInOneRequest =
                replacedPrefix != null && !columns.rules().isEmpty();
        ImportSettings settings = new ImportSettings(
                format,
                tag,
                tagPrefix,
                incrementId == null
                        ? columns
                        : columns.withRules(columns.rules().withIncrementId(incrementId)),
                replaces || replacesInOneRequest,
                allowsEmpty,
                allowsShrink,
                parallelism);
        String prefix = replacedPrefix == null ? null : PrefixReplace.parsePrefix(replacedPrefix);
        if (prefix != null && (replaces || isInOrder)) {
            throw new IllegalArgumentException("--replace-prefix excludes --replace and --in-order");
        }
        boolean setsTags = replaces || prefix != null || columns.rules().upserts();
        if (appends && (setsTags || !columns.hasTagColumns())) {
            throw new IllegalArgumentException(
                    "--append needs --tag-columns, and excludes --upsert, --replace and --replace-prefix");
        }
        boolean lacksMode = columns.hasTagColumns() && !setsTags && !appends;
        boolean isInteractive = Terminal.isInteractive();
        String lineStart = isInteractive ? "\r\u001B[K" : "";
        if (isInOrder) {
            System.err.println("Loading in this order: " + String.join(", ", arguments));
        }
        long startNanos = System.nanoTime();
        Consumer<String> warnings =
                warning -> System.err.println(lineStart + "orthant: warning: " + downloads.restoreUrls(warning));
        try (OrthantClient client = connection.connect();
                PrefixReplace replace =
                        prefix == null || replacesInOneRequest ? null : new PrefixReplace(client, settings, prefix)) {
            if (lacksMode) {
                AttributeCheck.checkPlainAdd(client, columns);
            }
            List<Path> paths = downloads.resolveArguments(arguments, System.err::println, warnings);
            BulkImport bulkImport = new BulkImport(client, settings, warnings);
            Supplier<String> progress = () -> replace == null
                    ? describe(bulkImport.getProgress())
                    : describe(bulkImport.getProgress(), replace.getProgress());
            try (ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
                long intervalMillis = isInteractive ? 200 : 5_000;
                timer.scheduleAtFixedRate(
                        () -> System.err.print(lineStart + progress.get() + (isInteractive ? "" : "\n")),
                        intervalMillis,
                        intervalMillis,
                        TimeUnit.MILLISECONDS);
                if (prefix != null && replacesInOneRequest) {
                    bulkImport.replacePrefixWithRows(paths, new ReplacedPrefix(prefix));
                } else if (replace == null) {
                    bulkImport.importPaths(
                            paths,
                            isInOrder,
                            increments && incrementId == null ? createIncrementStore(downloads) : null);
                } else {
                    bulkImport.replacePrefix(paths, replace);
                }
            } catch (RuntimeException e) {
                if (bulkImport.getProgress().finishedSourceCount() > 0
                        || bulkImport.getProgress().pairCount() > 0) {
                    System.err.println(lineStart + "Stopped at " + progress.get()
                            + (replace == null
                                    ? ". Repeating the import" + (lacksMode ? " with --append" : "") + " is safe."
                                    : ". Repeat the command."));
                }
                throw e;
            } finally {
                System.err.print(lineStart);
                printIgnoredColumns(bulkImport.listIgnoredColumns());
                printNames("No user was removed from these tags, which do not exist", bulkImport.listUnknownTags());
            }
            BulkImport.Progress result = bulkImport.getProgress();
            System.out.printf(
                    Locale.ROOT,
                    "%s %s from %s in %.1f s%n",
                    replace == null
                            ? "Imported"
                            : "Replaced the prefix " + TagNames.describe(Objects.requireNonNull(prefix)) + " with "
                                    + Terminal.formatQuantity(
                                            replace.getProgress().tagCount(), "tag") + " and",
                    Terminal.formatQuantity(
                            replace == null
                                    ? result.pairCount()
                                    : replace.getProgress().pairCount(),
                            "pair"),
                    Terminal.formatQuantity(result.sourceCount(), "file"),
                    (System.nanoTime() - startNanos) / 1e9);
            if (bulkImport.getSkippedRowCount() > 0) {
                System.out.println("Skipped " + Terminal.formatQuantity(bulkImport.getSkippedRowCount(), "row")
                        + " without a value in a column of the template or the sum");
            }
            UserMatches matches = bulkImport.findMatches();
            if (matches != null) {
                System.out.printf(
                        Locale.ROOT,
                        "Match rate %.1f%%: added %s of known users, and skipped %,d of unknown users, which this token cannot add%n",
                        Math.floor(1000 * matches.getMatchRate()) / 10,
                        Terminal.formatQuantity(matches.matchedCount(), "pair"),
                        matches.unknownCount());
            }
        }
        return 0;
    }

    static void printIgnoredColumns(List<String> names) {
        printNames("Ignored columns", names);
    }

    private static void printNames(String label, List<String> names) {
        if (!names.isEmpty()) {
            System.err.println(label + ": "
                    + String.join(", ", names.stream().map(TagNames::describe).toList()));
        }
    }

    private static PendingIncrement.Store createIncrementStore(ObjectDownloads downloads) {
        return new PendingIncrement.Store(
                getProgressDirectory(),
                source -> downloads.restoreUrls(
                        Path.of(source.location()).toAbsolutePath().normalize().toString()));
    }

    private static Path getProgressDirectory() {
        String cacheDirectory = Objects.requireNonNullElse(System.getenv("XDG_CACHE_HOME"), "");
        String homeDirectory = Objects.requireNonNullElse(System.getenv("HOME"), System.getProperty("user.home"));
        return (cacheDirectory.isEmpty() ? Path.of(homeDirectory, ".cache") : Path.of(cacheDirectory))
                .resolve("orthant-replaces");
    }

    private static String describe(BulkImport.Progress reading, PrefixReplace.Progress replacing) {
        return replacing.totalTagCount() == 0
                ? describeReading(reading) + ", no tag replaced yet"
                : String.format(
                        Locale.ROOT,
                        "%,d of %,d tags replaced, with %,d of %,d pairs",
                        replacing.tagCount(),
                        replacing.totalTagCount(),
                        replacing.pairCount(),
                        replacing.totalPairCount());
    }

    private static String describeReading(BulkImport.Progress progress) {
        String total =
                progress.totalBytes() == 0 ? "" : String.format(Locale.ROOT, " of %,.1f", progress.totalBytes() / 1e6);
        return String.format(Locale.ROOT, "%,.1f%s MB read", progress.readBytes() / 1e6, total);
    }

    private static String describe(BulkImport.Progress progress) {
        return String.format(
                Locale.ROOT,
                "%s, %,d of %,d files and %,d pairs durable",
                describeReading(progress),
                progress.finishedSourceCount(),
                progress.sourceCount(),
                progress.pairCount());
    }
}
