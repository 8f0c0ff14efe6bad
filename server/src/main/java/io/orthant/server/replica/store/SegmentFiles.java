package io.orthant.server.replica.store;

import io.orthant.bitmap.segment.CorruptSegmentException;
import io.orthant.bitmap.segment.SegmentFile;
import io.orthant.bitmap.segment.SegmentSource;
import io.orthant.bitmap.storage.RangeStore;
import io.orthant.server.replica.range.LogRecords.SegmentChecksums;
import io.orthant.server.replica.range.RangeDescriptor;
import io.orthant.server.replica.range.RangeImage;
import io.orthant.server.replica.range.RangeImage.StoredFile;
import io.orthant.server.runtime.Disk;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.Workers.Priority;
import java.io.IOException;
import java.nio.channels.WritableByteChannel;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Names, writes and opens the node's segment files, and deletes those that no image refers to. Both halves of a split share
 * files, so it counts references. Any thread may call the methods that throw {@link IOException}, and {@link #reportDamage}.
 */
public final class SegmentFiles {
    static final String PREFIX = "segment-";
    public static final String QUARANTINE_PREFIX = "quarantine-";

    private static final Pattern FILE_NAME = Pattern.compile(PREFIX + "(system|[0-9]+)-[0-9a-f]{16}");

    private static final Logger LOGGER = LoggerFactory.getLogger(SegmentFiles.class);

    public interface ContentWriter {
        void writeTo(WritableByteChannel output) throws IOException;
    }

    private final Environment environment;
    private volatile long logReserveBytes;
    private final Consumer<CorruptSegmentException> damageListener;
    private final Map<String, Integer> referenceCounts = new HashMap<>();
    private final NavigableMap<String, SegmentFile> files = new TreeMap<>();

    /** Of the referenced files, also those that cannot be opened. */
    private final Map<String, Integer> checksums = new HashMap<>();

    /** @param damageListener runs on the loop */
    public SegmentFiles(Environment environment, Consumer<CorruptSegmentException> damageListener) {
        this.environment = environment;
        this.damageListener = damageListener;
    }

    /** Returns the names of the segment files, without similar ones such as an operator's copies. */
    static List<String> listNames(Disk disk) throws IOException {
        return disk.listFiles(PREFIX).stream()
                .filter(FILE_NAME.asMatchPredicate())
                .toList();
    }

    void addChecksums(Map<String, Integer> checksumsByName) {
        checksums.putAll(checksumsByName);
    }

    SegmentChecksums getChecksums(RangeImage image) {
        Map<String, Integer> imageChecksums = new TreeMap<>();
        for (StoredFile file : image.files()) {
            Integer checksum = checksums.get(file.name());
            if (checksum != null) {
                imageChecksums.put(file.name(), checksum);
            }
        }
        return new SegmentChecksums(imageChecksums);
    }

    public void writeFile(String name, ContentWriter content) throws IOException {
        try (Disk.OutputFile output = environment.disk().createFile(name)) {
            content.writeTo(new ReserveGuard(output, environment.disk(), logReserveBytes));
            output.sync();
        }
    }

    /** From now on, {@link #writeFile} fails rather than leave less free space than this. */
    public void setLogReserveBytes(long logReserveBytes) {
        this.logReserveBytes = logReserveBytes;
    }

    /** The caller releases the result. */
    public SegmentFile openFile(String name) throws IOException {
        return SegmentFile.open(name, environment.disk().openFile(name));
    }

    public RangeStore loadStore(RangeImage image, List<SegmentFile> imageFiles) throws IOException {
        return imageFiles.isEmpty()
                ? RangeStore.create(environment.nativeHeap(), image.getStoreInterval())
                : createSource(imageFiles).loadStore(environment.nativeHeap(), image.getStoreInterval());
    }

    public SegmentSource createSource(List<SegmentFile> imageFiles) {
        return new SegmentSource(imageFiles, this::reportDamage);
    }

    public void reportDamage(CorruptSegmentException damage) {
        environment.loop().execute(() -> damageListener.accept(damage));
    }

    /** Returns a random name, which stays unique across restarts and emptied disks. */
    public String createName(long rangeId) {
        return String.format(
                Locale.ROOT,
                "%s%s-%016x",
                PREFIX,
                rangeId == RangeDescriptor.SYSTEM_RANGE_ID ? "system" : rangeId,
                environment.random().nextLong());
    }

    /** Returns the referenced file that follows {@code name} in cyclic order, or null if there is none. */
    public @Nullable SegmentFile findNextFile(String name) {
        Map.Entry<String, SegmentFile> next = files.higherEntry(name);
        return next != null
                ? next.getValue()
                : files.isEmpty() ? null : files.firstEntry().getValue();
    }

    public long getTotalBytes() {
        return files.values().stream().mapToLong(SegmentFile::getByteCount).sum();
    }

    public void retainFiles(List<SegmentFile> retained) {
        for (SegmentFile file : retained) {
            retainFile(file.getName());
            if (files.putIfAbsent(file.getName(), file) == null) {
                file.retain();
                checksums.put(file.getName(), file.getChecksum());
            }
        }
    }

    public void retainFile(String name) {
        referenceCounts.merge(name, 1, Integer::sum);
    }

    public void releaseFiles(List<SegmentFile> released, boolean isDamaged) {
        released.forEach(file -> releaseFile(file.getName(), isDamaged));
    }

    public void releaseFile(String name, boolean isDamaged) {
        if (referenceCounts.compute(name, (_, count) -> count == null || count == 1 ? null : count - 1) == null) {
            SegmentFile file = files.remove(name);
            checksums.remove(name);
            removeFile(name, isDamaged);
            if (file != null) {
                // Closing a deleted file frees its blocks, which takes too long for the loop.
                environment.workers().execute(Priority.BACKGROUND, file::release);
            }
        }
    }

    /** Deletes a file that no image refers to. A failure only leaves it for the next start-up. */
    public void removeFile(String name, boolean isDamaged) {
        environment.workers().execute(Priority.BACKGROUND, () -> {
            try {
                if (isDamaged) {
                    environment.disk().renameFile(name, QUARANTINE_PREFIX + name);
                } else {
                    environment.disk().deleteFile(name);
                }
            } catch (IOException e) {
                LOGGER.warn("Cannot remove {}: {}", name, e.toString());
            }
        });
    }
}
