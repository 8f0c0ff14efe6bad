package io.orthant.server.placement.agent;

import io.orthant.bitmap.evaluation.Evaluator;
import io.orthant.bitmap.evaluation.Plan;
import io.orthant.bitmap.expression.ExpressionParser;
import io.orthant.bitmap.expression.TagSet;
import io.orthant.bitmap.storage.RangeVersion;
import io.orthant.raft.Configuration;
import io.orthant.server.placement.cluster.PlacementMessages.FindSplitDirective;
import io.orthant.server.placement.cluster.PlacementMessages.MoveDirective;
import io.orthant.server.placement.cluster.PlacementMessages.SplitDirective;
import io.orthant.server.placement.cluster.PlacementMessages.SplitRefusal;
import io.orthant.server.placement.directory.Directory;
import io.orthant.server.placement.policy.ClusterModel;
import io.orthant.server.placement.policy.SplitPoints;
import io.orthant.server.replica.range.LocalReplica;
import io.orthant.server.replica.range.LocalReplicas;
import io.orthant.server.replica.range.Outcome;
import io.orthant.server.replica.range.ReadView;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.Workers;
import io.orthant.server.transport.Transport;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Carries out the controller's directives on the ranges that this node leads. */
public final class DirectiveExecutor {
    /** After a refusal, the next report, which makes the controller repeat the directive, follows with this delay. */
    private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

    private final Environment environment;
    private final Transport transport;
    private final LocalReplicas replicas;
    private final Directory directory;
    private final DirectorySync sync;
    private final Map<Long, Set<String>> pendingVotersByRangeId = new HashMap<>();
    private final Set<Long> splittingRangeIds = new HashSet<>();

    public DirectiveExecutor(
            Environment environment,
            Transport transport,
            LocalReplicas replicas,
            Directory directory,
            DirectorySync sync) {
        this.environment = environment;
        this.transport = transport;
        this.replicas = replicas;
        this.directory = directory;
        this.sync = sync;
    }

    public void start() {
        transport.register(MoveDirective.class, (sender, directive) -> executeMove(directive));
        transport.register(SplitDirective.class, (sender, directive) -> executeSplit(directive));
        transport.register(FindSplitDirective.class, (sender, directive) -> findSplit(directive));
    }

    /** Returns whether the members are exactly {@code nodeIds}, and all of them voters. */
    public static boolean hasExactVoters(Configuration configuration, Collection<String> nodeIds) {
        return configuration.members().size() == nodeIds.size()
                && configuration.members().stream()
                        .allMatch(member -> member.isVoter() && nodeIds.contains(member.nodeId()));
    }

    private @Nullable LocalReplica findLeader(long rangeId, long generation) {
        LocalReplica replica = replicas.isStarted() ? replicas.findReplica(rangeId) : null;
        return replica != null && replica.isLeader() && replica.getDescriptor().getGeneration() == generation
                ? replica
                : null;
    }

    private void executeMove(MoveDirective directive) {
        LocalReplica replica = findLeader(directive.rangeId(), directive.generation());
        Set<String> voters = new LinkedHashSet<>(directive.voterNodeIds());
        Set<String> pendingVoters = pendingVotersByRangeId.get(directive.rangeId());
        if (replica == null || voters.equals(pendingVoters)) {
            return;
        }
        // No plan lowers the number of replicas, except that of a 0.4.0 controller which has seen a demoted member.
        int permanentCount =
                replica.getDescriptor().configuration().listPermanentNodeIds().size();
        if (voters.size() < Math.min(permanentCount, ClusterModel.MAX_REPLICAS)) {
            return;
        }
        if (pendingVoters != null || !hasExactVoters(replica.getDescriptor().configuration(), voters)) {
            directory.mergeMembers(directive.newMembers());
            pendingVotersByRangeId.put(directive.rangeId(), voters);
            replica.changeMembers(voters, outcome -> {
                pendingVotersByRangeId.remove(directive.rangeId(), voters);
                reportOutcome(outcome);
            });
        } else if (!directive.leaderNodeId().equals(environment.nodeId())) {
            replica.transferLeadership(directive.leaderNodeId());
        }
    }

    private void executeSplit(SplitDirective directive) {
        LocalReplica replica = findLeader(directive.rangeId(), directive.generation());
        if (replica != null && splittingRangeIds.add(directive.rangeId())) {
            replica.proposeSplit(directive.atId(), outcome -> {
                splittingRangeIds.remove(directive.rangeId());
                if (outcome == Outcome.PRODUCER_LIMIT) {
                    sync.sendToController(new SplitRefusal(directive.rangeId(), directive.generation()));
                }
                reportOutcome(outcome);
            });
        }
    }

    private void findSplit(FindSplitDirective directive) {
        LocalReplica replica = findLeader(directive.rangeId(), directive.generation());
        if (replica == null || !splittingRangeIds.add(directive.rangeId())) {
            return;
        }
        var _ = replica.leaseView(0)
                .thenAcceptAsync(
                        lease -> {
                            if (lease == null) {
                                splittingRangeIds.remove(directive.rangeId());
                                return;
                            }
                            try (lease) {
                                startSplitSearch(directive, lease.getView(), replica.getRecentWrittenIds());
                            }
                        },
                        environment.loop());
    }

    private void startSplitSearch(FindSplitDirective directive, ReadView view, long[] writtenIds) {
        RangeVersion knownUsers = view.data().retainTags(TagSet.EMPTY);
        environment.workers().execute(Workers.Priority.BACKGROUND, () -> {
            Plan allUsers = Plan.compile(ExpressionParser.parse("ALL"));
            OptionalLong atId = SplitPoints.findSplitId(
                    directive.reason(),
                    view.descriptor().interval(),
                    interval -> Evaluator.getForCurrentThread().count(allUsers, knownUsers, interval),
                    writtenIds);
            knownUsers.release();
            environment.loop().execute(() -> {
                splittingRangeIds.remove(directive.rangeId());
                atId.ifPresent(id -> executeSplit(new SplitDirective(directive.rangeId(), directive.generation(), id)));
            });
        });
    }

    private void reportOutcome(Outcome outcome) {
        environment.loop().schedule(outcome == Outcome.DONE ? 0 : RETRY_NANOS, sync::scheduleReport);
    }
}
