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
import io.orthant.server.placement.cluster.Release;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The ranges in which an audience has users, each read block by block from one pinned version (I3). If a version is lost,
 * the later ranges of its node are pinned again, each possibly as several; a cursor in the middle of one goes on only if what it has returned is unchanged.
 * All ranges agree on the saves, replaces and drops of the audience's tags. Only the event loop may call it.
 */
public final class PinnedAudience {
    /** A broken connection causes refusals too, and a new pin may have another version, so a needed one is asked for this long. */
    private static final long SAME_PIN_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

    /** The wait for a silent node leaves this fraction of the timeout to read its ranges elsewhere. */
    private static final int RESERVED_TIMEOUT_DIVISOR = 8;

    record Part(Tile tile, long pinId) {
        String getNodeId() {
            return tile.nodeId();
        }

        PinnedVersion getVersion() {
            return tile.toPinnedVersion();
        }

        long getIdCount() {
            return countIds(tile);
        }

        /** Returns the response of this part's node, which is a refusal if it is silent. It fails if the evaluation does. */
        CompletableFuture<Response> sendRequest(Request request, ReadContext context) {
            CompletableFuture<Response> response = new CompletableFuture<>();
            context.services()
                    .rpc()
                    .sendUnhedgedRequest(
                            getNodeId(),
                            request,
                            context.deadlineNanos(),
                            context.isAbandoned(),
                            false,
                            response::complete);
            return response.thenApply(received -> {
                ReadFailure failure = received.findFailure();
                if (failure != null) {
                    throw failure.toException();
                }
                return received;
            });
        }
    }

    /** Reads the audience in ascending order, one block at a time. */
    final class Cursor {
        private final Request.Content content;
        private long nextId;
        private boolean isAtEnd;

        /** When the current block was requested, and how often it has been refused. */
        private long startNanos;

        private int failureCount;

        /** The version of which this cursor has returned a part, but not all. */
        private @Nullable PinnedVersion unfinishedVersion;

        /** Of the blocks that this cursor has returned of {@link #unfinishedVersion}. */
        private final BlockChecksum unfinishedChecksum = new BlockChecksum();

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
            startNanos = context.getNanoTime();
            failureCount = 0;
            return tryReadBlock(maxIdCount, context);
        }

        private CompletableFuture<Response.@Nullable IdBlock> tryReadBlock(int maxIdCount, ReadContext context) {
            Map.Entry<Long, Part> entry = isAtEnd ? null : partsByLastId.ceilingEntry(nextId);
            if (unfinishedVersion != null
                    && (entry == null
                            || !unfinishedVersion.equals(entry.getValue().getVersion()))) {
                return adoptNewVersion(unfinishedVersion.interval(), context)
                        .thenCompose(_ -> tryReadBlock(maxIdCount, context));
            }
            if (entry == null) {
                return CompletableFuture.completedFuture(null);
            }
            RangeBatch batch = planBatch(maxIdCount, context);
            return batch.getPartCount() > 1
                    ? readBatch(batch, entry.getValue(), maxIdCount, context)
                    : readPart(entry.getValue(), maxIdCount, context);
        }

        /** Reads the returned part of {@code interval} again. If it is unchanged, the whole range is that of the new version. */
        private CompletableFuture<Void> adoptNewVersion(IdInterval interval, ReadContext context) {
            Cursor replay = openCursor(content);
            replay.nextId = interval.firstId();
            return replay.skipBlocks(nextId, context)
                    .whenComplete((_, _) -> cursors.remove(replay))
                    .thenRun(() -> {
                        if (replay.unfinishedVersion == null
                                || !replay.unfinishedVersion.interval().equals(interval)
                                || replay.nextId != nextId
                                || replay.unfinishedChecksum.getValue() != unfinishedChecksum.getValue()) {
                            throw createVersionLost(interval);
                        }
                        unfinishedVersion = replay.unfinishedVersion;
                    });
        }

        /** Reads up to {@code endId}, or to the end of the next range. */
        private CompletableFuture<Void> skipBlocks(long endId, ReadContext context) {
            return readBlock(Integer.MAX_VALUE, context)
                    .thenCompose(_ -> unfinishedVersion != null && nextId < endId
                            ? skipBlocks(endId, context)
                            : CompletableFuture.allOf());
        }

        private RangeBatch planBatch(int maxIdCount, ReadContext context) {
            RangeBatch batch = new RangeBatch(bytesPerId);
            if (unfinishedVersion == null
                    && context.services().view().getFeatureVersion() >= Release.SECOND_FEATURE_VERSION) {
                for (Part part : partsByLastId.tailMap(nextId).values()) {
                    if (awaitedNodeIds.contains(part.getNodeId()) || !batch.tryAddPart(part, maxIdCount)) {
                        break;
                    }
                }
            }
            return batch;
        }

        private CompletableFuture<Response.@Nullable IdBlock> readBatch(
                RangeBatch batch, Part firstPart, int maxIdCount, ReadContext context) {
            return batch.readParts(expression, content, context).thenCompose(_ -> {
                Part refusedPart = batch.findRefusedPart();
                if (refusedPart != null) {
                    return retryBlock(refusedPart, maxIdCount, context);
                }
                bytesPerId = batch.measureBytesPerId();
                List<Part> parts = batch.listReadParts();
                if (parts.isEmpty()) {
                    return readPart(firstPart, maxIdCount, context);
                }
                Response.IdBlock block = batch.joinBlocks(content);
                advance(parts.getLast(), block, context);
                return CompletableFuture.completedFuture(block);
            });
        }

        private CompletableFuture<Response.@Nullable IdBlock> readPart(Part part, int maxIdCount, ReadContext context) {
            PinnedVersion version = part.getVersion();
            long fromId = Math.max(nextId, version.interval().firstId());
            Request request = new Request.SelectIds(
                    part.pinId(),
                    version,
                    expression,
                    fromId,
                    maxIdCount,
                    content,
                    context.options().clientId());
            return part.sendRequest(request, context).thenCompose(response -> {
                if (!(response instanceof Response.IdBlock block)) {
                    return retryBlock(part, maxIdCount, context);
                }
                awaitedNodeIds.remove(part.getNodeId());
                if (content == Request.Content.IDS && unfinishedVersion == null && block.nextId() == null) {
                    bytesPerId = RangeBatch.computeBytesPerId(block.ids().length, part.getIdCount());
                }
                advance(part, block, context);
                return CompletableFuture.completedFuture(block);
            });
        }

        private CompletableFuture<Response.@Nullable IdBlock> retryBlock(
                Part refusedPart, int maxIdCount, ReadContext context) {
            return context.awaitBackoff(failureCount++)
                    .thenCompose(_ -> handleRefusal(refusedPart, context.getNanoTime() - startNanos, context))
                    .thenCompose(_ -> tryReadBlock(maxIdCount, context));
        }

        private boolean hasBegun(Part part) {
            return isAtEnd || nextId > part.tile().getInterval().firstId();
        }

        private void advance(Part part, Response.IdBlock block, ReadContext context) {
            long lastId = part.tile().getInterval().lastId();
            Long resumeId = block.nextId();
            if (resumeId == null) {
                unfinishedChecksum.reset();
            } else {
                unfinishedChecksum.addBlock(block);
            }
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
    private final List<Cursor> cursors = new ArrayList<>(1);

    /** The nodes that have failed, but keep parts whose new versions would end the output. */
    private final Set<String> awaitedNodeIds = new HashSet<>();

    private double bytesPerId = RangeBatch.INITIAL_BYTES_PER_ID;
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
        addParts(count.jobResult().tiles(), count);
    }

    Cursor openCursor(Request.Content content) {
        cursors.add(new Cursor(content));
        return cursors.getLast();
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

    /**
     * Prepares the next attempt. If the output depends on the version of {@code part}, it first asks for that version again, then
     * replaces the node's parts that seem unchanged, and waits for the others while the node is silent.
     */
    private CompletableFuture<Void> handleRefusal(Part part, long elapsedNanos, ReadContext context) {
        if (isUnfinished(part) || isAnnounced(part)) {
            long reservedNanos = context.options().getTimeoutNanos() / RESERVED_TIMEOUT_DIVISOR;
            if (elapsedNanos < Math.min(SAME_PIN_NANOS, 2 * reservedNanos)) {
                return CompletableFuture.allOf();
            }
            if (awaitedNodeIds.add(part.getNodeId())) {
                // After a failure, such as a later save, the old pins are still good if the node returns.
                return pinAgain(listPartsFrom(part), this::isEquivalent, context)
                        .exceptionally(_ -> null);
            }
            if (context.services().rpc().getDetector().isStopped(part.getNodeId())
                    && context.deadlineNanos() - context.getNanoTime() > reservedNanos) {
                return CompletableFuture.allOf();
            }
        }
        List<Part> parts = listPartsFrom(part);
        // The ranges between the parts may be unavailable.
        return pinAgain(parts, (old, tiles) -> old.equals(part) || isEquivalent(old, tiles), context)
                .exceptionallyCompose(failure -> parts.size() > 1 && !context.hasEnded()
                        ? pinAgain(List.of(part), (_, _) -> true, context)
                        : CompletableFuture.failedFuture(failure));
    }

    private boolean isUnfinished(Part part) {
        return cursors.stream().anyMatch(cursor -> part.getVersion().equals(cursor.unfinishedVersion));
    }

    /** Returns whether the output's length already includes {@code part}. */
    private boolean isAnnounced(Part part) {
        return isSummarized && cursors.stream().anyMatch(cursor -> cursor.hasBegun(part));
    }

    /** Returns whether the output can probably go on with {@code tiles}. The cursor and the encoder still check that. */
    private boolean isEquivalent(Part part, List<Tile> tiles) {
        return !(isUnfinished(part) || isAnnounced(part))
                || tiles.stream().mapToLong(PinnedAudience::countIds).sum() == part.getIdCount();
    }

    /** Returns {@code first} and the later parts on its node. */
    private List<Part> listPartsFrom(Part first) {
        return Stream.concat(
                        Stream.of(first),
                        partsByLastId.tailMap(first.tile().getInterval().lastId(), false).values().stream()
                                .filter(part -> part.getNodeId().equals(first.getNodeId())))
                .toList();
    }

    /** Pins {@code parts}, which are ascending, in one round, and replaces those whose new tiles pass {@code filter}. */
    private CompletableFuture<Void> pinAgain(
            List<Part> parts, BiPredicate<Part, List<Tile>> filter, ReadContext context) {
        IdInterval interval = new IdInterval(
                parts.getFirst().tile().getInterval().firstId(),
                parts.getLast().tile().getInterval().lastId());
        Job job = new Job(new Computation.Count(expression));
        return new ConsistentRead(context, job, interval, Query.Mode.BULK, true)
                .readAtLeast(readVersion)
                .thenAccept(result -> {
                    result.requireVersion(context, readVersion, ErrorCode.TAG_INCOMPLETE);
                    if (!isClosed) {
                        replaceParts(parts, filter, result);
                    }
                    if (!tilesByPinId.containsKey(result.pinId())) {
                        result.releasePin(context);
                    }
                    if (isClosed) {
                        throw context.createTimeout();
                    }
                });
    }

    private void replaceParts(List<Part> parts, BiPredicate<Part, List<Tile>> filter, ConsistentRead.Result count) {
        NavigableMap<Long, Tile> tilesByLastId = new TreeMap<>();
        count.jobResult()
                .tiles()
                .forEach(tile -> tilesByLastId.put(tile.getInterval().lastId(), tile));
        for (Part part : parts) {
            IdInterval interval = part.tile().getInterval();
            List<Tile> tiles = List.copyOf(tilesByLastId
                    .subMap(interval.firstId(), true, interval.lastId(), true)
                    .values());
            // A replica that has yet to apply a split may evaluate both halves as one tile.
            boolean isExact = !tiles.isEmpty()
                    && tiles.getFirst().getInterval().firstId() == interval.firstId()
                    && tiles.getLast().getInterval().lastId() == interval.lastId();
            // Another cursor may have replaced the part meanwhile.
            if (isExact && filter.test(part, tiles) && partsByLastId.remove(interval.lastId(), part)) {
                addParts(tiles, count);
            }
        }
    }

    private void addParts(List<Tile> tiles, ConsistentRead.Result count) {
        if (!tiles.isEmpty()) {
            tilesByPinId.put(count.pinId(), count.jobResult().tiles());
        }
        for (Tile tile : tiles) {
            if (countIds(tile) > 0) {
                partsByLastId.put(tile.getInterval().lastId(), new Part(tile, count.pinId()));
            }
        }
    }

    private static long countIds(Tile tile) {
        return tile.evaluation().values()[0];
    }

    /** Only progress renews pins, so a stalled reader holds no version for long. */
    private void renewPins(ReadContext context) {
        if (context.getNanoTime() - lastRenewalNanos >= PinTable.EXPIRY_NANOS / 8) {
            lastRenewalNanos = context.getNanoTime();
            tilesByPinId.forEach((pinId, tiles) -> context.notifyEvaluators(tiles, new Message.RenewPin(pinId)));
        }
    }
}
