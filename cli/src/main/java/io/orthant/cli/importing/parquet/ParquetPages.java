package io.orthant.cli.importing.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hardwood.internal.HardwoodContextImpl;
import dev.hardwood.internal.metadata.PageHeader;
import dev.hardwood.internal.thrift.ThriftCompactReader;
import dev.hardwood.metadata.ColumnMetaData;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Reads the pages of a column chunk, which Hardwood's public API does not expose. */
final class ParquetPages {
    private ParquetPages() {}

    /** Returns a reader at the header of the first page. */
    static ThriftCompactReader openPages(FileChannel input, ColumnMetaData column) throws IOException {
        // Some writers store 0 for a missing dictionary.
        long dictionaryOffset = Objects.requireNonNullElse(column.dictionaryPageOffset(), 0L);
        long offset = dictionaryOffset > 0 ? dictionaryOffset : column.dataPageOffset();
        return new ThriftCompactReader(input.map(FileChannel.MapMode.READ_ONLY, offset, column.totalCompressedSize()));
    }

    /** Decompresses the page whose {@code header} was read last. */
    static byte[] readPage(ThriftCompactReader pages, PageHeader header, ColumnMetaData column) throws IOException {
        HardwoodContextImpl decoders = HardwoodContextImpl.of(ParquetInputStream.DECODERS);
        int length = header.uncompressedPageSize();
        ByteBuffer compressed = pages.readSlice(header.compressedPageSize());
        return decoders.decode(buffers -> decoders.decompressorFactory()
                .getDecompressor(column.codec())
                .decompress(compressed, length, new byte[length], buffers));
    }

    /** Like {@link #readPage}, for the dictionary of a text column: each value follows its length. */
    static List<String> readDictionary(ThriftCompactReader pages, PageHeader header, ColumnMetaData column)
            throws IOException {
        ByteBuffer page = ByteBuffer.wrap(readPage(pages, header, column)).order(ByteOrder.LITTLE_ENDIAN);
        List<String> values = new ArrayList<>();
        while (values.size() < header.dictionaryPageHeader().numValues()) {
            int length = page.getInt();
            values.add(new String(page.array(), page.position(), length, UTF_8));
            page.position(page.position() + length);
        }
        return values;
    }
}
