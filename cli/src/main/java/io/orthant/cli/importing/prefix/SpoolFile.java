package io.orthant.cli.importing.prefix;

import io.orthant.bitmap.expression.TagInterval;
import io.orthant.bitmap.expression.TagNames;
import io.orthant.bitmap.ids.IdSet;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** A temporary file of <em>runs</em>, each of which holds sets of users in the order of their tags. Any thread may use it. */
final class SpoolFile implements Closeable {
    /** A run is written and indexed in blocks of about this size, which end between entries. */
    private static final int BLOCK_BYTES = 256 << 10;

    /** Some members of a tag. */
    record Entry(String tag, IdSet userIds) {}

    private record Block(String lastTag, long offset, int byteCount) {}

    private final FileChannel channel;
    private final AtomicLong byteCount = new AtomicLong();
    private final Queue<List<Block>> runs = new ConcurrentLinkedQueue<>();

    /** On Unix the file is unlinked at once, so not even a crash leaves it behind. */
    SpoolFile() throws IOException {
        channel = FileChannel.open(
                Files.createTempFile("orthant-import", ".pairs"),
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    /** Appends one run. Only one thread may use it. */
    final class RunWriter {
        private final List<Block> blocks = new ArrayList<>();
        private final ByteArrayOutputStream buffer = new ByteArrayOutputStream();
        private final DataOutputStream output = new DataOutputStream(buffer);
        private String lastTag = "";

        void writeEntry(String tag, IdSet userIds) throws IOException {
            lastTag = tag;
            output.writeUTF(tag);
            output.writeInt(userIds.getByteCount());
            output.write(userIds.toBytes());
            if (buffer.size() >= BLOCK_BYTES) {
                writeBlock();
            }
        }

        void finishRun() throws IOException {
            if (buffer.size() > 0) {
                writeBlock();
            }
            runs.add(blocks);
        }

        private void writeBlock() throws IOException {
            Block block = new Block(lastTag, byteCount.getAndAdd(buffer.size()), buffer.size());
            for (ByteBuffer bytes = ByteBuffer.wrap(buffer.toByteArray()); bytes.hasRemaining(); ) {
                channel.write(bytes, block.offset + bytes.position());
            }
            blocks.add(block);
            buffer.reset();
        }
    }

    /** Merges the entries of all runs that lie in an interval. Only one thread may use it. */
    final class MergingReader {
        private final TagInterval tags;
        private final Queue<RunReader> readers =
                new PriorityQueue<>(Comparator.comparing(reader -> reader.tag, TagNames.ORDER));

        MergingReader(TagInterval tags) throws IOException {
            this.tags = tags;
            for (List<Block> run : runs) {
                advanceReader(new RunReader(run.stream()
                        .dropWhile(block -> TagNames.compare(block.lastTag, tags.fromName()) < 0)
                        .toList()));
            }
        }

        /** Returns null after the last entry. The entries of a tag are united as far as {@link IdSetUnion} allows. */
        @Nullable
        Entry readEntry() throws IOException {
            if (readers.isEmpty()) {
                return null;
            }
            String tag = readers.element().tag;
            IdSetUnion union = new IdSetUnion();
            while (!readers.isEmpty() && readers.element().tag.equals(tag) && !union.isFull()) {
                RunReader reader = readers.remove();
                union.addSet(IdSet.fromBytes(reader.input.readNBytes(reader.input.readInt())));
                advanceReader(reader);
            }
            return new Entry(tag, union.takeUnion());
        }

        private void advanceReader(RunReader reader) throws IOException {
            while (reader.input.available() > 0) {
                reader.tag = reader.input.readUTF();
                if (TagNames.compare(reader.tag, tags.fromName()) >= 0) {
                    if (tags.contains(reader.tag)) {
                        readers.add(reader);
                    }
                    return;
                }
                reader.input.skipNBytes(reader.input.readInt());
            }
        }
    }

    /** {@code input} stands before the users of {@code tag}. */
    private final class RunReader {
        final DataInputStream input;
        String tag = "";

        RunReader(List<Block> blocks) {
            input = new DataInputStream(new BufferedInputStream(new BlockStream(blocks)));
        }
    }

    /** Reads blocks one after another. {@link #available} is 0 only at the end. */
    private final class BlockStream extends InputStream {
        private final List<Block> blocks;
        private int blockIndex;
        private int blockOffset;

        BlockStream(List<Block> blocks) {
            this.blocks = blocks;
        }

        @Override
        public int available() {
            return blockIndex == blocks.size() ? 0 : blocks.get(blockIndex).byteCount - blockOffset;
        }

        @Override
        public int read() throws IOException {
            byte[] bytes = readNBytes(1);
            return bytes.length == 0 ? -1 : Byte.toUnsignedInt(bytes[0]);
        }

        @Override
        public int read(byte[] bytes, int offset, int length) throws IOException {
            if (available() == 0) {
                return -1;
            }
            Block block = blocks.get(blockIndex);
            int readCount = channel.read(
                    ByteBuffer.wrap(bytes, offset, Math.min(length, available())), block.offset + blockOffset);
            if (readCount < 0) {
                throw new IOException("the temporary file ends before offset " + (block.offset + blockOffset));
            }
            blockOffset += readCount;
            if (blockOffset == block.byteCount) {
                blockIndex++;
                blockOffset = 0;
            }
            return readCount;
        }
    }
}
