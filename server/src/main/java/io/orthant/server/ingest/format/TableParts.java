package io.orthant.server.ingest.format;

import io.orthant.server.ingest.batch.ImportBatch;
import io.orthant.server.ingest.batch.InvalidImportException;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipInputStream;

/** Reads {@code format=parts}: a zip stream of tables, each with its own header. */
public final class TableParts {
    /** The name of the last entry. Without it, a stream that is cut between two entries would look complete. */
    public static final String END_MARKER = "_SUCCESS";

    /** A zip extra field without data that marks a part as {@code format=ids}. */
    private static final byte[] ID_LIST_FIELD = {'I', 'D', 0, 0};

    public interface PartOpener {
        TableImportReader openPart(InputStream part, TableUsage usage, ImportBatch.Sink sink) throws IOException;
    }

    private TableParts() {}

    /** Returns the entry of a part that is read as {@code format=ids} if {@code isIdList}, and else as {@code format=csv}. */
    public static ZipEntry createEntry(String name, boolean isIdList) {
        ZipEntry entry = new ZipEntry(name);
        if (isIdList) {
            entry.setExtra(ID_LIST_FIELD.clone());
        }
        return entry;
    }

    /** Returns the names of the columns that any part ignores. */
    public static List<String> readParts(InputStream content, ImportBatch.Sink sink, PartOpener opener)
            throws IOException {
        Set<String> ignoredColumns = new LinkedHashSet<>();
        TableSet tables = new TableSet();
        try (ZipInputStream parts = new ZipInputStream(content)) {
            for (ZipEntry entry = parts.getNextEntry(); entry != null; entry = parts.getNextEntry()) {
                String name = entry.getName();
                if (name.equals(END_MARKER)) {
                    if (parts.getNextEntry() != null) {
                        break;
                    }
                    tables.checkParts();
                    return List.copyOf(ignoredColumns);
                }
                try {
                    TableImportReader reader = opener.openPart(
                            new ImportBody(parts).openContent(),
                            Arrays.equals(entry.getExtra(), ID_LIST_FIELD)
                                    ? TableUsage.ID_IMPORT
                                    : TableUsage.CSV_IMPORT,
                            batch -> sink.acceptBatch(batch.withEndPosition(batch.endPosition() + " of " + name)));
                    ignoredColumns.addAll(tables.readPart(name, reader).ignoredColumns());
                } catch (InvalidImportException e) {
                    throw new InvalidImportException(name + ": " + e.getMessage());
                }
            }
        } catch (ZipException e) {
            throw new InvalidImportException("the zip stream is corrupt: " + e.getMessage());
        }
        throw new InvalidImportException("format=parts needs a zip stream whose last entry is " + END_MARKER);
    }
}
