package io.orthant.server.recovery;

import io.orthant.bitmap.IdInterval;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.raft.Configuration;
import io.orthant.raft.Member;
import io.orthant.server.replica.range.LogPosition;
import io.orthant.server.replica.recovery.ReplicaReport;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Chooses the replica from which an interval of user IDs continues. */
final class SourceSelector {
    record Candidate(String nodeId, ReplicaReport replica) {}

    private SourceSelector() {}

    /**
     * Returns the candidate with the newest log of {@code interval}.
     *
     * @param candidates the replicas whose applied bounds cover {@code interval}; not empty
     * @throws OrthantException if their committed entries conflict
     */
    static Candidate selectSource(IdInterval interval, List<Candidate> candidates) {
        // A right half exists only after its split is committed, so it is newer than its parent, whose log may go on
        // for the left
        // half. A pre-split replica is a copy of an ancestor, so its first ID proves nothing.
        long firstId = candidates.stream()
                .filter(candidate -> !candidate.replica.isPreSplit())
                .mapToLong(candidate -> candidate.replica.getInterval().firstId())
                .max()
                .orElse(0);
        List<Candidate> newest = candidates.stream()
                .filter(candidate -> candidate.replica.isPreSplit()
                        || candidate.replica.getInterval().firstId() == firstId)
                .toList();
        LogPosition committedEntry = Collections.max(
                        newest,
                        Comparator.comparingLong(
                                candidate -> candidate.replica.appliedEntry().index()))
                .replica
                .appliedEntry();
        Candidate source = newest.stream()
                .filter(candidate -> !candidate.replica.lacksEntry(committedEntry, interval.firstId()))
                .max(Comparator.comparing((Candidate candidate) -> candidate.replica.lastEntry())
                        .thenComparing(candidate -> !candidate.replica.isPreSplit())
                        // A node whose disk was lost may have fetched a copy. Naming it would mislead the operator.
                        .thenComparing(candidate -> candidate.replica.latestConfiguration().getVoters().stream()
                                .anyMatch(voter -> hasStoreOf(candidate.replica, voter))))
                .orElseThrow();
        List<Candidate> conflicting = candidates.stream()
                .filter(candidate -> source.replica.lacksEntry(candidate.replica.appliedEntry(), interval.firstId()))
                .toList();
        if (!conflicting.isEmpty()) {
            throw new OrthantException(
                    ErrorCode.CONFLICT,
                    (interval.isEmpty() ? "the system range" : "the range " + interval)
                            + " has two histories, because a disk was rolled back unnoticed: one on nodes "
                            + listNodeIds(candidates.stream().filter(candidate -> !conflicting.contains(candidate)))
                            + ", and one on nodes " + listNodeIds(conflicting.stream())
                            + ". Stop the nodes of one, and exclude them; its writes since the rollback are then lost");
        }
        return source;
    }

    /**
     * Returns whether the candidates intersect every majority of the voters, so that {@code source} has all acknowledged writes. Its
     * latest configuration may be uncommitted, so the committed one counts too. The four voters of a move can have removed one of them,
     * and committed the removal and later writes with only two, so no more may be lost than of three.
     */
    static boolean isComplete(Candidate source, List<Candidate> candidates) {
        return Stream.of(source.replica.committedConfiguration(), source.replica.latestConfiguration())
                .allMatch(
                        configuration -> countLostVoters(configuration, candidates) <= getMaxLostCount(configuration));
    }

    private static int getMaxLostCount(Configuration configuration) {
        int voterCount = configuration.getVoterCount();
        return voterCount == 2 ? 1 : (voterCount - 1) / 2;
    }

    private static long countLostVoters(Configuration configuration, List<Candidate> candidates) {
        return configuration.getVoters().stream()
                .filter(voter -> candidates.stream().noneMatch(candidate -> hasStoreOf(candidate.replica, voter)))
                .count();
    }

    private static boolean hasStoreOf(ReplicaReport replica, Member voter) {
        return !replica.isPreSplit()
                && replica.replicaId() == voter.replicaId()
                && voter.hasSettledStore(voter.identity().withStoreId(replica.storeId()));
    }

    private static List<String> listNodeIds(Stream<Candidate> candidates) {
        return candidates.map(Candidate::nodeId).distinct().toList();
    }
}
