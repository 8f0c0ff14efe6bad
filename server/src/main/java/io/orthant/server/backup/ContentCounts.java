package io.orthant.server.backup;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import java.nio.charset.StandardCharsets;
import java.util.zip.CRC32C;

/**
 * Counts that add up over ranges, so that clusters with different range bounds can be compared.
 *
 * @param tagDigest the sum of each tag's cardinality times a hash of its name, modulo 2^64
 */
public record ContentCounts(long userCount, long pairCount, long tagDigest) {
    static final ContentCounts ZERO = new ContentCounts(0, 0, 0);

    static ContentCounts ofTag(String tag, long cardinality) {
        CRC32C hash = new CRC32C();
        hash.update(tag.getBytes(StandardCharsets.UTF_8));
        return new ContentCounts(0, cardinality, (hash.getValue() + 1) * cardinality);
    }

    static ContentCounts ofBatch(UpdateBatch batch) {
        ContentCounts total = ZERO;
        for (UpdateBatch.Cursor update = batch.openCursor(); update.next(); ) {
            long cardinality = 0;
            for (IdSet.Cursor ids = update.getIds(); ids.next(); ) {
                cardinality += ids.getCardinality();
            }
            total = total.addCounts(
                    switch (update.getKind()) {
                        case ADD_KNOWN_USERS -> new ContentCounts(cardinality, 0, 0);
                        // No query reads the suppression list, so a restore could not compare its size.
                        case SUPPRESS_USERS -> ZERO;
                        default -> ofTag(update.getTag(), cardinality);
                    });
        }
        return total;
    }

    ContentCounts addCounts(ContentCounts other) {
        return new ContentCounts(userCount + other.userCount, pairCount + other.pairCount, tagDigest + other.tagDigest);
    }
}
