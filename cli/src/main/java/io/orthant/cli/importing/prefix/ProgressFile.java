package io.orthant.cli.importing.prefix;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.orthant.server.codec.Checksums;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Lists the committed parts of the last replace of one prefix in one cluster, so that a repetition can skip them. Its first line identifies
 * the input. Losing the file or its end costs only time, so an error of it fails no replace.
 */
final class ProgressFile {
    /** The next night's run must replace all parts, even if its input is the same. */
    private static final Duration MAX_AGE = Duration.ofHours(6);

    private final Path path;
    private final Consumer<String> warnings;
    private boolean isWritable = true;

    ProgressFile(Path directory, String clusterId, String prefix, Consumer<String> warnings) {
        path = directory.resolve(computeHash(clusterId + "\n" + prefix));
        this.warnings = warnings;
    }

    static String computeHash(String text) {
        return HexFormat.of().formatHex(Checksums.createSha256().digest(text.getBytes(UTF_8)), 0, 16);
    }

    /** Returns the keys of the parts that an interrupted replace with {@code inputKey} has committed, or starts a new list. */
    Set<String> startReplace(String inputKey) {
        try {
            if (Files.exists(path)
                    && Files.getLastModifiedTime(path).toInstant().plus(MAX_AGE).isAfter(Instant.now())) {
                List<String> lines =
                        new String(Files.readAllBytes(path), UTF_8).lines().toList();
                if (!lines.isEmpty() && lines.getFirst().equals(inputKey)) {
                    return Set.copyOf(lines);
                }
            }
            Files.createDirectories(path.getParent());
            Files.writeString(path, inputKey);
        } catch (IOException e) {
            reportError(e);
        }
        return Set.of();
    }

    synchronized void recordPart(String partKey) {
        try {
            if (isWritable) {
                // A line that a crash has cut must not swallow this one.
                Files.writeString(path, "\n" + partKey, StandardOpenOption.APPEND);
            }
        } catch (IOException e) {
            reportError(e);
        }
    }

    void finishReplace() {
        try {
            Files.deleteIfExists(path);
        } catch (IOException e) {
            reportError(e);
        }
    }

    private synchronized void reportError(IOException error) {
        if (isWritable) {
            isWritable = false;
            warnings.accept(
                    "cannot keep the progress in " + path + ", so an interrupted replace would start over: " + error);
        }
    }
}
