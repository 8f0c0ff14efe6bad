package io.orthant.server.replica.store;

import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.rows.DenseChunks;
import io.orthant.bitmap.segment.CorruptSegmentException;
import io.orthant.bitmap.segment.InputFile;
import io.orthant.bitmap.segment.SegmentFile;
import io.orthant.bitmap.segment.Version1Converter;
import io.orthant.raft.Entry;
import io.orthant.server.replica.range.Command;
import io.orthant.server.replica.range.RangeImage;
import io.orthant.server.replica.range.RangeImage.StoredFile;
import io.orthant.server.replica.state.ConversionClock;
import io.orthant.server.replica.state.RangeState;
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
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens the segment files of a starting node's replicas in parallel. It normally <em>defers</em> reading their tags, since votes and appends need
 * none. It reads them at once where the start depends on whether they are intact: for the only voter of a range, and with a damaged log, an
 * earlier format or a recovery.
 *
 * <p>Files of format 1 are converted to a new file first. They stay until the log refers to that one, so a crash only repeats the conversion. A
 * refusal deletes the new files.
 */
public final class ReplicaLoader {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaLoader.class);

    private final Environment environment;
    private final SegmentFiles segmentFiles;
    private final long startMillis;

    /** The halves of a split may share files. */
    private final Map<String, SegmentFile> openFiles = new HashMap<>();

    private final ConversionSpace conversionSpace;
    private int runningCount;

    /** They stop the start once no worker writes a file. */
    private final List<IOException> failures = new CopyOnWriteArrayList<>();

    ReplicaLoader(Environment environment, SegmentFiles segmentFiles) {
        this.environment = environment;
        this.segmentFiles = segmentFiles;
        conversionSpace = new ConversionSpace(environment.disk());
        startMillis = environment.loop().getWallClockMillis();
    }

    /** Sets either the state or the damage of each replica, then runs {@code callback} on the loop. */
    void loadReplicas(StoredNode node, boolean mayDefer, Runnable callback) {
        boolean isLogCurrent = node.log().version() > Format3.VERSION
                && !node.log().condition().isDamaged();
        runningCount = node.replicas().size();
        if (runningCount == 0) {
            callback.run();
        }
        for (StoredReplica replica : node.replicas()) {
            if (replica.isOnlyVoter()) {
                // Such a replica is logged again even if its files cannot be opened.
                segmentFiles.addChecksums(replica.checksums);
            }
            replica.isDeferred = mayDefer
                    && isLogCurrent
                    && !replica.isOnlyVoter()
                    && !replica.image.files().isEmpty();
            String convertedName =
                    segmentFiles.createName(replica.image.descriptor().getRangeId());
            environment.workers().execute(Priority.BACKGROUND, () -> {
                try {
                    loadReplica(replica, convertedName, node.log().version() == 1);
                } catch (CorruptSegmentException | NoSuchFileException | UnreadableFileException e) {
                    replica.damage = e.toString();
                } catch (IOException e) {
                    failures.add(e);
                }
                environment.loop().execute(() -> {
                    if (--runningCount == 0) {
                        openFiles.values().forEach(SegmentFile::release);
                        finishLoading(() -> {
                            LOGGER.info(
                                    "Opened {} replicas in {} ms",
                                    node.replicas().size(),
                                    environment.loop().getWallClockMillis() - startMillis);
                            callback.run();
                        });
                    }
                });
            });
        }
    }

    public static UncheckedIOException createStartError(IOException cause) {
        return new UncheckedIOException("cannot open the data directory: " + cause.getMessage(), cause);
    }

    private void finishLoading(Runnable callback) {
        if (failures.isEmpty() && !conversionSpace.hasReservation()) {
            callback.run();
            return;
        }
        environment.workers().execute(Priority.BACKGROUND, () -> {
            try {
                if (!failures.isEmpty()) {
                    throw new IOException(
                            failures.stream()
                                    .map(IOException::getMessage)
                                    .distinct()
                                    .collect(Collectors.joining("; ")),
                            failures.getFirst());
                }
                conversionSpace.requireSpace();
            } catch (IOException e) {
                try {
                    conversionSpace.deleteFiles();
                } catch (IOException deletionFailure) {
                    e.addSuppressed(deletionFailure);
                }
                throw createStartError(e);
            }
            environment.loop().execute(callback);
        });
    }

    private void loadReplica(StoredReplica replica, String convertedName, boolean hasVersion1Log) throws IOException {
        RangeImage image = replica.image;
        for (StoredFile file : image.files()) {
            try (InputFile input = environment.disk().openFile(file.name())) {
                requireLoggedValue(file.name(), "size", input.getByteCount(), file.size());
            }
        }
        List<SegmentFile> files = new ArrayList<>();
        // A range that is only in the log gets an empty file, whose version lets its checkpoints store runs.
        if ((hasVersion1Log && image.files().isEmpty()) || isVersion1(image)) {
            if (!tryConvertFiles(replica, convertedName)) {
                return;
            }
            image = ConversionClock.markPending(image);
            replica.image = image;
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
        replica.state = new RangeState(
                image,
                replica.isDeferred
                        ? segmentFiles
                                .createSource(files)
                                .createPlaceholder(environment.nativeHeap(), image.getStoreInterval())
                        : segmentFiles.loadStore(image, files));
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

    /**
     * Release 0.1.0 had no limit of rows, so its files and entries may exceed the tiles of a range.
     *
     * @param chunks those of the replica's files
     */
    private static void requireRowCapacity(StoredReplica replica, DenseChunks chunks) throws IOException {
        for (Entry entry : replica.toRecord().write().entries()) {
            Command command = RangeState.decodeCommand(entry);
            byte[] batch = command instanceof Command.ApplyWrite apply
                    ? apply.write().operation().findBatch()
                    : null;
            if (batch != null) {
                chunks.addBatch(UpdateBatch.wrap(batch));
            } else if (command instanceof Command.Split(long atId, boolean _)) {
                chunks.removeFrom(atId);
            }
        }
        if (chunks.getPeakCount() > DenseChunks.MAX_COUNT) {
            throw new IOException("range " + replica.image.descriptor().interval() + " has " + chunks.getPeakCount()
                    + " dense chunks of 65536 IDs, and the limit is " + DenseChunks.MAX_COUNT
                    + ". The stored data is unchanged: start release 0.1.0, split the range, and keep the node running"
                    + " for an hour, so that it saves both halves");
        }
    }

    /** Returns false if the disk lacks the space. */
    private boolean tryConvertFiles(StoredReplica replica, String convertedName) throws IOException {
        RangeImage image = replica.image;
        LOGGER.info(
                "Converting the files of range {} from format 1",
                image.descriptor().interval());
        try (Version1Converter converter = new Version1Converter(image.getStoreInterval())) {
            for (StoredFile file : image.files()) {
                converter.addFile(file.name(), environment.disk().openFile(file.name()));
            }
            DenseChunks chunks = new DenseChunks();
            converter.collectDenseChunks(chunks);
            requireRowCapacity(replica, chunks);
            return conversionSpace.tryWriteFile(
                    segmentFiles,
                    convertedName,
                    output -> converter.writeBaseFile(
                            environment.nativeHeap(), startMillis, image.clockMillis(), output));
        }
    }
}
