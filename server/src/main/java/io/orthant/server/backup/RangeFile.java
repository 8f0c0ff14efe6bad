package io.orthant.server.backup;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.evaluation.Evaluator;
import io.orthant.bitmap.evaluation.Plan;
import io.orthant.bitmap.evaluation.Selection;
import io.orthant.bitmap.expression.Expression;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.ids.UpdateBatch.Kind;
import io.orthant.bitmap.storage.RangeVersion;
import io.orthant.bitmap.storage.SuppressionList;
import io.orthant.bitmap.storage.TagKey;
import io.orthant.bitmap.storage.TagView;
import io.orthant.bitmap.storage.UserValues;
import io.orthant.client.api.StreamSegment;
import io.orthant.server.backup.Manifest.FileEntry;
import io.orthant.server.codec.Checksums;
import io.orthant.server.replica.streams.StreamTable;
import io.orthant.server.runtime.SlicedThread;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.security.DigestInputStream;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The file of one range in a backup: a magic that includes the format version, the length-prefixed positions of its streams, then length-prefixed {@link UpdateBatch}es
 * that rebuild the known users, every tag with its values and the suppression list, then a length of 0. It holds logical content, not segment files, so it
 * restores into any range bounds and contains no deleted data.
 */
public final class RangeFile {
    /** "ORBKUP" and version 2. */
    private static final long MAGIC = 0x4F52_424B_5550_0002L;

    /** That version has no stream positions. */
    private static final long VERSION_1_MAGIC = MAGIC - 1;

    /** The size of one write of a restore. A batch ends with the first update that reaches it. */
    private static final int TARGET_BATCH_BYTES = 2 << 20;

    private static final int MAX_BATCH_BYTES = 4 * TARGET_BATCH_BYTES;

    /** Full chunks encode to a few bytes but take time to apply; this many pairs equal 8 MiB of bitsets. */
    private static final long TARGET_BATCH_PAIRS = 1 << 26;

    /** At most 1 MiB of values. */
    private static final int MAX_PAGE_VALUE_COUNT = 1 << 17;

    /** At most 1 MiB of string IDs. */
    private static final int MAX_UNPAGED_LISTED_COUNT = 4000;

    /** Receives each batch of a file; it may throw to abandon the file. */
    public interface BatchHandler {
        void handleBatch(UpdateBatch batch) throws IOException;
    }

    private interface PageHandler {
        void handlePage(IdSet userIds) throws IOException;
    }

    private final RangeVersion version;
    private final IdInterval interval;
    private final BatchHandler output;
    private final UpdateBatch.Builder updates = new UpdateBatch.Builder();
    private ContentCounts counts = ContentCounts.ZERO;

    private RangeFile(RangeVersion version, IdInterval interval, BatchHandler output) {
        this.version = version;
        this.interval = interval;
        this.output = output;
    }

    /** Passes the content of {@code version} inside {@code interval} to {@code output}. */
    public static ContentCounts encodeBatches(RangeVersion version, IdInterval interval, BatchHandler output)
            throws IOException {
        return new RangeFile(version, interval, output).writeBatches();
    }

    /** Writes and syncs the content of {@code version} inside {@code interval}. */
    static FileEntry writeFile(
            BackupDirectory directory,
            String fileName,
            RangeVersion version,
            StreamTable streams,
            IdInterval interval,
            BatchHandler observer)
            throws IOException {
        MessageDigest digest = Checksums.createSha256();
        FileCallExecutor calls = directory.getCallExecutor();
        FileChannel channel = directory.createFile(fileName);
        try (Closeable _ = () -> calls.closeFile(channel)) {
            DataOutputStream output =
                    new DataOutputStream(new DigestOutputStream(Channels.newOutputStream(channel), digest));
            byte[] positions = StreamTable.encodeSegments(streams.listSegments("", interval));
            calls.executeAction(() -> {
                output.writeLong(MAGIC);
                output.writeInt(positions.length);
                output.write(positions);
            });
            ContentCounts counts = encodeBatches(version, interval, batch -> {
                observer.handleBatch(batch);
                byte[] bytes = batch.getBytes();
                calls.executeAction(() -> {
                    output.writeInt(bytes.length);
                    output.write(bytes);
                });
                // One sync of the whole file would queue ahead of the log's for seconds.
                calls.executeAction(() -> channel.force(false));
                SlicedThread.chargeBytes(bytes.length);
            });
            calls.executeAction(() -> output.writeInt(0));
            calls.executeAction(() -> channel.force(true));
            long byteCount = calls.executeCall(channel::size);
            String sha256 = HexFormat.of().formatHex(digest.digest());
            return new FileEntry(fileName, interval.firstId(), interval.getToId(), byteCount, sha256, counts);
        }
    }

    /** Passes the batches to {@code handler}, then returns the stream positions, or throws unless the file matched {@code entry}. */
    static List<StreamSegment> readFile(BackupDirectory directory, FileEntry entry, BatchHandler handler)
            throws IOException {
        MessageDigest digest = Checksums.createSha256();
        ContentCounts counts = ContentCounts.ZERO;
        try (DataInputStream input = new DataInputStream(
                new BufferedInputStream(new DigestInputStream(directory.openFile(entry.name()), digest)))) {
            long magic = input.readLong();
            if (magic != MAGIC && magic != VERSION_1_MAGIC) {
                throw createDamageError(entry, "it does not start with the magic of format version 1 or 2");
            }
            // A damaged length ends in a truncation, and allocates no more than the file holds.
            byte[] positions = magic == MAGIC ? input.readNBytes(input.readInt()) : null;
            for (int length = input.readInt(); length != 0; length = input.readInt()) {
                if (length < 0 || length > MAX_BATCH_BYTES) {
                    throw createDamageError(entry, "a batch has length " + length);
                }
                byte[] bytes = new byte[length];
                input.readFully(bytes);
                SlicedThread.chargeBytes(length);
                SlicedThread.yieldIfDue();
                UpdateBatch batch = UpdateBatch.wrap(bytes);
                batch.checkStructure(entry.toInterval());
                counts = counts.addCounts(ContentCounts.ofBatch(batch));
                handler.handleBatch(batch);
            }
            if (input.read() >= 0 || !HexFormat.of().formatHex(digest.digest()).equals(entry.sha256())) {
                throw createDamageError(entry, "its SHA-256 differs from the manifest");
            }
            if (!counts.equals(entry.counts())) {
                throw createDamageError(entry, "it holds " + counts + ", but the manifest says " + entry.counts());
            }
            return positions == null ? List.of() : StreamTable.decodeSegments(positions);
        } catch (EOFException e) {
            throw createDamageError(entry, "it is truncated");
        } catch (IllegalArgumentException e) {
            throw createDamageError(entry, String.valueOf(e.getMessage()));
        }
    }

    private ContentCounts writeBatches() throws IOException {
        writeSet(Kind.ADD_KNOWN_USERS, UpdateBatch.NO_TAG, new Expression.All());
        Function<TagKey, @Nullable IdSet> reader = interval.contains(version.getInterval())
                ? version.createTagReader(TARGET_BATCH_BYTES, MAX_UNPAGED_LISTED_COUNT)
                : _ -> null;
        for (TagKey key : version.listKeys("")) {
            if (UserValues.hasValues(version, key)) {
                writeValues(key);
            } else {
                writeTag(key.toString(), reader.apply(key));
            }
        }
        for (Iterator<IdSet> parts =
                        SuppressionList.streamUsers(version, interval).iterator();
                parts.hasNext(); ) {
            appendUpdate(Kind.SUPPRESS_USERS, UpdateBatch.NO_TAG, parts.next());
        }
        flushBatch();
        return counts;
    }

    /** Pages through the tag's intervals only if {@code members} is null, since that costs a small tag as much as a bitset. */
    private void writeTag(String tag, @Nullable IdSet members) throws IOException {
        if (members == null) {
            writeSet(Kind.ADD, tag, new Expression.Tag(tag));
        } else {
            appendUpdate(Kind.ADD, tag, members);
            SlicedThread.yieldIfDue();
        }
    }

    private void writeValues(TagKey key) throws IOException {
        String tag = key.toString();
        try (TagView view = new TagView()) {
            view.open(version, key);
            selectPages(new Expression.Tag(tag), MAX_PAGE_VALUE_COUNT, userIds -> {
                updates.appendValues(Kind.PUT, tag, UserValues.readValues(version, view, userIds));
                flushFullBatch();
            });
        }
    }

    private void writeSet(Kind kind, String tag, Expression expression) throws IOException {
        selectPages(expression, TARGET_BATCH_PAIRS, userIds -> appendUpdate(kind, tag, userIds));
    }

    /** Passes at least one page, so that an empty tag stays known. */
    private void selectPages(Expression expression, long maxIdCount, PageHandler handler) throws IOException {
        Plan plan = Plan.compile(expression);
        for (Long fromId = interval.firstId(); fromId != null; ) {
            Selection selection = Evaluator.getForCurrentThread()
                    .select(plan, version, new IdInterval(fromId, interval.lastId()), maxIdCount, TARGET_BATCH_BYTES);
            handler.handlePage(selection.ids());
            fromId = selection.nextId();
            SlicedThread.yieldIfDue();
        }
    }

    private void appendUpdate(Kind kind, String tag, IdSet userIds) throws IOException {
        updates.append(kind, tag, userIds);
        flushFullBatch();
    }

    private void flushFullBatch() throws IOException {
        if (updates.getByteCount() >= TARGET_BATCH_BYTES || updates.getPairCount() >= TARGET_BATCH_PAIRS) {
            flushBatch();
        }
    }

    private void flushBatch() throws IOException {
        if (!updates.isEmpty()) {
            UpdateBatch batch = updates.build();
            counts = counts.addCounts(ContentCounts.ofBatch(batch));
            output.handleBatch(batch);
        }
    }

    private static IOException createDamageError(FileEntry entry, String cause) {
        return new IOException("file " + entry.name() + " is damaged: " + cause);
    }
}
