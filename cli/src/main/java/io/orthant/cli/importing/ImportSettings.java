package io.orthant.cli.importing;

import io.orthant.client.api.ImportFormat;
import io.orthant.server.ingest.TableImportReader;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Decides the format and the tag of each source.
 *
 * @param format null detects it from the content
 * @param tag null takes the tag of a bitmap or an ID list from {@code tagPrefix} and the file name
 */
public record ImportSettings(
        @Nullable ImportFormat format, @Nullable String tag, String tagPrefix, boolean replaces, int parallelism) {
    private static final int HEADER_BYTES = 16;
    private static final int ROARING_COOKIE = 12_346;
    private static final int ROARING_RUN_COOKIE = 12_347;
    private static final int BUNDLE_MAGIC = 'O' | 'R' << 8 | 'B' << 16 | '1' << 24;

    public ImportSettings {
        if (parallelism < 1 || parallelism > 256) {
            throw new IllegalArgumentException("--parallelism must be from 1 to 256, but is " + parallelism);
        }
        if (tag != null && !tagPrefix.isEmpty()) {
            throw new IllegalArgumentException("--tag and --tag-prefix exclude each other");
        }
    }

    /** Peeks at {@code content} without consuming it. */
    ImportFormat detectFormat(Source source, BufferedInputStream content) throws IOException {
        if (format != null) {
            return format;
        }
        content.mark(HEADER_BYTES);
        byte[] bytes = content.readNBytes(HEADER_BYTES);
        content.reset();
        ByteBuffer header = ByteBuffer.wrap(Arrays.copyOf(bytes, HEADER_BYTES)).order(ByteOrder.LITTLE_ENDIAN);
        // The 64-bit format starts with a bucket count, which can equal a cookie, so it is tested first.
        if (bytes.length >= Long.BYTES
                && header.getInt(Integer.BYTES) == 0
                && (bytes.length == Long.BYTES ? header.getInt(0) == 0 : isRoaringCookie(header.getInt(12)))) {
            return ImportFormat.ROARING64;
        }
        if (isRoaringCookie(header.getInt(0))) {
            return ImportFormat.ROARING32;
        }
        if (header.getInt(0) == BUNDLE_MAGIC) {
            return ImportFormat.BUNDLE;
        }
        boolean isIdList = tag != null || !tagPrefix.isEmpty() || (source.isZipEntry() && !source.hasTableExtension());
        return isIdList ? ImportFormat.IDS : ImportFormat.CSV;
    }

    /** Returns whether a source certainly has no removals. Adds commute, so such sources can load in any order. */
    boolean isAddOnly(Source source) {
        if (!source.isRepeatable()) {
            return false;
        }
        try (BufferedInputStream content = source.openContent(byteCount -> {})) {
            ImportFormat sourceFormat = detectFormat(source, content);
            boolean isTable = sourceFormat == ImportFormat.CSV || sourceFormat == ImportFormat.IDS;
            return !isTable || TableImportReader.isAddOnly(content, getTag(source, sourceFormat) != null);
        } catch (IOException e) {
            return false; // The upload reports the error.
        }
    }

    @Nullable
    String getTag(Source source, ImportFormat sourceFormat) {
        if (tag != null || sourceFormat == ImportFormat.CSV || sourceFormat == ImportFormat.BUNDLE) {
            return tag;
        }
        if (source.getStem().isEmpty()) {
            throw new IllegalArgumentException(
                    source.location() + " has no file name to take the tag from; pass --tag");
        }
        return tagPrefix + source.getStem();
    }

    private static boolean isRoaringCookie(int value) {
        return value == ROARING_COOKIE || (value & 0xFFFF) == ROARING_RUN_COOKIE;
    }
}
