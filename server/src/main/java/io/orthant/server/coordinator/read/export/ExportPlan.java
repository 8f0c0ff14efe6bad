package io.orthant.server.coordinator.read.export;

import io.orthant.bitmap.IdInterval;
import io.orthant.raft.Member;
import io.orthant.server.coordinator.read.context.CheckedJob;
import io.orthant.server.coordinator.read.context.ReadVersion;
import io.orthant.server.coordinator.read.protocol.Tile;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The ranges in which an audience has users, in ascending order, for a client that fetches them from their replicas. */
public record ExportPlan(
        long count,
        List<Part> parts,
        List<String> unverifiedTags,
        List<String> unknownTags,
        List<String> missingDays,
        ReadVersion version) {
    /** {@code nodeIds} are the voters of the range, starting with one that has just evaluated it. */
    public record Part(IdInterval interval, long count, List<String> nodeIds) {}

    public static ExportPlan of(CheckedJob.Answer answer) {
        List<Part> parts = new ArrayList<>();
        for (Tile tile : answer.result().tiles()) {
            long count = tile.evaluation().values()[0];
            if (count > 0) {
                Stream<String> voters = tile.evaluation().descriptor().configuration().getVoters().stream()
                        .map(Member::nodeId);
                parts.add(new Part(
                        tile.getInterval(),
                        count,
                        Stream.concat(Stream.of(tile.nodeId()), voters)
                                .distinct()
                                .toList()));
            }
        }
        return new ExportPlan(
                answer.result().values()[0],
                parts,
                answer.unverifiedTags(),
                answer.unknownTags(),
                answer.missingDays(),
                answer.read().version());
    }
}
