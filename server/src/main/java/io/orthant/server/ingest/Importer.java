package io.orthant.server.ingest;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.expression.TagNames;
import io.orthant.bitmap.expression.TagSet;
import io.orthant.bitmap.ids.InvalidRoaringException;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.client.api.ImportFormat;
import io.orthant.client.api.ImportResponse;
import io.orthant.server.coordinator.tags.TagCoordinator;
import io.orthant.server.coordinator.write.WriteCoordinator;
import io.orthant.server.coordinator.write.protocol.WriteOptions;
import io.orthant.server.coordinator.write.protocol.WriteResult;
import io.orthant.server.ingest.batch.ImportBatch;
import io.orthant.server.ingest.batch.ImportOptions;
import io.orthant.server.ingest.batch.InvalidImportException;
import io.orthant.server.ingest.format.ImportBody;
import io.orthant.server.ingest.format.ImportTargets;
import io.orthant.server.ingest.format.RoaringImportReader;
import io.orthant.server.ingest.format.TableImportReader;
import io.orthant.server.ingest.format.TableParts;
import io.orthant.server.ingest.format.TableUsage;
import io.orthant.server.placement.cluster.ClusterAdmin;
import io.orthant.server.runtime.Account;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.Workers;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntSupplier;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;

/** Streams bulk input into the cluster in bounded memory. Any thread that may block can call it. */
public final class Importer {
    /** An invalid body of up to this size, as sent, changes nothing. */
    public static final long VALIDATED_BODY_BYTES = ImportStage.VALIDATED_BODY_BYTES;

    /** Sums take some dozens of spools at once. */
    private static final int SUM_SPOOL_HEAP_BYTES = 128 << 10;

    private static final Duration TAG_CHECK_TIMEOUT = Duration.ofSeconds(2);

    private final Environment environment;
    private final WriteCoordinator writes;
    private final ClusterAdmin admin;
    private final ImportAdmission admission;
    private final TagReplacer.Context replaceContext;
    private final AtomicLong nextImportId = new AtomicLong();

    /** Deletes the temporary files that a crash left behind. */
    public Importer(
            Environment environment,
            WriteCoordinator writes,
            TagCoordinator tagOperations,
            ClusterAdmin admin,
            IntSupplier featureVersion) {
        this.environment = environment;
        this.writes = writes;
        this.admin = admin;
        replaceContext = new TagReplacer.Context(writes, tagOperations, admin, featureVersion, environment.heapBytes());
        admission = new ImportAdmission(environment);
        try {
            for (String name : environment.disk().listFiles(BatchSpool.FILE_PREFIX)) {
                environment.disk().deleteFile(name);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /**
     * Blocks until all of {@code body} is durable.
     *
     * @throws OrthantException whose detail says how much of the input was imported
     */
    public ImportResponse importStream(InputStream body, ImportOptions options) {
        String tag = null;
        if (options.replacedTags() == null) {
            tag = ImportTargets.getValidTag(options.format(), options.tag(), options.columns(), options.replaces());
        } else {
            ImportTargets.checkPrefixReplace(options.format(), options.tag(), options.columns(), options.replaces());
        }
        BatchSender sender = new BatchSender(writes, createAccount(options), environment.loop(), options);
        try (ImportAdmission.Upload upload =
                admission.createUpload(nextImportId.getAndIncrement(), options.clientId())) {
            sender.setBatchAwaiter(upload::awaitBatch);
            return runImport(upload.awaitAdmission(body, options.write().timeout()), options, tag, sender);
        } catch (IOException e) {
            throw new OrthantException(
                    ErrorCode.INVALID_REQUEST, describeInputError(e) + "; " + sender.describeProgress(), e);
        }
    }

    private ImportResponse runImport(InputStream body, ImportOptions options, @Nullable String tag, BatchSender sender)
            throws IOException {
        try {
            TagSet targets = getTargets(options, tag);
            options.scope().checkTags(targets);
            // A replace takes effect only after its whole input, so it needs no such validation.
            if (options.format() == ImportFormat.BUNDLE && options.idScheme().hasStrings() && !options.replaces()) {
                try (BodyFile file = new BodyFile(
                        environment.disk(),
                        nextImportId.getAndIncrement(),
                        ImportStage.VALIDATED_BODY_BYTES,
                        ImportStage.MIN_FREE_DISK_BYTES)) {
                    readBody(
                            new ImportBody(validateStringBundle(body, file, options)),
                            options,
                            tag,
                            sender,
                            sender::sendBatch);
                    return createResponse(sender.finishImport(), List.of(), sender);
                }
            }
            ImportBody countedBody = new ImportBody(body);
            if (options.columns().rules().tagTemplate() != null
                    && (options.replaces() || options.columns().rules().hasSums())) {
                return importEvents(countedBody, options, sender);
            }
            if (!options.replaces()) {
                List<String> ignoredColumns = readBody(countedBody, options, tag, sender, sender::sendBatch);
                return createResponse(sender.finishImport(), ignoredColumns, sender);
            }
            try (TagReplacer replacer = new TagReplacer(replaceContext, targets, sender, options.write())) {
                List<String> ignoredColumns = readBody(countedBody, options, tag, sender, replacer);
                return createResponse(
                        replacer.finishReplacement(options.allowsShrink() || options.allowsEmpty()),
                        ignoredColumns,
                        sender);
            }
        } catch (OrthantException e) {
            throw translateError(e, sender);
        }
    }

    private ImportResponse importEvents(ImportBody body, ImportOptions options, BatchSender sender) throws IOException {
        try (InputStream content = body.openContent();
                EventLoader loader = new EventLoader(
                        replaceContext,
                        options,
                        sender,
                        () -> new BatchSpool(environment.disk(), nextImportId.getAndIncrement(), SUM_SPOOL_HEAP_BYTES),
                        createAccount(options))) {
            List<String> ignoredColumns = readTables(content, options, null, sender, loader);
            return createResponse(loader.writeSums(), ignoredColumns, sender);
        }
    }

    /** Returns the tags that the parameters name. */
    private static TagSet getTargets(ImportOptions options, @Nullable String tag) {
        if (options.replacedTags() != null) {
            return TagSet.ofInterval(options.replacedTags());
        }
        return tag != null
                ? TagSet.ofName(tag)
                : new TagSet(
                        options.columns().rules().valueColumns().stream()
                                .map(TagNames::normalize)
                                .toList(),
                        options.columns().listTagPrefixes().stream()
                                .map(TagNames::normalizePrefix)
                                .toList());
    }

    /** The import is durable, so a range that cannot tell its tags must not fail it (I7). */
    private ImportResponse createResponse(long pairCount, List<String> ignoredColumns, BatchSender sender) {
        List<String> unknownTags = replaceContext
                .tagOperations()
                .findUnknownTags(sender.listRemovalTags(), WriteOptions.withTimeout(TAG_CHECK_TIMEOUT))
                .exceptionally(_ -> List.of())
                .join();
        return new ImportResponse(
                pairCount,
                ignoredColumns,
                unknownTags,
                sender.findMatches(),
                sender.getReplaceId(),
                sender.getSkippedRowCount());
    }

    /**
     * Validates a bundle that fits {@code file} in a pass of its own, since its batches may be too large to hold back. Returns a
     * stream of the whole body.
     */
    private static InputStream validateStringBundle(InputStream body, BodyFile file, ImportOptions options)
            throws IOException {
        long byteCount = 0;
        byte[] block = body.readNBytes(BodyFile.BLOCK_BYTES);
        while (block.length == BodyFile.BLOCK_BYTES && file.tryWriteBlock(block)) {
            byteCount += block.length;
            block = body.readNBytes(BodyFile.BLOCK_BYTES);
        }
        if (block.length < BodyFile.BLOCK_BYTES) {
            try (InputStream content = new ImportBody(
                            new SequenceInputStream(file.openFile(), new ByteArrayInputStream(block)))
                    .openContent()) {
                new RoaringImportReader(
                                content,
                                options.idScheme(),
                                batch -> options.scope().checkBatch(batch.updates()))
                        .validateBundle();
            }
        } else if (byteCount < ImportStage.VALIDATED_BODY_BYTES) {
            throw ImportStage.createSpaceError();
        }
        return new SequenceInputStream(
                Collections.enumeration(List.of(file.openFile(), new ByteArrayInputStream(block), body)));
    }

    /** Returns the names of the ignored columns. */
    private List<String> readBody(
            ImportBody body, ImportOptions options, @Nullable String tag, BatchSender sender, ImportBatch.Sink sink)
            throws IOException {
        ImportFormat format = options.format();
        // A bundle of string IDs can expand a hundredfold, so its expanded size decides how much is held back.
        AtomicLong expandedBytes = new AtomicLong();
        try (InputStream content = body.openContent();
                ImportStage stage = new ImportStage(
                        environment.disk(),
                        nextImportId.getAndIncrement(),
                        admin,
                        () -> Math.max(body.getByteCount(), expandedBytes.get()),
                        options,
                        sink)) {
            ImportBatch.Sink checkedStage = batch -> {
                options.scope().checkBatch(batch.updates());
                if (options.replacedTags() != null) {
                    ImportTargets.checkReplacedTags(batch, options.replacedTags());
                }
                stage.acceptBatch(
                        options.replaces() && !options.columns().rules().isEmpty() ? omitRemovals(batch) : batch);
            };
            List<String> ignoredColumns = List.of();
            switch (format) {
                case CSV, IDS, PARTS -> ignoredColumns = readTables(content, options, tag, sender, checkedStage);
                case ROARING32, ROARING64 ->
                    new RoaringImportReader(content, options.idScheme(), checkedStage)
                            .readBitmap(Objects.requireNonNull(tag), format == ImportFormat.ROARING64);
                case BUNDLE ->
                    new RoaringImportReader(content, options.idScheme(), batch -> {
                                if (options.idScheme().hasStrings()) {
                                    expandedBytes.addAndGet(batch.updates().getBytes().length);
                                }
                                checkedStage.acceptBatch(batch);
                            })
                            .readBundle();
            }
            checkHasMembers(stage, options);
            stage.releaseBatches();
            checkHasMembers(stage, options);
            return ignoredColumns;
        }
    }

    /** Reads a table, a list of IDs or several parts, and returns the names of the ignored columns. */
    private List<String> readTables(
            InputStream content, ImportOptions options, @Nullable String tag, BatchSender sender, ImportBatch.Sink sink)
            throws IOException {
        if (options.format() == ImportFormat.PARTS) {
            return TableParts.readParts(
                    content, sink, (part, usage, partSink) -> openTable(part, usage, options, tag, sender, partSink));
        }
        TableUsage usage = options.format() == ImportFormat.IDS ? TableUsage.ID_IMPORT : TableUsage.CSV_IMPORT;
        return openTable(content, usage, options, tag, sender, sink).readRows();
    }

    /** A replace starts from empty tags, so the empty cells of value columns need no update. */
    private static ImportBatch omitRemovals(ImportBatch batch) {
        UpdateBatch.Builder additions = new UpdateBatch.Builder();
        for (UpdateBatch.Cursor update = batch.updates().openCursor(); update.next(); ) {
            if (update.getKind() != UpdateBatch.Kind.REMOVE) {
                additions.appendUpdate(update);
            }
        }
        return batch.withUpdates(additions.build());
    }

    private static void checkHasMembers(ImportStage stage, ImportOptions options) throws InvalidImportException {
        if (options.replaces() && !options.allowsEmpty() && !stage.hasAdds()) {
            throw new InvalidImportException("the input is empty or adds no user, as after a failed export;"
                    + " to empty the tag, pass allow_empty=true");
        }
    }

    private TableImportReader openTable(
            InputStream table,
            TableUsage usage,
            ImportOptions options,
            @Nullable String tag,
            BatchSender sender,
            ImportBatch.Sink sink)
            throws IOException {
        TableImportReader reader = new TableImportReader(
                table,
                tag,
                options.columns(),
                usage,
                options.idScheme(),
                createAccount(options),
                TableImportReader.BLOCK_BYTES,
                sink);
        reader.setSkippedRowListener(sender::countSkippedRows);
        return reader;
    }

    private Account createAccount(ImportOptions options) {
        return environment.workers().getScheduler().createAccount(Workers.Priority.BULK, options.clientId());
    }

    private static String describeInputError(IOException error) {
        return switch (error) {
            case InvalidImportException _, InvalidRoaringException _ -> String.valueOf(error.getMessage());
            case ZipException _ -> "the gzip data is corrupt: " + error.getMessage();
            case EOFException _ -> "the input is truncated";
            default -> "reading the request body failed: " + error.getMessage();
        };
    }

    static boolean lacksDiskSpace(OrthantException error) {
        return error.getDetail().startsWith(WriteResult.LOW_DISK_CLAUSE);
    }

    /** Returns the error of the whole import, given that of one of its steps. */
    static OrthantException translateError(OrthantException e, BatchSender sender) {
        if (sender.hasStartedCommit()) {
            // Only the commit's own error knows whether the replace took effect.
            return e;
        }
        boolean isRefusal = e.getCode() == ErrorCode.OVERLOADED && !sender.hasSentBatches();
        return e.getCode().isRetryable() && e.getCode() != ErrorCode.TRANSPORT && !isRefusal
                ? translateWriteError(e, sender)
                : new OrthantException(
                        e.getCode(),
                        e.getDetail() + "; " + sender.describeProgress(),
                        e.getFailedRanges().isEmpty() ? List.of() : sender.getFailedRanges(e.getFailedRanges()),
                        e);
    }

    /** The coordinator's error speaks of one batch: "nothing was applied" or "the rest is durable" may not hold for all. */
    private static OrthantException translateWriteError(OrthantException error, BatchSender sender) {
        if (sender.isEvicted()) {
            return new OrthantException(
                    error.getCode(),
                    error.getDetail() + "; " + sender.describeProgress(),
                    sender.getFailedRanges(List.of()),
                    error);
        }
        if (sender.isAtomic()) {
            return error;
        }
        boolean isUnavailable = error.getCode() == ErrorCode.RANGE_UNAVAILABLE;
        String location = error.getFailedRanges().stream()
                .findFirst()
                .map(range -> " for IDs " + IdInterval.ofHalfOpen(range.fromId(), range.toId()))
                .orElse("");
        String otherCause = lacksDiskSpace(error)
                ? WriteResult.LOW_DISK_CLAUSE + ". No acknowledgement"
                : "no acknowledgement within timeout_ms";
        return new OrthantException(
                isUnavailable ? ErrorCode.RANGE_UNAVAILABLE : ErrorCode.TIMEOUT,
                (isUnavailable ? "no leader with a majority" : otherCause) + location + "; "
                        + sender.describeProgress(),
                sender.getFailedRanges(error.getFailedRanges()),
                error);
    }
}
