package io.orthant.testkit.simulator;

import io.orthant.client.api.StreamChange;
import io.orthant.client.api.StreamPosition;
import io.orthant.client.api.StreamSegment;
import io.orthant.client.api.StreamsResponse;
import io.orthant.client.api.Update;
import io.orthant.kafka.RangeOffsets;
import io.orthant.kafka.StreamSender;
import io.orthant.server.ingest.batch.IdScheme;
import io.orthant.server.replica.streams.PositionMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Drives the real consumer's {@link RangeOffsets} over a log in memory, with a batch and an empty advance in flight at once. */
final class ModelConsumer {
    private record Request(StreamChange advance, CompletableFuture<List<StreamSegment>> response) {}

    private final String stream;
    private final List<Update> log;
    private final IdScheme idScheme;
    private final StreamSender sender;
    private CompletableFuture<Map<String, PositionMap>> read;
    private RangeOffsets offsets;
    private int acknowledgedOffset;
    private Request batch;
    private Request emptyAdvance;

    ModelConsumer(String stream, List<Update> log, IdScheme idScheme, StreamSender sender) {
        this.stream = stream;
        this.log = log;
        this.idScheme = idScheme;
        this.sender = sender;
    }

    /** Forgets everything, as a crash does. */
    void restart() {
        read = null;
        offsets = null;
        batch = null;
        emptyAdvance = null;
    }

    /** Returns whether every range was known to be at the end of the log after the last response. */
    boolean isAtEnd() {
        return offsets != null && offsets.getMinOffset() == log.size() && batch == null && emptyAdvance == null;
    }

    void pollResponses() {
        if (read != null && read.isDone()) {
            if (!read.isCompletedExceptionally()) {
                offsets = new RangeOffsets(stream, read.join().get(stream), idScheme);
                acknowledgedOffset = (int) offsets.getMinOffset();
            }
            read = null;
        }
        if (batch != null && batch.response().isDone()) {
            if (recordResponse(batch)) {
                acknowledgedOffset = (int) batch.advance().position().offset();
            }
            batch = null;
        }
        if (emptyAdvance != null && emptyAdvance.response().isDone()) {
            recordResponse(emptyAdvance);
            emptyAdvance = null;
        }
        if (offsets != null && offsets.isStale()) {
            restart();
        }
    }

    void sendBatch(RandomGenerator random) {
        if (offsets == null) {
            read = read != null
                    ? read
                    : sender.changeStreams(List.of(StreamChange.ofSeek(stream, new StreamPosition(1, 0, ""))))
                            .thenCompose(_ -> sender.changeStreams(List.of(StreamChange.ofRead(stream))))
                            .thenApply(PositionMap::groupByStream);
        } else if (batch == null && acknowledgedOffset < log.size()) {
            int nextOffset = Math.min(log.size(), acknowledgedOffset + 1 + random.nextInt(6));
            List<Update> updates = new ArrayList<>(IntStream.range(acknowledgedOffset, nextOffset)
                    .mapToObj(offset -> offsets.omitAppliedUsers(offset, log.get(offset)))
                    .filter(Objects::nonNull)
                    .toList());
            if (updates.isEmpty()) {
                acknowledgedOffset = nextOffset;
            } else {
                batch = sendRequest(nextOffset, updates);
            }
        }
    }

    void sendEmptyAdvance() {
        if (offsets != null && emptyAdvance == null) {
            emptyAdvance = sendRequest(acknowledgedOffset, List.of());
        }
    }

    private Request sendRequest(int nextOffset, List<Update> updates) {
        StreamChange advance =
                offsets.createAdvance(new StreamPosition(offsets.getEpoch(), nextOffset, "at " + nextOffset));
        return new Request(
                advance, sender.changeStreams(List.of(advance), updates).thenApply(StreamsResponse::segments));
    }

    private boolean recordResponse(Request request) {
        return !request.response().isCompletedExceptionally()
                && offsets.recordResponse(request.advance(), request.response().join());
    }
}
