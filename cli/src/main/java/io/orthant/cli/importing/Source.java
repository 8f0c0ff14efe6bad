package io.orthant.cli.importing;

import io.orthant.server.ingest.ImportBody;
import java.io.BufferedInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.LongConsumer;

/**
 * One input: a file, a zip entry or a pipe.
 *
 * @param location names the input in messages
 * @param byteCount the bytes that {@code opener} delivers; 0 for a pipe
 * @param isRepeatable false for a pipe, which can be read only once
 */
public record Source(
        String location, String fileName, long byteCount, boolean isZipEntry, boolean isRepeatable, Opener opener) {

    /** Opens the stored bytes. */
    public interface Opener {
        InputStream open() throws IOException;
    }

    /** Opens a file or a named pipe, decompressed if it is gzipped. */
    public static InputStream openFile(Path path) throws IOException {
        return ofPipe(path).openContent(_ -> {});
    }

    static Source ofPipe(Path path) {
        return new Source(path.toString(), "", 0, false, false, () -> Files.newInputStream(path));
    }

    /** Opens the content, decompressed if it is gzipped, and reports the stored bytes as they are read. */
    BufferedInputStream openContent(LongConsumer progress) throws IOException {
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
            return new BufferedInputStream(new ImportBody(stored).openContent()) {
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

    /** Returns the file name without {@code .gz} and a known extension. Other dots belong to the tag. */
    String getStem() {
        return fileName.replaceFirst("(?i)(\\.(txt|csv|tsv|ids|bin|roaring|roaring32|roaring64|rb))?(\\.gz)?$", "");
    }

    boolean hasTableExtension() {
        return fileName.matches("(?is).*\\.(csv|tsv)(\\.gz)?");
    }
}
