package io.orthant.cli.importing.source;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.orthant.client.api.TableColumns;
import io.orthant.server.codec.Checksums;
import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds different files with the same decompressed content, whose rows a sum would add twice. */
final class SourceCopies {
    /** Only sources that agree in this many bytes are read to their end. */
    private static final int PREFIX_BYTES = 16 << 10;

    private SourceCopies() {}

    /** @throws IllegalArgumentException if one of the repeatable {@code sources} has rows, and is a copy of another */
    static void checkNoCopies(List<Source> sources, TableColumns columns) {
        groupEqualSources(sources, PREFIX_BYTES)
                .flatMap(candidates -> groupEqualSources(candidates, Long.MAX_VALUE))
                .filter(copies -> !areDistinctParts(copies) && hasRows(copies.getFirst(), columns))
                .findFirst()
                .ifPresent(copies -> {
                    throw new IllegalArgumentException(
                            copies.getFirst().location() + " and "
                                    + copies.getLast().location()
                                    + " have the same content, so a sum would add those rows"
                                    + " twice; omit the copy or, if both are meant, join them into one file; nothing was imported");
                });
    }

    /** Returns each group of at least two sources that agree in their first {@code maxByteCount} bytes. */
    private static Stream<List<Source>> groupEqualSources(List<Source> sources, long maxByteCount) {
        return sources.stream()
                .collect(Collectors.groupingBy(
                        source -> computeDigest(source, maxByteCount), LinkedHashMap::new, Collectors.toList()))
                .values()
                .stream()
                .filter(group -> group.size() > 1);
    }

    private static String computeDigest(Source source, long maxByteCount) {
        MessageDigest digest = Checksums.createSha256();
        try (InputStream stored = new BufferedInputStream(source.opener().open());
                InputStream content = Source.decompress(stored)) {
            byte[] block;
            long byteCount = 0;
            do {
                block = content.readNBytes(PREFIX_BYTES);
                digest.update(block);
                byteCount += block.length;
            } while (block.length > 0 && byteCount < maxByteCount);
        } catch (IOException e) {
            throw Source.createReadError(source.location(), e);
        }
        return HexFormat.of().formatHex(digest.digest());
    }

    /** The tasks of a job write each row once, also if two of their parts are equal. */
    private static boolean areDistinctParts(List<Source> copies) {
        return copies.stream()
                        .filter(source -> JobOutput.isPartName(source.fileName()))
                        .map(Source::getStem)
                        .distinct()
                        .count()
                == copies.size();
    }

    private static boolean hasRows(Source source, TableColumns columns) {
        try (BufferedReader reader =
                new BufferedReader(new InputStreamReader(source.openContent(columns, _ -> {}), ISO_8859_1))) {
            return reader.lines().filter(line -> !line.isBlank()).limit(2).count() > 1;
        } catch (IOException e) {
            throw Source.createReadError(source.location(), e);
        } catch (UncheckedIOException e) {
            throw Source.createReadError(source.location(), new IOException(e.getMessage(), e));
        }
    }
}
