package io.orthant.server.backup;

import io.orthant.bitmap.IdInterval;
import io.orthant.server.codec.Checksums;
import io.orthant.server.codec.RecordCodec;
import io.orthant.server.replica.erasures.Erasure;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.List;

/**
 * The pending erasures of the ranges that one node led at one time. In the backup location it is a magic that includes the format
 * version, the encoded record, and the SHA-256 of both.
 *
 * @param writtenAtMillis by the wall clock of that node, or the start of the latest backup if that is later
 */
public record ErasureFile(long dataSetId, long clusterId, long writtenAtMillis, List<Part> parts) {
    /** "ORERAS" and version 1. */
    private static final long MAGIC = 0x4F52_4552_4153_0001L;

    private static final int SHA_256_BYTES = 32;
    private static final RecordCodec CODEC = new RecordCodec(List.of(ErasureFile.class));

    /** The erasures of one range, by ascending sequence. */
    public record Part(IdInterval interval, List<Erasure> erasures) {}

    static boolean isIntact(byte[] bytes) {
        int length = bytes.length - SHA_256_BYTES;
        return length >= Long.BYTES
                && MessageDigest.isEqual(
                        Checksums.createSha256().digest(Arrays.copyOf(bytes, length)),
                        Arrays.copyOfRange(bytes, length, bytes.length));
    }

    /** {@code bytes} must be {@linkplain #isIntact intact}. */
    public static ErasureFile decode(String name, byte[] bytes) throws IOException {
        ByteBuffer content = ByteBuffer.wrap(bytes, 0, bytes.length - SHA_256_BYTES);
        if (content.getLong() != MAGIC) {
            throw new IOException("file " + name + " has a format version that this release cannot read");
        }
        return (ErasureFile) CODEC.decode(content.slice());
    }

    public byte[] encode() {
        byte[] record = CODEC.encode(this);
        ByteBuffer bytes = ByteBuffer.allocate(Long.BYTES + record.length + SHA_256_BYTES);
        MessageDigest sha256 = Checksums.createSha256();
        sha256.update(bytes.putLong(MAGIC).put(record).array(), 0, bytes.position());
        return bytes.put(sha256.digest()).array();
    }
}
