package io.orthant.cli.importing;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.orthant.cli.importing.source.Source;
import io.orthant.client.api.TableColumns;
import io.orthant.server.codec.Checksums;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;

/**
 * The increment ID of an import that has not succeeded yet. It is kept in a file that is named after the cluster, the options and the
 * input's content, so that a repetition of the command continues the import.
 */
record PendingIncrement(Path path, String incrementId) {
    /** Below the day for which ranges remember a producer. */
    private static final Duration MAX_AGE = Duration.ofHours(20);

    static PendingIncrement open(
            Path directory, String clusterId, TableColumns columns, List<Source> sources, Consumer<String> warnings)
            throws IOException {
        MessageDigest digest = Checksums.createSha256();
        digest.update((clusterId + columns).getBytes(UTF_8));
        for (Source source : sources) {
            if (!source.isRepeatable()) {
                throw new IllegalArgumentException("--increment could not recognize a repetition of the pipe "
                        + source.location() + "; pass --increment-id with a name for this input");
            }
            try (InputStream content = new DigestInputStream(source.openContent(columns, _ -> {}), digest)) {
                content.transferTo(OutputStream.nullOutputStream());
            }
        }
        Path path = directory.resolve("increment-" + HexFormat.of().formatHex(digest.digest(), 0, 16));
        // A crash before the ID was written leaves an empty file, and then nothing was sent.
        if (!Files.exists(path) || Files.size(path) == 0) {
            Files.createDirectories(directory);
            String incrementId = UUID.randomUUID().toString();
            Files.writeString(
                    path, incrementId, StandardOpenOption.CREATE, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
            return new PendingIncrement(path, incrementId);
        }
        Instant startTime = Files.getLastModifiedTime(path).toInstant();
        if (startTime.plus(MAX_AGE).isBefore(Instant.now())) {
            throw new IllegalArgumentException("an import of this input began at " + startTime + " and did not finish,"
                    + " and the cluster may have forgotten which increments it applied; import all rows of these tags"
                    + " with --replace or, if it applied none, delete " + path);
        }
        warnings.accept("continuing the unfinished import of this input from " + startTime
                + "; the increments that it applied are skipped");
        return new PendingIncrement(path, Files.readString(path));
    }

    void finishImport() throws IOException {
        Files.deleteIfExists(path);
    }
}
