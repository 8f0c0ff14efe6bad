package io.orthant.server.coordinator.write;

import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.client.ErrorCode;
import io.orthant.client.FailedRange;
import io.orthant.client.OrthantException;
import io.orthant.client.api.StreamSegment;
import io.orthant.server.coordinator.write.protocol.WriteResult;
import io.orthant.server.replica.state.OverflowRanks;
import io.orthant.server.replica.streams.IngestReply;
import io.orthant.server.replica.streams.SegmentJoiner;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns the replies of the ranges to changes of streams into one result. */
final class IngestResults {
    private IngestResults() {}

    /** Throws {@code forbidden} if a range has refused {@code batch} for an unknown user. */
    static WithOverflows<List<StreamSegment>> combineReplies(List<byte[]> payloads, @Nullable UpdateBatch batch) {
        List<IngestReply> replies = payloads.stream().map(IngestReply::decode).toList();
        List<IngestReply> refusals =
                replies.stream().filter(IngestReply::hasUnknownUsers).toList();
        if (!refusals.isEmpty()) {
            throw new OrthantException(
                    ErrorCode.FORBIDDEN,
                    "the updates add an unknown user, and the token lacks allow_new_users"
                            + WriteResult.PARTLY_DURABLE_CLAUSE,
                    joinSegments(refusals).stream()
                            .map(segment ->
                                    new FailedRange(segment.fromId(), segment.toId(), FailedRange.Outcome.REJECTED))
                            .toList());
        }
        List<byte[]> ranks = replies.stream()
                .map(IngestReply::overflows)
                .filter(bytes -> bytes.length > 0)
                .toList();
        return new WithOverflows<>(
                joinSegments(replies), batch == null ? List.of() : OverflowRanks.selectIncrements(batch, ranks));
    }

    private static List<StreamSegment> joinSegments(List<IngestReply> replies) {
        return SegmentJoiner.joinReplies(
                replies.stream().map(IngestReply::segments).toList());
    }
}
