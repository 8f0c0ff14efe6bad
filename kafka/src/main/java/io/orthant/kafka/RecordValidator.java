package io.orthant.kafka;

import io.orthant.bitmap.expression.TagNames;
import io.orthant.client.api.Overflow;
import io.orthant.client.api.Update;
import io.orthant.server.replica.streams.OverflowMarker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decodes records, and sets invalid ones aside. Without a dead-letter file, those throw {@link IllegalArgumentException}. Thread-safe. */
final class RecordValidator {
    private static final Logger LOGGER = LoggerFactory.getLogger(RecordValidator.class);

    private final UpdateRecords decoder;
    private final @Nullable DeadLetterFile deadLetters;

    RecordValidator(UpdateRecords decoder, @Nullable DeadLetterFile deadLetters) {
        this.decoder = decoder;
        this.deadLetters = deadLetters;
    }

    /** Returns no update for a record that was set aside. */
    List<Update> decodeUpdates(ConsumerRecord<byte[], byte[]> record) {
        try {
            return decoder.decodeUpdates(record.value());
        } catch (IllegalArgumentException e) {
            setRecordAside(record, String.valueOf(e.getMessage()));
            return List.of();
        }
    }

    synchronized void setRecordAside(ConsumerRecord<byte[], byte[]> record, String cause) {
        DeadLetterFile.Entry entry = createEntry(record, cause);
        String error = "invalid record in " + describeEntry(entry) + ": " + cause;
        if (deadLetters == null) {
            throw new IllegalArgumentException(error + "; to set such records aside, use --dead-letter-file");
        }
        appendEntry(deadLetters, entry, error);
    }

    private static void appendEntry(DeadLetterFile file, DeadLetterFile.Entry entry, String error) {
        try {
            file.appendEntry(entry);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        LOGGER.warn("{}", error);
    }

    private static DeadLetterFile.Entry createEntry(ConsumerRecord<byte[], byte[]> record, String cause) {
        return new DeadLetterFile.Entry(record.topic(), record.partition(), record.offset(), cause, record.value());
    }

    /** Reports a record of which only the increments that overflowed are not applied. Its offset is stored already. */
    void reportOverflow(ConsumerRecord<byte[], byte[]> record, Overflow overflow) {
        reportOverflow(createEntry(record, overflow.describe() + "; the record's other increments are applied"));
    }

    /** Reports an overflow of which only the offsets of its request are known. */
    void reportOverflow(TopicPartition partition, OverflowMarker marker) {
        reportOverflow(
                partition,
                "an increment",
                marker.firstOffset(),
                marker.endOffset(),
                "the process that sent them has not confirmed the report");
    }

    /** Reports overflows in {@code tag} whose users the response does not name. */
    void reportOverflow(TopicPartition partition, String tag, long firstOffset, long endOffset) {
        reportOverflow(
                partition,
                "at least one increment in tag " + TagNames.describe(tag),
                firstOffset,
                endOffset,
                "the response does not name its user");
    }

    private void reportOverflow(
            TopicPartition partition, String subject, long firstOffset, long endOffset, String reason) {
        String cause = subject + " of the records from this offset to " + (endOffset - 1)
                + " was not applied, since its sum would reach 10^12, and " + reason
                + "; all other increments are applied";
        reportOverflow(new DeadLetterFile.Entry(partition.topic(), partition.partition(), firstOffset, cause, null));
    }

    private synchronized void reportOverflow(DeadLetterFile.Entry entry) {
        String error = "overflow in " + describeEntry(entry) + ": " + entry.error();
        if (deadLetters == null) {
            LOGGER.error("{}", error);
            throw new IllegalArgumentException(error + ". The next start continues after it");
        }
        appendEntry(deadLetters, entry, error);
    }

    private static String describeEntry(DeadLetterFile.Entry entry) {
        return "topic " + entry.topic() + ", partition " + entry.partition() + ", at offset " + entry.offset();
    }

    /** An offset may pass a record that was set aside only after this. */
    synchronized void syncDeadLetters() {
        try {
            if (deadLetters != null) {
                deadLetters.syncEntries();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
