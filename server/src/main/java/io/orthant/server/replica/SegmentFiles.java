package io.orthant.server.replica;

import io.orthant.bitmap.storage.SegmentFile;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.Workers.Priority;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Names the node's segment files and counts their references, since both halves of a split share files. */
final class SegmentFiles {
    static final String PREFIX = "segment-";
    static final String QUARANTINE_PREFIX = "quarantine-";

    private static final Logger LOGGER = LoggerFactory.getLogger(SegmentFiles.class);

    private final Environment environment;
    private final Map<String, Integer> referenceCounts = new HashMap<>();
    private final NavigableMap<String, SegmentFile> files = new TreeMap<>();

    SegmentFiles(Environment environment) {
        this.environment = environment;
    }

    /** Returns a random name, which stays unique across restarts and emptied disks. */
    String createName(long rangeId) {
        return String.format(
                Locale.ROOT,
                "%s%s-%016x",
                PREFIX,
                rangeId == RangeDescriptor.SYSTEM_RANGE_ID ? "system" : rangeId,
                environment.random().nextLong());
    }

    /** Returns the referenced file that follows {@code name} in cyclic order, or null if there is none. */
    @Nullable
    SegmentFile findNextFile(String name) {
        Map.Entry<String, SegmentFile> next = files.higherEntry(name);
        return next != null
                ? next.getValue()
                : files.isEmpty() ? null : files.firstEntry().getValue();
    }

    long getTotalBytes() {
        return files.values().stream()
                .mapToLong(file -> file.getContent().byteSize())
                .sum();
    }

    void retainFiles(List<SegmentFile> retained) {
        for (SegmentFile file : retained) {
            retainFile(file.getName());
            files.put(file.getName(), file);
        }
    }

    void retainFile(String name) {
        referenceCounts.merge(name, 1, Integer::sum);
    }

    void releaseFiles(List<SegmentFile> released, boolean isDamaged) {
        for (SegmentFile file : released) {
            String name = file.getName();
            if (referenceCounts.compute(name, (_, count) -> count == null || count == 1 ? null : count - 1) == null) {
                files.remove(name);
                removeFile(name, isDamaged);
            }
        }
    }

    /** Deletes a file that no image refers to. A failure only leaves it for the next start-up. */
    void removeFile(String name, boolean isDamaged) {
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
