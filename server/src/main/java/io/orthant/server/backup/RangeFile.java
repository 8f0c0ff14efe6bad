package io.orthant.server.backup;

import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.storage.RangeVersion;
import io.orthant.client.api.StreamSegment;
import io.orthant.server.backup.Manifest.FileEntry;
import io.orthant.server.backup.RangeEncoder.BlockType;
import io.orthant.server.codec.Checksums;
import io.orthant.server.replica.erasures.ErasureLog;
import io.orthant.server.replica.range.ReadView;
import io.orthant.server.replica.streams.StreamTable;
import io.orthant.server.runtime.SlicedThread;
import io.orthant.server.storage.Storage;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.DigestInputStream;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The file of one range in a backup: a magic that includes the format version, the length-prefixed positions of its streams and its
 * {@link ErasureLog}, then the length-prefixed blocks of a {@link RangeEncoder}, then a length of 0. A block is its type, its size and a
 * Zstandard frame. The file holds logical content, not segment files, so it restores into any range bounds and contains no deleted data.
 *
 * <p>Version 2 has no erasure log, and its blocks are plain {@link UpdateBatch}es of user IDs. Version 1 also has no stream positions.
 */
public final class RangeFile {
    /** "ORBKUP" and version 0. */
    private static final long MAGIC_BASE = 0x4F52_424B_5550_0000L;

    private static final int VERSION = 3;

    /** A section may end with a tile of the longest string IDs. */
    private static final int MAX_BLOCK_BYTES = 32 << 20;

    private static final int MAX_BATCH_BYTES = 4 * BatchBuffer.TARGET_BATCH_BYTES;
    private static final int BLOCK_HEADER_BYTES = 1 + Integer.BYTES;

    /** The fastest level that still codes the bytes of IDs by their frequency. */
    private static final int COMPRESSION_LEVEL = 1;

    /** Receives each batch of a file; it may throw to abandon the file. */
    public interface BatchHandler {
        void handleBatch(UpdateBatch batch) throws IOException;
    }

    /** What a file holds beside its batches. */
    public record Header(List<StreamSegment> positions, ErasureLog erasures) {
        public static Header of(ReadView view, IdInterval interval) {
            return new Header(
                    view.streams().listSegments("", interval),
                    view.attributes().erasures().withoutPending().clipTo(interval));
        }
    }

    private RangeFile() {}

    /** Passes to {@code output} the batches that a restore of {@code version} inside {@code interval} would load. */
    public static ContentCounts encodeBatches(RangeVersion version, IdInterval interval, BatchHandler output)
            throws IOException {
        RangeDecoder decoder = new RangeDecoder(interval, output);
        RangeEncoder.encodeBlocks(version, interval, decoder);
        return decoder.finishBatches();
    }

    /**
     * Writes and commits the content of {@code version} inside {@code interval}.
     *
     * @param check runs before each block, and may throw to abandon the file
     */
    static FileEntry writeFile(
            BackupDirectory directory,
            String fileName,
            RangeVersion version,
            Header header,
            IdInterval interval,
            Runnable check)
            throws IOException {
        MessageDigest digest = Checksums.createSha256();
        FileCallExecutor calls = directory.getCallExecutor();
        Storage.Upload upload = directory.createFile(fileName);
        try (Closeable _ = () -> calls.closeFile(upload);
                ZstdCompressCtx compressor =
                        new ZstdCompressCtx().setLevel(COMPRESSION_LEVEL).setChecksum(true)) {
            ByteArrayOutputStream buffer = new ByteArrayOutputStream();
            DataOutputStream output = new DataOutputStream(new DigestOutputStream(buffer, digest));
            output.writeLong(MAGIC_BASE + VERSION);
            for (byte[] bytes : List.of(StreamTable.encodeSegments(header.positions), header.erasures.encode())) {
                output.writeInt(bytes.length);
                output.write(bytes);
            }
            RangeDecoder counter = new RangeDecoder(interval, null);
            RangeEncoder.encodeBlocks(version, interval, (type, bytes) -> {
                check.run();
                counter.handleBlock(type, bytes);
                byte[] frame = compressor.compress(bytes);
                output.writeInt(BLOCK_HEADER_BYTES + frame.length);
                output.writeByte(type.ordinal());
                output.writeInt(bytes.length);
                output.write(frame);
                if (buffer.size() >= BatchBuffer.TARGET_BATCH_BYTES) {
                    sendBytes(buffer, upload, calls);
                }
            });
            output.writeInt(0);
            sendBytes(buffer, upload, calls);
            calls.executeAction(upload::commit);
            return new FileEntry(
                    fileName,
                    interval.firstId(),
                    interval.getToId(),
                    directory.getFileSize(fileName),
                    HexFormat.of().formatHex(digest.digest()),
                    counter.finishBatches(),
                    header.erasures.getLastSequence());
        }
    }

    /**
     * Passes the batches to {@code handler}, then returns the header, or throws unless the file matched {@code entry}.
     *
     * @param handler null only verifies the file
     * @param check runs before each block, and may throw to abandon the file
     */
    static Header readFile(BackupDirectory directory, FileEntry entry, @Nullable BatchHandler handler, Runnable check)
            throws IOException {
        MessageDigest digest = Checksums.createSha256();
        RangeDecoder decoder = new RangeDecoder(entry.toInterval(), handler);
        try (DataInputStream input = new DataInputStream(
                new BufferedInputStream(new DigestInputStream(directory.openFile(entry.name()), digest)))) {
            long version = input.readLong() - MAGIC_BASE;
            if (version < 1 || version > VERSION) {
                throw createDamageError(entry, "it does not start with the magic of format version 1 to " + VERSION);
            }
            // A damaged length ends in a truncation, and allocates no more than the file holds.
            byte[] positions = version < 2 ? null : input.readNBytes(input.readInt());
            byte[] erasures = version < 3 ? null : input.readNBytes(input.readInt());
            for (int length = input.readInt(); length != 0; length = input.readInt()) {
                check.run();
                byte[] bytes = new byte[checkLength(length, version < 3 ? MAX_BATCH_BYTES : MAX_BLOCK_BYTES)];
                input.readFully(bytes);
                SlicedThread.chargeBytes(length);
                SlicedThread.yieldIfDue();
                if (version < 3) {
                    decoder.handleBlock(BlockType.IDS, bytes);
                } else {
                    decodeBlock(bytes, decoder);
                }
            }
            if (input.read() >= 0 || !HexFormat.of().formatHex(digest.digest()).equals(entry.sha256())) {
                throw createDamageError(entry, "its SHA-256 differs from the manifest");
            }
            ContentCounts counts = decoder.finishBatches();
            if (!counts.equals(entry.counts())) {
                throw createDamageError(entry, "it holds " + counts + ", but the manifest says " + entry.counts());
            }
            Header header = new Header(
                    positions == null ? List.of() : StreamTable.decodeSegments(positions),
                    erasures == null ? ErasureLog.EMPTY : ErasureLog.decode(erasures));
            if (header.erasures.getLastSequence() != entry.erasureSequence()) {
                throw createDamageError(entry, "its erasure_sequence differs from the manifest");
            }
            return header;
        } catch (EOFException e) {
            throw createDamageError(entry, "it is truncated");
        } catch (IllegalArgumentException | ZstdException e) {
            throw createDamageError(entry, String.valueOf(e.getMessage()));
        }
    }

    /** Reads only the beginning of a file, so no checksum covers the result. */
    static List<StreamSegment> readPositions(BackupDirectory directory, FileEntry entry) throws IOException {
        try (DataInputStream input = new DataInputStream(directory.openFile(entry.name()))) {
            return input.readLong() - MAGIC_BASE < 2
                    ? List.of()
                    : StreamTable.decodeSegments(input.readNBytes(input.readInt()));
        }
    }

    private static void decodeBlock(byte[] block, RangeDecoder decoder) throws IOException {
        if (block.length < BLOCK_HEADER_BYTES || block[0] < 0 || block[0] >= BlockType.values().length) {
            throw new IllegalArgumentException("a block has no valid type");
        }
        byte[] bytes = new byte[checkLength(ByteBuffer.wrap(block).getInt(1), MAX_BLOCK_BYTES)];
        try (ZstdDecompressCtx decompressor = new ZstdDecompressCtx()) {
            int length = decompressor.decompressByteArray(
                    bytes, 0, bytes.length, block, BLOCK_HEADER_BYTES, block.length - BLOCK_HEADER_BYTES);
            if (length != bytes.length) {
                throw new IllegalArgumentException("a block has " + length + " bytes instead of " + bytes.length);
            }
        }
        decoder.handleBlock(BlockType.values()[block[0]], bytes);
    }

    private static int checkLength(int length, int limit) {
        if (length < 0 || length > limit) {
            throw new IllegalArgumentException("a block has length " + length);
        }
        return length;
    }

    private static void sendBytes(ByteArrayOutputStream buffer, Storage.Upload upload, FileCallExecutor calls)
            throws IOException {
        byte[] bytes = buffer.toByteArray();
        buffer.reset();
        calls.executeAction(() -> upload.writeBytes(bytes));
        SlicedThread.chargeBytes(bytes.length);
    }

    private static IOException createDamageError(FileEntry entry, String cause) {
        return new IOException("file " + entry.name() + " is damaged: " + cause);
    }
}
