package io.orthant.testkit.simulator;

import io.orthant.bitmap.IdInterval;
import io.orthant.server.replica.range.RangeDescriptor;
import io.orthant.server.simulated.SimulatedDisk;
import io.orthant.server.simulated.SimulatedNetwork;
import io.orthant.server.simulated.Simulation;
import java.time.Duration;
import java.util.random.RandomGenerator;

/**
 * Cuts a leader off at the instant of an acknowledgement, with its messages in flight, and counts through another node. The followers
 * must then know of the commit already (rule F). No producer may have a pending write.
 */
final class FreshnessCheck {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);

    private FreshnessCheck() {}

    static void countAfterLossOfLeader(SimulatedCluster cluster, CheckedCluster clients, RandomGenerator random) {
        cluster.waitUntilRecovered();
        Simulation simulation = cluster.getSimulation();
        long userId = Users.getChunkFirstId(random.nextInt(Users.CHUNK_COUNT));
        RangeDescriptor range = cluster.collectDescriptors()
                .floorEntry(RangeDescriptor.toRangeId(userId))
                .getValue();
        IdInterval interval = range.interval();
        SimulatedNode leader = cluster.findLeader(range.getRangeId());
        SimulatedDisk disk = leader.getMachine().getDisk();
        if (random.nextInt(4) > 0) {
            // The followers cannot infer a commit that does not wait for the leader's fsync.
            disk.setSyncLatencyNanos(random.nextLong(100_000_000, 600_000_000));
        }
        SimulatedNetwork network = simulation.getNetwork();
        if (simulation.awaitResult(clients.beginUpdate(interval).sendAttempt(leader, REQUEST_TIMEOUT))) {
            network.isolateNode(leader.getNodeId());
            for (SimulatedNode node : cluster.getNodes()) {
                network.dropMessagesInFlight(leader.getNodeId(), node.getNodeId());
                if (node != leader && random.nextInt(6) == 0) {
                    node.restart();
                }
            }
            SimulatedNode endpoint = cluster.getNodes()
                    .get((cluster.getNodes().indexOf(leader)
                                    + random.nextInt(1, cluster.getNodes().size()))
                            % cluster.getNodes().size());
            simulation.awaitResult(clients.sendCount(endpoint, interval, REQUEST_TIMEOUT));
            network.healLinks();
        }
        disk.clearFaults();
    }
}
