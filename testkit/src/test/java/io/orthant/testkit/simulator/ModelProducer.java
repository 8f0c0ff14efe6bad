package io.orthant.testkit.simulator;

import io.orthant.bitmap.IdInterval;
import io.orthant.client.ErrorCode;
import io.orthant.client.FailedRange;
import io.orthant.client.OrthantException;
import io.orthant.server.coordinator.write.protocol.WriteOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A client with one write in flight. It turns each reply into what the reference model may assume. */
final class ModelProducer {
    /** What the client knows of a request's part in one chunk. */
    private enum Knowledge {
        NOT_APPLIED,
        UNKNOWN,
        APPLIED
    }

    /** A write and its attempts. */
    final class Request {
        private final ModelWrite write;
        private final boolean isAnonymous;
        private final long sequence = ++lastSequence;
        private final List<Set<CellState>> statesBefore = new ArrayList<>();
        private final Knowledge[] knowledgeByChunk = new Knowledge[Users.CHUNK_COUNT];

        private Request(ModelWrite write, boolean isAnonymous) {
            this.write = write;
            this.isAnonymous = isAnonymous;
            Arrays.fill(knowledgeByChunk, Knowledge.NOT_APPLIED);
            for (int chunk = 0; chunk < Users.CHUNK_COUNT; chunk++) {
                statesBefore.add(model.getStates(Users.getCell(producer, chunk)));
            }
        }

        /** Sends one attempt; the result is whether it was acknowledged. An anonymous request has only one attempt. */
        CompletableFuture<Boolean> sendAttempt(SimulatedNode node, Duration timeout) {
            for (int chunk = 0; chunk < Users.CHUNK_COUNT; chunk++) {
                publishStates(chunk, max(knowledgeByChunk[chunk], Knowledge.UNKNOWN));
            }
            // A save reports the size of its result, which this read window covers.
            ReferenceModel.Read read = model.openRead();
            CompletableFuture<Boolean> isAcknowledged = new CompletableFuture<>();
            sendRequest(node, timeout, (result, error) -> {
                read.close();
                if (model.isLostOperation(error)) {
                    isAcknowledged.complete(true);
                    return;
                }
                if (error != null && !error.getCode().isRetryable()) {
                    throw new Violation(Violation.Check.ERROR_CODE, this + " failed: " + error.getMessage());
                }
                recordReply(error);
                if (write.savedTag() != null && result instanceof Long count) {
                    read.checkCounts(List.of(write.savedTag()), IdInterval.ALL, new long[] {count});
                }
                isAcknowledged.complete(error == null);
            });
            return isAcknowledged;
        }

        /** Repeats an acknowledged request at any later time, which must change nothing. */
        void sendLateDuplicate(SimulatedNode node, Duration timeout) {
            sendRequest(node, timeout, (_, error) -> {
                if (error != null && !error.getCode().isRetryable() && error.getCode() != ErrorCode.CONFLICT) {
                    throw new Violation(Violation.Check.ERROR_CODE, this + " failed: " + error.getMessage());
                }
            });
        }

        @Override
        public String toString() {
            return (isAnonymous ? "anonymous " : "") + "write p" + producer + "#" + sequence + " " + write.text();
        }

        private void sendRequest(SimulatedNode node, Duration timeout, SimulatedNode.Callback<Object> callback) {
            WriteOptions options = new WriteOptions(isAnonymous ? null : "producer-" + producer, sequence, timeout);
            node.sendRequest(this, timeout, core -> write.sender().send(core, options), callback);
        }

        private void recordReply(@Nullable OrthantException error) {
            if (isAnonymous
                    && IntStream.range(0, Users.CHUNK_COUNT)
                            .anyMatch(chunk -> interpretReply(error, chunk) == Knowledge.UNKNOWN)) {
                unorderedWrites.add(write);
            }
            for (int chunk = 0; chunk < Users.CHUNK_COUNT; chunk++) {
                knowledgeByChunk[chunk] = max(knowledgeByChunk[chunk], interpretReply(error, chunk));
                publishStates(chunk, knowledgeByChunk[chunk]);
            }
        }

        private void publishStates(int chunk, Knowledge knowledge) {
            Set<CellState> before = statesBefore.get(chunk);
            Set<CellState> states = switch (knowledge) {
                case NOT_APPLIED -> before;
                case UNKNOWN -> ReferenceModel.uniteStates(before, write.applyToAll(chunk, before));
                case APPLIED -> write.applyToAll(chunk, before);
            };
            for (ModelWrite unordered : unorderedWrites) {
                states = ReferenceModel.uniteStates(states, unordered.applyToAll(chunk, states));
            }
            model.setStates(Users.getCell(producer, chunk), states);
        }
    }

    private final ReferenceModel model;
    private final int producer;

    /** A write without a producer ID whose outcome is unknown may take effect after any later write. */
    private final List<ModelWrite> unorderedWrites = new ArrayList<>();

    private @Nullable Request currentRequest;
    private long lastSequence;
    private boolean hasUnknownOutcome;

    ModelProducer(ReferenceModel model, int producer, long lastSequence) {
        this.model = model;
        this.lastSequence = lastSequence;
        this.producer = producer;
    }

    /** Begins the next request; the previous one gets no further attempt. */
    Request beginRequest(ModelWrite write, boolean isAnonymous) {
        currentRequest = new Request(write, isAnonymous);
        return currentRequest;
    }

    /** Returns false for good after any unknown outcome, since nothing orders an anonymous write after that request. */
    boolean allowsAnonymousWrite() {
        hasUnknownOutcome |= currentRequest != null
                && Arrays.asList(currentRequest.knowledgeByChunk).contains(Knowledge.UNKNOWN);
        return !hasUnknownOutcome;
    }

    private static Knowledge interpretReply(@Nullable OrthantException error, int chunk) {
        if (error == null) {
            return Knowledge.APPLIED;
        }
        if (error.getCode() == ErrorCode.OVERLOADED) {
            return Knowledge.NOT_APPLIED;
        }
        for (FailedRange range : error.getFailedRanges()) {
            if (IdInterval.ofHalfOpen(range.fromId(), range.toId()).contains(Users.getChunkFirstId(chunk))) {
                return range.outcome() == FailedRange.Outcome.REJECTED ? Knowledge.NOT_APPLIED : Knowledge.UNKNOWN;
            }
        }
        return error.getCode() == ErrorCode.TRANSPORT ? Knowledge.UNKNOWN : Knowledge.APPLIED;
    }

    private static Knowledge max(Knowledge first, Knowledge second) {
        return first.compareTo(second) >= 0 ? first : second;
    }
}
