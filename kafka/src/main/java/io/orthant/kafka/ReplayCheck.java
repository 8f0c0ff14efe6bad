package io.orthant.kafka;

import com.fasterxml.jackson.databind.JsonNode;
import io.orthant.bitmap.expression.TagNames;
import io.orthant.client.api.Json;
import io.orthant.client.api.Update;
import io.orthant.server.ingest.batch.IdScheme;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Reads the records that a seek would repeat, and throws {@link IllegalArgumentException} if an increment among them would be lost or
 * apply twice. It does not know the consumer's options, so a JSON object that is no update counts as an event, which increments.
 */
final class ReplayCheck {
    /** About 100 MB of heap. Beyond it, an overwritten value counts for all users of its tag. */
    private static final int MAX_PAIR_COUNT = 500_000;

    /** Stands for all tags or all users in a {@link Pair}. No tag and no ID is empty. */
    private static final String ANY = "";

    /** The offsets from {@code startOffset} to before {@code endOffset}. */
    record Span(long startOffset, long endOffset) {}

    private record Pair(String tag, String userId) {}

    private record Location(TopicPartition partition, long offset) {
        static Location of(ConsumerRecord<?, ?> record) {
            return new Location(new TopicPartition(record.topic(), record.partition()), record.offset());
        }

        String describe() {
            return "offset " + offset + " of " + partition;
        }
    }

    private final MergingReader reader;
    private final IdScheme idScheme;

    ReplayCheck(MergingReader reader, IdScheme idScheme) {
        this.reader = reader;
        this.idScheme = idScheme;
    }

    /** @param explanation why it is unknown whether the ranges have applied {@code spans}, and the choices */
    void requireNoIncrement(Map<TopicPartition, Span> spans, String explanation) {
        readUpdates(spans, (location, update) -> {
            if (update == null || update.op() == Update.Op.INCREMENT) {
                throw new IllegalArgumentException("the record at " + location.describe()
                        + (update == null ? " may be an event" : " is an increment")
                        + ", which would be lost or apply twice, so nothing was changed: " + explanation);
            }
        });
    }

    /** A replay of {@code spans} omits their increments, so it must not repeat an earlier update that overwrites the same value. */
    void requireNoOverwrittenIncrement(Map<TopicPartition, Span> spans) {
        Set<String> incrementedTags = new HashSet<>();
        readUpdates(spans, (_, update) -> {
            if (update != null && update.op() == Update.Op.INCREMENT) {
                incrementedTags.add(update.tag());
            }
        });
        if (incrementedTags.isEmpty()) {
            return;
        }
        Map<Pair, Location> overwrites = new HashMap<>();
        readUpdates(spans, (location, update) -> {
            if (update == null) {
                return;
            }
            List<String> overwrittenTags = listOverwrittenTags(update, incrementedTags);
            for (int index = 0; index < update.getUserCount(); index++) {
                String userId = update.formatUserId(index);
                if (update.op() == Update.Op.INCREMENT) {
                    requireNoOverwrite(overwrites, new Pair(update.tag(), userId), location);
                }
                for (String tag : overwrittenTags) {
                    overwrites.put(new Pair(tag, overwrites.size() < MAX_PAIR_COUNT ? userId : ANY), location);
                }
            }
        });
    }

    private static List<String> listOverwrittenTags(Update update, Set<String> incrementedTags) {
        return switch (update.op()) {
            case ADD, INCREMENT -> List.of();
            case PUT, REMOVE -> incrementedTags.contains(update.tag()) ? List.of(update.tag()) : List.of();
            case ASSIGN ->
                incrementedTags.stream()
                        .filter(tag -> tag.startsWith(update.prefix()) && !tag.equals(update.tag()))
                        .toList();
            default -> List.of(ANY);
        };
    }

    private static void requireNoOverwrite(Map<Pair, Location> overwrites, Pair pair, Location increment) {
        for (Pair key : List.of(pair, new Pair(ANY, pair.userId()), new Pair(pair.tag(), ANY), new Pair(ANY, ANY))) {
            Location overwrite = overwrites.get(key);
            if (overwrite != null) {
                throw new IllegalArgumentException("repeating the record at " + overwrite.describe()
                        + " would undo the applied increment of " + TagNames.describe(pair.tag()) + " at "
                        + increment.describe()
                        + ", so nothing was changed: seek to offset " + (overwrite.offset() + 1)
                        + " or later, or drop the tags"
                        + " that the topics increment and seek with --repeat-increments");
            }
        }
    }

    /** {@code visitor} gets null for a row. */
    private void readUpdates(Map<TopicPartition, Span> spans, BiConsumer<Location, @Nullable Update> visitor) {
        Map<TopicPartition, Long> startOffsets = new HashMap<>();
        Map<TopicPartition, Long> endOffsets = new HashMap<>();
        spans.forEach((partition, span) -> {
            if (span.startOffset() < span.endOffset()) {
                startOffsets.put(partition, span.startOffset());
                endOffsets.put(partition, span.endOffset());
            }
        });
        if (startOffsets.isEmpty()) {
            return;
        }
        reader.readWhile(startOffsets, endOffsets, record -> {
            Set<String> fields = listFields(record.value());
            if (!fields.isEmpty()) {
                visitor.accept(Location.of(record), findUpdate(record.value(), fields));
            }
            return true;
        });
    }

    /** Returns no field for a value that is invalid with any options. */
    private static Set<String> listFields(byte @Nullable [] value) {
        try {
            JsonNode json = Json.MAPPER.readTree(Objects.requireNonNullElse(value, new byte[0]));
            return json.propertyStream().map(Map.Entry::getKey).collect(Collectors.toSet());
        } catch (IOException _) {
            return Set.of();
        }
    }

    /** The consumer may ignore any of {@code fields}. */
    private @Nullable Update findUpdate(byte[] value, Set<String> fields) {
        try {
            return fields.contains("op")
                    ? new UpdateRecords(idScheme, fields).decodeUpdates(value).getFirst()
                    : null;
        } catch (IllegalArgumentException _) {
            return null;
        }
    }
}
