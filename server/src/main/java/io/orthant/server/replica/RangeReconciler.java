package io.orthant.server.replica;

import io.orthant.raft.Member;
import io.orthant.raft.RaftLog;
import io.orthant.raft.RaftNode;
import io.orthant.raft.RecoveryGate;
import io.orthant.raft.RecoveryGate.Damage;
import io.orthant.raft.RecoveryGate.FirstEntry;
import io.orthant.server.replica.Command.LostSplit;
import io.orthant.server.replica.ReconciliationPlanner.Approval;
import io.orthant.server.replica.ReconciliationPlanner.Refusal;
import io.orthant.server.replica.ReconciliationPlanner.Truncation;
import io.orthant.server.replica.RecoveryMessages.LogPosition;
import io.orthant.server.replica.RecoveryMessages.RecoveryReply;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a range that may have lost committed entries without a leader until every node has told what it knows of it. Bounds,
 * generations, terms, replica IDs, operation IDs and metadata versions do not go back on other nodes, so the first entry of the
 * new term, a {@link Command.Reconcile}, moves the range past them. See journal/reconciliation.md.
 */
final class RangeReconciler {
    /** Longer than the pause between two election attempts. */
    private static final int WAIT_EXPIRY_TICKS = 3 * Replica.TICKS_PER_SECOND;

    private static final int APPROVAL_EXPIRY_TICKS = 5 * Replica.TICKS_PER_SECOND;
    private static final int RESEND_TICKS = Replica.TICKS_PER_SECOND / 4;

    /** A survey with a silent node starts anew after this time, so that the other replies stay recent. */
    private static final int SURVEY_EXPIRY_TICKS = 5 * Replica.TICKS_PER_SECOND;

    /** After {@link RaftNode#trustDisk}, a node that is silent for this long counts as missing. */
    private static final int PARTIAL_SURVEY_TICKS = Replica.TICKS_PER_SECOND;

    /** A start of several nodes, or the transfer of a newer log, takes a few seconds and is no error. */
    private static final int REPORT_DELAY_TICKS = 5 * Replica.TICKS_PER_SECOND;

    /** A replica that has the votes to lead, and waits at its gate. */
    private static final class Wait {
        final long startTick;

        /** The operator has ended the wait for missing nodes, so the replies of the others suffice. */
        final boolean isTrusted;

        final Damage damage;

        long requestTick;
        long nextSurveyTick;
        long approvalTick;
        List<LostSplit> lostSplits = List.of();

        /** The log had an overwritten split, which an {@link UncommittedSuffix} may contain too. */
        boolean hasTruncatedLog;

        @Nullable
        String cause;

        @Nullable
        LogPosition approvedEntry;

        @Nullable
        FirstEntry firstEntry;

        Wait(long startTick, boolean isTrusted, Damage damage) {
            this.damage = damage;
            this.startTick = startTick;
            this.isTrusted = isTrusted;
        }
    }

    private final RecoverySurveyor surveyor;
    private final Supplier<RecoveryDirectory> directory;
    private final RandomGenerator random;
    private final Map<Replica, Wait> waits = new LinkedHashMap<>();

    /** The voters of each candidate whose nodes have answered with a tombstone. No route may show their removal any more. */
    private final Map<Replica, Set<Integer>> deletedReplicaIds = new HashMap<>();

    private final Map<String, Long> contactExpiryTicks = new HashMap<>();
    private Map<Replica, LogSummary> surveyedLogs = Map.of();
    private long tickCount;
    private long surveyTick;

    RangeReconciler(RecoverySurveyor surveyor, Supplier<RecoveryDirectory> directory, RandomGenerator random) {
        this.surveyor = surveyor;
        this.directory = directory;
        this.random = random;
    }

    RecoveryGate createGate(Replica replica, BooleanSupplier isDiskWitnessed) {
        return new RecoveryGate() {
            @Override
            public boolean isRemoved(int replicaId) {
                RangeDescriptor known = directory.get().findDescriptor(replica.getRangeId());
                return deletedReplicaIds.getOrDefault(replica, Set.of()).contains(replicaId)
                        || (known != null
                                && ReconciliationPlanner.isRemoved(
                                        replica.getRaft().getLog().getLatestConfiguration(),
                                        known.configuration(),
                                        replicaId));
            }

            @Override
            public boolean isDiskWitnessed() {
                return isDiskWitnessed.getAsBoolean();
            }

            @Override
            public boolean isLogIncomplete() {
                return replica.isPreSplit();
            }

            @Override
            public @Nullable FirstEntry requestFirstEntry() {
                return requestApproval(replica, false, new Damage(false, false));
            }

            @Override
            public @Nullable FirstEntry requestFirstEntry(Damage damage) {
                return requestApproval(replica, false, damage);
            }

            @Override
            public @Nullable FirstEntry requestFirstEntryAfterTrust() {
                return requestApproval(replica, true, Damage.NONE);
            }
        };
    }

    private @Nullable FirstEntry requestApproval(Replica replica, boolean isTrusted, Damage damage) {
        Wait wait = waits.get(replica);
        if (wait == null || wait.isTrusted != isTrusted || !wait.damage.equals(damage)) {
            wait = new Wait(tickCount, isTrusted, damage);
            waits.put(replica, wait);
        }
        wait.requestTick = tickCount;
        return isApproved(replica, wait) ? wait.firstEntry : null;
    }

    void recordDeletion(Replica candidate, int replicaId) {
        deletedReplicaIds.computeIfAbsent(candidate, _ -> new HashSet<>()).add(replicaId);
    }

    /** Returns why {@code replica} has been waiting for several seconds, or null. */
    @Nullable
    String findCause(Replica replica) {
        Wait wait = waits.get(replica);
        return wait == null || tickCount - wait.startTick < REPORT_DELAY_TICKS ? null : wait.cause;
    }

    void handleTick() {
        if (++tickCount % Replica.TICKS_PER_SECOND == 0) {
            surveyor.offerLearnerSnapshots();
        }
        deletedReplicaIds
                .keySet()
                .removeIf(replica -> replica.isClosed() || replica.getRaft().getLeaderId() != 0);
        waits.entrySet()
                .removeIf(entry -> entry.getKey().isClosed()
                        || entry.getKey().getRaft().getLeaderId() != 0
                        || tickCount - entry.getValue().requestTick > WAIT_EXPIRY_TICKS);
        List<String> silentNodeIds = surveyor.listSilentNodeIds();
        if (waits.isEmpty()) {
            surveyor.cancelSurvey();
            surveyedLogs = Map.of();
        } else if (silentNodeIds.isEmpty() || tickCount - surveyTick > SURVEY_EXPIRY_TICKS) {
            startSurvey();
        } else if (tickCount - surveyTick >= PARTIAL_SURVEY_TICKS
                && waits.entrySet().stream()
                        .anyMatch(
                                entry -> entry.getValue().isTrusted && needsSurvey(entry.getKey(), entry.getValue()))) {
            finishPartialSurvey(silentNodeIds);
        } else if ((tickCount - surveyTick) % RESEND_TICKS == 0) {
            String cause = "may lack acknowledged writes, and wait for nodes " + silentNodeIds
                    + ", which may hold a newer state of them. Start those nodes, on an empty data directory if"
                    + " their disks are lost, and upgrade those that run an earlier release."
                    + " Removing them works only while the system range (-1) serves";
            waits.values().stream().filter(wait -> !wait.isTrusted).forEach(wait -> wait.cause = cause);
            surveyor.resendRequests();
        }
    }

    /** A node of an earlier release takes part in elections, ignores surveys, and exits at the entry that follows one. */
    private void finishPartialSurvey(List<String> silentNodeIds) {
        List<String> runningNodeIds = silentNodeIds.stream()
                .filter(nodeId -> tickCount < contactExpiryTicks.getOrDefault(nodeId, 0L))
                .toList();
        Map<Replica, LogSummary> logs = new LinkedHashMap<>(surveyedLogs);
        waits.forEach((replica, wait) -> {
            List<String> memberNodeIds = replica.getRaft().getLog().getLatestConfiguration().members().stream()
                    .map(Member::nodeId)
                    .filter(runningNodeIds::contains)
                    .toList();
            if (wait.isTrusted && !memberNodeIds.isEmpty()) {
                wait.cause = "wait for nodes " + memberNodeIds + ", which run but do not answer, as nodes of an earlier"
                        + " release. Upgrade those nodes, or stop them";
                logs.remove(replica);
            }
        });
        handleReplies(logs, surveyor.getReplies(), false);
        surveyor.cancelSurvey();
    }

    /** Takes a Raft message from {@code nodeId}. */
    void recordContact(String nodeId) {
        if (!waits.isEmpty()) {
            contactExpiryTicks.put(nodeId, tickCount + WAIT_EXPIRY_TICKS);
        }
    }

    private boolean isApproved(Replica replica, Wait wait) {
        return getLastEntry(replica).equals(wait.approvedEntry)
                && tickCount - wait.approvalTick < APPROVAL_EXPIRY_TICKS;
    }

    private boolean needsSurvey(Replica replica, Wait wait) {
        return tickCount >= wait.nextSurveyTick && !isApproved(replica, wait);
    }

    private void startSurvey() {
        Map<Replica, LogSummary> logs = new LinkedHashMap<>();
        waits.forEach((replica, wait) -> {
            if (needsSurvey(replica, wait)) {
                logs.put(replica, LogSummary.create(replica));
            }
        });
        if (!logs.isEmpty()) {
            surveyTick = tickCount;
            surveyedLogs = logs;
            surveyor.startSurvey(List.copyOf(logs.values()), replies -> handleReplies(logs, replies, true));
        }
    }

    private void handleReplies(Map<Replica, LogSummary> logs, Map<String, RecoveryReply> replies, boolean isComplete) {
        OperationEvidence operations = OperationEvidence.merge(
                replies.values().stream().map(RecoveryReply::operations).toList());
        logs.forEach((replica, log) -> {
            Wait wait = waits.get(replica);
            if (wait == null || replica.isClosed() || !getLastEntry(replica).equals(log.lastEntry())) {
                return;
            }
            if (!isComplete && !wait.isTrusted) {
                return;
            }
            switch (new ReconciliationPlanner(log, replies, operations, wait.isTrusted)
                    .createPlan(wait.damage, random)) {
                case Refusal(String cause) -> {
                    wait.cause = cause;
                    wait.nextSurveyTick = tickCount + Replica.TICKS_PER_SECOND;
                }
                case Truncation(long firstIndex) -> {
                    wait.hasTruncatedLog = true;
                    replica.getRaft().discardUncommittedEntries(firstIndex);
                    replica.scheduleFlush();
                }
                case Approval approval -> {
                    UncommittedSuffix suffix = UncommittedSuffix.findNewest(log.getRangeId(), replies.values());
                    if (suffix != null && !wait.hasTruncatedLog && suffix.tryAppendTo(replica.getRaft())) {
                        replica.scheduleFlush();
                    } else {
                        applyApproval(replica, wait, approval);
                    }
                }
            }
        });
    }

    private void applyApproval(Replica replica, Wait wait, Approval approval) {
        wait.cause = null;
        // The nodes reply at different times, so one survey can miss all replicas of a right half that is moving.
        if (!approval.command().lostSplits().equals(wait.lostSplits)) {
            wait.lostSplits = approval.command().lostSplits();
            return;
        }
        wait.approvedEntry = getLastEntry(replica);
        wait.approvalTick = tickCount;
        wait.firstEntry = new FirstEntry(approval.configuration(), RangeState.encodeCommand(approval.command()));
        RaftNode raft = replica.getRaft();
        if (raft.getLeaderId() == 0 && approval.knownTerm() > raft.getTerm()) {
            raft.observeTerm(approval.knownTerm());
            raft.campaign();
            replica.scheduleFlush();
        }
    }

    private static LogPosition getLastEntry(Replica replica) {
        RaftLog log = replica.getRaft().getLog();
        return LogSummary.getPosition(log, log.getLastIndex());
    }
}
