package io.orthant.cli.importing;

import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.cli.importing.prefix.PrefixReplace;
import io.orthant.cli.importing.source.ImportSettings;
import io.orthant.cli.importing.source.PartsInputStream;
import io.orthant.cli.importing.source.ReaderBudget;
import io.orthant.cli.importing.source.Source;
import io.orthant.cli.importing.source.SourceList;
import io.orthant.client.BundleWriter;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantClient;
import io.orthant.client.OrthantException;
import io.orthant.client.api.ImportFormat;
import io.orthant.client.api.ImportParameters;
import io.orthant.client.api.ImportResponse;
import io.orthant.client.api.ReplacedPrefix;
import io.orthant.client.api.TableColumns;
import io.orthant.client.api.UserMatches;
import io.orthant.server.coordinator.tags.TagReplacement;
import io.orthant.server.ingest.Importer;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks many sources, and then uploads them in parallel. Small bitmaps share a request. The first failure ends the import. */
public final class BulkImport {
    /** Large enough that the cost per request vanishes, and small enough that parallel requests fit a node's heap. */
    private static final int BUNDLE_BYTES = 8 << 20;

    /** A larger file is no part with a single row, which a node would take for a line of IDs. */
    private static final int MAX_ONE_ROW_BYTES = 1 << 20;

    /** With the backoff, outlasts an election, or a restart of the node that received the request. */
    private static final int MAX_ATTEMPTS = 6;

    private static final Duration FIRST_BACKOFF = Duration.ofMillis(250);

    /** As a node ends the detail of an error. */
    private static final String NO_EFFECT = "nothing was imported";

    private static final String PARTIAL_EFFECT = "a part of the input may be imported";

    /** How far an import is. Bytes are those of the sources as stored; pairs are durable. */
    public record Progress(int finishedSourceCount, int sourceCount, long readBytes, long totalBytes, long pairCount) {}

    private interface Upload {
        long send() throws IOException;
    }

    private final OrthantClient client;
    private final Consumer<String> warnings;
    private final AtomicInteger nextSourceIndex = new AtomicInteger();
    private final AtomicInteger finishedSourceCount = new AtomicInteger();
    private final AtomicLong readBytes = new AtomicLong();
    private final AtomicLong pairCount = new AtomicLong();
    private final AtomicLong skippedRowCount = new AtomicLong();
    private final AtomicBoolean hasFailed = new AtomicBoolean();
    private final Set<String> ignoredColumns = new CopyOnWriteArraySet<>();

    private final Set<String> unknownTags = new CopyOnWriteArraySet<>();
    private final Queue<UserMatches> matches = new ConcurrentLinkedQueue<>();

    /** The slices of one file share its opener. */
    private final Map<Source.Opener, Integer> pendingSliceCounts = new ConcurrentHashMap<>();

    private volatile ImportSettings settings;
    private volatile List<Source> sources = List.of();

    /** The sources of the current set, or their slices. */
    private volatile List<Source> uploads = List.of();

    private volatile long totalBytes;

    /** Whether each request replaces a part of a prefix. */
    private volatile boolean sendsParts;

    /** Unless null, the one request of profiles or events becomes the whole content of this prefix. */
    private volatile @Nullable ReplacedPrefix wholePrefix;

    /** Whether a failed request may have taken effect. */
    private volatile boolean mayHaveEffect;

    /** Whether {@link InputCheck} has read all sources. */
    private volatile boolean isChecked;

    public BulkImport(OrthantClient client, ImportSettings settings, Consumer<String> warnings) {
        this.client = client;
        this.settings = settings;
        this.warnings = warnings;
    }

    /**
     * Imports files, directories and zip archives. Call it once.
     *
     * @param isInOrder whether each of {@code paths} is durable before the next one starts; otherwise all files are an unordered set
     */
    public void importPaths(List<Path> paths, boolean isInOrder) throws IOException, InterruptedException {
        importPaths(paths, isInOrder, null);
    }

    /** Like the other. Unless {@code increments} is null, sums are increments, whose ID is kept there until the import succeeds. */
    public void importPaths(List<Path> paths, boolean isInOrder, PendingIncrement.@Nullable Store increments)
            throws IOException, InterruptedException {
        try (SourceList list = new SourceList(settings, warnings)) {
            findSources(list, paths);
            List<List<Source>> sets = isInOrder ? list.getSourcesByArgument() : List.of(sources);
            if (!settings.columns().rules().isEmpty()) {
                importRows(isInOrder, increments);
                return;
            }
            boolean isOneReplace = isOneReplace();
            if (needsCheck(isOneReplace)) {
                new InputCheck(
                                settings,
                                client.getIdType(),
                                Runtime.getRuntime().maxMemory() / 4)
                        .checkSets(sets.stream().map(this::splitSources).toList());
                isChecked = true;
            }
            if (isOneReplace) {
                sendWithRetries(sources.size() + " files", true, this::uploadParts);
                return;
            }
            for (List<Source> set : sets) {
                uploadSet(set);
            }
        }
    }

    /** Profiles and events are one request, since a user's last row decides, or all of its rows are summed. */
    private void importRows(boolean isInOrder, PendingIncrement.@Nullable Store increments)
            throws IOException, InterruptedException {
        TableColumns columns = settings.columns();
        // A node writes a replace or sums only after the whole input.
        if (!settings.replaces() && !columns.rules().hasSums() && needsCheck(false)) {
            new InputCheck(settings, client.getIdType(), 0)
                    .checkSets(sources.stream().map(List::of).toList());
            isChecked = true;
        }
        if (!isInOrder
                && (columns.rules().upserts() || !columns.rules().valueColumns().isEmpty())) {
            new InputCheck(settings, client.getIdType(), Runtime.getRuntime().maxMemory() / 4)
                    .checkArgumentOrder(sources);
        }
        if (increments == null) {
            sendRows();
            return;
        }
        PendingIncrement increment =
                PendingIncrement.open(increments, client.getClusterId(), columns, sources, warnings);
        settings = settings.withColumns(columns.withRules(columns.rules().withIncrementId(increment.getIncrementId())));
        try {
            sendRows();
        } catch (RuntimeException e) {
            if (!mayHaveEffect) {
                increment.cancelImport();
            }
            throw e;
        }
        increment.finishImport();
    }

    private void sendRows() throws InterruptedException {
        boolean isRepeatable = sources.stream().allMatch(Source::isRepeatable);
        if (sources.size() == 1) {
            Source source =
                    settings.columns().rules().hasSums() ? sources.getFirst() : verifySource(sources.getFirst());
            sendWithRetries(source.location(), isRepeatable, () -> uploadSource(source, new Bundle()));
        } else {
            sendWithRetries(sources.size() + " files", isRepeatable, this::uploadParts);
        }
    }

    /** Like {@link #replacePrefix}, for profiles and events, with settings that replace. All tags switch together. */
    public void replacePrefixWithRows(List<Path> paths, ReplacedPrefix prefix)
            throws IOException, InterruptedException {
        wholePrefix = prefix;
        importPaths(paths, false);
    }

    /** Like {@link #importPaths}, but the input becomes the whole content of a prefix. */
    public void replacePrefix(List<Path> paths, PrefixReplace replace) throws IOException, InterruptedException {
        InputCheck.Observer observer = new InputCheck.Observer() {
            @Override
            public void beforeSource(BufferedInputStream content) throws IOException {
                if (!settings.allowsEmpty()) {
                    PartsInputStream.checkNotBlank(content);
                }
            }

            @Override
            public void onRead(long byteCount) {
                readBytes.addAndGet(byteCount);
            }

            @Override
            public void onBatch(Source source, UpdateBatch batch) {
                replace.addBatch(source.location(), batch);
            }

            @Override
            public void afterSource(List<String> columns) {
                ignoredColumns.addAll(columns);
            }
        };
        try (SourceList list = new SourceList(settings, warnings)) {
            findSources(list, paths);
            new InputCheck(settings, client.getIdType(), 0, observer).checkSets(List.of(splitSources(sources)));
        }
        sendsParts = true;
        replace.replaceParts((description, parameters, opener) -> {
            AtomicReference<ImportResponse> response = new AtomicReference<>();
            sendWithRetries(description, true, () -> {
                try (InputStream body = opener.openBody()) {
                    ImportResponse uploaded = uploadBody(parameters, body);
                    response.set(uploaded);
                    return uploaded.updateCount();
                }
            });
            return Objects.requireNonNull(response.get());
        });
    }

    private void findSources(SourceList list, List<Path> paths) throws IOException {
        list.addPaths(paths);
        totalBytes = list.getSources().stream().mapToLong(Source::byteCount).sum();
        sources = list.getSources();
        if (sources.isEmpty()) {
            throw new IllegalArgumentException("found no files to import");
        }
    }

    /** A node checks one request itself, so a second read is worth its time only for what a node cannot know, or learns too late. */
    private boolean needsCheck(boolean isOneReplace) throws IOException {
        if (isOneReplace) {
            return !ReaderBudget.streamSources(sources, settings.columns()).allMatch(settings::isAddOnly);
        }
        Source first = sources.getFirst();
        if (sources.size() > 1 || (first.isPart() && first.byteCount() <= MAX_ONE_ROW_BYTES)) {
            return true;
        }
        // A node would load the rows before an error that follows its validated bytes.
        return first.isRepeatable() && !settings.replaces() && first.mayExceedValidatedBytes();
    }

    private void uploadSet(List<Source> set) throws InterruptedException {
        uploads = splitSources(set);
        nextSourceIndex.set(0);
        uploads.stream()
                .filter(upload -> upload.slice() != null)
                .forEach(slice -> pendingSliceCounts.merge(slice.opener(), 1, Integer::sum));
        int maxReaderCount = ReaderBudget.computeMaxReaderCount(uploads, settings.columns());
        int workerCount = Math.min(Math.min(settings.parallelism(), maxReaderCount), uploads.size());
        Callable<Boolean> worker = this::uploadSources;
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            for (Future<Boolean> result : threads.invokeAll(Collections.nCopies(workerCount, worker))) {
                result.get();
            }
        } catch (ExecutionException e) {
            throw e.getCause() instanceof RuntimeException unchecked ? unchecked : OrthantException.from(e);
        }
    }

    /** Any thread may call this during the import. */
    public Progress getProgress() {
        return new Progress(finishedSourceCount.get(), sources.size(), readBytes.get(), totalBytes, pairCount.get());
    }

    /** Returns the number of events that lacked a value. */
    public long getSkippedRowCount() {
        return skippedRowCount.get();
    }

    /** Returns the columns that were ignored in any finished source. */
    public List<String> listIgnoredColumns() {
        return List.copyOf(ignoredColumns);
    }

    /** Returns the tags that a finished source removed users from, and that did not exist then. */
    public List<String> listUnknownTags() {
        return List.copyOf(unknownTags);
    }

    /** Returns the sum over the finished sources, or null unless the token adds only known users. */
    public @Nullable UserMatches findMatches() {
        return matches.stream().reduce(UserMatches::plus).orElse(null);
    }

    /** Returns the pairs of the request. */
    private long recordResponse(ImportResponse response) {
        ignoredColumns.addAll(response.ignoredColumns());
        skippedRowCount.addAndGet(response.skippedRowCount());
        unknownTags.addAll(response.unknownTags());
        if (response.matches() != null) {
            matches.add(response.matches());
        }
        return response.updateCount();
    }

    /** Splits large Parquet files without removals if there are fewer files than parallel requests. */
    private List<Source> splitSources(List<Source> set) {
        int maxSliceCount = settings.replaces() ? 1 : Math.ceilDiv(settings.parallelism(), set.size());
        return set.stream()
                .flatMap(source -> {
                    List<Source> slices = maxSliceCount == 1 ? List.of(source) : source.splitRows(maxSliceCount);
                    return slices.size() > 1 && settings.isAddOnly(source) ? slices.stream() : Stream.of(source);
                })
                .toList();
    }

    /** Returns whether several sources replace the same tags. Separate requests would replace one another. */
    private boolean isOneReplace() {
        if (sources.size() < 2 || !settings.replaces()) {
            return false;
        }
        if (settings.tag() != null && !sources.stream().allMatch(settings::isTable)) {
            throw new IllegalArgumentException("--replace needs one file per tag unless all are tables, but "
                    + sources.get(0).location() + " and " + sources.get(1).location() + " have the same tag");
        }
        return settings.tag() != null || settings.columns().hasTagColumns();
    }

    /** A replace needs no verification, since it takes effect only after its whole input. */
    private Source verifySource(Source source) {
        try {
            return settings.replaces() || isChecked ? source : source.verifyChecksums();
        } catch (IOException e) {
            throw new IllegalArgumentException(
                    "cannot read " + source.location() + ": " + Source.describeReadError(e) + "; " + describeNoEffect(),
                    e);
        }
    }

    private boolean hasSeveralRequests() {
        return uploads.size() > 1 || (!uploads.isEmpty() && sources.size() > 1);
    }

    private String describeNoEffect() {
        if (sendsParts) {
            return "these tags are unchanged";
        }
        return hasSeveralRequests() ? "nothing was imported from this input" : NO_EFFECT;
    }

    private long uploadParts() throws IOException {
        readBytes.set(0);
        try (InputStream body = new PartsInputStream(sources, settings, readBytes::addAndGet)) {
            long uploadedPairCount = uploadBody(
                            new ImportParameters(
                                    ImportFormat.PARTS,
                                    settings.tag(),
                                    settings.replaces(),
                                    settings.allowsEmpty(),
                                    settings.columns(),
                                    settings.allowsShrink()),
                            body)
                    .updateCount();
            finishedSourceCount.set(sources.size());
            return uploadedPairCount;
        }
    }

    /** Errors name the command's options instead of the request's parameters. */
    private ImportResponse uploadBody(ImportParameters parameters, InputStream body) throws IOException {
        AtomicLong sentBytes = new AtomicLong();
        try {
            ImportResponse response = client.importData(
                    wholePrefix == null ? parameters : parameters.withReplacedPrefix(wholePrefix),
                    Source.countBytes(body, sentBytes::addAndGet));
            recordResponse(response);
            return response;
        } catch (IOException e) {
            boolean mayBeImported = !parameters.replace() && sentBytes.get() > Importer.VALIDATED_BODY_BYTES;
            throw new IOException(Source.describeReadError(e) + "; " + (mayBeImported ? PARTIAL_EFFECT : NO_EFFECT), e);
        } catch (OrthantException e) {
            String detail = settings.translateError(e.getDetail());
            if (e.getCode() == ErrorCode.TRANSPORT) {
                detail += "; " + (parameters.replace() ? "the replace may have taken effect" : PARTIAL_EFFECT);
            }
            throw new OrthantException(e.getCode(), detail, e.getFailedRanges(), e);
        }
    }

    private boolean uploadSources() throws InterruptedException {
        boolean isComplete = false;
        try {
            Bundle bundle = new Bundle();
            for (int index = nextSourceIndex.getAndIncrement();
                    index < uploads.size() && !hasFailed.get();
                    index = nextSourceIndex.getAndIncrement()) {
                Source source = verifySource(uploads.get(index));
                Bundle target = bundle;
                sendWithRetries(source.location(), source.isRepeatable(), () -> uploadSource(source, target));
                if (bundle.bytes.size() >= BUNDLE_BYTES) {
                    bundle.upload();
                    bundle = new Bundle();
                }
            }
            bundle.upload();
            isComplete = true;
            return true;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            hasFailed.compareAndSet(false, !isComplete);
        }
    }

    /** Sends a source, or adds it to {@code bundle}. Returns the pairs that became durable. */
    private long uploadSource(Source source, Bundle bundle) throws IOException {
        AtomicLong sourceBytes = new AtomicLong();
        try (BufferedInputStream content = source.openContent(settings.columns(), byteCount -> {
            sourceBytes.addAndGet(byteCount);
            readBytes.addAndGet(byteCount);
        })) {
            ImportParameters parameters = settings.chooseParameters(source, content);
            ImportFormat format = parameters.format();
            String tag = parameters.tag();
            boolean isBitmap = format == ImportFormat.ROARING32 || format == ImportFormat.ROARING64;
            if (isBitmap && tag != null && !settings.replaces() && sources.size() > settings.parallelism()) {
                content.mark(BUNDLE_BYTES);
                byte[] bitmap = content.readNBytes(BUNDLE_BYTES);
                if (bitmap.length < BUNDLE_BYTES) {
                    bundle.add(source, tag, format, bitmap);
                    return 0;
                }
                content.reset();
            }
            long uploadedPairCount = uploadBody(isChecked ? allowMixedIds(parameters) : parameters, content)
                    .updateCount();
            if (source.slice() == null || pendingSliceCounts.merge(source.opener(), -1, Integer::sum) == 0) {
                finishedSourceCount.incrementAndGet();
            }
            return uploadedPairCount;
        } catch (OrthantException e) {
            readBytes.addAndGet(-sourceBytes.get());
            throw e;
        }
    }

    /** The check has judged the IDs of all parts together, whereas a node would see only one. */
    private static ImportParameters allowMixedIds(ImportParameters parameters) {
        return new ImportParameters(
                parameters.format(),
                parameters.tag(),
                parameters.replace(),
                parameters.allowEmpty(),
                parameters.columns().withMixedIds(true),
                parameters.allowShrink());
    }

    private void sendWithRetries(String location, boolean isRepeatable, Upload upload) throws InterruptedException {
        boolean mayHaveApplied = false;
        for (int attempt = 1; ; attempt++) {
            try {
                pairCount.addAndGet(upload.send());
                return;
            } catch (IOException | UncheckedIOException e) {
                IOException cause =
                        e instanceof IOException checked ? checked : (IOException) Objects.requireNonNull(e.getCause());
                throw new IllegalArgumentException(
                        "cannot read " + location + ": "
                                + correctEffect(Source.describeReadError(cause), mayHaveApplied),
                        e);
            } catch (OrthantException e) {
                if (!e.getDetail().endsWith(NO_EFFECT)) {
                    mayHaveEffect = true;
                }
                if (mayHaveApplied && e.getDetail().contains(TagReplacement.NOT_EMPTY_CLAUSE)) {
                    throw new OrthantException(
                            ErrorCode.TRANSPORT,
                            location + ": an attempt got no answer, and the tags now have members, which it may have"
                                    + " loaded; if the input has all rows of its tags, repeat the command with --replace",
                            e);
                }
                if (!e.getCode().isRetryable() || !isRepeatable || attempt == MAX_ATTEMPTS) {
                    String detail = correctEffect(e.getDetail(), mayHaveApplied);
                    OrthantException failure =
                            new OrthantException(e.getCode(), location + ": " + detail, e.getFailedRanges(), e);
                    throw hasSeveralRequests() && !e.getFailedRanges().isEmpty()
                            ? failure.toPartialWriteFailure(
                                    "other inputs may not have been sent, so repeat the command")
                            : failure;
                }
                mayHaveApplied |= e.getCode() != ErrorCode.OVERLOADED;
                if (e.getCode() == ErrorCode.OVERLOADED) {
                    // Backpressure is not a failure, so it never uses up the last attempt.
                    attempt = Math.min(attempt, MAX_ATTEMPTS / 2);
                } else {
                    warnings.accept("retrying " + location + " after " + e.getMessage());
                }
                Thread.sleep(e.getRetryAfter().plus(FIRST_BACKOFF.multipliedBy(1L << (attempt - 1))));
            }
        }
    }

    /** The error of one request knows nothing of other inputs, or of an earlier attempt that {@code mayHaveApplied}. */
    private String correctEffect(String detail, boolean mayHaveApplied) {
        return detail.replace(
                NO_EFFECT,
                mayHaveApplied ? "this attempt imported nothing, but an earlier one may have" : describeNoEffect());
    }

    /** Bitmaps that wait to be sent in one request. */
    private final class Bundle {
        final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        private final BundleWriter writer = new BundleWriter(bytes);
        private final List<Source> members = new ArrayList<>();

        Bundle() throws IOException {}

        void add(Source source, String tag, ImportFormat format, byte[] bitmap) throws IOException {
            if (format == ImportFormat.ROARING32) {
                writer.writeRoaring32(tag, bitmap);
            } else {
                writer.writeRoaring64(tag, bitmap);
            }
            members.add(source);
        }

        void upload() throws IOException, InterruptedException {
            if (!members.isEmpty()) {
                writer.finish();
                byte[] body = bytes.toByteArray();
                String location =
                        members.size() + " files from " + members.getFirst().location() + " to "
                                + members.getLast().location();
                sendWithRetries(
                        location,
                        true,
                        () -> recordResponse(client.importData(
                                new ImportParameters(ImportFormat.BUNDLE, null, false, false), body)));
                finishedSourceCount.addAndGet(members.size());
            }
        }
    }
}
