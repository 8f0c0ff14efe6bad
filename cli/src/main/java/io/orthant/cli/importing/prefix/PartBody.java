package io.orthant.cli.importing.prefix;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.StringId;
import io.orthant.cli.importing.parquet.GeneratedInputStream;
import io.orthant.client.BundleWriter;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.roaringbitmap.RoaringBitmap;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/** The entries of one part as a bundle. */
final class PartBody extends GeneratedInputStream {
    private static final int PIECE_BYTES = 64 << 10;

    private final SpoolFile.MergingReader reader;
    private final boolean hasStringIds;
    private final BundleWriter writer = new BundleWriter(output);

    PartBody(SpoolFile.MergingReader reader, boolean hasStringIds) throws IOException {
        this.reader = reader;
        this.hasStringIds = hasStringIds;
    }

    @Override
    protected boolean writeNext() throws IOException {
        while (output.size() < PIECE_BYTES) {
            SpoolFile.Entry entry = reader.readEntry();
            if (entry == null) {
                writer.finish();
                return false;
            }
            if (hasStringIds) {
                List<String> userIds = entry.userIds().listStrings().stream()
                        .map(StringId::toString)
                        .toList();
                writer.write(userIds, Map.of(entry.tag(), RoaringBitmap.bitmapOfRange(0, userIds.size())));
            } else {
                writer.writeRoaring64(entry.tag(), encodeRoaring64(entry.userIds()));
            }
        }
        return true;
    }

    @Override
    protected void closeInput() {}

    private static byte[] encodeRoaring64(IdSet userIds) throws IOException {
        Roaring64NavigableMap bitmap = new Roaring64NavigableMap();
        userIds.forEach(bitmap::addLong);
        bitmap.runOptimize();
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        bitmap.serializePortable(new DataOutputStream(bytes));
        return bytes.toByteArray();
    }
}
