package io.orthant.server.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.orthant.bitmap.Decimals;
import io.orthant.bitmap.expression.TagNames;
import io.orthant.bitmap.ids.IdSets;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.ids.ValueUpdates;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.server.codec.Checksums;
import io.orthant.server.coordinator.write.WithOverflows;
import io.orthant.server.coordinator.write.WriteCoordinator;
import io.orthant.server.coordinator.write.protocol.WriteOptions;
import io.orthant.server.ingest.batch.ImportBatch;
import io.orthant.server.ingest.batch.ImportOptions;
import io.orthant.server.replica.streams.IncrementStep;
import java.io.IOException;
import java.security.MessageDigest;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Writes sums as increments, so that all imports with one increment ID together apply them once. The ranges record the digest of the
 * batches, and how many they have applied; see journal/increment-records.md.
 */
final class IncrementSender {
    private static final int HASH_BYTES = 16;

    private final WriteCoordinator writes;
    private final ImportOptions options;
    private final BatchSender sender;
    private final String incrementId;
    private final MessageDigest digest = Checksums.createSha256();
    private final long[] rangeFirstIds;

    /** One pair in each of {@link #sampledRanges}, which takes the claim there. */
    private final UpdateBatch.Builder samples = new UpdateBatch.Builder();

    private final BitSet sampledRanges = new BitSet();
    private final AtomicLong overflowCount = new AtomicLong();
    private final AtomicReference<@Nullable String> firstOverflow = new AtomicReference<>();

    IncrementSender(WriteCoordinator writes, ImportOptions options, BatchSender sender, String incrementId) {
        this.writes = writes;
        this.options = options;
        this.sender = sender;
        this.incrementId = incrementId;
        rangeFirstIds = writes.listRangeFirstIds().join();
    }

    /** Call it for each batch that {@link #sendBatches} will get, in their order. */
    void inspectBatch(UpdateBatch batch) {
        digest.update(batch.getBytes());
        if (sampledRanges.cardinality() == rangeFirstIds.length) {
            return;
        }
        @Nullable UpdateBatch[] parts = batch.partition(rangeFirstIds);
        for (int index = 0; index < parts.length; index++) {
            UpdateBatch.Cursor update = parts[index] == null ? null : parts[index].openCursor();
            if (update != null && !sampledRanges.get(index) && update.next()) {
                ValueUpdates.appendPairs(
                        samples, update, List.of(ValueUpdates.listPairs(update).getFirst()));
                sampledRanges.set(index);
            }
        }
    }

    /**
     * Returns the number of pairs.
     *
     * @param hasLegacyCuts whether {@link #sendLegacyBatches} would get the same batches for this input
     */
    long sendBatches(BatchSpool batches, boolean hasLegacyCuts) throws IOException {
        if (sampledRanges.isEmpty()) {
            return 0;
        }
        IncrementStep claim = new IncrementStep(
                computeImportKey(),
                HexFormat.of().formatHex(digest.digest(), 0, HASH_BYTES),
                Objects.requireNonNull(createLegacyOptions("").producerId()),
                IncrementStep.CLAIM_INDEX);
        long legacyRangeCount = sender.awaitWrite(
                samples.build(),
                (updates, _) -> writes.applyIncrementStep(claim, updates, options.write())
                        .thenApply(this::checkReply));
        if (legacyRangeCount > 0 && hasLegacyCuts) {
            return sendLegacyBatches(batches);
        }
        if (legacyRangeCount > 0) {
            throw new OrthantException(
                    ErrorCode.CONFLICT,
                    "an import with the increment ID " + TagNames.describe(incrementId) + " ran before all nodes were"
                            + " upgraded, and cannot be continued; if it failed, import all rows of its tags with mode=replace");
        }
        // As a batch that also removes, each waits for the previous one.
        return writeBatches(
                batches,
                true,
                (updates, batchIndex) -> writes.applyIncrementStep(
                                claim.withBatchIndex(batchIndex), updates, options.write())
                        .thenApply(this::checkReply));
    }

    /** Below feature version 2, each batch has a producer of its own, as in release 0.4.0. */
    long sendLegacyBatches(BatchSpool batches) throws IOException {
        return writeBatches(
                batches,
                false,
                (updates, batchIndex) -> writes.updateValues(updates, createLegacyOptions(Long.toString(batchIndex)))
                        .thenApply(this::checkReply));
    }

    private WriteOptions createLegacyOptions(String producerSuffix) {
        return options.scope()
                .qualifyProducer(new WriteOptions(
                        "increment-" + computeHash(incrementId) + "-" + producerSuffix,
                        0,
                        options.write().timeout(),
                        options.write().trace()));
    }

    /** An ID belongs to the prefix of the template. It depends on the token only if that may not change all tags of this prefix. */
    private String computeImportKey() {
        String template = Objects.requireNonNull(options.columns().rules().tagTemplate());
        String prefix = template.split("\\{", 2)[0];
        boolean ownsPrefix = options.scope().prefixes().stream().anyMatch(prefix::startsWith);
        return computeHash(String.join("\n", ownsPrefix ? "" : options.scope().getNamespace(), prefix, incrementId));
    }

    private static String computeHash(String text) {
        return HexFormat.of().formatHex(Checksums.createSha256().digest(text.getBytes(UTF_8)), 0, HASH_BYTES);
    }

    private long writeBatches(BatchSpool batches, boolean isSequential, BatchSender.BatchWriter writer)
            throws IOException {
        batches.drainBatches(
                batch -> sender.sendBatch(
                        new ImportBatch(batch.updates(), batch.submittedCount(), true, isSequential, ""), writer),
                false);
        long pairCount = sender.finishImport();
        if (overflowCount.get() > 0) {
            sender.recordCommitStart();
            throw new OrthantException(
                    ErrorCode.INVALID_REQUEST,
                    (options.disclosesOverflows() ? overflowCount : "some")
                            + " increments would overflow and are not applied, among them " + firstOverflow
                            + "; all others are applied");
        }
        return pairCount;
    }

    /** Returns the reply's count. */
    private long checkReply(WithOverflows<Long> reply) {
        if (reply.result() < 0) {
            throw new OrthantException(
                    ErrorCode.CONFLICT,
                    "the increment ID " + TagNames.describe(incrementId)
                            + " was used for other sums of these tags within"
                            + " the last day; repeat that import with its own input and options, and give further rows a new ID");
        }
        reply.overflows().forEach(this::recordOverflows);
        return reply.result();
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
                    (options.disclosesOverflows()
                                    ? Decimals.format(update.getValue(0)) + " for the user " + TagNames.describe(userId)
                                    : "one")
                            + " of the tag " + TagNames.describe(update.getTag()));
        }
    }
}
