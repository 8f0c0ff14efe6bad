package io.orthant.server.ingest.format;

import io.orthant.bitmap.ids.InvalidRoaringException;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.client.api.ImportFormat;
import io.orthant.client.api.ImportParameters;
import io.orthant.server.ingest.batch.IdScheme;
import io.orthant.server.ingest.batch.ImportBatch;
import io.orthant.server.ingest.batch.InvalidImportException;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads an input with the parsers of a node but without a cluster, so that a command can check it before it sends anything. */
public record LocalReader(IdScheme scheme, Executor executor) {
    /**
     * Passes the updates of {@code content}, which is decompressed and supports marks, to {@code consumer}. Returns the ignored columns.
     *
     * @param parts the input that a table is a part of, where it has {@code name}; null if it is a whole input
     */
    public List<String> readUpdates(
            InputStream content,
            ImportParameters parameters,
            @Nullable TableSet parts,
            String name,
            Consumer<UpdateBatch> consumer)
            throws IOException {
        ImportFormat format = parameters.format();
        String tag = ImportTargets.getValidTag(format, parameters.tag(), parameters.columns(), parameters.replace());
        ImportBatch.Sink sink = batch -> consumer.accept(batch.updates());
        try {
            switch (format) {
                case CSV, IDS -> {
                    TableImportReader reader = new TableImportReader(
                            content,
                            tag,
                            parameters.columns(),
                            format == ImportFormat.IDS ? TableUsage.ID_IMPORT : TableUsage.CSV_IMPORT,
                            scheme,
                            executor,
                            TableImportReader.BLOCK_BYTES,
                            sink);
                    return parts == null
                            ? reader.readRows()
                            : parts.readPart(name, reader).ignoredColumns();
                }
                case ROARING32, ROARING64 ->
                    new RoaringImportReader(content, scheme, sink)
                            .readBitmap(Objects.requireNonNull(tag), format == ImportFormat.ROARING64);
                case BUNDLE -> new RoaringImportReader(content, scheme, sink).readBundle();
                case PARTS -> throw new InvalidImportException("the format parts is for the HTTP API; pass the files");
            }
            return List.of();
        } catch (InvalidRoaringException e) {
            throw new InvalidImportException(String.valueOf(e.getMessage()));
        }
    }
}
