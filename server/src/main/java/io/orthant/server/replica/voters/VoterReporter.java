package io.orthant.server.replica.voters;

import io.orthant.bitmap.IdInterval;
import io.orthant.client.ErrorCode;
import io.orthant.client.FailedRange;
import io.orthant.client.OrthantException;
import io.orthant.raft.Identity;
import io.orthant.raft.Member;
import io.orthant.raft.RaftNode;
import io.orthant.server.replica.group.Replica;
import io.orthant.server.replica.group.ReplicaRegistry;
import io.orthant.server.replica.protocol.ReplicaMessages.BlockedRange;
import io.orthant.server.replica.protocol.ReplicaMessages.VoterProblem;
import io.orthant.server.replica.protocol.ReplicaMessages.VoterReport;
import io.orthant.server.replica.range.ReplicaTicks;
import io.orthant.server.runtime.EventLoop;
import io.orthant.server.transport.Transport;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Names each voter that does not count, for the ranges that have no leader although some of their voters run. It logs them, and
 * tells all nodes, since any node may have to explain a failed request.
 */
public final class VoterReporter {
    private static final Logger LOGGER = LoggerFactory.getLogger(VoterReporter.class);

    /** With a check each second, this outlasts the start of several nodes and their unanimous election. */
    private static final int GRACE_CHECK_COUNT = 4;

    /** An unchanged message repeats every minute. */
    private static final int CHECKS_PER_MESSAGE = 60;

    private static final long REPORT_EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(3);

    private record Notice(List<BlockedRange> ranges, long receivedNanos) {}

    private final Replica.Host host;
    private final EventLoop loop;
    private final Supplier<List<String>> clusterNodeIds;
    private final Map<String, Notice> noticesByNodeId = new ConcurrentHashMap<>();
    private Map<Replica, Integer> leaderlessCheckCounts = Map.of();
    private Map<String, List<Long>> loggedRangeIds = Map.of();
    private long checkCount;

    public VoterReporter(ReplicaRegistry host, Supplier<List<String>> clusterNodeIds) {
        this.host = host;
        this.clusterNodeIds = clusterNodeIds;
        loop = host.getEnvironment().loop();
        host.repeatTask(
                ReplicaTicks.TICKS_PER_SECOND,
                () -> checkReplicas(host.getTickScheduler().getActiveReplicas(), host.isDiskStalled()));
    }

    private void checkReplicas(Collection<Replica> replicas, boolean isDiskStalled) {
        Map<Replica, Integer> checkCounts = new HashMap<>();
        List<BlockedRange> blockedRanges = new ArrayList<>();
        Map<String, List<Long>> rangeIdsByText = new TreeMap<>();
        for (Replica replica : replicas) {
            if (replica.getRaft().getLeaderId() != 0 || replica.isPreSplit()) {
                continue;
            }
            int leaderlessCount = leaderlessCheckCounts.getOrDefault(replica, 0) + 1;
            checkCounts.put(replica, leaderlessCount);
            BlockedRange range = new BlockedRange(
                    replica.getDescriptor().interval(), findProblems(replica.getRaft(), isDiskStalled));
            // The loss of a majority of nodes needs no explanation.
            if (range.problems().values().stream().allMatch(VoterProblem.SILENT::equals)) {
                continue;
            }
            blockedRanges.add(range);
            if (leaderlessCount > GRACE_CHECK_COUNT) {
                rangeIdsByText
                        .computeIfAbsent(describeProblems(List.of(range)), _ -> new ArrayList<>())
                        .add(replica.getRangeId());
            }
        }
        leaderlessCheckCounts = checkCounts;
        if (++checkCount % CHECKS_PER_MESSAGE == 0 || !rangeIdsByText.equals(loggedRangeIds)) {
            loggedRangeIds = rangeIdsByText;
            rangeIdsByText.forEach((text, rangeIds) -> LOGGER.error("Ranges {} have no leader. {}", rangeIds, text));
        }
        if (!blockedRanges.isEmpty()) {
            sendReport(new VoterReport(blockedRanges));
        }
    }

    /** Only the event loop may call it. */
    public void handleReport(String nodeId, VoterReport report) {
        Notice notice = new Notice(report.ranges(), loop.getNanoTime());
        noticesByNodeId.put(nodeId, notice);
        loop.schedule(REPORT_EXPIRY_NANOS, () -> noticesByNodeId.remove(nodeId, notice));
    }

    /** Returns {@code error}, extended by the voters that may have caused it. Any thread may call it. */
    public OrthantException explainError(OrthantException error) {
        if (error.getCode() != ErrorCode.RANGE_UNAVAILABLE && error.getCode() != ErrorCode.TIMEOUT) {
            return error;
        }
        List<BlockedRange> ranges = noticesByNodeId.values().stream()
                .flatMap(notice -> notice.ranges().stream())
                .filter(range -> mayAffect(range.interval(), error.getFailedRanges()))
                .toList();
        if (ranges.isEmpty()) {
            return error;
        }
        String detail = error.getDetail() + ". " + describeProblems(ranges);
        return new OrthantException(error.getCode(), detail, error.getFailedRanges(), error.getCause());
    }

    private Map<String, VoterProblem> findProblems(RaftNode raft, boolean isDiskStalled) {
        if (raft.hasDiverged() || isDiskStalled) {
            return Map.of(
                    host.getEnvironment().nodeId(),
                    raft.hasDiverged() ? VoterProblem.DIVERGED : VoterProblem.STALLED_DISK);
        }
        Map<String, VoterProblem> problems = new TreeMap<>();
        for (Member voter : raft.getLog().getLatestConfiguration().getVoters()) {
            boolean isSilent = voter.replicaId() != raft.getReplicaId()
                    && host.getChannel().isSilent(voter.nodeId());
            VoterProblem problem =
                    isSilent ? VoterProblem.SILENT : findProblem(voter, raft.findRespondent(voter.replicaId()));
            if (problem != null) {
                problems.put(voter.nodeId(), problem);
            }
        }
        return problems;
    }

    private static @Nullable VoterProblem findProblem(Member voter, @Nullable Identity respondent) {
        if (respondent == null) {
            return null;
        }
        if (!voter.hasSettledStore(respondent)) {
            return VoterProblem.NEW_STORE;
        }
        if (!voter.isHeldBy(respondent)) {
            return VoterProblem.NEW_INCARNATION;
        }
        return voter.isSettled() ? null : VoterProblem.PENDING;
    }

    private void sendReport(VoterReport report) {
        String ownNodeId = host.getEnvironment().nodeId();
        handleReport(ownNodeId, report);
        for (String nodeId : clusterNodeIds.get()) {
            if (!nodeId.equals(ownNodeId)) {
                host.getTransport().send(nodeId, Transport.Lane.BULK, report);
            }
        }
    }

    private static String describeProblems(List<BlockedRange> ranges) {
        Map<VoterProblem, Set<String>> nodeIdsByProblem = new EnumMap<>(VoterProblem.class);
        ranges.forEach(range -> range.problems()
                .forEach((nodeId, problem) -> nodeIdsByProblem
                        .computeIfAbsent(problem, _ -> new TreeSet<>())
                        .add(nodeId)));
        String causes = nodeIdsByProblem.entrySet().stream()
                .map(entry -> "nodes " + entry.getValue() + " " + describeProblem(entry.getKey()))
                .collect(Collectors.joining("; "));
        String remedy = nodeIdsByProblem.containsKey(VoterProblem.DIVERGED)
                ? "Restore a backup, or run orthant recover and exclude the nodes of one history"
                : "Start the missing nodes with their data, and repair stalled disks and network links. If that is impossible,"
                        + " run orthant recover, which first shows what may be lost";
        return "These voters do not count: " + causes + ". " + remedy;
    }

    private static String describeProblem(VoterProblem problem) {
        return switch (problem) {
            case SILENT -> "do not respond";
            case STALLED_DISK -> "have stalled disks";
            case NEW_INCARNATION -> "cannot prove after a reboot that their disks are current";
            case NEW_STORE -> "have empty, damaged or old disks";
            case PENDING -> "have not completed their admission";
            case DIVERGED -> "have stopped, because replicas committed different writes after a disk was rolled back";
        };
    }

    /** An error of the system range names all IDs or none. */
    private static boolean mayAffect(IdInterval interval, List<FailedRange> failedRanges) {
        return failedRanges.isEmpty()
                || failedRanges.stream()
                        .anyMatch(failed -> (failed.fromId() == 0 && failed.toId() == null)
                                || (!interval.isEmpty()
                                        && failed.fromId() <= interval.lastId()
                                        && (failed.toId() == null || interval.firstId() < failed.toId())));
    }
}
