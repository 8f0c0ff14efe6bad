package io.orthant.kafka;

import io.orthant.client.api.Overflow;
import io.orthant.client.api.Update;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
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
        String error = "invalid record in " + describeRecord(record) + ": " + cause;
        if (deadLetters == null) {
            throw new IllegalArgumentException(error + "; to set such records aside, use --dead-letter-file");
        }
        try {
            deadLetters.appendRecord(record, cause);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        LOGGER.warn("{}", error);
    }

    /** Reports a record of which only the increments that overflowed are not applied. Its offset is stored already. */
    synchronized void reportOverflow(ConsumerRecord<byte[], byte[]> record, Overflow overflow) {
        String cause = overflow.describe() + "; the record's other increments are applied";
        if (deadLetters == null) {
            String error = "overflow in " + describeRecord(record) + ": " + cause;
            LOGGER.error("{}", error);
            throw new IllegalArgumentException(error + ". The next start continues after it");
        }
        setRecordAside(record, cause);
    }

    private static String describeRecord(ConsumerRecord<byte[], byte[]> record) {
        return "topic " + record.topic() + ", partition " + record.partition() + ", at offset " + record.offset();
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
