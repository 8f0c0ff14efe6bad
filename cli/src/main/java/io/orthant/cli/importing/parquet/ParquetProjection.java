package io.orthant.cli.importing.parquet;

import dev.hardwood.internal.metadata.PageHeader;
import dev.hardwood.internal.thrift.PageHeaderReader;
import dev.hardwood.internal.thrift.ThriftCompactReader;
import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.ColumnMetaData;
import dev.hardwood.metadata.FileMetaData;
import dev.hardwood.metadata.PageType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.metadata.Statistics;
import dev.hardwood.schema.SchemaNode;
import io.orthant.bitmap.expression.TagNames;
import io.orthant.client.api.TableColumns;
import io.orthant.server.ingest.format.ColumnSelection;
import io.orthant.server.ingest.format.IgnoredColumn;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Chooses the columns of a Parquet file that are read: those that the import uses, and those that can mark a removal. */
final class ParquetProjection {
    /** A column of operations has a dictionary or short values. Skipping the others keeps a wide table cheap. */
    private static final long MAX_MARKER_BYTES = 32;

    /** For the headers and the dictionary of a column chunk. */
    private static final long CHUNK_OVERHEAD_BYTES = 1024;

    /** Holds hundreds of operations. A column with more distinct values is data. */
    private static final int MAX_DICTIONARY_BYTES = 8 << 10;

    private final Path file;
    private final Map<String, Boolean> markerResultsByPath = new HashMap<>();
    private final TableColumns columns;
    private final Map<String, List<ColumnMetaData>> chunksByPath;

    /** @param metadata that of {@code file} */
    ParquetProjection(Path file, FileMetaData metadata, TableColumns columns) {
        this.file = file;
        this.columns = columns;
        chunksByPath = metadata.rowGroups().stream()
                .flatMap(group -> group.columns().stream())
                .map(ColumnChunk::metaData)
                .collect(Collectors.groupingBy(ParquetProjection::getPath));
    }

    static String getPath(ColumnMetaData chunk) {
        return String.join(".", chunk.pathInSchema().elements());
    }

    /** Returns whether {@code field} is a tag column that holds lists of plain values. */
    static boolean isTagList(SchemaNode field, TableColumns columns) {
        return field instanceof SchemaNode.GroupNode group
                && group.isList()
                && group.getListElement() instanceof SchemaNode.PrimitiveNode
                && ColumnSelection.isTagColumn(columns, field.name());
    }

    /** Returns the dotted paths of the leaves of a top-level field that are read. */
    List<String> listPaths(SchemaNode field) {
        if (!ColumnSelection.isSelected(columns, field.name())) {
            return listMarkerPaths(field, field.name()).toList();
        }
        if (isTagList(field, columns)) {
            return chunksByPath.keySet().stream()
                    .filter(path -> path.startsWith(field.name() + "."))
                    .toList();
        }
        if (!(field instanceof SchemaNode.PrimitiveNode) || field.maxRepetitionLevel() > 0) {
            throw new IllegalArgumentException(
                    "column " + TagNames.describe(field.name()) + " is a list, map or struct; write one value per row");
        }
        return List.of(field.name());
    }

    private Stream<String> listMarkerPaths(SchemaNode field, String path) {
        return switch (field) {
            case SchemaNode.PrimitiveNode leaf ->
                leaf.maxRepetitionLevel() == 0 && canMarkRemoval(leaf, path) ? Stream.of(path) : Stream.empty();
            case SchemaNode.GroupNode group
            when group.isMap() -> {
                List<String> paths = chunksByPath.keySet().stream()
                        .filter(leafPath -> leafPath.startsWith(path + "."))
                        .sorted()
                        .toList();
                yield group.getMapValue() instanceof SchemaNode.PrimitiveNode
                                && paths.stream().allMatch(this::isShort)
                        ? paths.stream()
                        : Stream.empty();
            }
            case SchemaNode.GroupNode group ->
                group.isStruct()
                        ? group.children().stream().flatMap(child -> listMarkerPaths(child, path + "." + child.name()))
                        : Stream.empty();
        };
    }

    private boolean canMarkRemoval(SchemaNode.PrimitiveNode leaf, String path) {
        boolean isText = leaf.type() == PhysicalType.BYTE_ARRAY;
        return switch (IgnoredColumn.classifyName(path, columns.namesTags())) {
            case OTHER -> isText;
            case ATTRIBUTE -> isText && isShort(path) && markerResultsByPath.computeIfAbsent(path, this::mayHoldMarker);
            default -> true;
        };
    }

    /** Returns whether a text column among user attributes may hold a word for a removal, or an object. */
    private boolean mayHoldMarker(String path) {
        try (FileChannel input = FileChannel.open(file)) {
            for (ColumnMetaData chunk : getChunks(path).toList()) {
                if (chunk.numValues() > 0 && mayHoldMarker(input, chunk)) {
                    return true;
                }
            }
            return false;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static boolean mayHoldMarker(FileChannel input, ColumnMetaData chunk) throws IOException {
        ThriftCompactReader pages = ParquetPages.openPages(input, chunk);
        PageHeader header = PageHeaderReader.read(pages);
        if (header.type() != PageType.DICTIONARY_PAGE) {
            return true;
        }
        if (header.uncompressedPageSize() <= MAX_DICTIONARY_BYTES) {
            return ParquetPages.readDictionary(pages, header, chunk).stream().anyMatch(ParquetProjection::isMarker);
        }
        // An opening brace sorts after the letters of ASCII.
        Statistics statistics = chunk.statistics();
        return statistics == null
                || statistics.maxValue() == null
                || isMarker(new String(statistics.maxValue(), StandardCharsets.UTF_8));
    }

    private static boolean isMarker(String value) {
        return value.startsWith("{") || IgnoredColumn.ATTRIBUTE.indicatesRemoval(value);
    }

    private Stream<ColumnMetaData> getChunks(String path) {
        return chunksByPath.getOrDefault(path, List.of()).stream();
    }

    private boolean isShort(String path) {
        return getChunks(path)
                .allMatch(chunk ->
                        chunk.totalUncompressedSize() <= CHUNK_OVERHEAD_BYTES + MAX_MARKER_BYTES * chunk.numValues());
    }
}
