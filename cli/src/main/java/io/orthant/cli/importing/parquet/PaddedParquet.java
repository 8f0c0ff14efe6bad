package io.orthant.cli.importing.parquet;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.hardwood.InputFile;
import dev.hardwood.internal.metadata.PageHeader;
import dev.hardwood.internal.thrift.FileMetaDataWriter;
import dev.hardwood.internal.thrift.PageHeaderReader;
import dev.hardwood.internal.thrift.PageHeaderWriter;
import dev.hardwood.internal.thrift.ThriftCompactReader;
import dev.hardwood.internal.thrift.ThriftCompactWriter;
import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.ColumnMetaData;
import dev.hardwood.metadata.CompressionCodec;
import dev.hardwood.metadata.Encoding;
import dev.hardwood.metadata.FileMetaData;
import dev.hardwood.metadata.PageType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.metadata.RepetitionType;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.metadata.SchemaElement;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.zip.CRC32;

/**
 * Copies a file of fastparquet without the zero bytes that it appends to each data page of version 1. Hardwood refuses those as
 * damage, and has no option for them. See journal/bugs/valid-import-files-refused.md.
 */
final class PaddedParquet {
    private static final byte[] MAGIC = "PAR1".getBytes(US_ASCII);
    private static final byte[] PADDING = new byte[8];

    private static final int SCHEMA_FIELD_ID = 2;
    private static final int REPETITION_FIELD_ID = 3;
    private static final byte THRIFT_FALSE = 2;

    /** Holds the schema of thousands of columns. */
    private static final int MAX_EMPTY_FILE_BYTES = 1 << 20;

    private PaddedParquet() {}

    /** Returns {@code path} as an input. In a file without rows, fastparquet omits the element type of the row groups. */
    static InputFile openInput(Path path) throws IOException {
        if (Files.size(path) <= MAX_EMPTY_FILE_BYTES) {
            String bytes = Files.readString(path, ISO_8859_1);
            // The footer of such a file follows the magic number. Its fields 3 and 4 are 0 rows and an empty list.
            if (bytes.startsWith("PAR1\u0015\u0002\u0019") && bytes.contains("fastparquet")) {
                return InputFile.of(ByteBuffer.wrap(
                        bytes.replace("\u0016\0\u0019\0", "\u0016\0\u0019\f").getBytes(ISO_8859_1)));
            }
        }
        return InputFile.of(path);
    }

    static boolean hasPadding(Path path, FileMetaData metadata) throws IOException {
        if (metadata.createdBy() == null
                || !metadata.createdBy().startsWith("fastparquet")
                || metadata.numRows() == 0) {
            return false;
        }
        ColumnMetaData column =
                metadata.rowGroups().getFirst().columns().getFirst().metaData();
        try (FileChannel input = FileChannel.open(path)) {
            ThriftCompactReader pages = ParquetPages.openPages(input, column);
            PageHeader header = PageHeaderReader.read(pages);
            if (header.type() == PageType.DICTIONARY_PAGE) {
                pages.readSlice(header.compressedPageSize());
                header = PageHeaderReader.read(pages);
            }
            return header.type() == PageType.DATA_PAGE;
        }
    }

    /** Writes the pages uncompressed. Hardwood still checks that each one holds exactly its values. */
    static void copyFile(Path path, FileMetaData metadata, Path copy) throws IOException {
        try (FileChannel input = FileChannel.open(path);
                FileChannel output = FileChannel.open(copy, StandardOpenOption.WRITE);
                OutputStream stream = Channels.newOutputStream(output)) {
            stream.write(MAGIC);
            List<RowGroup> groups = new ArrayList<>();
            for (RowGroup group : metadata.rowGroups()) {
                long startOffset = output.position();
                List<ColumnChunk> columns = new ArrayList<>();
                for (ColumnChunk column : group.columns()) {
                    columns.add(new ColumnChunk(
                            copyColumn(input, column.metaData(), output, stream), null, null, null, null, null));
                }
                groups.add(new RowGroup(columns, output.position() - startOffset, group.numRows()));
            }
            ThriftCompactWriter writer = new ThriftCompactWriter();
            FileMetaDataWriter.write(
                    writer,
                    new FileMetaData(
                            metadata.version(),
                            repairSchema(input, metadata.schema()),
                            metadata.numRows(),
                            groups,
                            Map.of(),
                            "orthant",
                            List.of()));
            byte[] footer = writer.toByteArray();
            stream.write(footer);
            stream.write(ByteBuffer.allocate(Integer.BYTES)
                    .order(ByteOrder.LITTLE_ENDIAN)
                    .putInt(footer.length)
                    .array());
            stream.write(MAGIC);
        }
    }

    /** With {@code has_nulls="infer"}, fastparquet stores a column's repetition type as a boolean, which Hardwood skips. */
    private static List<SchemaElement> repairSchema(FileChannel input, List<SchemaElement> schema) throws IOException {
        long footerEnd = input.size() - Integer.BYTES - MAGIC.length;
        int footerLength = input.map(FileChannel.MapMode.READ_ONLY, footerEnd, Integer.BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .getInt();
        ByteBuffer footer = input.map(FileChannel.MapMode.READ_ONLY, footerEnd - footerLength, footerLength);
        ThriftCompactReader elements = new ThriftCompactReader(footer);
        skipToField(elements, SCHEMA_FIELD_ID);
        elements.readListHeader();
        List<SchemaElement> repaired = new ArrayList<>();
        for (SchemaElement element : schema) {
            int header = skipToField(new ThriftCompactReader(footer, elements.getBytesRead()), REPETITION_FIELD_ID);
            elements.skipStruct();
            RepetitionType repetition = element.repetitionType();
            if (ThriftCompactReader.fieldId(header) == REPETITION_FIELD_ID
                    && ThriftCompactReader.fieldType(header) == THRIFT_FALSE) {
                repetition = RepetitionType.REQUIRED;
            }
            repaired.add(new SchemaElement(
                    element.name(),
                    element.type(),
                    element.typeLength(),
                    repetition,
                    element.numChildren(),
                    element.convertedType(),
                    element.scale(),
                    element.precision(),
                    element.fieldId(),
                    element.logicalType()));
        }
        return repaired;
    }

    /** Returns the header of the first field whose ID is at least {@code fieldId}. The struct must have one. */
    private static int skipToField(ThriftCompactReader struct, int fieldId) {
        int header = struct.readFieldHeader();
        while (ThriftCompactReader.fieldId(header) < fieldId) {
            struct.skipField(ThriftCompactReader.fieldType(header));
            header = struct.readFieldHeader();
        }
        return header;
    }

    private static ColumnMetaData copyColumn(
            FileChannel input, ColumnMetaData column, FileChannel output, OutputStream stream) throws IOException {
        long startOffset = output.position();
        long dataOffset = startOffset;
        for (ThriftCompactReader pages = ParquetPages.openPages(input, column); pages.remaining() > 0; ) {
            PageHeader header = PageHeaderReader.read(pages);
            byte[] page = ParquetPages.readPage(pages, header, column);
            writePage(header, page, countSpareBytes(column, header), stream);
            if (header.type() == PageType.DICTIONARY_PAGE) {
                dataOffset = output.position();
            }
        }
        long byteCount = output.position() - startOffset;
        return new ColumnMetaData(
                column.type(),
                column.encodings(),
                column.pathInSchema(),
                CompressionCodec.UNCOMPRESSED,
                column.numValues(),
                byteCount,
                byteCount,
                Map.of(),
                dataOffset,
                dataOffset > startOffset ? startOffset : null,
                null,
                null,
                null,
                null,
                List.of(),
                null);
    }

    /** fastparquet also appends a byte to booleans that fill their last one. It writes a column chunk as one page. */
    private static int countSpareBytes(ColumnMetaData column, PageHeader header) {
        Long nullCount =
                column.statistics() == null ? null : column.statistics().nullCount();
        return column.type() == PhysicalType.BOOLEAN
                        && header.type() == PageType.DATA_PAGE
                        && header.dataPageHeader().encoding() == Encoding.PLAIN
                        && header.dataPageHeader().numValues() == column.numValues()
                        && (column.numValues() - Objects.requireNonNullElse(nullCount, 0L)) % Byte.SIZE == 0
                ? 1
                : 0;
    }

    private static void writePage(PageHeader header, byte[] page, int spareByteCount, OutputStream output)
            throws IOException {
        boolean isDictionary = header.type() == PageType.DICTIONARY_PAGE;
        int length = page.length - (isDictionary ? 0 : PADDING.length + spareByteCount);
        if (!isDictionary
                && (header.type() != PageType.DATA_PAGE
                        || length < 0
                        || !Arrays.equals(
                                page, page.length - PADDING.length, page.length, PADDING, 0, PADDING.length))) {
            throw new IOException("a page of type " + header.type() + " lacks the padding of fastparquet");
        }
        CRC32 checksum = new CRC32();
        checksum.update(page, 0, length);
        ThriftCompactWriter writer = new ThriftCompactWriter();
        if (isDictionary) {
            PageHeaderWriter.writeDictionaryPageV1(
                    writer,
                    header.dictionaryPageHeader().numValues(),
                    length,
                    length,
                    (int) checksum.getValue(),
                    header.dictionaryPageHeader().encoding());
        } else {
            PageHeaderWriter.writeDataPageV1(
                    writer,
                    header.dataPageHeader().numValues(),
                    length,
                    length,
                    (int) checksum.getValue(),
                    header.dataPageHeader().encoding());
        }
        output.write(writer.toByteArray());
        output.write(page, 0, length);
    }
}
