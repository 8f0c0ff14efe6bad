package io.orthant.testkit.simulator;

import io.orthant.raft.Member;
import io.orthant.server.replica.range.RangeDescriptor;
import io.orthant.server.simulated.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The clients of a run: producers with retries and late duplicates, readers, and an operator who splits and moves. */
final class Workload {
    /** Each abandoned write can double the possible states of a cell. */
    private static final int MAX_ABANDONED_WRITE_COUNT = 2;

    private final SimulatedCluster cluster;
    private final Simulation simulation;
    private final RandomGenerator random;
    private final ClientScheduler scheduler;
    private final RunStatistics statistics;
    private final ModelReader reader;
    private final List<ModelProducer> producers;
    private final @Nullable CounterTags counter;
    private final List<ModelProducer.Request> acknowledgedRequests = new ArrayList<>();
    private final Runnable acknowledgementListener;
    private final int maxFillerCount;
    private final long meanPauseNanos;
    private final int[] abandonedWriteCounts = new int[Users.PRODUCER_COUNT];
    private final Set<Integer> activeProducers = new HashSet<>();
    private long acknowledgedCount;
    private boolean areWritesSuspended;
    private boolean isCounterStopped;
    private boolean isOperatorSuspended;

    Workload(
            SimulatedCluster cluster,
            ModelReader reader,
            List<ModelProducer> producers,
            @Nullable CounterTags counter,
            int maxFillerCount,
            RunStatistics statistics,
            Runnable acknowledgementListener) {
        this.cluster = cluster;
        this.reader = reader;
        this.producers = producers;
        this.counter = counter;
        this.maxFillerCount = maxFillerCount;
        this.statistics = statistics;
        this.acknowledgementListener = acknowledgementListener;
        simulation = cluster.getSimulation();
        random = simulation.getRandom().split();
        scheduler = new ClientScheduler(cluster, random);
        meanPauseNanos = 100_000_000L << random.nextInt(3);
    }

    void start() {
        for (int producer = 0; producer < Users.PRODUCER_COUNT; producer++) {
            activeProducers.add(producer);
            sendNextWrite(producer);
        }
        scheduler.repeatRandomly(meanPauseNanos, () -> sendQuery(random.nextInt(Users.PRODUCER_COUNT)));
        scheduler.repeatRandomly(8 * meanPauseNanos, this::sendLateDuplicate);
        scheduler.repeatRandomly(100_000_000, cluster::checkReplicas);
        startOperator();
    }

    /** Starts the splits, moves, drains and leadership transfers. */
    private void startOperator() {
        if (random.nextInt(8) != 0) {
            repeatOperation(400_000_000L << random.nextInt(3), this::sendSplit);
        }
        if (random.nextInt(8) != 0) {
            repeatOperation(200_000_000L << random.nextInt(4), this::sendMove);
        }
        if (random.nextInt(8) == 0) {
            repeatOperation(3_000_000_000L, this::drainAndResume);
        }
        if (random.nextBoolean()) {
            repeatOperation(500_000_000, this::transferLeadership);
        }
    }

    /** Starts no further request; the producers still retry their current ones. */
    void stop() {
        scheduler.stop();
    }

    /** Suspends splits, moves and transfers, which would keep the cluster from ever being fully in sync. */
    void setOperatorSuspended(boolean isOperatorSuspended) {
        this.isOperatorSuspended = isOperatorSuspended;
    }

    /** Lets the ranges become idle; the producers still retry their current requests. */
    void setWritesSuspended(boolean areWritesSuspended) {
        this.areWritesSuspended = areWritesSuspended;
    }

    void setSuspended(boolean isSuspended) {
        scheduler.setSuspended(isSuspended);
        setWritesSuspended(isSuspended);
    }

    /** Sends no further attempt of the counter's producer, and waits for its current one. */
    void stopCounter() {
        isCounterStopped = true;
        simulation.waitUntil(() -> !activeProducers.contains(CounterTags.PRODUCER), Duration.ofSeconds(10));
    }

    long getAcknowledgedCount() {
        return acknowledgedCount;
    }

    boolean hasPendingWrite() {
        return !activeProducers.isEmpty();
    }

    private boolean isStoppedCounter(int producer) {
        return isCounterStopped && producer == CounterTags.PRODUCER;
    }

    private void sendNextWrite(int producer) {
        if (scheduler.isStopped() || isStoppedCounter(producer)) {
            activeProducers.remove(producer);
            return;
        }
        if (areWritesSuspended) {
            scheduler.scheduleRandomly(meanPauseNanos, () -> sendNextWrite(producer));
            return;
        }
        ModelProducer client = producers.get(producer);
        if (counter != null && producer == CounterTags.PRODUCER) {
            sendAttempt(producer, client.beginRequest(counter.createIncrement(), false), false);
            return;
        }
        boolean isAnonymous = producer == 0 && client.allowsAnonymousWrite() && random.nextBoolean();
        ModelWrite write = isAnonymous
                ? ModelWrite.drawUpdate(random, producer, maxFillerCount, false)
                : ModelWrite.drawWrite(random, producer, maxFillerCount);
        sendAttempt(producer, client.beginRequest(write, isAnonymous), isAnonymous);
    }

    private void sendAttempt(int producer, ModelProducer.Request request, boolean isAnonymous) {
        request.sendAttempt(scheduler.drawEndpoint(), scheduler.drawTimeout())
                .thenAccept(isAcknowledged -> {
                    statistics.incrementCounter(isAcknowledged ? "acknowledged writes" : "failed write attempts");
                    if (isAcknowledged) {
                        acknowledgedCount++;
                        if (counter != null && producer == CounterTags.PRODUCER) {
                            counter.recordAcknowledgement();
                        }
                        if (!isAnonymous) {
                            acknowledgedRequests.add(request);
                        }
                        acknowledgementListener.run();
                        // A stale read is most likely right after an acknowledgement.
                        if (random.nextBoolean()) {
                            sendQuery(producer);
                        }
                    } else if (!isAnonymous && !isStoppedCounter(producer) && !abandonsWrite(producer)) {
                        scheduler.scheduleRandomly(meanPauseNanos / 2, () -> sendAttempt(producer, request, false));
                        return;
                    }
                    scheduler.scheduleRandomly(
                            random.nextInt(3) == 0 ? 0 : 3 * meanPauseNanos, () -> sendNextWrite(producer));
                })
                .exceptionally(this::reportFailure);
    }

    private @Nullable Void reportFailure(Throwable failure) {
        simulation.reportFailure("the workload failed: " + failure, failure);
        return null;
    }

    private boolean abandonsWrite(int producer) {
        return random.nextInt(8) == 0 && abandonedWriteCounts[producer]++ < MAX_ABANDONED_WRITE_COUNT;
    }

    private void sendLateDuplicate() {
        if (!acknowledgedRequests.isEmpty()) {
            int age = random.nextInt(Math.min(8, acknowledgedRequests.size()));
            acknowledgedRequests
                    .reversed()
                    .get(age)
                    .sendLateDuplicate(scheduler.drawEndpoint(), scheduler.drawTimeout());
        }
    }

    private void sendQuery(int producer) {
        reader.sendRandomQuery(scheduler.drawEndpoint(), producer, scheduler.drawTimeout())
                .thenAccept(hasResult -> statistics.incrementCounter(hasResult ? "checked queries" : "failed queries"));
    }

    private void sendSplit() {
        long atId = Users.drawSplitId(random);
        Duration timeout = scheduler.drawTimeout();
        scheduler
                .drawEndpoint()
                .sendRequest(
                        "split at " + atId, timeout, core -> core.getAdmin().split(atId, timeout), (_, _) -> {});
    }

    private void sendMove() {
        RangeDescriptor range = drawRange();
        if (range == null) {
            return;
        }
        String source = drawVoter(range);
        String target = cluster.drawNode(random).getNodeId();
        Duration timeout = scheduler.drawTimeout();
        if (range.configuration().findMember(target) == null) {
            scheduler
                    .drawEndpoint()
                    .sendRequest(
                            "move range " + range.getRangeId() + " from " + source + " to " + target,
                            timeout,
                            core -> core.getAdmin().move(range.getRangeId(), source, target, timeout),
                            (_, error) -> statistics.incrementCounter(
                                    error == null ? "completed moves" : "refused or failed moves"));
        }
    }

    private void drainAndResume() {
        String nodeId = cluster.drawNode(random).getNodeId();
        Duration timeout = scheduler.drawTimeout();
        scheduler
                .drawEndpoint()
                .sendRequest(
                        "drain " + nodeId,
                        timeout,
                        core -> core.getAdmin().drainNode(nodeId, timeout),
                        (_, _) -> scheduler
                                .drawEndpoint()
                                .sendRequest(
                                        "resume " + nodeId,
                                        timeout,
                                        core -> core.getAdmin().resumeNode(nodeId, timeout),
                                        (_, _) -> {}));
    }

    private void transferLeadership() {
        RangeDescriptor range = drawRange();
        SimulatedNode leader = range == null ? null : cluster.findLeader(range.getRangeId());
        if (leader != null && leader.isRunning()) {
            leader.findReplica(range.getRangeId()).transferLeadership(drawVoter(range));
        }
    }

    /** A range that a recovery has created empty has no voters until it has applied its first entries. */
    private @Nullable RangeDescriptor drawRange() {
        List<RangeDescriptor> ranges = cluster.collectDescriptors().values().stream()
                .filter(range -> range.configuration().getVoterCount() > 0)
                .toList();
        return ranges.isEmpty() ? null : ranges.get(random.nextInt(ranges.size()));
    }

    private String drawVoter(RangeDescriptor range) {
        List<Member> voters = range.configuration().getVoters();
        return voters.get(random.nextInt(voters.size())).nodeId();
    }

    private void repeatOperation(long meanNanos, Runnable operation) {
        scheduler.repeatRandomly(meanNanos, () -> {
            if (!isOperatorSuspended) {
                operation.run();
            }
        });
    }
}
