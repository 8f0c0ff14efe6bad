package io.orthant.server.ingest;

import io.orthant.bitmap.expression.TagSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.ids.UpdateBatch.Kind;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.server.coordinator.write.protocol.WriteOptions;
import io.orthant.server.ingest.batch.ImportBatch;
import io.orthant.server.ingest.batch.ImportOptions;
import io.orthant.server.ingest.batch.InvalidImportException;
import io.orthant.server.ingest.format.ImportTargets;
import io.orthant.server.placement.cluster.Release;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Loads rows whose tags come from a template, if they are summed or replace those tags. It reads the whole input before it writes, since
 * only then are the tags and the sums known. They are then sent as increments, or switch in atomically: all together, or
 * beyond {@link #MAX_PART_NAME_BYTES} in <em>parts</em>, one after another.
 */
final class EventLoader implements ImportBatch.Sink, Closeable {
    /** Every range stores the names of a replace in one record. This holds about 40,000 ordinary ones. */
    private static final int MAX_PART_NAME_BYTES = 1 << 20;

    /** The heap of a tag in {@link #partsByTag} and in its part, besides its characters. */
    private static final int TAG_OVERHEAD_BYTES = 96;

    /** Half of the heap that admits one import. */
    private static final long MAX_TAG_HEAP_BYTES = 64 << 20;

    /** Tags that switch together, and their sums. */
    private static final class Part {
        final List<String> tags = new ArrayList<>();
        final BatchSpool sums;
        long nameBytes;

        Part(BatchSpool sums) {
            this.sums = sums;
        }
    }

    private final TagReplacer.Context context;
    private final ImportOptions options;
    private final BatchSender sender;
    private final PairSummer summer;
    private final Supplier<BatchSpool> spoolFactory;
    private final DenseRegions regions;
    private final List<Part> parts = new ArrayList<>();

    /** Empty unless the replace names its targets, which increments and a replace of a prefix do not. */
    private final Map<String, Part> partsByTag = new HashMap<>();

    private long tagHeapBytes;

    EventLoader(
            TagReplacer.Context context,
            ImportOptions options,
            BatchSender sender,
            Supplier<BatchSpool> spoolFactory,
            Executor executor) {
        this.context = context;
        regions = new DenseRegions(options.scope().allowsNewUsers());
        this.options = options;
        this.sender = sender;
        this.spoolFactory = spoolFactory;
        summer = new PairSummer(spoolFactory, executor);
        parts.add(new Part(spoolFactory.get()));
    }

    @Override
    public void acceptBatch(ImportBatch batch) {
        options.scope().checkBatch(batch.updates());
        if (options.replacedTags() != null) {
            ImportTargets.checkReplacedTags(batch, options.replacedTags());
        } else if (options.isAtomic()) {
            for (UpdateBatch.Cursor update = batch.updates().openCursor(); update.next(); ) {
                if (!partsByTag.containsKey(update.getTag())) {
                    addTag(update.getTag(), update.getTagLength(), batch.endPosition());
                }
            }
        }
        summer.acceptBatch(batch);
    }

    private void addTag(String tag, int nameBytes, String position) {
        tagHeapBytes += TAG_OVERHEAD_BYTES + nameBytes;
        if (tagHeapBytes > Math.min(MAX_TAG_HEAP_BYTES, context.heapBytes() / 16)) {
            throw new OrthantException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "by " + position + ", tag_template gives over " + partsByTag.size()
                            + " tags, which is the limit of one import on this node; import fewer days at once, or pass increment_id");
        }
        if (parts.getLast().nameBytes + nameBytes > MAX_PART_NAME_BYTES) {
            parts.add(new Part(spoolFactory.get()));
        }
        parts.getLast().tags.add(tag);
        parts.getLast().nameBytes += nameBytes;
        partsByTag.put(tag, parts.getLast());
    }

    private void spoolSums(ImportBatch batch) {
        if (parts.size() == 1) {
            parts.getFirst().sums.acceptBatch(batch);
            return;
        }
        Map<Part, UpdateBatch.Builder> builders = new LinkedHashMap<>();
        for (UpdateBatch.Cursor update = batch.updates().openCursor(); update.next(); ) {
            builders.computeIfAbsent(
                            Objects.requireNonNull(partsByTag.get(update.getTag())), _ -> new UpdateBatch.Builder())
                    .appendUpdate(update);
        }
        builders.forEach((part, builder) -> {
            UpdateBatch updates = builder.build();
            part.sums.acceptBatch(new ImportBatch(updates, updates.getPairCount(), true, false, ""));
        });
    }

    /** Writes the sums, and returns their number. Call it once, after the last batch. */
    long writeSums() throws IOException {
        String incrementId = options.columns().rules().incrementId();
        Kind kind =
                incrementId != null ? Kind.INCREMENT : options.columns().rules().hasSums() ? Kind.PUT : Kind.ADD;
        try {
            summer.drainSums(kind, batch -> {
                regions.addBatch(batch.updates());
                spoolSums(batch);
            });
        } catch (IllegalArgumentException e) {
            throw new InvalidImportException(String.valueOf(e.getMessage()));
        }
        regions.announceRegions(context.admin());
        return incrementId == null ? replaceTags() : sendIncrements(incrementId);
    }

    private long replaceTags() throws IOException {
        if (parts.getFirst().sums.getByteCount() == 0) {
            if (options.replaces() && !options.allowsEmpty()) {
                throw new InvalidImportException(
                        "the input names no tag, as after a failed export; to accept that, pass allow_empty=true");
            }
            if (options.replacedTags() == null) {
                return 0;
            }
        }
        // Each part is checked again under its lock, but a refusal should precede the first switch.
        for (int index = 1; index < parts.size() && !options.replaces(); index++) {
            try (TagReplacer replacer = createReplacer(parts.get(index))) {
                replacer.checkTargetsAreEmpty();
            }
        }
        long pairCount = 0;
        int switchedTagCount = 0;
        for (Part part : parts) {
            try (TagReplacer replacer = createReplacer(part)) {
                if (!options.replaces()) {
                    replacer.checkTargetsAreEmpty();
                }
                part.sums.drainBatches(replacer, false);
                pairCount = replacer.finishReplacement(options.allowsShrink() || options.allowsEmpty());
                switchedTagCount += part.tags.size();
            } catch (OrthantException e) {
                throw switchedTagCount == 0
                        ? e
                        : e.toPartialWriteFailure(switchedTagCount + " of " + partsByTag.size()
                                + " tags are imported; repeat the import with mode=replace");
            }
        }
        return pairCount;
    }

    private TagReplacer createReplacer(Part part) {
        TagSet targets = options.replacedTags() == null
                ? new TagSet(part.tags, List.of())
                : TagSet.ofInterval(options.replacedTags());
        // A producer's sequence commits once, so further parts would be skipped as its duplicates.
        boolean isFirst = parts.indexOf(part) == 0;
        return new TagReplacer(
                context,
                targets,
                sender,
                isFirst
                        ? options.write()
                        : WriteOptions.withTimeout(options.write().timeout()));
    }

    private long sendIncrements(String incrementId) throws IOException {
        IncrementSender increments = new IncrementSender(context.writes(), options, sender, incrementId);
        BatchSpool sums = parts.getFirst().sums;
        if (context.featureVersion().getAsInt() < Release.SECOND_FEATURE_VERSION) {
            // This node may have missed the rise, after which another one has recorded the import in the new way.
            context.admin().fetchMetadata().join();
        }
        if (context.featureVersion().getAsInt() < Release.SECOND_FEATURE_VERSION) {
            return increments.sendLegacyBatches(sums);
        }
        try (BatchSpool batches = spoolFactory.get()) {
            summer.drainCanonicalSums(sums, batch -> {
                increments.inspectBatch(batch.updates());
                batches.acceptBatch(batch);
            });
            return increments.sendBatches(batches, summer.hasCanonicalCuts());
        }
    }

    @Override
    public void close() {
        summer.close();
        parts.forEach(part -> part.sums.close());
    }
}
