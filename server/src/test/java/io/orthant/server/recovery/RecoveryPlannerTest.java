package io.orthant.server.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.bitmap.IdInterval;
import io.orthant.raft.Configuration;
import io.orthant.raft.Identity;
import io.orthant.raft.Member;
import io.orthant.server.placement.cluster.NodeInfo;
import io.orthant.server.placement.cluster.NodeState;
import io.orthant.server.placement.cluster.PlacementMessages.Metadata;
import io.orthant.server.placement.cluster.Release;
import io.orthant.server.placement.directory.DirectoryRecovery.DirectoryReport;
import io.orthant.server.recovery.RecoveryMessages.NodeReport;
import io.orthant.server.replica.range.LogPosition;
import io.orthant.server.replica.range.RangeDescriptor;
import io.orthant.server.replica.range.RestoreFence;
import io.orthant.server.replica.recovery.RangePlan;
import io.orthant.server.replica.recovery.ReplicaRecovery.StoreReport;
import io.orthant.server.replica.recovery.ReplicaReport;
import io.orthant.server.replica.state.OperationEvidence;
import io.orthant.server.replica.state.TermHistory;
import io.orthant.server.replica.state.TermHistory.TermChange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Plans recoveries from a model of Raft with splits, partial appends, overwritten entries and pre-split replicas. */
class RecoveryPlannerTest {
    private static final int CHUNK_COUNT = 4;
    private static final int STEP_COUNT = 80;
    private static final int SEED_COUNT = 4000;

    /** {@code splitChunk} is 0 for an entry that writes to all chunks of its range. */
    private record ModelEntry(long term, int serial, int splitChunk) {}

    /** A right half continues the log of its parent. The entry at index i is {@code log.get(i - 1)}. */
    private static final class ModelReplica {
        final int nodeIndex;
        final int firstChunk;
        final boolean isPreSplit;
        List<ModelEntry> log;
        long term;
        int commitIndex;

        /** By node index; null unless this replica leads. */
        Map<Integer, Integer> matchIndexes;

        ModelReplica(int nodeIndex, int firstChunk, List<ModelEntry> log, boolean isPreSplit) {
            this.nodeIndex = nodeIndex;
            this.firstChunk = firstChunk;
            this.isPreSplit = isPreSplit;
            this.log = new ArrayList<>(log);
            term = log.getLast().term;
            commitIndex = log.size();
        }

        int getEndChunk(int index) {
            return log.subList(0, index).stream()
                    .mapToInt(ModelEntry::splitChunk)
                    .filter(chunk -> chunk > firstChunk)
                    .min()
                    .orElse(CHUNK_COUNT);
        }

        boolean covers(int chunk) {
            return firstChunk <= chunk && chunk < getEndChunk(commitIndex);
        }

        /** The entries after a split concern only the left half. */
        List<ModelEntry> getHistory(int chunk) {
            for (int index = 1; index <= log.size(); index++) {
                if (getEndChunk(index) <= chunk) {
                    return log.subList(0, index);
                }
            }
            return log;
        }

        LogPosition getPosition(int index) {
            return new LogPosition(log.get(index - 1).term, index);
        }
    }

    private final List<ModelReplica> replicas = new ArrayList<>();
    private int nodeCount = 3;

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void keepsAllThatSurvivorsKnowAndAllCommittedEntriesOfACompleteRange(int voterCount) {
        nodeCount = voterCount;
        int lossCount = 0;
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            runHistory(random);
            List<ModelReplica> survivors =
                    replicas.stream().filter(_ -> random.nextBoolean()).toList();
            RecoveryPlan plan = createPlan(survivors, Set.of(0L, 1L, 2L, 3L));
            for (int chunk = 0; chunk < CHUNK_COUNT; chunk++) {
                RangePlan range = findRange(plan, chunk);
                assertThat(hasLoss(range, survivors, survivors, chunk))
                        .as("seed %d", seed)
                        .isFalse();
                boolean hasLoss = hasLoss(range, survivors, replicas, chunk);
                assertThat(hasLoss && range.isComplete()).as("seed %d", seed).isFalse();
                lossCount += hasLoss ? 1 : 0;
            }
        }
        assertThat(lossCount).as("histories in which the check can fail").isGreaterThan(SEED_COUNT / 20);
    }

    @Test
    void anyTwoOfThreeNodesLoseNothing() {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            runHistory(new SplittableRandom(seed));
            int lostNodeIndex = seed % 3;
            List<ModelReplica> survivors = replicas.stream()
                    .filter(replica -> replica.nodeIndex != lostNodeIndex)
                    .toList();
            RecoveryPlan plan = createPlan(survivors, Set.of());
            for (int chunk = 0; chunk < CHUNK_COUNT; chunk++) {
                assertThat(hasLoss(findRange(plan, chunk), survivors, replicas, chunk))
                        .as("seed %d", seed)
                        .isFalse();
            }
        }
    }

    /** The two lost voters of a move can have removed one of the others, and then committed alone. */
    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void rangeWithFourVotersIsCompleteOnlyWithThreeOfThem(int survivorCount) {
        nodeCount = 4;
        List<ModelReplica> survivors = IntStream.range(0, survivorCount)
                .mapToObj(index -> new ModelReplica(index, 0, List.of(new ModelEntry(1, 0, 0)), false))
                .toList();

        assertThat(findRange(createPlan(survivors, Set.of()), 0).isComplete()).isEqualTo(survivorCount == 3);
    }

    /** A partial append has told n0 of the commit, without an entry of the term that committed it. */
    @Test
    void prefersACommittedEntryToALogOfALaterTerm() {
        ModelEntry first = new ModelEntry(1, 0, 0);
        ModelReplica stale = new ModelReplica(1, 0, List.of(first), false);
        stale.log.add(new ModelEntry(2, 2, 0));
        List<ModelReplica> survivors =
                List.of(new ModelReplica(0, 0, List.of(first, new ModelEntry(1, 1, 0)), false), stale);

        assertThat(findRange(createPlan(survivors, Set.of()), 0).getSourceNodeId())
                .isEqualTo("n0");
    }

    /** Both halves of a split use the same terms and indexes for different entries. */
    @Test
    void entriesOfALeftHalfDoNotStandForThoseOfAPreSplitReplica() {
        ModelEntry first = new ModelEntry(1, 0, 0);
        ModelEntry split = new ModelEntry(1, 1, 2);
        ModelReplica parent = new ModelReplica(0, 0, List.of(first), false);
        parent.log.addAll(List.of(split, new ModelEntry(2, 2, 0), new ModelEntry(2, 3, 0)));
        List<ModelReplica> survivors =
                List.of(parent, new ModelReplica(1, 3, List.of(first, split, new ModelEntry(2, 4, 0)), true));

        assertThat(findRange(createPlan(survivors, Set.of()), 3).getSourceNodeId())
                .isEqualTo("n1");
    }

    @Test
    void refusesTwoHistoriesAndNamesTheirNodes() {
        ModelEntry first = new ModelEntry(1, 0, 0);
        List<ModelReplica> survivors = List.of(
                new ModelReplica(0, 0, List.of(first, new ModelEntry(1, 1, 0)), false),
                new ModelReplica(1, 0, List.of(first, new ModelEntry(2, 2, 0), new ModelEntry(2, 3, 0)), false),
                new ModelReplica(2, 0, List.of(first, new ModelEntry(2, 2, 0)), false));

        assertThatThrownBy(() -> createPlan(survivors, Set.of()))
                .hasMessageContaining("one on nodes [n1, n2], and one on nodes [n0]");
    }

    @Test
    void refusesARangeWithoutAReplicaUnlessItIsNamed() {
        List<ModelReplica> survivors = List.of(new ModelReplica(0, 0, List.of(new ModelEntry(1, 0, 2)), false));

        assertThatThrownBy(() -> createPlan(survivors, Set.of(1L))).hasMessageContaining("--allow-empty-ranges 2");
        assertThat(findRange(createPlan(survivors, Set.of(2L)), 3).sourceRangeId())
                .isNull();
    }

    private void runHistory(SplittableRandom random) {
        replicas.clear();
        for (int nodeIndex = 0; nodeIndex < nodeCount; nodeIndex++) {
            replicas.add(new ModelReplica(nodeIndex, 0, List.of(new ModelEntry(1, 0, 0)), false));
        }
        int stepCount = random.nextInt(5, STEP_COUNT * nodeCount / 3);
        for (int serial = 1; serial < stepCount; serial++) {
            runStep(serial, random);
        }
        // A replica that skips a split keeps its applied state of the right half.
        for (ModelReplica parent : List.copyOf(replicas)) {
            replicas.stream()
                    .filter(half -> half.firstChunk > parent.firstChunk && parent.covers(half.firstChunk))
                    .findFirst()
                    .filter(half ->
                            random.nextBoolean() && findReplica(replicas, parent.nodeIndex, half.firstChunk) == null)
                    .ifPresent(half -> replicas.add(new ModelReplica(
                            parent.nodeIndex, half.firstChunk, parent.log.subList(0, parent.commitIndex), true)));
        }
    }

    private void runStep(int serial, SplittableRandom random) {
        ModelReplica replica = replicas.get(random.nextInt(replicas.size()));
        List<ModelReplica> peers = new ArrayList<>(replicas);
        peers.removeIf(peer -> peer.firstChunk != replica.firstChunk || peer.equals(replica));
        while (peers.size() > nodeCount / 2) {
            peers.remove(random.nextInt(peers.size()));
        }
        if (peers.size() < nodeCount / 2) {
            return;
        }
        if (replica.matchIndexes == null) {
            if (random.nextDouble() < 0.4) {
                holdElection(replica, peers, serial);
            }
        } else if (random.nextDouble() < 0.3) {
            int chunk = random.nextInt(replica.firstChunk, replica.getEndChunk(replica.log.size()));
            replica.log.add(new ModelEntry(replica.term, serial, chunk == replica.firstChunk ? 0 : chunk));
        } else {
            for (ModelReplica peer : peers) {
                int lastIndex = replica.log.size();
                replicateEntries(replica, peer, random.nextBoolean() ? lastIndex : 1 + random.nextInt(lastIndex));
            }
        }
    }

    private static void holdElection(ModelReplica candidate, List<ModelReplica> voters, int serial) {
        LogPosition lastEntry = candidate.getPosition(candidate.log.size());
        if (voters.stream()
                .allMatch(voter -> voter.getPosition(voter.log.size()).compareTo(lastEntry) <= 0)) {
            long term = 1 + voters.stream().mapToLong(voter -> voter.term).reduce(candidate.term, Math::max);
            for (ModelReplica voter : voters) {
                voter.term = term;
                voter.matchIndexes = null;
            }
            candidate.term = term;
            candidate.matchIndexes = new HashMap<>();
            candidate.log.add(new ModelEntry(term, serial, 0));
        }
    }

    private void replicateEntries(ModelReplica leader, ModelReplica follower, int index) {
        if (follower.term > leader.term) {
            return;
        }
        if (!startsWith(follower.log, leader.log.subList(0, index))) {
            follower.log = new ArrayList<>(leader.log.subList(0, index));
        }
        follower.term = leader.term;
        follower.matchIndexes = null;
        leader.matchIndexes.merge(follower.nodeIndex, index, Math::max);
        if (leader.log.get(index - 1).term == leader.term
                && leader.matchIndexes.values().stream()
                                .filter(match -> match >= index)
                                .count()
                        >= nodeCount / 2) {
            advanceCommit(leader, index);
        }
        advanceCommit(follower, Math.min(index, leader.commitIndex));
    }

    private void advanceCommit(ModelReplica replica, int index) {
        for (; replica.commitIndex < index; replica.commitIndex++) {
            int splitChunk = replica.log.get(replica.commitIndex).splitChunk;
            if (splitChunk > 0) {
                replicas.add(new ModelReplica(
                        replica.nodeIndex, splitChunk, replica.log.subList(0, replica.commitIndex + 1), false));
            }
        }
    }

    /** Returns whether the source lacks an entry that one of {@code witnesses} has committed for {@code chunk}. */
    private static boolean hasLoss(
            RangePlan range, List<ModelReplica> survivors, List<ModelReplica> witnesses, int chunk) {
        List<ModelEntry> history = range.sourceRangeId() == null
                ? List.of()
                : findReplica(
                                survivors,
                                Integer.parseInt(range.getSourceNodeId().substring(1)),
                                range.sourceRangeId())
                        .getHistory(chunk);
        return witnesses.stream()
                .anyMatch(witness ->
                        witness.covers(chunk) && !startsWith(history, witness.log.subList(0, witness.commitIndex)));
    }

    private static boolean startsWith(List<ModelEntry> log, List<ModelEntry> prefix) {
        return log.size() >= prefix.size() && log.subList(0, prefix.size()).equals(prefix);
    }

    private static ModelReplica findReplica(List<ModelReplica> replicas, int nodeIndex, long firstChunk) {
        return replicas.stream()
                .filter(replica -> replica.nodeIndex == nodeIndex && replica.firstChunk == firstChunk)
                .findFirst()
                .orElse(null);
    }

    private static RangePlan findRange(RecoveryPlan plan, int chunk) {
        List<RangePlan> ranges = plan.ranges().stream()
                .filter(range -> range.descriptor().interval().contains(toUserId(chunk)))
                .toList();
        assertThat(ranges).hasSize(1);
        return ranges.getFirst();
    }

    private RecoveryPlan createPlan(List<ModelReplica> survivors, Set<Long> emptyRangeIds) {
        Map<String, NodeReport> reports = new TreeMap<>();
        for (int index = 0; index < nodeCount; index++) {
            int nodeIndex = index;
            NodeInfo node = new NodeInfo("n" + index, "", "", "", NodeState.UP, 1, Release.CURRENT);
            List<ReplicaReport> hosted = survivors.stream()
                    .filter(replica -> replica.nodeIndex == nodeIndex)
                    .map(this::createReport)
                    .toList();
            reports.put(
                    node.nodeId(),
                    new NodeReport(
                            1,
                            List.of(),
                            new DirectoryReport(node, List.of(), Set.of(node.nodeId()), new Metadata(0, Map.of())),
                            new StoreReport(1, hosted, new OperationEvidence.Builder().build())));
        }
        return new RecoveryPlanner(reports, new RecoveryOptions(Set.of(), emptyRangeIds, true, Duration.ZERO))
                .createPlan(1, 2);
    }

    private ReplicaReport createReport(ModelReplica replica) {
        List<Member> members = IntStream.range(0, nodeCount)
                .mapToObj(index -> new Member(index + 1, "n" + index, Member.Status.SETTLED, new Identity(1, 1)))
                .toList();
        Configuration configuration = new Configuration(1, members, nodeCount + 1);
        List<TermChange> changes = new ArrayList<>();
        Map<Long, Long> splitIndexes = new TreeMap<>();
        for (int index = 2; index <= replica.log.size(); index++) {
            ModelEntry entry = replica.log.get(index - 1);
            if (entry.term != replica.log.get(index - 2).term) {
                changes.add(new TermChange(index, replica.log.get(index - 2).term, entry.term));
            }
            if (entry.splitChunk > 0 && index > replica.commitIndex) {
                splitIndexes.put(toUserId(entry.splitChunk), (long) index);
            }
        }
        int endChunk = replica.getEndChunk(replica.commitIndex);
        return new ReplicaReport(
                new RangeDescriptor(
                        IdInterval.ofHalfOpen(
                                toUserId(replica.firstChunk), endChunk == CHUNK_COUNT ? null : toUserId(endChunk)),
                        configuration),
                configuration,
                configuration,
                replica.nodeIndex + 1,
                1,
                replica.term,
                replica.isPreSplit,
                replica.getPosition(replica.commitIndex),
                replica.getPosition(replica.log.size()),
                new TermHistory(changes),
                splitIndexes,
                new ReplicaReport.TagProgress(0, Set.of(), Set.of(), Set.of()),
                RestoreFence.INITIAL,
                Map.of());
    }

    private static long toUserId(int chunk) {
        return (long) chunk << IdInterval.CHUNK_BITS;
    }
}
