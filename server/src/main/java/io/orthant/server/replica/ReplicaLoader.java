package io.orthant.server.replica;

import io.orthant.bitmap.segment.CorruptSegmentException;
import io.orthant.bitmap.segment.InputFile;
import io.orthant.bitmap.segment.SegmentFile;
import io.orthant.bitmap.segment.Version1Converter;
import io.orthant.server.replica.RangeImage.StoredFile;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.UnreadableFileException;
import io.orthant.server.runtime.Workers.Priority;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads the segment files of a starting node's replicas in parallel. Files of format 1 are converted to a new file first.
 * They stay until the log refers to that one, so a crash only repeats the conversion.
 */
final class ReplicaLoader {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaLoader.class);

    private final Environment environment;
    private final SegmentFiles segmentFiles;
    private final long startMillis;

    /** The halves of a split may share files. */
    private final Map<String, SegmentFile> openFiles = new HashMap<>();

    private int runningCount;

    ReplicaLoader(Environment environment, SegmentFiles segmentFiles) {
        this.environment = environment;
        this.segmentFiles = segmentFiles;
        startMillis = environment.loop().getWallClockMillis();
    }

    /** Sets either the state or the damage of each replica, then runs {@code callback} on the loop. */
    void loadReplicas(StoredNode node, Runnable callback) {
        runningCount = node.replicas().size();
        if (runningCount == 0) {
            callback.run();
        }
        for (StoredReplica replica : node.replicas()) {
            if (replica.isOnlyVoter()) {
                // Such a replica is logged again even if its files cannot be opened.
                segmentFiles.addChecksums(replica.checksums);
            }
            String convertedName =
                    segmentFiles.createName(replica.image.descriptor().getRangeId());
            environment.workers().execute(Priority.BACKGROUND, () -> {
                try {
                    loadReplica(replica, convertedName);
                } catch (CorruptSegmentException | NoSuchFileException | UnreadableFileException e) {
                    replica.damage = e.toString();
                } catch (IOException e) {
                    throw createStartError(e);
                }
                environment.loop().execute(() -> {
                    if (--runningCount == 0) {
                        openFiles.values().forEach(SegmentFile::release);
                        LOGGER.info(
                                "Loaded {} replicas in {} ms",
                                node.replicas().size(),
                                environment.loop().getWallClockMillis() - startMillis);
                        callback.run();
                    }
                });
            });
        }
    }

    static UncheckedIOException createStartError(IOException cause) {
        return new UncheckedIOException("cannot open the data directory: " + cause.getMessage(), cause);
    }

    private void loadReplica(StoredReplica replica, String convertedName) throws IOException {
        RangeImage image = replica.image;
        for (StoredFile file : image.files()) {
            try (InputFile input = environment.disk().openFile(file.name())) {
                requireLoggedValue(file.name(), "size", input.getByteCount(), file.size());
            }
        }
        List<SegmentFile> files = new ArrayList<>();
        if (isVersion1(image)) {
            convertFiles(image, convertedName);
            files.add(openFile(convertedName));
        } else {
            for (StoredFile file : image.files()) {
                SegmentFile opened = openFile(file.name());
                int checksum = opened.getChecksum();
                requireLoggedValue(
                        file.name(), "checksum", checksum, replica.checksums.getOrDefault(file.name(), checksum));
                files.add(opened);
            }
        }
        replica.state = new RangeState(image, segmentFiles.loadStore(image, files));
    }

    /** Another file, such as an older one of the same range, passes all checks of its own. */
    private static void requireLoggedValue(String name, String property, long actualValue, long loggedValue)
            throws CorruptSegmentException {
        if (actualValue != loggedValue) {
            throw new CorruptSegmentException(
                    name, "its " + property + " is " + actualValue + ", but the log expects " + loggedValue);
        }
    }

    private synchronized SegmentFile openFile(String name) throws IOException {
        SegmentFile file = openFiles.get(name);
        if (file == null) {
            file = segmentFiles.openFile(name);
            openFiles.put(name, file);
        }
        return file;
    }

    private boolean isVersion1(RangeImage image) throws IOException {
        if (image.files().isEmpty()) {
            return false;
        }
        String name = image.files().getFirst().name();
        try (InputFile input = environment.disk().openFile(name)) {
            return Version1Converter.isVersion1(name, input);
        }
    }

    private void convertFiles(RangeImage image, String convertedName) throws IOException {
        LOGGER.info(
                "Converting the files of range {} from format 1",
                image.descriptor().interval());
        try (Version1Converter converter = new Version1Converter(image.getStoreInterval())) {
            for (StoredFile file : image.files()) {
                converter.addFile(file.name(), environment.disk().openFile(file.name()));
            }
            segmentFiles.writeFile(
                    convertedName,
                    output -> converter.writeBaseFile(
                            environment.nativeHeap(), startMillis, image.clockMillis(), output));
        }
    }
}
