package io.orthant.cli.importing;

import com.github.luben.zstd.ZstdInputStream;
import io.orthant.client.api.TableColumns;
import io.orthant.server.ingest.ImportBody;
import io.orthant.server.ingest.InvalidImportException;
import java.io.BufferedInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One input: a file, a zip entry or a pipe.
 *
 * @param location names the input in messages
 * @param byteCount the bytes that {@code opener} delivers; 0 for a pipe
 * @param isRepeatable false for a pipe, which can be read only once
 * @param file null unless the input is a regular file
 * @param slice null unless the input is a part of a Parquet file
 */
public record Source(
        String location,
        String fileName,
        long byteCount,
        boolean isZipEntry,
        boolean isRepeatable,
        @Nullable Path file,
        @Nullable RowSlice slice,
        Opener opener) {
    /** A frame, or the skippable frame that pzstd writes first. */
    private static final List<String> ZSTD_PREFIXES = List.of("28b52ffd", "502a4d18");

    /** PAR1 and the first byte of a Thrift structure, a control character that no list of IDs has there. */
    private static final String PARQUET_PREFIX = "5041523115";

    /** Opens the stored bytes. */
    public interface Opener {
        InputStream open() throws IOException;
    }

    /** Opens a file or a named pipe, as {@link #openContent} does. */
    public static InputStream openFile(Path path) throws IOException {
        return ofPipe(path).openContent(TableColumns.DEFAULT, _ -> {});
    }

    static Source ofPipe(Path path) {
        return new Source(path.toString(), "", 0, false, false, null, null, () -> Files.newInputStream(path));
    }

    /** Returns at most {@code maxCount} sources with the same rows. Only a large Parquet file has more than one. */
    List<Source> splitRows(int maxCount) {
        if (file == null) {
            return List.of(this);
        }
        List<RowSlice> slices;
        try (InputStream stored = new BufferedInputStream(opener.open())) {
            slices = peekHex(stored).equals(PARQUET_PREFIX)
                    ? RowSlice.splitRowGroups(ParquetInputStream.readGroupRowCounts(file), maxCount)
                    : List.of();
        } catch (IOException _) {
            return List.of(this); // The upload reports the error.
        }
        return slices.size() < 2
                ? List.of(this)
                : slices.stream().map(this::selectRows).toList();
    }

    private Source selectRows(RowSlice rows) {
        String rowsLocation =
                String.format(Locale.ROOT, "%s, rows %,d to %,d", location, rows.startRow() + 1, rows.endRow());
        return new Source(rowsLocation, fileName, byteCount, isZipEntry, isRepeatable, file, rows, opener);
    }

    /** Opens the content, decompressed and with Parquet converted to CSV, and reports the stored bytes as they are read. */
    BufferedInputStream openContent(TableColumns columns, LongConsumer progress) throws IOException {
        InputStream stored = new FilterInputStream(opener.open()) {
            @Override
            public int read(byte[] buffer, int offset, int length) throws IOException {
                int readCount = in.read(buffer, offset, length);
                progress.accept(Math.max(0, readCount));
                return readCount;
            }

            @Override
            public int available() {
                // A channel's stream throws here for a pipe.
                return 0;
            }
        };
        try {
            return new BufferedInputStream(decodeContent(new BufferedInputStream(stored), columns, progress)) {
                @Override
                public void close() throws IOException {
                    super.close();
                    stored.close();
                }
            };
        } catch (IOException e) {
            stored.close();
            throw e;
        }
    }

    private InputStream decodeContent(InputStream stored, TableColumns columns, LongConsumer progress)
            throws IOException {
        if (file != null && peekHex(stored).equals(PARQUET_PREFIX)) {
            return new ParquetInputStream(file, slice, columns, progress);
        }
        InputStream content = ZSTD_PREFIXES.stream().anyMatch(peekHex(stored)::startsWith)
                ? new BufferedInputStream(new ZstdInputStream(stored))
                : new ImportBody(stored).openContent();
        if (!peekHex(content).equals(PARQUET_PREFIX)) {
            return content;
        }
        // Parquet's index is at its end. The open reader keeps the deleted copy readable.
        Path copy = Files.createTempFile("orthant-import", ".parquet");
        try (content;
                OutputStream output = Files.newOutputStream(copy)) {
            content.transferTo(output);
            return new ParquetInputStream(copy, null, columns, _ -> {});
        } finally {
            Files.delete(copy);
        }
    }

    private static String peekHex(InputStream input) throws IOException {
        input.mark(PARQUET_PREFIX.length() / 2);
        byte[] prefix = input.readNBytes(PARQUET_PREFIX.length() / 2);
        input.reset();
        return HexFormat.of().formatHex(prefix);
    }

    /** Returns the error for input that cannot be read. The message of a subclass of {@link IOException} may be only a path. */
    static IllegalArgumentException createReadError(String location, IOException cause) {
        String reason = cause.getClass() == IOException.class || cause instanceof InvalidImportException
                ? cause.getMessage()
                : cause.toString();
        return new IllegalArgumentException("cannot read " + location + ": " + reason, cause);
    }

    /** Returns the file name without a compression suffix and a known extension. Other dots belong to the tag. */
    String getStem() {
        return fileName.replaceFirst(
                "(?i)(\\.(txt|csv|tsv|ids|bin|roaring|roaring32|roaring64|rb|((snappy|zstd|gz)\\.)?parquet))?(\\.(gz|zstd?))?$",
                "");
    }

    boolean hasTableExtension() {
        return fileName.matches("(?is).*\\.(csv|tsv|parquet)(\\.(gz|zstd?))?");
    }
}
