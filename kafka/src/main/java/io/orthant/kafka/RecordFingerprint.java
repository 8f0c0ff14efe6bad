package io.orthant.kafka;

import java.util.Objects;
import java.util.zip.CRC32C;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * Distinguishes a record from another that was later written at its offset. It is stored in a {@link PartitionPosition}.
 *
 * @param valueChecksum the CRC-32C of the record's value
 */
record RecordFingerprint(long offset, long timestamp, long valueChecksum) {
    static RecordFingerprint of(ConsumerRecord<byte[], byte[]> record) {
        CRC32C crc = new CRC32C();
        crc.update(Objects.requireNonNullElse(record.value(), new byte[0]));
        return new RecordFingerprint(record.offset(), record.timestamp(), crc.getValue());
    }
}
