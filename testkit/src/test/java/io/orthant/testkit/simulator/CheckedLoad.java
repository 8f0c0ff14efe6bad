package io.orthant.testkit.simulator;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.server.coordinator.read.context.ReadOptions;
import io.orthant.server.coordinator.write.protocol.WriteOptions;
import java.time.Duration;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * All clients of a run. The reference model checks them until a recovery loses acknowledged writes. Then all users are deleted,
 * and new clients with a new model take over.
 */
final class CheckedLoad {
    private static final Duration TIMEOUT = Duration.ofSeconds(90);

    /** Outlasts the delay of any message, and the timeout of any request that a client has abandoned. */
    private static final Duration QUIESCENCE_DURATION = Duration.ofSeconds(15);

    /** More than any producer sends between two losses. */
    private static final long SEQUENCES_PER_LOSS = 1_000_000;

    private final SimulatedCluster cluster;
    private final FaultInjector faults;
    private final RunStatistics statistics;
    private final RandomGenerator.SplittableGenerator random;
    private final int maxFillerCount;
    private final boolean allowsLoss;
    private final CounterTags counter = new CounterTags();
    private int lossCount;
    private CheckedCluster clients;
    private Workload workload;
    private SharedTagWorkload sharedTags;
    private TokenChanges tokens;
    private DefinitionWorkload definitions;

    /** @param allowsLoss makes one producer write {@link CounterTags}, which bound what a recovery may lose */
    CheckedLoad(
            SimulatedCluster cluster,
            FaultInjector faults,
            RunStatistics statistics,
            int maxFillerCount,
            boolean allowsLoss) {
        this.cluster = cluster;
        this.faults = faults;
        this.statistics = statistics;
        this.maxFillerCount = maxFillerCount;
        this.allowsLoss = allowsLoss;
        random = cluster.getSimulation().getRandom().split();
    }

    boolean allowsLoss() {
        return allowsLoss;
    }

    CheckedCluster getClients() {
        return clients;
    }

    Workload getWorkload() {
        return workload;
    }

    CounterTags getCounter() {
        return counter;
    }

    TokenChanges getTokens() {
        return tokens;
    }

    /** Starts all clients except those of the tokens. The cluster must have no users. */
    void startClients() {
        long lastSequence = lossCount * SEQUENCES_PER_LOSS;
        clients = new CheckedCluster(cluster, lastSequence);
        tokens = new TokenChanges(cluster, statistics, "t" + lossCount + "-");
        workload = new Workload(
                cluster,
                clients.getReader(),
                clients.getProducers(),
                allowsLoss ? counter : null,
                maxFillerCount,
                statistics,
                faults::handleAcknowledgement);
        workload.start();
        sharedTags = new SharedTagWorkload(cluster, clients, statistics, lastSequence, faults::handleAcknowledgement);
        if (random.nextBoolean()) {
            sharedTags.start();
        }
        definitions = new DefinitionWorkload(
                cluster, random.split(), statistics, "d" + lossCount + "-", faults::handleAcknowledgement);
        if (random.nextInt(3) == 0) {
            definitions.start();
        }
    }

    /** Stops most requests for a while, which makes a long wait cheap. */
    void setSuspended(boolean isSuspended) {
        workload.setSuspended(isSuspended);
        sharedTags.setSuspended(isSuspended);
        definitions.setSuspended(isSuspended);
    }

    /** Ends all faults, and waits until every range is fully replicated. */
    void waitUntilRecovered() {
        faults.stop();
        workload.setOperatorSuspended(true);
        cluster.waitUntilRecovered();
        workload.setOperatorSuspended(false);
    }

    /** Stops the counter and the checks of results. The other clients go on, so that the recovery meets their requests. */
    void prepareForLoss() {
        workload.stopCounter();
        clients.getModel().stopChecks();
        tokens.stopChecks();
        definitions.stopChecks();
    }

    /** Follows {@link #prepareForLoss} and the recovery. The tags, operation IDs, routes and metadata stay as that has left them. */
    void restartAfterLoss() {
        stopClients();
        cluster.getSimulation().runFor(QUIESCENCE_DURATION);
        // A lost save, replace or drop must not leave its tag unreadable.
        ReadOptions readOptions = new ReadOptions(IdInterval.ALL, true, SimulatedCluster.REQUEST_TIMEOUT.toMillis());
        cluster.repeatUntilSuccess(
                "list tags", random, core -> core.getQueries().listTags("", null, 100, readOptions));
        lossCount++;
        IdSet users = IdSet.of(IntStream.rangeClosed(0, Users.SHARED_PRODUCER)
                .mapToObj(producer -> Users.toUserIds(producer, -1L))
                .flatMapToLong(LongStream::of)
                .sorted()
                .toArray());
        WriteOptions unsuppression = new WriteOptions("reset", 2L * lossCount, SimulatedCluster.REQUEST_TIMEOUT);
        cluster.repeatUntilSuccess(
                "unsuppress all users", random, core -> core.getWrites().unsuppressUsers(users, unsuppression));
        WriteOptions deletion = new WriteOptions("reset", 2L * lossCount + 1, SimulatedCluster.REQUEST_TIMEOUT);
        cluster.repeatUntilSuccess(
                "delete all users", random, core -> core.getWrites().deleteUsers(users, deletion));
        counter.recordDeletion();
        startClients();
        tokens.start();
    }

    /** Ends all faults and requests, and checks all data. */
    void stopAndCheck() {
        stopClients();
        clients.checkAllData();
        sharedTags.checkHealthyOperations();
        definitions.checkHealthyCluster();
        cluster.waitUntilNoDefect(tokens::findStaleNode, TIMEOUT);
    }

    private void stopClients() {
        faults.stop();
        workload.stop();
        sharedTags.stop();
        definitions.stop();
        tokens.stop();
        cluster.waitUntilNoDefect(
                () -> workload.hasPendingWrite() || sharedTags.hasPendingWrite() ? "a write is not acknowledged" : null,
                TIMEOUT);
        cluster.waitUntilRecovered();
    }
}
