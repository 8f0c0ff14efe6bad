package io.orthant.testkit.simulator;

import io.orthant.raft.Member;
import io.orthant.server.node.NodeCore;
import io.orthant.server.replica.range.RangeDescriptor;
import java.util.HashSet;
import java.util.Set;

/** Counts the configurations that the ranges of a run commit, which shows whether its faults reach the rare transitions. */
final class CoverageCounter {
    private record Generation(long clusterId, long rangeId, long generation) {}

    private final RunStatistics statistics;
    private final Set<Generation> countedGenerations = new HashSet<>();

    CoverageCounter(RunStatistics statistics) {
        this.statistics = statistics;
    }

    void watchNode(SimulatedNode node) {
        NodeCore core = node.findCore();
        core.getReplicas().addChangeListener(replica -> {
            RangeDescriptor range = replica.getDescriptor();
            if (countedGenerations.add(
                    new Generation(core.getView().getClusterId(), range.getRangeId(), range.getGeneration()))) {
                range.configuration().members().stream()
                        .map(Member::status)
                        .distinct()
                        .filter(status -> status != Member.Status.SETTLED)
                        .forEach(status -> statistics.incrementCounter("configurations with a " + status + " member"));
            }
        });
    }
}
