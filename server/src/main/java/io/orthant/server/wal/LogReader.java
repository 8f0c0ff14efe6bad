package io.orthant.server.wal;

import io.orthant.server.codec.Checksums;
import io.orthant.server.runtime.Disk;
import io.orthant.server.runtime.UnreadableFileException;
import io.orthant.server.wal.LogFormat.Header;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/** Reads the log at start-up, and tells a torn last batch, which was never acknowledged, from damage. It blocks. */
public final class LogReader {
    /**
     * The intact content of a log.
     *
     * @param sequence that of the last batch, or 0 for an empty log
     * @param version the format version of the last batch
     * @param tornFileNames the files after that of the last batch, which hold no intact one
     */
    public record Content(
            List<ByteBuffer> records,
            long sequence,
            long nextFileNumber,
            LogCondition condition,
            int version,
            List<String> tornFileNames) {
        public static final Content EMPTY =
                new Content(List.of(), 0, 1, LogCondition.INTACT, LogFormat.VERSION, List.of());

        /** A start that has filled the disk leaves such a file. Those of a damaged log stay, since they may have had batches. */
        public void deleteTornFiles(Disk disk) throws IOException {
            if (condition == LogCondition.INTACT) {
                for (String name : tornFileNames) {
                    disk.deleteFile(name);
                }
            }
        }
    }

    private record Batch(Header header, ByteBuffer body) {}

    /** The intact batches at the start of a file, and the bytes after them. */
    private record LogFile(List<Batch> batches, MemorySegment remainder) {
        /** Returns whether anything but preallocated zeros follows the batches. */
        boolean hasTrailingData() {
            return LongStream.range(0, remainder.byteSize())
                    .anyMatch(offset -> remainder.get(ValueLayout.JAVA_BYTE, offset) != 0);
        }
    }

    /** An intact log of an earlier version may have no end marker. */
    private static final int FIRST_VERSION_WITH_MARKER = 2;

    /** What a start writes before it reads the log. */
    private static final long START_BYTES = 32 << 20;

    private LogReader() {}

    /** Deletes the torn files now if the disk is too full for the steps of a start that precede {@link #readLog}. */
    public static void freeSpaceForStart(Disk disk) throws IOException {
        if (disk.getFreeBytes() < START_BYTES) {
            try (Arena arena = Arena.ofConfined()) {
                readLog(disk, arena).deleteTornFiles(disk);
            } catch (CorruptLogException _) {
                // The start reports the damage when it reads the log again.
            }
        }
    }

    /** The returned records live in {@code arena}. */
    public static Content readLog(Disk disk, Arena arena) throws IOException {
        List<String> names = listFiles(disk);
        if (names.isEmpty()) {
            return Content.EMPTY;
        }
        long nextFileNumber = LogFormat.toFileNumber(names.getLast()) + 1;
        long markedSequence = EndMarker.readSequence(disk);
        boolean hasInvalidEnd = false;
        for (String name : names.reversed()) {
            LogFile file = readFile(disk, name, arena);
            List<Batch> batches = file.batches();
            hasInvalidEnd |= markedSequence == 0 && file.hasTrailingData();
            if (batches.isEmpty()) {
                continue;
            }
            Header last = batches.getLast().header();
            for (long number = LogFormat.toFileNumber(name) - 1; number >= last.oldestNeededFile(); number--) {
                String olderName = LogFormat.toFileName(number);
                if (!names.contains(olderName)) {
                    throw new CorruptLogException("log file " + olderName + " is missing");
                }
                List<Batch> olderBatches = readFile(disk, olderName, arena).batches();
                long nextSequence = batches.getFirst().header().sequence();
                if (olderBatches.isEmpty() || olderBatches.getLast().header().sequence() != nextSequence - 1) {
                    throw new CorruptLogException("log file " + olderName + " lacks batch " + (nextSequence - 1));
                }
                batches.addAll(0, olderBatches);
            }
            LogCondition condition = LogCondition.INTACT;
            if (last.sequence() < markedSequence) {
                condition = LogCondition.LOST_END;
            } else if (hasInvalidEnd || (markedSequence == 0 && last.version() >= FIRST_VERSION_WITH_MARKER)) {
                condition = LogCondition.UNKNOWN_END;
            }
            return new Content(
                    splitRecords(batches),
                    last.sequence(),
                    nextFileNumber,
                    condition,
                    last.version(),
                    names.subList(names.indexOf(name) + 1, names.size()));
        }
        if (markedSequence > 0 || hasInvalidEnd) {
            throw new CorruptLogException("no log file starts with an intact batch");
        }
        return new Content(List.of(), 0, nextFileNumber, LogCondition.INTACT, LogFormat.VERSION, List.of());
    }

    /** Returns the names of the log's files, without similar ones such as an operator's copies. */
    public static List<String> listFiles(Disk disk) throws IOException {
        return disk.listFiles(LogFormat.FILE_PREFIX).stream()
                .filter(LogFormat.FILE_NAME.asMatchPredicate())
                .toList();
    }

    private static LogFile readFile(Disk disk, String name, Arena arena) throws IOException {
        MemorySegment file;
        try {
            file = disk.readFile(name, arena);
        } catch (UnreadableFileException e) {
            throw new CorruptLogException(e);
        }
        List<Batch> batches = new ArrayList<>();
        long offset = 0;
        while (offset + LogFormat.HEADER_BYTES <= file.byteSize()) {
            Header header = LogFormat.readHeader(file, offset);
            if (header == null) {
                break;
            }
            if (header.version() < LogFormat.OLDEST_READABLE_VERSION || header.version() > LogFormat.VERSION) {
                throw new IOException("log file " + name + " has format version " + header.version()
                        + "; this release reads versions " + LogFormat.OLDEST_READABLE_VERSION + " to "
                        + LogFormat.VERSION);
            }
            long bodyOffset = offset + LogFormat.HEADER_BYTES;
            if (bodyOffset + header.bodyLength() > file.byteSize()) {
                break;
            }
            ByteBuffer body = LogFormat.slice(file, bodyOffset, header.bodyLength());
            if (Checksums.computeCrc32c(body) != header.bodyChecksum()) {
                break;
            }
            batches.add(new Batch(header, body));
            offset = LogFormat.align(bodyOffset + header.bodyLength());
        }
        for (long later = offset + LogFormat.ALIGNMENT; later < file.byteSize(); later += LogFormat.ALIGNMENT) {
            Header header = LogFormat.readHeader(file, later);
            if (header != null
                    && (batches.isEmpty()
                            || header.salt() == batches.getFirst().header().salt())) {
                throw new CorruptLogException("log file " + name + " is damaged at offset " + offset);
            }
        }
        // The file may end within the padding of its last batch.
        return new LogFile(batches, file.asSlice(Math.min(offset, file.byteSize())));
    }

    private static List<ByteBuffer> splitRecords(List<Batch> batches) {
        List<ByteBuffer> records = new ArrayList<>();
        for (Batch batch : batches) {
            ByteBuffer body = batch.body();
            while (body.hasRemaining()) {
                int length = body.getInt();
                records.add(body.slice(body.position(), length));
                body.position(body.position() + length);
            }
        }
        return records;
    }
}
