package io.orthant.testkit.simulator;

import io.orthant.bitmap.IdInterval;
import io.orthant.server.coordinator.write.protocol.WriteOptions;
import io.orthant.server.node.NodeCore;
import io.orthant.server.replica.protocol.ReplicaMessages.RaftFrame;
import io.orthant.server.simulated.SimulatedDisk;
import io.orthant.server.simulated.Simulation;
import io.orthant.testkit.simulator.StateLossInjector.Loss;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * Rounds of faults that change who holds a vote, under the checked load. They reach the limits of docs/guarantees.md: three voters
 * tolerate any reboots and empty disks beside one rollback or clone, and a cluster of two nodes tolerates one of these losses. No answer may be
 * wrong within those limits. After a round, the operator may run a recovery only if the rules leave a range without a quorum.
 */
final class IdentityRun {
    private static final Duration TIMEOUT = Duration.ofSeconds(90);

    /** The silence after which the controller replaces a voter. */
    private static final Duration DEAD_DURATION = Duration.ofSeconds(30);

    /** Until then, a witness of the other copy can still give the remaining one a new store ID. */
    private static final Duration WITNESS_DELAY = Duration.ofSeconds(3);

    /** Elections have had several attempts by then. */
    private static final long MIN_WAIT_NANOS = 6_000_000_000L;

    private static final List<Loss> DAMAGES =
            List.of(Loss.DAMAGED_SEGMENT, Loss.MISSING_SEGMENT, Loss.DAMAGED_LOG, Loss.ERASED_LOG, Loss.READ_ERRORS);

    private final SimulatedCluster cluster;
    private final Simulation simulation;
    private final FaultInjector faults;
    private final CheckedLoad load;
    private final RunStatistics statistics;
    private final RandomGenerator random;
    private final StateLossInjector injector;
    private final SplitBrainSchedule schedule;
    private final Map<SimulatedNode, Integer> initialAnchorLossCounts = new HashMap<>();

    IdentityRun(SimulatedCluster cluster, FaultInjector faults, CheckedLoad load, RunStatistics statistics) {
        this.cluster = cluster;
        this.faults = faults;
        this.load = load;
        this.statistics = statistics;
        simulation = cluster.getSimulation();
        random = simulation.getRandom().split();
        injector = new StateLossInjector(cluster, load, statistics);
        schedule = new SplitBrainSchedule(cluster, load, injector, statistics);
    }

    /** Adds the next spare node beside faults, or beside the loss of one disk. */
    void addNode() {
        List<SimulatedNode> oldNodes = List.copyOf(cluster.getNodes());
        // The only disk of a cluster has no peer to recover from.
        boolean losesState = oldNodes.size() > 1 && random.nextInt(4) > 0;
        beginRound(losesState ? "growth with a loss" : "growth");
        load.getTokens().recordJoin(cluster.addNode());
        if (losesState) {
            schedule.waitForConfigurationEntry();
            if (random.nextBoolean()) {
                schedule.isolateRandomNode();
            }
            schedule.runSteps(List.of(drawLoss()), oldNodes);
        } else {
            faults.start();
            runForUpTo(4000);
        }
        endRound(oldNodes.size() == 2, false);
    }

    void runRandomRound() {
        int nodeCount = cluster.getNodes().size();
        int choice = random.nextInt(20);
        if (choice < 3 || nodeCount == 1) {
            excludeNodes();
        } else if (choice < 5 && nodeCount >= 3) {
            stopBesideDeadNode();
        } else if (choice < 6 && nodeCount >= 3) {
            rebootBehindCutLink();
        } else if (choice < 8) {
            loseState("reboots", List.of(Loss.REBOOT, Loss.REBOOT));
        } else if (choice >= 9 && load.allowsLoss() && nodeCount >= 3) {
            // Some node keeps the cluster ID, since at most two get a new store.
            List<Loss> losses = new ArrayList<>(List.of(drawNewStore()));
            if (random.nextInt(3) == 0) {
                losses.add(drawNewStore());
            }
            if (losses.size() == 1 || random.nextBoolean()) {
                losses.add(random.nextInt(3) > 0 ? losses.size() : 0, drawCopy());
            }
            loseState("several losses", losses);
        } else {
            loseState("one loss", List.of(drawLoss()));
        }
    }

    void runScriptedRound(ScriptedRound round) {
        beginRound(round.name());
        load.getWorkload().setOperatorSuspended(true);
        QuorumFork fork = new QuorumFork(cluster, injector, schedule, statistics);
        switch (round) {
            case FORK_WITH_CLONE -> fork.forkWithSecondMachine(Loss.CLONE);
            case FORK_WITH_NEW_STORE -> fork.forkWithSecondMachine(Loss.REPLACEMENT);
            case FORK_WITH_NEW_STORE_AND_CLONE -> fork.forkWithNewStoreAndClone();
            case FORK_AT_ADMISSION -> fork.forkAtAdmission(false);
            case FORK_AT_ADMISSION_WITH_CLONE -> fork.forkAtAdmission(true);
            case FORK_AT_SETTLEMENT -> fork.forkAtSettlement();
            case REBOOT_AT_SETTLEMENT -> fork.rebootLeaderAtSettlement();
            case FORK_AT_DEMOTION -> fork.forkAtDemotion();
            case FORK_AT_PROMOTION -> fork.forkAtPromotion();
            case FORK_AT_HANDOVER -> fork.forkAtHandover();
            case RECOVERY_AFTER_ROLLBACK, RECOVERY_AFTER_UNDONE_RECOVERY -> {
                recoverRolledBackDisk(round == ScriptedRound.RECOVERY_AFTER_UNDONE_RECOVERY);
                return;
            }
            case RECOVERY_OF_UNREGISTERED_SAVE -> {
                recoverUnregisteredSave();
                return;
            }
        }
        simulation.runFor(Duration.ofMillis(random.nextLong(2500, 6000)));
        endRound(
                false,
                round == ScriptedRound.FORK_AT_DEMOTION
                        || round == ScriptedRound.FORK_AT_PROMOTION
                        || round == ScriptedRound.FORK_AT_HANDOVER);
    }

    private void loseState(String roundName, List<Loss> requiredLosses) {
        beginRound(roundName);
        List<Loss> losses = new ArrayList<>(requiredLosses);
        if (random.nextInt(5) == 0) {
            losses.add(random.nextInt(losses.size() + 1), Loss.REBOOT);
        }
        load.getWorkload().setOperatorSuspended(random.nextInt(3) > 0);
        load.getWorkload().setWritesSuspended(random.nextInt(4) == 0);
        int orderlyStopCount = faults.getOrderlyStopCount();
        if (random.nextInt(3) == 0) {
            faults.start();
        }
        if (random.nextBoolean()) {
            schedule.isolateRandomNode();
        }
        schedule.runSteps(losses, List.copyOf(cluster.getNodes()));
        endRound(cluster.getNodes().size() == 2, faults.getOrderlyStopCount() > orderlyStopCount);
    }

    /** With one node down, the orderly reboot of another needs no operator. */
    private void stopBesideDeadNode() {
        boolean losesState = random.nextBoolean();
        beginRound(losesState ? "orderly stop beside a dead node, with a loss" : "orderly stop beside a dead node");
        List<SimulatedNode> nodes = drawNodes(cluster.getNodes().size());
        SimulatedNode deadNode = nodes.get(0);
        SimulatedNode stoppedNode = nodes.get(1);
        load.getWorkload().setOperatorSuspended(true);
        runForUpTo(2000);
        deadNode.disable();
        if (random.nextInt(4) == 0) {
            load.setSuspended(true);
            simulation.runFor(DEAD_DURATION.plusMillis(random.nextLong(-3000, 7000)));
            load.setSuspended(false);
        }
        runForUpTo(4000);
        NodeCore stoppedCore = stoppedNode.findCore();
        if (random.nextInt(3) == 0) {
            stoppedNode.disableHandover();
        }
        stoppedNode.stopOrderly(() -> {
            stoppedNode.getMachine().cutPower();
            simulation.schedule(random.nextLong(2_000_000_000L), stoppedNode::start);
        });
        if (losesState) {
            schedule.waitForConfigurationEntry();
            deadNode.enable();
            schedule.runSteps(List.of(random.nextBoolean() ? Loss.CLONE : drawLoss()), nodes);
        } else {
            simulation.waitUntil(() -> stoppedNode.isRunning() && stoppedNode.findCore() != stoppedCore, TIMEOUT);
            requireService(nodes.get(random.nextInt(1, nodes.size())), "after the orderly reboot of " + stoppedNode);
            runForUpTo(3000);
            deadNode.enable();
        }
        endRound(false, true);
    }

    /** A voter regains its vote although it cannot reach one other node. */
    private void rebootBehindCutLink() {
        beginRound("reboot behind a cut link");
        List<SimulatedNode> ends = drawNodes(2);
        load.getWorkload().setOperatorSuspended(true);
        simulation.getNetwork().cutLink(ends.get(0).getNodeId(), ends.get(1).getNodeId());
        simulation.getNetwork().cutLink(ends.get(1).getNodeId(), ends.get(0).getNodeId());
        runForUpTo(3000);
        simulation.trace(() -> "the link between " + ends + " is cut");
        ends.getFirst().getMachine().cutPower();
        ends.getFirst().start();
        cluster.waitUntilNoDefect(cluster::findRangeDefect, TIMEOUT);
        simulation.getNetwork().healLinks();
        endRound(false, false);
    }

    /** The operator gives up nodes that are dead or cut off. With none to give up, the recovery is needless, and must be harmless. */
    private void excludeNodes() {
        beginRound("exclusion");
        int maxCount = Math.min(load.allowsLoss() ? 3 : 1, cluster.getNodes().size() - 1);
        List<SimulatedNode> excludedNodes =
                drawNodes(maxCount == 0 || random.nextInt(8) == 0 ? 0 : random.nextInt(1, maxCount + 1));
        boolean followsAcknowledgement = cluster.getNodes().size() > 2 && random.nextBoolean();
        if (followsAcknowledgement) {
            // Only one participant may have the last write, and after a reboot it does not know of the commit.
            List<SimulatedNode> participants = new ArrayList<>(cluster.getNodes());
            participants.removeAll(excludedNodes);
            schedule.separateMachines(List.of(participants.get(random.nextInt(participants.size()))));
            long acknowledgedCount = load.getWorkload().getAcknowledgedCount();
            simulation.runUntil(
                    () -> load.getWorkload().getAcknowledgedCount() > acknowledgedCount, Duration.ofSeconds(3));
        } else if (cluster.getNodes().size() > 1 && random.nextBoolean()) {
            schedule.isolateRandomNode();
        }
        simulation.trace(() -> "the nodes " + excludedNodes + " are cut off for good");
        simulation.getNetwork().setRouter(MachineRouters.createPartition(cluster.getNodes(), excludedNodes));
        for (SimulatedNode node : cluster.getNodes()) {
            if (excludedNodes.contains(node) && random.nextBoolean()) {
                node.disable();
            } else if (random.nextInt(4) < (followsAcknowledgement ? 3 : 1)) {
                node.getMachine().cutPower();
                node.start();
            }
        }
        if (random.nextBoolean()) {
            faults.start();
        }
        runForUpTo(4000);
        faults.stop();
        recoverCluster(excludedNodes, excludedNodes.size() <= 1);
    }

    /**
     * The operator excludes the nodes with the newest writes, and keeps a rolled-back disk and one that lags. The rollback may also undo
     * a recovery, whose cluster then has no participant of the second one, and goes on running beside it.
     */
    private void recoverRolledBackDisk(boolean undoesRecovery) {
        load.getWorkload().setOperatorSuspended(false);
        injector.deleteOldDisks();
        List<SimulatedNode> nodes = drawNodes(cluster.getNodes().size());
        SimulatedNode laggingNode = nodes.get(0);
        SimulatedNode restoredNode = nodes.get(1);
        List<SimulatedNode> absentNodes = nodes.subList(2, undoesRecovery ? nodes.size() : 3);
        runForUpTo(2000);
        laggingNode.disable();
        runForUpTo(1000);
        SimulatedDisk disk = restoredNode.getMachine().getDisk();
        SimulatedDisk.Image oldImage = disk.copyImage();
        if (undoesRecovery) {
            new RecoveryRun(cluster, faults, load, statistics, false).excludeLosslessly(laggingNode);
        }
        runForUpTo(4000);
        simulation.trace(() -> "rollback of " + restoredNode + " while " + laggingNode + " lags");
        load.prepareForLoss();
        absentNodes.forEach(SimulatedNode::disable);
        restoredNode.getMachine().cutPower();
        disk.restoreImage(oldImage);
        restoredNode.start();
        if (undoesRecovery) {
            cluster.setMember(laggingNode);
        }
        laggingNode.enable();
        runForUpTo(3000);
        RecoveryRun recovery = new RecoveryRun(cluster, faults, load, statistics, true);
        if (undoesRecovery) {
            recovery.recoverBesideOtherCluster(absentNodes);
        } else {
            recovery.recoverCluster(absentNodes, false);
        }
    }

    /** A range has staged a save of which the remaining replica of the first range knows nothing, so no step ever resolves it. */
    private void recoverUnregisteredSave() {
        List<SimulatedNode> voters = new ArrayList<>();
        cluster.collectDescriptors()
                .get(0L)
                .configuration()
                .getVoters()
                .forEach(voter -> voters.add(cluster.getNode(voter.nodeId())));
        Collections.shuffle(voters, random);
        SimulatedNode participant = voters.removeLast();
        simulation
                .getNetwork()
                .setRewriter((senderNodeId, receiverNodeId, message) -> message instanceof RaftFrame frame
                                && (senderNodeId.equals(participant.getNodeId())
                                        || receiverNodeId.equals(participant.getNodeId()))
                        ? frame.withEnvelopes(frame.envelopes().stream()
                                .filter(envelope -> envelope.rangeId() != 0)
                                .toList())
                        : message);
        // No client repeats this save, or stages its tag again.
        String tag = "unregistered-" + simulation.getNanoTime();
        voters.getFirst()
                .sendRequest(
                        "save " + tag,
                        SimulatedCluster.REQUEST_TIMEOUT,
                        core -> core.getTagOperations()
                                .saveTag(tag, "ALL", true, WriteOptions.withTimeout(SimulatedCluster.REQUEST_TIMEOUT)),
                        (_, _) -> {});
        simulation.runUntil(
                () -> participant.getReplicas().stream()
                        .flatMap(replica -> replica.getView().tagVersions().staged().stream())
                        .anyMatch(change -> change.targets().contains(tag)),
                SimulatedCluster.REQUEST_TIMEOUT);
        voters.forEach(SimulatedNode::disable);
        simulation.getNetwork().setRewriter(null);
        recoverCluster(voters, false);
    }

    private void beginRound(String name) {
        load.waitUntilRecovered();
        simulation.trace(() -> "round: " + name);
        statistics.incrementCounter("round: " + name);
        cluster.getNodes()
                .forEach(node ->
                        initialAnchorLossCounts.put(node, node.getMachine().getAnchorLossCount()));
        injector.beginRound();
    }

    /**
     * @param hadTwoNodes whether the cluster had two nodes during the round
     * @param hadOrderlyStop whether a voter may have been demoted, or an anchor handed over
     */
    private void endRound(boolean hadTwoNodes, boolean hadOrderlyStop) {
        faults.stop();
        load.getWorkload().setOperatorSuspended(true);
        injector.endRound(!hadTwoNodes);
        Set<String> lostNodeIds = injector.getLostNodeIds();
        boolean hasOtherReboot = cluster.getNodes().stream()
                .anyMatch(node -> !lostNodeIds.contains(node.getNodeId())
                        && node.getMachine().getAnchorLossCount() > initialAnchorLossCounts.getOrDefault(node, 0));
        boolean hasChangedVoterCount =
                (hadTwoNodes || hadOrderlyStop) && cluster.getNodes().size() > 2;
        boolean mayNeedOperator =
                lostNodeIds.size() > 1 || (lostNodeIds.size() == 1 && (hasOtherReboot || hasChangedVoterCount));
        ElectionRules rules = new ElectionRules(cluster, lostNodeIds);
        long minEndNanos = simulation.getNanoTime() + MIN_WAIT_NANOS;
        if (injector.hasCopy()) {
            simulation.runFor(WITNESS_DELAY);
        }
        cluster.waitUntilNoDefect(
                () -> mayNeedOperator && simulation.getNanoTime() > minEndNanos && rules.isWaitingOnlyForOperator()
                        ? null
                        : cluster.findDefect(),
                TIMEOUT);
        if (cluster.findDefect() != null) {
            statistics.incrementCounter("rounds that needed the operator");
            recoverCluster(List.of(), lostNodeIds.size() == 1);
        }
        load.waitUntilRecovered();
    }

    /** A recovery must lose nothing if all nodes but one take part with their current disks. */
    private void recoverCluster(List<SimulatedNode> excludedNodes, boolean isLossless) {
        injector.deleteOldDisks();
        new RecoveryRun(cluster, faults, load, statistics, injector.hasCopy())
                .recoverCluster(excludedNodes, isLossless);
    }

    private void requireService(SimulatedNode endpoint, String situation) {
        cluster.waitUntilNoDefect(
                () -> simulation.awaitResult(
                                load.getClients().sendCount(endpoint, IdInterval.ALL, Duration.ofSeconds(1)))
                        ? null
                        : "a count through " + endpoint + " fails " + situation,
                DEAD_DURATION);
        long acknowledgedCount = load.getWorkload().getAcknowledgedCount();
        cluster.waitUntilNoDefect(
                () -> load.getWorkload().getAcknowledgedCount() > acknowledgedCount + 2 * Users.PRODUCER_COUNT
                        ? null
                        : "writes fail " + situation,
                TIMEOUT);
    }

    private Loss drawLoss() {
        return random.nextInt(5) < 2 ? drawCopy() : drawNewStore();
    }

    private Loss drawCopy() {
        return random.nextInt(3) == 0 ? Loss.ROLLBACK : Loss.CLONE;
    }

    private Loss drawNewStore() {
        return switch (random.nextInt(6)) {
            case 0 -> Loss.EMPTY_DISK;
            case 1, 2 -> DAMAGES.get(random.nextInt(DAMAGES.size()));
            default -> Loss.REPLACEMENT;
        };
    }

    private List<SimulatedNode> drawNodes(int count) {
        List<SimulatedNode> nodes = new ArrayList<>(cluster.getNodes());
        Collections.shuffle(nodes, random);
        return nodes.subList(0, count);
    }

    private void runForUpTo(long millis) {
        simulation.runFor(Duration.ofMillis(random.nextLong(millis)));
    }
}
