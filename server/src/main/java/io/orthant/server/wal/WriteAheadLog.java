package io.orthant.server.wal;

import io.micrometer.core.instrument.Counter;
import io.orthant.server.codec.RecordCodec;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.Workers.Priority;
import io.orthant.server.transport.Pacer;
import io.orthant.server.transport.Pacing;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Appends records with group commit: whatever arrives during one fsync and the pause after it forms the next batch, which is atomic. A failed
 * write or fsync stops the node, because the file's content is unknown afterwards. Only the event loop may call it.
 */
public final class WriteAheadLog {
    /** Old entries name users who may have been deleted since, so even a quiet log moves on to new files. */
    public static final long MAX_FILE_AGE_NANOS = TimeUnit.MINUTES.toNanos(5);

    /** The user of the log. */
    public interface Owner {
        /** Returns the lowest file number that holds a record which no later record supersedes. */
        long getOldestNeededFile();

        /** Called before a batch is sealed; may append records that are not worth an fsync of their own. */
        void prepareBatch();

        /** Called on the log's thread. Returns the records that the file {@code fileNumber} gets for {@code batch}. */
        default List<Record> transformBatch(long fileNumber, List<Record> batch) throws IOException {
            return batch;
        }

        /** Called on the log's thread, after the fsync of a batch and before its callbacks. */
        void anchorBatch(long sequence) throws IOException;
    }

    private final Environment environment;
    private final Owner owner;
    private final LogFileWriter writer;
    private final Pacer pacer;
    private final long maxFileBytes;
    private final Counter writtenBytes;
    private final io.micrometer.core.instrument.Timer batchTimer;
    private List<Record> records = new ArrayList<>();
    private List<Runnable> callbacks = new ArrayList<>();
    private long fileNumber;
    private long fileBytes;
    private long minFileBytes;
    private long fileStartNanos;
    private long salt;
    private long oldestKeptFile;
    private long durableSequence;
    private boolean isWriting;
    private long writeStartNanos;

    /** The first batch goes to a new file, and must supersede all earlier records. */
    public WriteAheadLog(
            Environment environment, RecordCodec codec, LogReader.Content content, long maxFileBytes, Owner owner) {
        this.environment = environment;
        this.owner = owner;
        this.maxFileBytes = maxFileBytes;
        writer = new LogFileWriter(environment.disk(), codec);
        pacer = new Pacer(environment.loop(), Pacing.forLogRecords(), this::writeBatch);
        fileNumber = content.nextFileNumber();
        fileStartNanos = environment.loop().getNanoTime();
        durableSequence = content.sequence();
        salt = environment.random().nextLong();
        writtenBytes = environment.metrics().counter("orthant.wal.written.bytes");
        batchTimer = environment.metrics().timer("orthant.wal.batch");
    }

    /** Returns a lower bound of the number of the file that receives the next appended record. */
    public long getFileNumber() {
        return fileNumber;
    }

    /** Lets a file grow to {@code minFileBytes} if that is above its usual size. Its age still ends it. */
    public void setMinFileBytes(long minFileBytes) {
        this.minFileBytes = minFileBytes;
    }

    public long getDurableSequence() {
        return durableSequence;
    }

    /** Returns how long the current batch has been in progress. */
    public long getStallNanos() {
        return isWriting ? environment.loop().getNanoTime() - writeStartNanos : 0;
    }

    /** Appends an immutable record. Callbacks run on the loop, in the order of their records. */
    public void append(Record logRecord, @Nullable Runnable onDurable) {
        records.add(logRecord);
        if (onDurable != null) {
            callbacks.add(onDurable);
        }
        if (!isWriting) {
            beginBatch();
        }
    }

    private void beginBatch() {
        isWriting = true;
        writeStartNanos = environment.loop().getNanoTime();
        pacer.requestFlush();
    }

    private int writeBatch() {
        writeStartNanos = environment.loop().getNanoTime();
        owner.prepareBatch();
        List<Record> batch = records;
        List<Runnable> batchCallbacks = callbacks;
        records = new ArrayList<>();
        callbacks = new ArrayList<>();
        long batchFileNumber = fileNumber;
        long batchSalt = salt;
        long sequence = durableSequence + 1;
        long oldestNeededFile = Math.min(fileNumber, owner.getOldestNeededFile());
        environment.workers().execute(Priority.LOG, () -> {
            try {
                List<Record> transformed = owner.transformBatch(batchFileNumber, batch);
                int byteCount = writer.writeBatch(batchFileNumber, batchSalt, sequence, oldestNeededFile, transformed);
                owner.anchorBatch(sequence);
                environment.loop().execute(() -> finishBatch(byteCount, oldestNeededFile, batchCallbacks));
            } catch (IOException e) {
                throw new UncheckedIOException("cannot write the log: " + e.getMessage(), e);
            }
        });
        return batchCallbacks.size();
    }

    private void finishBatch(int byteCount, long oldestNeededFile, List<Runnable> batchCallbacks) {
        batchTimer.record(getStallNanos(), TimeUnit.NANOSECONDS);
        writtenBytes.increment(byteCount);
        durableSequence++;
        fileBytes += byteCount;
        long nowNanos = environment.loop().getNanoTime();
        if (fileBytes >= Math.max(maxFileBytes, minFileBytes) || nowNanos - fileStartNanos > MAX_FILE_AGE_NANOS) {
            fileStartNanos = nowNanos;
            fileNumber++;
            fileBytes = 0;
            salt = environment.random().nextLong();
        }
        if (oldestNeededFile > oldestKeptFile) {
            oldestKeptFile = oldestNeededFile;
            environment.workers().execute(Priority.BACKGROUND, () -> deleteFilesBefore(oldestNeededFile));
        }
        batchCallbacks.forEach(Runnable::run);
        isWriting = false;
        if (!records.isEmpty()) {
            // The tasks that the callbacks queued run first, so a commit index that they advance joins this batch.
            beginBatch();
        }
    }

    private void deleteFilesBefore(long number) {
        try {
            for (String name : LogReader.listFiles(environment.disk())) {
                if (LogFormat.toFileNumber(name) < number) {
                    environment.disk().deleteFile(name);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot delete the log files before number " + number, e);
        }
    }
}
