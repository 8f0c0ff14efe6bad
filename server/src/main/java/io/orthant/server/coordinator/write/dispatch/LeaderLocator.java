package io.orthant.server.coordinator.write.dispatch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.orthant.bitmap.IdInterval;
import io.orthant.raft.Member;
import io.orthant.server.coordinator.write.protocol.WriteMessages.LeaderProbe;
import io.orthant.server.coordinator.write.protocol.WriteMessages.LeaderProbeReply;
import io.orthant.server.coordinator.write.protocol.WriteMessages.ReplicaReport;
import io.orthant.server.placement.cluster.ClusterView;
import io.orthant.server.placement.cluster.Route;
import io.orthant.server.replica.range.RangeDescriptor;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.EventLoop;
import io.orthant.server.transport.Pacer;
import io.orthant.server.transport.Pacing;
import io.orthant.server.transport.Transport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the leader of a range by probing all its members, once for all requests that wait for it, and tells an election
 * from a lost majority. Durations are counted in probe rounds, so a pause of this node is not taken for silence of the
 * others. Only the event loop may call it.
 */
final class LeaderLocator {
    /** Rounds start 2 ms apart, for leadership transfers and splits, and slow down to 2^6 ms. */
    private static final int MAX_ROUND_EXPONENT = 6;

    /** About 1.5 s without an answer makes a voter count as lost. */
    private static final int SILENT_ROUND_COUNT = 28;

    /** After about 1.2 s the followers would have replaced a leader that was silent to them too. */
    private static final int UNREACHABLE_LEADER_ROUND_COUNT = 23;

    /** A search outlives its last waiter by about 10 s, so that later writes to a lost range fail at once. */
    private static final int IDLE_ROUND_COUNT = 160;

    /** After a pause of this node, a write fails only after this many further rounds, in case its range has recovered. */
    static final int MIN_PROBE_ROUNDS = 2;

    /** A longer gap between two rounds is a pause of this node. */
    private static final long MAX_ROUND_GAP_NANOS = MILLISECONDS.toNanos(2L << MAX_ROUND_EXPONENT);

    private final String localNodeId;
    private final EventLoop loop;
    private final Transport transport;
    private final ClusterView view;
    private final PeerMonitor peers;
    private final Pacer probePacer;

    /** The latest search of each range that has had one, by first ID. */
    private final Map<Long, Search> searches = new HashMap<>();

    private final Map<String, Set<IdInterval>> unsentProbes = new LinkedHashMap<>();

    LeaderLocator(Environment environment, Transport transport, ClusterView view, PeerMonitor peers) {
        localNodeId = environment.nodeId();
        loop = environment.loop();
        probePacer = new Pacer(loop, Pacing.forLeaderProbes(environment.workers()), this::sendProbes);
        this.transport = transport;
        this.view = view;
        this.peers = peers;
    }

    void start() {
        transport.register(LeaderProbeReply.class, (nodeId, reply) -> {
            peers.recordMessage(nodeId);
            learnReports(nodeId, reply.reports());
        });
    }

    @Nullable
    Search findActiveSearch(Route route) {
        Search search = searches.get(route.getInterval().firstId());
        return search != null && search.isActive ? search : null;
    }

    /** Returns the active search, which it starts if there is none. */
    Search ensureSearch(Route route) {
        Search search = findActiveSearch(route);
        if (search == null) {
            search = new Search(route.getInterval().firstId());
            searches.put(search.firstId, search);
            runRound(search);
        }
        search.recordUse();
        return search;
    }

    /** Only a replica's claim to lead counts: a follower's hint may name the very node that is silent. */
    void learnReports(String nodeId, List<ReplicaReport> reports) {
        for (ReplicaReport report : reports) {
            RangeDescriptor descriptor = report.descriptor();
            Search search = searches.get(descriptor.interval().firstId());
            boolean isLeader = nodeId.equals(report.leaderNodeId()) && (search == null || report.term() >= search.term);
            view.learnRoute(descriptor, isLeader ? nodeId : null);
            if (search == null) {
                continue;
            }
            search.term = Math.max(search.term, report.term());
            if (!report.isRecovering()) {
                search.answers.put(nodeId, new Answer(search.round, report.leaderNodeId()));
            }
            Route route = view.findRoute(search.firstId);
            if (isLeader && route != null && !nodeId.equals(route.leaderNodeId())) {
                // The view knows a newer generation than the leader has applied.
                view.learnRoute(route.descriptor(), nodeId);
            }
            if (isLeader && search.isActive) {
                search.end();
            }
        }
    }

    private void runRound(Search search) {
        Route route = view.findRoute(search.firstId);
        if (route == null || search.round - search.lastUsedRound > IDLE_ROUND_COUNT) {
            search.end();
            return;
        }
        if (search.round >= MAX_ROUND_EXPONENT / 2) {
            view.requestRefresh(route.getInterval());
        }
        probePacer.requestFlush();
        for (Member member : route.descriptor().configuration().members()) {
            unsentProbes
                    .computeIfAbsent(member.nodeId(), _ -> new LinkedHashSet<>())
                    .add(route.getInterval());
        }
        search.round++;
        search.punctualRoundCount = search.isOverdue() ? 0 : search.punctualRoundCount + 1;
        search.lastRoundNanos = loop.getNanoTime();
        if (search.round % SILENT_ROUND_COUNT == 0) {
            // The replica that reported the term may have lost it with its disk; one that still has it reports it
            // again.
            search.term = 0;
        }
        // Aligned to the period, so that the searches for the ranges of one failed node share their messages.
        long periodNanos = MILLISECONDS.toNanos(1L << Math.min(search.round, MAX_ROUND_EXPONENT));
        loop.schedule(periodNanos - Math.floorMod(loop.getNanoTime(), periodNanos), () -> {
            if (search.isActive) {
                runRound(search);
                // Earlier rounds change nothing for a waiter, and a relay has thousands during an election.
                if (search.round >= UNREACHABLE_LEADER_ROUND_COUNT) {
                    search.runWaiters();
                }
            }
        });
    }

    private int sendProbes() {
        int messageCount = unsentProbes.size();
        unsentProbes.forEach((nodeId, intervals) ->
                transport.send(nodeId, Transport.Lane.INTERACTIVE, new LeaderProbe(List.copyOf(intervals))));
        unsentProbes.clear();
        return messageCount;
    }

    private record Answer(int round, @Nullable String leaderNodeId) {}

    /** The search for the leader of the range that starts at {@code firstId}. */
    final class Search {
        private final long firstId;
        private final Map<String, Answer> answers = new LinkedHashMap<>();
        private List<Runnable> waiters = new ArrayList<>();
        private boolean isActive = true;
        private int round;
        private int lastUsedRound;
        private long term;
        private long lastRoundNanos = loop.getNanoTime();

        /** The rounds since the last pause of this node. */
        private int punctualRoundCount;

        private Search(long firstId) {
            this.firstId = firstId;
        }

        /** Runs {@code waiter} when the search ends, or after each round once it has lasted longer than an election. */
        void awaitNextRound(Runnable waiter) {
            recordUse();
            waiters.add(waiter);
        }

        /** Keeps the rounds going for {@link #IDLE_ROUND_COUNT} more. */
        void recordUse() {
            lastUsedRound = round;
        }

        /** Returns whether the latest rounds are recent, so that a write need not wait for rounds of its own. */
        boolean isCurrent() {
            return punctualRoundCount >= MIN_PROBE_ROUNDS && !isOverdue();
        }

        private boolean isOverdue() {
            return loop.getNanoTime() - lastRoundNanos > MAX_ROUND_GAP_NANOS;
        }

        boolean hasLostMajority(Route route) {
            return !route.descriptor().configuration().hasQuorum(voter -> {
                Answer answer = answers.get(voter.nodeId());
                return round - (answer == null ? 0 : answer.round()) < SILENT_ROUND_COUNT;
            });
        }

        /** Returns whether the range is known to have no leader, as opposed to one that has not answered yet. */
        boolean isLeaderless(Route route) {
            if (hasLostMajority(route)) {
                return true;
            }
            return answers.isEmpty()
                    ? peers.isDisconnected(route.getPreferredNodeId())
                    : answers.values().stream()
                            .allMatch(answer ->
                                    answer.leaderNodeId() == null || peers.isDisconnected(answer.leaderNodeId()));
        }

        /** Returns another member that still follows a leader which this node has long been unable to reach. */
        @Nullable
        String findFollowerWithLeader() {
            if (round >= UNREACHABLE_LEADER_ROUND_COUNT) {
                for (Map.Entry<String, Answer> entry : answers.entrySet()) {
                    Answer answer = entry.getValue();
                    if (!entry.getKey().equals(localNodeId)
                            && answer.leaderNodeId() != null
                            && round - answer.round() <= 1) {
                        recordUse();
                        return entry.getKey();
                    }
                }
            }
            return null;
        }

        private void end() {
            isActive = false;
            loop.execute(this::runWaiters);
        }

        private void runWaiters() {
            List<Runnable> ready = waiters;
            waiters = new ArrayList<>();
            ready.forEach(Runnable::run);
        }
    }
}
