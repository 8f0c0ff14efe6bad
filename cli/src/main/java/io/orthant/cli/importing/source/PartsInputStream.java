package io.orthant.cli.importing.source;

import io.orthant.cli.importing.parquet.GeneratedInputStream;
import io.orthant.client.api.ImportFormat;
import io.orthant.server.ingest.batch.InvalidImportException;
import io.orthant.server.ingest.format.TableParts;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/** Joins tables into one body of {@code format=parts}, so that they take effect together. */
public final class PartsInputStream extends GeneratedInputStream {
    private static final int MAX_BLANK_BYTES = 1024;

    private final ZipOutputStream archive = new ZipOutputStream(output);
    private final byte[] buffer = new byte[64 << 10];
    private final Iterator<Source> sources;
    private final ImportSettings settings;
    private final LongConsumer progress;
    private final Map<String, Integer> useCounts = new HashMap<>(Map.of(TableParts.END_MARKER, 1));
    private String location = "";
    private InputStream part = InputStream.nullInputStream();

    public PartsInputStream(List<Source> sources, ImportSettings settings, LongConsumer progress) {
        this.sources = sources.iterator();
        this.settings = settings;
        this.progress = progress;
        archive.setLevel(Deflater.NO_COMPRESSION);
    }

    @Override
    protected boolean writeNext() throws IOException {
        try {
            return writePiece();
        } catch (IOException e) {
            throw new IOException(location + ": " + Source.describeReadError(e), e);
        }
    }

    private boolean writePiece() throws IOException {
        int byteCount = part.read(buffer);
        if (byteCount >= 0) {
            archive.write(buffer, 0, byteCount);
            return true;
        }
        part.close();
        if (!sources.hasNext()) {
            archive.putNextEntry(new ZipEntry(TableParts.END_MARKER));
            archive.close();
            return false;
        }
        Source source = sources.next();
        location = source.location();
        BufferedInputStream content = source.openContent(settings.columns(), progress);
        part = content;
        if (settings.replaces() && !settings.allowsEmpty()) {
            checkNotBlank(content);
        }
        ImportFormat format = settings.chooseParameters(source, content).format();
        if (format != ImportFormat.CSV && format != ImportFormat.IDS) {
            throw new InvalidImportException("it has the format " + format.getWireName()
                    + ", but only tables and lists of IDs can form one input");
        }
        // An argument may be repeated, and the names of entries must differ.
        int useCount = useCounts.merge(location, 1, Integer::sum);
        String name = location + (useCount > 1 ? " (" + useCount + ")" : "");
        archive.putNextEntry(TableParts.createEntry(name, format == ImportFormat.IDS));
        return true;
    }

    /** Refuses a blank input of a replace. It consumes nothing. */
    public static void checkNotBlank(BufferedInputStream content) throws IOException {
        content.mark(MAX_BLANK_BYTES);
        byte[] start = content.readNBytes(MAX_BLANK_BYTES);
        content.reset();
        if (start.length < MAX_BLANK_BYTES
                && new String(start, StandardCharsets.UTF_8)
                        .replace("\uFEFF", "")
                        .isBlank()) {
            throw new InvalidImportException(
                    "it is empty, as a failed export leaves it; to replace without its users, omit it or pass --allow-empty");
        }
    }

    @Override
    protected void closeInput() throws IOException {
        part.close();
        archive.close();
    }
}
