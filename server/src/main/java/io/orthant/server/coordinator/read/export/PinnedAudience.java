package io.orthant.server.coordinator.read.export;

import io.orthant.bitmap.IdInterval;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.server.coordinator.read.context.ConsistentRead;
import io.orthant.server.coordinator.read.context.ReadContext;
import io.orthant.server.coordinator.read.context.ReadVersion;
import io.orthant.server.coordinator.read.protocol.Computation;
import io.orthant.server.coordinator.read.protocol.Job;
import io.orthant.server.coordinator.read.protocol.Message;
import io.orthant.server.coordinator.read.protocol.PinnedVersion;
import io.orthant.server.coordinator.read.protocol.ReadFailure;
import io.orthant.server.coordinator.read.protocol.Request;
import io.orthant.server.coordinator.read.protocol.Response;
import io.orthant.server.coordinator.read.protocol.Tile;
import io.orthant.server.coordinator.read.quorum.Query;
import io.orthant.server.coordinator.read.service.PinTable;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The ranges in which an audience has users, each read block by block from one pinned version (I3). If a version is lost,
 * the range is pinned again, possibly as several ranges; a cursor in its middle goes on only if the version is the same.
 * All ranges agree on the saves, replaces and drops of the audience's tags. Only the event loop may call it.
 */
public final class PinnedAudience {
    /** A broken connection causes refusals too, and a new pin may have another version. The backoffs add up to 0.5 s. */
    private static final int MAX_SAME_PIN_RETRY_COUNT = 6;

    private record Part(Tile tile, long pinId) {}

    /** Reads the audience in ascending order, one block at a time. */
    final class Cursor {
        private final Request.Content content;
        private long nextId;
        private boolean isAtEnd;

        /** The version of which this cursor has returned a part, but not all. */
        private @Nullable PinnedVersion unfinishedVersion;

        private Cursor(Request.Content content) {
            this.content = content;
        }

        /** Returns whether this cursor has read a block, and another may follow. */
        boolean isAtLaterBlock() {
            return nextId > 0 && !isAtEnd && partsByLastId.ceilingKey(nextId) != null;
        }

        /** Returns the next block, or null at the end. The previous future must be complete. */
        CompletableFuture<Response.@Nullable IdBlock> readBlock(int maxIdCount, ReadContext context) {
            renewPins(context);
            return readBlock(maxIdCount, context, 0);
        }

        private CompletableFuture<Response.@Nullable IdBlock> readBlock(
                int maxIdCount, ReadContext context, int failureCount) {
            Map.Entry<Long, Part> entry = isAtEnd ? null : partsByLastId.ceilingEntry(nextId);
            if (unfinishedVersion != null
                    && (entry == null
                            || !unfinishedVersion.equals(entry.getValue().tile().toPinnedVersion()))) {
                return CompletableFuture.failedFuture(createVersionLost(unfinishedVersion.interval()));
            }
            if (entry == null) {
                return CompletableFuture.completedFuture(null);
            }
            Part part = entry.getValue();
            PinnedVersion version = part.tile().toPinnedVersion();
            long fromId = Math.max(nextId, version.interval().firstId());
            boolean needsVersion = unfinishedVersion != null || isSummarized;
            CompletableFuture<Response> response = new CompletableFuture<>();
            context.services()
                    .rpc()
                    .sendUnhedgedRequest(
                            part.tile().nodeId(),
                            new Request.SelectIds(
                                    part.pinId(),
                                    version,
                                    expression,
                                    fromId,
                                    maxIdCount,
                                    content,
                                    context.options().clientId()),
                            context.deadlineNanos(),
                            context.isAbandoned(),
                            needsVersion,
                            response::complete);
            return response.thenCompose(received -> {
                if (received instanceof Response.IdBlock block) {
                    advance(part, block, context);
                    return CompletableFuture.completedFuture(block);
                }
                ReadFailure failure = received.findFailure();
                if (failure != null) {
                    throw failure.toException();
                }
                boolean keepsPin = needsVersion && failureCount < MAX_SAME_PIN_RETRY_COUNT;
                return context.awaitBackoff(failureCount)
                        .thenCompose(_ -> keepsPin ? CompletableFuture.allOf() : pinAgain(part, context))
                        .thenCompose(_ -> readBlock(maxIdCount, context, failureCount + 1));
            });
        }

        private void advance(Part part, Response.IdBlock block, ReadContext context) {
            long lastId = part.tile().getInterval().lastId();
            Long resumeId = block.nextId();
            unfinishedVersion = resumeId == null ? null : part.tile().toPinnedVersion();
            isAtEnd = resumeId == null && lastId == Long.MAX_VALUE;
            nextId = resumeId == null ? lastId + 1 : resumeId;
            if (resumeId == null && !isSummarized) {
                releaseFinishedPins(context);
            }
        }

        private void releaseFinishedPins(ReadContext context) {
            tilesByPinId.entrySet().removeIf(pin -> {
                boolean isFinished =
                        isAtEnd || pin.getValue().getLast().getInterval().lastId() < nextId;
                if (isFinished) {
                    context.releasePin(pin.getKey(), pin.getValue());
                }
                return isFinished;
            });
        }
    }

    private final String expression;
    private final ReadVersion readVersion;
    private final boolean isSummarized;
    private final NavigableMap<Long, Part> partsByLastId = new TreeMap<>();
    private final Map<Long, List<Tile>> tilesByPinId = new LinkedHashMap<>();
    private long lastRenewalNanos;
    private boolean isClosed;

    /**
     * @param count the result of counting {@code expression} with a pin
     * @param isSummarized whether the output announces its length, which another version would probably contradict
     */
    public PinnedAudience(String expression, ConsistentRead.Result count, ReadContext context, boolean isSummarized) {
        this.expression = expression;
        this.isSummarized = isSummarized;
        lastRenewalNanos = context.getNanoTime();
        readVersion = count.version();
        addParts(count);
    }

    Cursor openCursor(Request.Content content) {
        return new Cursor(content);
    }

    void close(ReadContext context) {
        isClosed = true;
        tilesByPinId.forEach(context::releasePin);
        tilesByPinId.clear();
    }

    static OrthantException createVersionLost(IdInterval interval) {
        return new OrthantException(
                ErrorCode.RANGE_UNAVAILABLE,
                "the version of user IDs " + interval
                        + " that was being read is no longer available; repeat the request",
                ReadContext.toFailedRanges(List.of(interval)));
    }

    private CompletableFuture<Void> pinAgain(Part part, ReadContext context) {
        IdInterval interval = part.tile().getInterval();
        Job job = new Job(new Computation.Count(expression));
        return new ConsistentRead(context, job, interval, Query.Mode.BULK, true)
                .readAtLeast(readVersion)
                .thenAccept(result -> {
                    result.requireVersion(context, readVersion, ErrorCode.TAG_INCOMPLETE);
                    // Another cursor may have replaced the part meanwhile.
                    if (!isClosed && partsByLastId.remove(interval.lastId(), part)) {
                        addParts(result);
                    } else {
                        result.releasePin(context);
                    }
                    if (isClosed) {
                        throw context.createTimeout();
                    }
                });
    }

    private void addParts(ConsistentRead.Result count) {
        long pinId = count.pinId();
        List<Tile> tiles = count.jobResult().tiles();
        if (!tiles.isEmpty()) {
            tilesByPinId.put(pinId, tiles);
        }
        for (Tile tile : tiles) {
            if (tile.evaluation().values()[0] > 0) {
                partsByLastId.put(tile.getInterval().lastId(), new Part(tile, pinId));
            }
        }
    }

    /** Only progress renews pins, so a stalled reader holds no version for long. */
    private void renewPins(ReadContext context) {
        if (context.getNanoTime() - lastRenewalNanos >= PinTable.EXPIRY_NANOS / 8) {
            lastRenewalNanos = context.getNanoTime();
            tilesByPinId.forEach((pinId, tiles) -> context.notifyEvaluators(tiles, new Message.RenewPin(pinId)));
        }
    }
}
