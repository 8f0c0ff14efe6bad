package io.orthant.cli.importing;

import io.orthant.server.ingest.TableParts;
import java.io.IOException;
import java.io.InputStream;
import java.util.Iterator;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/** Joins tables into one body of {@code format=parts}, so that they take effect together. */
final class PartsInputStream extends GeneratedInputStream {
    private final ZipOutputStream archive = new ZipOutputStream(output);
    private final byte[] buffer = new byte[64 << 10];
    private final Iterator<Source> sources;
    private final ImportSettings settings;
    private final LongConsumer progress;
    private InputStream part = InputStream.nullInputStream();

    PartsInputStream(List<Source> sources, ImportSettings settings, LongConsumer progress) {
        this.sources = sources.iterator();
        this.settings = settings;
        this.progress = progress;
        archive.setLevel(Deflater.NO_COMPRESSION);
    }

    @Override
    boolean writeNext() throws IOException {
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
        part = source.openContent(settings.columns(), progress);
        archive.putNextEntry(new ZipEntry(source.location()));
        return true;
    }

    @Override
    void closeInput() throws IOException {
        part.close();
        archive.close();
    }
}
