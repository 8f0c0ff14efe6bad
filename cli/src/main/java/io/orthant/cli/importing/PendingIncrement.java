package io.orthant.cli.importing;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.orthant.cli.importing.source.Source;
import io.orthant.client.api.Json;
import io.orthant.client.api.TableColumns;
import io.orthant.server.codec.Checksums;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.security.DigestInputStream;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The increment ID of an import that has not succeeded yet. A file keeps it, so that a repetition of the command continues the import.
 * A recovery or a restore changes the cluster's ID but keeps its records of increments, so the file holds for any cluster.
 */
public final class PendingIncrement {
    /** Below the day for which ranges remember an increment ID. */
    private static final Duration MAX_AGE = Duration.ofHours(20);

    /**
     * Where the files are kept.
     *
     * @param locator returns what identifies the location of a source in any later command
     */
    public record Store(Path directory, Function<Source, String> locator) {}

    /**
     * The content of a file.
     *
     * @param inputHash that of the options and of the content of all sources
     * @param sourceHashes those of the location and of the content of each source
     * @param finishedClusterIds the clusters other than {@code clusterId} in which the import has succeeded
     */
    record State(
            String incrementId,
            String clusterId,
            long startMillis,
            String inputHash,
            Set<String> sourceHashes,
            List<String> finishedClusterIds) {
        boolean isExpired() {
            return Instant.ofEpochMilli(startMillis).plus(MAX_AGE).isBefore(Instant.now());
        }
    }

    private final Path path;
    private final State state;
    private final String clusterId;
    private final boolean isNew;

    private PendingIncrement(Path path, State state, String clusterId, boolean isNew) {
        this.path = path;
        this.state = state;
        this.clusterId = clusterId;
        this.isNew = isNew;
    }

    /** @throws IllegalArgumentException if the sources differ from those of an unfinished import, and may share rows with them */
    static PendingIncrement open(
            Store store, String clusterId, TableColumns columns, List<Source> sources, Consumer<String> warnings)
            throws IOException {
        MessageDigest legacyDigest = Checksums.createSha256();
        legacyDigest.update((clusterId + columns).getBytes(UTF_8));
        List<String> contentHashes = new ArrayList<>();
        Set<String> sourceHashes = new HashSet<>();
        for (Source source : sources) {
            contentHashes.add(computeContentHash(source, columns, legacyDigest));
            sourceHashes.add(computeHash(store.locator.apply(source)));
        }
        sourceHashes.addAll(contentHashes);
        String inputHash =
                computeHash(columns + " " + contentHashes.stream().sorted().toList());
        String namePrefix =
                "increment-" + computeHash(String.valueOf(columns.rules().tagTemplate())) + "-";
        Map<Path, State> unfinished = readStates(Files.createDirectories(store.directory), namePrefix);
        unfinished.values().removeIf(state -> state.finishedClusterIds.contains(clusterId));
        for (Map.Entry<Path, State> entry : unfinished.entrySet()) {
            if (entry.getValue().inputHash.equals(inputHash)) {
                return new PendingIncrement(entry.getKey(), entry.getValue(), clusterId, false)
                        .continueImport(warnings);
            }
        }
        unfinished.forEach((path, state) -> checkDisjoint(path, state, sourceHashes));
        // The file of release 0.4.0 has only the ID. An empty one is from a crash before anything was sent.
        Path legacyPath = store.directory.resolve("increment-" + formatDigest(legacyDigest));
        boolean isNew = !Files.exists(legacyPath) || Files.size(legacyPath) == 0;
        State state = new State(
                isNew ? UUID.randomUUID().toString() : Files.readString(legacyPath),
                clusterId,
                isNew
                        ? System.currentTimeMillis()
                        : Files.getLastModifiedTime(legacyPath).toMillis(),
                inputHash,
                sourceHashes,
                List.of());
        Path path = store.directory.resolve(namePrefix + UUID.randomUUID() + ".json");
        writeState(path, state);
        Files.deleteIfExists(legacyPath);
        PendingIncrement increment = new PendingIncrement(path, state, clusterId, isNew);
        return isNew ? increment : increment.continueImport(warnings);
    }

    String getIncrementId() {
        return state.incrementId;
    }

    /** The import may still be unfinished in the cluster in which it began, unless this one has replaced that. */
    void finishImport() throws IOException {
        if (state.clusterId.equals(clusterId)) {
            Files.deleteIfExists(path);
            return;
        }
        List<String> finishedIds = new ArrayList<>(state.finishedClusterIds);
        finishedIds.add(clusterId);
        writeState(
                path,
                new State(
                        state.incrementId,
                        state.clusterId,
                        state.startMillis,
                        state.inputHash,
                        state.sourceHashes,
                        finishedIds));
    }

    /** Call it if this command has certainly applied nothing, so that the input may be corrected. */
    void cancelImport() throws IOException {
        if (isNew) {
            Files.deleteIfExists(path);
        }
    }

    private PendingIncrement continueImport(Consumer<String> warnings) {
        Instant startTime = Instant.ofEpochMilli(state.startMillis);
        if (state.isExpired()) {
            throw new IllegalArgumentException("an import of this input began at " + startTime + " and did not finish,"
                    + " and the cluster may have forgotten which increments it applied; import all rows of these tags"
                    + " with --replace or, if it applied none, delete " + path);
        }
        warnings.accept("continuing the unfinished import of this input from " + startTime
                + "; the increments that it applied are skipped");
        return this;
    }

    private static void checkDisjoint(Path path, State state, Set<String> sourceHashes) {
        if (!Collections.disjoint(state.sourceHashes, sourceHashes)) {
            throw new IllegalArgumentException("an import of some of these files began at "
                    + Instant.ofEpochMilli(state.startMillis) + " with other content or options, and has not finished,"
                    + " so its rows could be added twice; repeat it unchanged, and then import only the further rows;"
                    + " to abandon it, delete " + path + " and import all rows of these tags with --replace");
        }
    }

    /** Deletes the expired files of imports that have succeeded in another cluster. */
    private static Map<Path, State> readStates(Path directory, String namePrefix) throws IOException {
        Map<Path, State> states = new LinkedHashMap<>();
        try (DirectoryStream<Path> paths = Files.newDirectoryStream(directory, namePrefix + "*.json")) {
            for (Path path : paths) {
                try {
                    State state = Json.MAPPER.readValue(Files.readAllBytes(path), State.class);
                    if (state.isExpired() && !state.finishedClusterIds.isEmpty()) {
                        Files.delete(path);
                    } else {
                        states.put(path, state);
                    }
                } catch (NoSuchFileException _) {
                    // A concurrent command has finished.
                } catch (JsonProcessingException e) {
                    throw new IllegalArgumentException(
                            path + " is damaged, so an unfinished import with this template cannot be"
                                    + " recognized; delete it, and import all rows of its tags with --replace",
                            e);
                }
            }
        }
        return states;
    }

    private static void writeState(Path path, State state) throws IOException {
        Path draft = Files.createTempFile(path.getParent(), "draft", "");
        Files.write(draft, Json.MAPPER.writeValueAsBytes(state), StandardOpenOption.WRITE, StandardOpenOption.SYNC);
        Files.move(draft, path, StandardCopyOption.ATOMIC_MOVE);
        try (FileChannel directory = FileChannel.open(path.getParent())) {
            directory.force(true);
        }
    }

    /** Also passes the content to {@code totalDigest}. */
    private static String computeContentHash(Source source, TableColumns columns, MessageDigest totalDigest)
            throws IOException {
        if (!source.isRepeatable()) {
            throw new IllegalArgumentException("--increment could not recognize a repetition of the pipe "
                    + source.location() + "; pass --increment-id with a name for this input");
        }
        MessageDigest digest = Checksums.createSha256();
        try (InputStream content = new DigestInputStream(source.openContent(columns, _ -> {}), digest)) {
            content.transferTo(new DigestOutputStream(OutputStream.nullOutputStream(), totalDigest));
        }
        return formatDigest(digest);
    }

    private static String computeHash(String text) {
        MessageDigest digest = Checksums.createSha256();
        digest.update(text.getBytes(UTF_8));
        return formatDigest(digest);
    }

    private static String formatDigest(MessageDigest digest) {
        return HexFormat.of().formatHex(digest.digest(), 0, 16);
    }
}
