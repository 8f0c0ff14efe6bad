package io.orthant.server.coordinator.read.export;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.server.coordinator.read.context.ReadContext;
import io.orthant.server.coordinator.read.export.PinnedAudience.Part;
import io.orthant.server.coordinator.read.protocol.Request;
import io.orthant.server.coordinator.read.protocol.Response;
import io.orthant.server.coordinator.read.service.SelectService;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads consecutive small ranges of an audience in one round trip, with one request per node and pin, and joins them into one
 * block. The requests share the bytes of one block. Only the event loop may call it.
 */
final class RangeBatch {
    /** Leaves every request twice the bytes of its estimate. */
    private static final int MAX_ESTIMATED_BYTES = SelectService.MAX_BLOCK_BYTES / 2;

    /** The bounds and the applied index of a range in the request, and its fields in the response. */
    private static final int RANGE_OVERHEAD_BYTES = 32;

    /** Above an isolated integer ID, so that the first batch of integers is never cut. */
    static final double INITIAL_BYTES_PER_ID = 12;

    /** Keeps dense ranges from making the estimate useless for sparse ones. */
    private static final double MIN_BYTES_PER_ID = 1.0 / Byte.SIZE;

    private static final int UNDERESTIMATE_FACTOR = 4;

    private record Source(String nodeId, long pinId) {}

    private final double bytesPerId;
    private final List<Part> parts = new ArrayList<>();
    private final Map<Part, Response.IdBlock> blocksByPart = new HashMap<>();
    private double estimatedBytes;
    private long idCount;
    private long receivedBytes;
    private @Nullable Part refusedPart;

    RangeBatch(double bytesPerId) {
        this.bytesPerId = bytesPerId;
    }

    /** Appends {@code part}, unless the batch has {@code maxIdCount} IDs or would exceed its bytes. */
    boolean tryAddPart(Part part, int maxIdCount) {
        if (idCount >= maxIdCount || estimatedBytes + estimateBytes(part) > MAX_ESTIMATED_BYTES) {
            return false;
        }
        parts.add(part);
        idCount += part.getIdCount();
        estimatedBytes += estimateBytes(part);
        return true;
    }

    int getPartCount() {
        return parts.size();
    }

    /** Completes when every request is answered or refused, and fails if an evaluation has failed. */
    CompletableFuture<Void> readParts(String expression, Request.Content content, ReadContext context) {
        Map<Source, List<Part>> partsBySource = new LinkedHashMap<>();
        for (Part part : parts) {
            partsBySource
                    .computeIfAbsent(new Source(part.getNodeId(), part.pinId()), _ -> new ArrayList<>())
                    .add(part);
        }
        return CompletableFuture.allOf(partsBySource.values().stream()
                .map(share -> readShare(share, expression, content, context))
                .toArray(CompletableFuture<?>[]::new));
    }

    /** Returns the first part of a request that was refused, or null. */
    @Nullable
    Part findRefusedPart() {
        return refusedPart;
    }

    /** Returns the parts before the first that did not fit its response. */
    List<Part> listReadParts() {
        return parts.stream().takeWhile(blocksByPart::containsKey).toList();
    }

    /** Returns the estimate for the next batch. */
    double measureBytesPerId() {
        return blocksByPart.size() < parts.size()
                ? UNDERESTIMATE_FACTOR * bytesPerId
                : computeBytesPerId(receivedBytes, idCount);
    }

    static double computeBytesPerId(long byteCount, long idCount) {
        return Math.max(MIN_BYTES_PER_ID, (double) byteCount / (double) idCount);
    }

    /** Returns the block of all {@link #listReadParts}. */
    Response.IdBlock joinBlocks(Request.Content content) {
        IdSet.Builder ids = new IdSet.Builder();
        LongStream.Builder summary = LongStream.builder();
        for (Part part : listReadParts()) {
            Response.IdBlock block = Objects.requireNonNull(blocksByPart.get(part));
            for (IdSet.Cursor chunks = IdSet.fromBytes(block.ids()).openCursor(); chunks.next(); ) {
                ids.addChunk(chunks);
            }
            Arrays.stream(block.summary()).forEach(summary);
        }
        return new Response.IdBlock(
                ids.build().toBytes(),
                content == Request.Content.TEXT_LENGTH
                        ? new long[] {summary.build().sum()}
                        : summary.build().toArray(),
                null);
    }

    private CompletableFuture<Void> readShare(
            List<Part> share, String expression, Request.Content content, ReadContext context) {
        double fraction = share.stream().mapToDouble(this::estimateBytes).sum() / estimatedBytes;
        Request request = new Request.SelectRanges(
                share.getFirst().pinId(),
                share.stream().map(Part::getVersion).toList(),
                expression,
                (int) (fraction * SelectService.MAX_BLOCK_BYTES),
                content,
                context.options().clientId());
        return share.getFirst().sendRequest(request, context).thenAccept(response -> {
            if (response instanceof Response.IdBlocks(List<Response.IdBlock> blocks, int idByteCount)) {
                receivedBytes += idByteCount;
                for (int index = 0; index < blocks.size(); index++) {
                    blocksByPart.put(share.get(index), blocks.get(index));
                }
            } else if (refusedPart == null) {
                refusedPart = share.getFirst();
            }
        });
    }

    private double estimateBytes(Part part) {
        return RANGE_OVERHEAD_BYTES + bytesPerId * (double) part.getIdCount();
    }
}
