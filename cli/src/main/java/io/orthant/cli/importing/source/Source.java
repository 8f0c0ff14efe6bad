package io.orthant.cli.importing.source;

import com.github.luben.zstd.ZstdInputStream;
import io.orthant.cli.importing.parquet.ParquetInputStream;
import io.orthant.cli.importing.parquet.RowSlice;
import io.orthant.client.PipeInputStream;
import io.orthant.client.api.TableColumns;
import io.orthant.server.ingest.Importer;
import io.orthant.server.ingest.batch.InvalidImportException;
import io.orthant.server.ingest.format.ImportBody;
import io.orthant.server.storage.Storage;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.File;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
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
 * @param isPart whether it was found in a directory or an archive, or is named like the part of a table
 * @param isRepeatable false for a pipe, which can be read only once
 * @param file null unless the input is a regular file
 * @param slice null unless the input is a part of a Parquet file
 */
public record Source(
        String location,
        String fileName,
        long byteCount,
        boolean isZipEntry,
        boolean isPart,
        boolean isRepeatable,
        @Nullable Path file,
        @Nullable RowSlice slice,
        Opener opener) {
    /** A frame, or the skippable frame that pzstd writes first. */
    private static final List<String> ZSTD_PREFIXES = List.of("28b52ffd", "502a4d18");

    /** PAR1 and the first byte of a Thrift structure, a control character that no list of IDs has there. */
    private static final String PARQUET_PREFIX = "5041523115";

    private static final int MAX_VERIFIED_PIPE_BYTES = Math.toIntExact(Importer.VALIDATED_BODY_BYTES);

    /** Opens the stored bytes. */
    public interface Opener {
        InputStream open() throws IOException;
    }

    private interface FileReader<T> {
        T readFile(Path path) throws IOException;
    }

    /** Opens a file, a named pipe or {@code -}, as {@link #openContent} does. */
    public static InputStream openFile(Path path) throws IOException {
        return ofPipe(path).openContent(TableColumns.DEFAULT, _ -> {});
    }

    static Source ofFile(String location, String fileName, Path file, boolean isPart) throws IOException {
        return new Source(
                location,
                fileName,
                Files.size(file),
                false,
                isPart,
                true,
                file,
                null,
                () -> Files.newInputStream(file));
    }

    static boolean isStandardInput(Path path) {
        return path.toString().equals("-");
    }

    /** Returns whether a command's argument is {@code -}, an existing path, an {@code s3://} URL, or has the extension of an input. */
    public static boolean looksLikeInput(String argument) {
        return argument.equals("-")
                || argument.startsWith(Storage.S3_SCHEME)
                || new File(argument).exists()
                || argument.matches("(?is).*\\.(txt|csv|tsv|parquet|gz|zstd?|zip)");
    }

    static Source ofPipe(Path path) {
        if (isStandardInput(path)) {
            return new Source(
                    "standard input", "", 0, false, false, false, null, null, () -> new PipeInputStream(System.in));
        }
        return new Source(
                path.toString(),
                "",
                0,
                false,
                false,
                false,
                null,
                null,
                () -> Files.isRegularFile(path)
                        ? Files.newInputStream(path)
                        : new PipeInputStream(Files.newInputStream(path)));
    }

    /** Returns at most {@code maxCount} sources with the same rows. Only a large Parquet file has more than one. */
    public List<Source> splitRows(int maxCount) {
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

    /** Returns about the heap that reading takes if this is a repeatable source of Parquet, and otherwise 0. */
    long estimateHeapBytes(TableColumns columns) {
        if (!isRepeatable) {
            return 0;
        }
        try (InputStream stored = new BufferedInputStream(opener.open())) {
            if (file != null && peekHex(stored).equals(PARQUET_PREFIX)) {
                return ParquetInputStream.estimateHeapBytes(file, slice, columns);
            }
            try (InputStream content = decompress(stored)) {
                return peekHex(content).equals(PARQUET_PREFIX)
                        ? readCopy(content, copy -> ParquetInputStream.estimateHeapBytes(copy, null, columns))
                        : 0;
            }
        } catch (IOException _) {
            return 0; // The upload reports the error.
        }
    }

    private Source selectRows(RowSlice rows) {
        String rowsLocation =
                String.format(Locale.ROOT, "%s, rows %,d to %,d", location, rows.startRow() + 1, rows.endRow());
        return new Source(rowsLocation, fileName, byteCount, isZipEntry, isPart, isRepeatable, file, rows, opener);
    }

    /** Returns whether the content of a repeatable source may be larger than the part of a body that a node validates first. */
    public boolean mayExceedValidatedBytes() throws IOException {
        try (InputStream stored = new BufferedInputStream(opener.open())) {
            return byteCount > Importer.VALIDATED_BODY_BYTES
                    || isCompressed(stored)
                    || peekHex(stored).equals(PARQUET_PREFIX);
        }
    }

    /** Returns whether a repeatable source has no bytes after decompression. */
    boolean isEmpty() {
        try (InputStream stored = new BufferedInputStream(opener.open());
                InputStream content = decompress(stored)) {
            return content.read() < 0;
        } catch (IOException e) {
            throw createReadError(location, e);
        }
    }

    /**
     * Reads a compressed source to its end, where its checksum is. The node sees only the decompressed bytes, and would import
     * those of a damaged source before the damage shows. Returns a source with the same content.
     */
    public Source verifyChecksums() throws IOException {
        if (!isRepeatable) {
            return verifyPipe();
        }
        try (InputStream stored = new BufferedInputStream(opener.open())) {
            if (isZipEntry || isCompressed(stored)) {
                readToEnd(stored);
            }
        }
        return this;
    }

    /** Verifies as much of a pipe as a node would of a compressed body. */
    private Source verifyPipe() throws IOException {
        InputStream stored = new BufferedInputStream(countBytes(opener.open(), _ -> {}));
        try {
            if (isCompressed(stored)) {
                byte[] start = stored.readNBytes(MAX_VERIFIED_PIPE_BYTES + 1);
                if (start.length <= MAX_VERIFIED_PIPE_BYTES) {
                    readToEnd(new ByteArrayInputStream(start));
                }
                return withStream(new SequenceInputStream(new ByteArrayInputStream(start), stored));
            }
        } catch (IOException e) {
            stored.close();
            throw e;
        }
        return withStream(stored);
    }

    private Source withStream(InputStream stored) {
        return new Source(location, fileName, byteCount, false, false, false, null, null, () -> stored);
    }

    private static void readToEnd(InputStream stored) throws IOException {
        try (InputStream content = decompress(stored)) {
            content.transferTo(OutputStream.nullOutputStream());
        }
    }

    private static boolean isCompressed(InputStream stored) throws IOException {
        return isZstd(stored) || ImportBody.isGzip(stored);
    }

    private static boolean isZstd(InputStream stored) throws IOException {
        return ZSTD_PREFIXES.stream().anyMatch(peekHex(stored)::startsWith);
    }

    static InputStream decompress(InputStream stored) throws IOException {
        return isZstd(stored)
                ? new BufferedInputStream(new ZstdInputStream(stored))
                : new ImportBody(stored).openContent();
    }

    /** Opens the content, decompressed and with Parquet converted to CSV, and reports the stored bytes as they are read. */
    public BufferedInputStream openContent(TableColumns columns, LongConsumer progress) throws IOException {
        InputStream stored = countBytes(opener.open(), progress);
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

    public static InputStream countBytes(InputStream input, LongConsumer progress) {
        return new FilterInputStream(input) {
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
    }

    private InputStream decodeContent(InputStream stored, TableColumns columns, LongConsumer progress)
            throws IOException {
        if (file != null && peekHex(stored).equals(PARQUET_PREFIX)) {
            return new ParquetInputStream(file, slice, columns, progress);
        }
        InputStream content = decompress(stored);
        if (!peekHex(content).equals(PARQUET_PREFIX)) {
            return content;
        }
        // The open reader keeps the deleted copy readable.
        return readCopy(content, copy -> new ParquetInputStream(copy, null, columns, _ -> {}));
    }

    /** Parquet's index is at its end, so only a file can be read. */
    private static <T> T readCopy(InputStream content, FileReader<T> reader) throws IOException {
        Path copy = Files.createTempFile("orthant-import", ".parquet");
        copy.toFile().deleteOnExit();
        try (content;
                OutputStream output = Files.newOutputStream(copy)) {
            content.transferTo(output);
            return reader.readFile(copy);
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

    /** Returns the error for input that cannot be read. */
    static IllegalArgumentException createReadError(String location, IOException cause) {
        return new IllegalArgumentException("cannot read " + location + ": " + describeReadError(cause), cause);
    }

    /** The message of a subclass of {@link IOException} may be only a path. */
    public static String describeReadError(IOException cause) {
        return cause.getClass() == IOException.class || cause instanceof InvalidImportException
                ? String.valueOf(cause.getMessage())
                : cause.toString();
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
