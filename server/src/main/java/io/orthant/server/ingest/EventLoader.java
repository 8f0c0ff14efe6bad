package io.orthant.server.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.orthant.bitmap.Decimals;
import io.orthant.bitmap.expression.TagNames;
import io.orthant.bitmap.expression.TagSet;
import io.orthant.bitmap.ids.IdSets;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.ids.UpdateBatch.Kind;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.server.codec.Checksums;
import io.orthant.server.coordinator.write.protocol.WriteOptions;
import io.orthant.server.ingest.batch.ImportBatch;
import io.orthant.server.ingest.batch.ImportOptions;
import io.orthant.server.ingest.batch.InvalidImportException;
import java.io.Closeable;
import java.io.IOException;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Loads rows whose tags come from a template, if they are summed or replace those tags. It reads the whole input before it writes, since
 * only then are the tags and the sums known. They then switch in atomically, or are sent as increments.
 */
final class EventLoader implements ImportBatch.Sink, Closeable {
    /** Every range stores the names of a replace in one record. This holds about 40,000 ordinary ones. */
    private static final int MAX_NAME_BYTES = 1 << 20;

    private final TagReplacer.Context context;
    private final ImportOptions options;
    private final BatchSender sender;
    private final PairSummer summer;
    private final BatchSpool sums;
    private final DenseRegions regions = new DenseRegions();
    private final Set<String> tags = new HashSet<>();
    private final AtomicLong overflowCount = new AtomicLong();
    private final AtomicReference<@Nullable String> firstOverflow = new AtomicReference<>();
    private long nameBytes;

    EventLoader(
            TagReplacer.Context context, ImportOptions options, BatchSender sender, Supplier<BatchSpool> spoolFactory) {
        this.context = context;
        this.options = options;
        this.sender = sender;
        summer = new PairSummer(spoolFactory);
        sums = spoolFactory.get();
    }

    @Override
    public void acceptBatch(ImportBatch batch) {
        options.scope().checkBatch(batch.updates());
        for (UpdateBatch.Cursor update = batch.updates().openCursor(); options.isAtomic() && update.next(); ) {
            nameBytes += tags.add(update.getTag()) ? update.getTagLength() : 0;
            if (nameBytes > MAX_NAME_BYTES) {
                throw new OrthantException(
                        ErrorCode.LIMIT_EXCEEDED,
                        "by " + batch.endPosition() + ", tag_template gives " + tags.size()
                                + " tags, whose names exceed " + MAX_NAME_BYTES
                                + " bytes; import fewer days at once, or pass increment_id");
            }
        }
        try {
            summer.acceptBatch(batch);
        } catch (IllegalArgumentException e) {
            throw new OrthantException(ErrorCode.INVALID_REQUEST, String.valueOf(e.getMessage()), e);
        }
    }

    /** Writes the sums, and returns their number. Call it once, after the last batch. */
    long writeSums() throws IOException {
        String incrementId = options.columns().rules().incrementId();
        Kind kind =
                incrementId != null ? Kind.INCREMENT : options.columns().rules().hasSums() ? Kind.PUT : Kind.ADD;
        try {
            summer.drainSums(kind, batch -> {
                regions.addBatch(batch.updates());
                sums.acceptBatch(batch);
            });
        } catch (IllegalArgumentException e) {
            throw new InvalidImportException(String.valueOf(e.getMessage()));
        }
        regions.announceRegions(context.admin());
        return incrementId == null ? replaceTags() : sendIncrements(incrementId);
    }

    private long replaceTags() throws IOException {
        if (tags.isEmpty()) {
            if (options.replaces() && !options.allowsEmpty()) {
                throw new InvalidImportException(
                        "the input names no tag, as after a failed export; to accept that, pass allow_empty=true");
            }
            return 0;
        }
        TagSet targets = new TagSet(List.copyOf(tags), List.of());
        try (TagReplacer replacer =
                new TagReplacer(context, targets, sender, options.write().timeout())) {
            if (!options.replaces()) {
                replacer.checkTargetsAreEmpty();
            }
            sums.drainBatches(replacer, false);
            return replacer.finishReplacement(options.allowsShrink() || options.allowsEmpty());
        }
    }

    /** Each batch has a producer of its own, so a repetition skips exactly the parts that the ranges have applied. */
    private long sendIncrements(String incrementId) throws IOException {
        String producerPrefix = "increment-"
                + HexFormat.of().formatHex(Checksums.createSha256().digest(incrementId.getBytes(UTF_8)), 0, 16) + "-";
        BatchSender.BatchWriter writer = (updates, batchIndex) -> {
            WriteOptions write = new WriteOptions(
                    producerPrefix + batchIndex,
                    0,
                    options.write().timeout(),
                    options.write().trace());
            return context.writes()
                    .updateValues(updates, options.scope().qualifyProducer(write))
                    .thenApply(reply -> {
                        reply.overflows().forEach(this::recordOverflows);
                        return reply.result();
                    });
        };
        sums.drainBatches(batch -> sender.sendBatch(batch, writer), false);
        long pairCount = sender.finishImport();
        if (overflowCount.get() > 0) {
            sender.recordCommitStart();
            throw new OrthantException(
                    ErrorCode.INVALID_REQUEST,
                    overflowCount + " increments would overflow and are not applied, among them " + firstOverflow
                            + "; all others are applied");
        }
        return pairCount;
    }

    private void recordOverflows(UpdateBatch overflows) {
        overflowCount.addAndGet(overflows.getPairCount());
        UpdateBatch.Cursor update = overflows.openCursor();
        if (update.next()) {
            String userId = options.idScheme()
                    .formatIds(IdSets.collect(update.getIds()))
                    .getFirst();
            firstOverflow.compareAndSet(
                    null,
                    Decimals.format(update.getValue(0)) + " for the user " + TagNames.describe(userId) + " of the tag "
                            + TagNames.describe(update.getTag()));
        }
    }

    @Override
    public void close() {
        summer.close();
        sums.close();
    }
}
