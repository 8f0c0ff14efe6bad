package io.orthant.server.recovery;

import io.orthant.bitmap.IdInterval;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.raft.Configuration;
import io.orthant.raft.Identity;
import io.orthant.raft.Member;
import io.orthant.server.placement.cluster.PlacementMessages.Metadata;
import io.orthant.server.placement.cluster.Release;
import io.orthant.server.placement.directory.DirectoryRecovery;
import io.orthant.server.placement.directory.MetadataKeys;
import io.orthant.server.placement.policy.ClusterModel;
import io.orthant.server.recovery.RecoveryMessages.NodeReport;
import io.orthant.server.recovery.SourceSelector.Candidate;
import io.orthant.server.replica.range.Command;
import io.orthant.server.replica.range.RangeDescriptor;
import io.orthant.server.replica.range.RestoreFence;
import io.orthant.server.replica.recovery.RangePlan;
import io.orthant.server.replica.recovery.ReplicaReport;
import io.orthant.server.replica.recovery.ReplicaReport.TagProgress;
import io.orthant.server.replica.state.OperationEvidence;
import io.orthant.server.replica.state.ReconciliationKeys;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Computes the plan of a recovery from the reports of all participants. It reads no clock and no other state. */
final class RecoveryPlanner {
    private final NavigableMap<String, NodeReport> reports;
    private final RecoveryOptions options;
    private final List<Candidate> replicas = new ArrayList<>();
    private final OperationEvidence operations;
    private final Metadata directoryMetadata;
    private final long term;
    private final long generation;
    private final int firstReplicaId;
    private final Map<String, Integer> voterCountsByNodeId = new HashMap<>();
    private final Set<String> incompleteTags = new TreeSet<>();

    /** @param reports by node ID */
    RecoveryPlanner(Map<String, NodeReport> reports, RecoveryOptions options) {
        this.reports = new TreeMap<>(reports);
        this.options = options;
        directoryMetadata = findNewestMetadata(reports.values());
        this.reports.keySet().removeIf(nodeId -> DirectoryRecovery.isRemoved(directoryMetadata, nodeId));
        OperationEvidence.Builder evidence = new OperationEvidence.Builder();
        this.reports.forEach((nodeId, report) -> {
            report.store().replicas().forEach(replica -> replicas.add(new Candidate(nodeId, replica)));
            evidence.addEvidence(report.store().operations());
        });
        operations = evidence.build();
        term = 1 + streamReplicas().mapToLong(ReplicaReport::term).max().orElse(0);
        generation = 1
                + streamReplicas()
                        .mapToLong(replica -> replica.latestConfiguration().generation())
                        .max()
                        .orElse(0);
        // After an earlier recovery, a replica's ID can be beyond its own configuration.
        firstReplicaId = streamReplicas()
                .mapToInt(replica -> Math.max(
                        replica.replicaId() + 1, replica.latestConfiguration().nextReplicaId()))
                .max()
                .orElse(1);
    }

    /** Returns the nodes that {@code reports} name, without those that the newest metadata has removed. */
    static Set<String> listNodeIds(Collection<NodeReport> reports) {
        Set<String> nodeIds = new TreeSet<>();
        for (NodeReport report : reports) {
            nodeIds.addAll(report.directory().namedNodeIds());
            for (ReplicaReport replica : report.store().replicas()) {
                replica.latestConfiguration().members().forEach(member -> nodeIds.add(member.nodeId()));
            }
        }
        Metadata metadata = findNewestMetadata(reports);
        nodeIds.removeIf(nodeId -> DirectoryRecovery.isRemoved(metadata, nodeId));
        return nodeIds;
    }

    /** @throws OrthantException if the options do not fit the reports, or a range has two histories */
    RecoveryPlan createPlan(long oldClusterId, long newClusterId) {
        requireKnownExclusions();
        List<RangePlan> ranges = new ArrayList<>(List.of(planSystemRange(oldClusterId)));
        List<RangeDescriptor> unexpectedEmptyRanges = new ArrayList<>();
        NavigableMap<Long, List<Candidate>> candidatesByFirstId = groupCandidates();
        candidatesByFirstId.forEach((firstId, candidates) -> {
            RangePlan range =
                    planRange(IdInterval.ofHalfOpen(firstId, candidatesByFirstId.higherKey(firstId)), candidates);
            ranges.add(range);
            if (candidates.isEmpty()
                    && !options.emptyRangeIds().contains(range.descriptor().getRangeId())) {
                unexpectedEmptyRanges.add(range.descriptor());
            }
        });
        if (!unexpectedEmptyRanges.isEmpty()) {
            throw new OrthantException(
                    ErrorCode.CONFLICT,
                    "no remaining node has the user IDs "
                            + IdInterval.describeAll(unexpectedEmptyRanges.stream()
                                    .map(RangeDescriptor::interval)
                                    .toList())
                            + ". Start a node that has them, or give up their data with --allow-empty-ranges "
                            + ranges.stream()
                                    .skip(1)
                                    .filter(range -> range.sourceRangeId() == null)
                                    .map(range ->
                                            Long.toString(range.descriptor().getRangeId()))
                                    .collect(Collectors.joining(",")));
        }
        if (!ranges.stream().skip(1).allMatch(RangePlan::isComplete)
                && MetadataKeys.parseFeatureVersion(directoryMetadata.values().get(MetadataKeys.FEATURE_VERSION))
                        >= Release.SECOND_FEATURE_VERSION) {
            ranges.subList(1, ranges.size()).replaceAll(RecoveryPlanner::restartIdleTimes);
        }
        return new RecoveryPlan(
                newClusterId,
                reports.values().stream()
                        .map(report -> report.directory().self())
                        .toList(),
                ranges,
                List.copyOf(incompleteTags));
    }

    private static RangePlan restartIdleTimes(RangePlan range) {
        Command.Reconcile plain = range.reconcile();
        return new RangePlan(
                range.descriptor(),
                range.term(),
                range.sourceRangeId(),
                range.isComplete(),
                new Command.Reconcile(
                        plain.acceptsDataLoss(),
                        List.of(),
                        plain.operationId(),
                        0,
                        Command.Reconcile.RESTART_IDLE_TIMES),
                range.committedOperationIds(),
                range.restoreFence());
    }

    private static Metadata findNewestMetadata(Collection<NodeReport> reports) {
        return reports.stream()
                .map(report -> report.directory().metadata())
                .max(Comparator.comparingLong(Metadata::version))
                .orElseThrow();
    }

    /** A removed node is accepted, so that the command can be repeated after it has succeeded. */
    private void requireKnownExclusions() {
        Set<String> unknownNodeIds = new TreeSet<>(options.excludedNodeIds());
        Set<String> nodeIds = listNodeIds(reports.values());
        unknownNodeIds.removeIf(
                nodeId -> nodeIds.contains(nodeId) || DirectoryRecovery.isRemoved(directoryMetadata, nodeId));
        if (!unknownNodeIds.isEmpty()) {
            throw new OrthantException(
                    ErrorCode.INVALID_REQUEST,
                    "exclude: nodes " + unknownNodeIds + " are not among the members " + nodeIds);
        }
    }

    /** Cuts the ID space at every bound and split that a replica has. */
    private NavigableMap<Long, List<Candidate>> groupCandidates() {
        List<Candidate> dataReplicas = replicas.stream()
                .filter(candidate -> !candidate.replica().getInterval().isEmpty())
                .toList();
        Set<Long> bounds = new TreeSet<>(Set.of(0L));
        for (Candidate candidate : dataReplicas) {
            IdInterval interval = candidate.replica().getInterval();
            bounds.add(interval.firstId());
            bounds.add(Objects.requireNonNullElse(interval.getToId(), 0L));
            bounds.addAll(candidate.replica().splitIndexes().keySet());
        }
        NavigableMap<Long, List<Candidate>> candidatesByFirstId = new TreeMap<>();
        bounds.forEach(firstId -> candidatesByFirstId.put(firstId, new ArrayList<>()));
        for (Candidate candidate : dataReplicas) {
            IdInterval interval = candidate.replica().getInterval();
            candidatesByFirstId
                    .subMap(interval.firstId(), true, interval.lastId(), true)
                    .values()
                    .forEach(candidates -> candidates.add(candidate));
        }
        return candidatesByFirstId;
    }

    /** Every node stores the metadata, so the system range needs no replica. */
    private RangePlan planSystemRange(long oldClusterId) {
        IdInterval interval = RangeDescriptor.SYSTEM_INTERVAL;
        List<Candidate> candidates = replicas.stream()
                .filter(candidate -> candidate.replica().getInterval().isEmpty())
                .toList();
        Candidate source = candidates.isEmpty() ? null : SourceSelector.selectSource(interval, candidates);
        Metadata newest = directoryMetadata;
        if (source != null) {
            ReplicaReport replica = source.replica();
            long version = ReconciliationKeys.readMetadataVersion(
                    replica.metadata(), replica.lastEntry().index());
            newest = version > newest.version() ? new Metadata(version, replica.metadata()) : newest;
        }
        Set<Long> previousClusterIds = new LinkedHashSet<>(DirectoryRecovery.listPreviousClusterIds(newest));
        previousClusterIds.add(oldClusterId);
        // An excluded coordinator may have committed such a plan, and clients may have followed it.
        reports.values().forEach(report -> previousClusterIds.addAll(report.preparedClusterIds()));
        Map<String, String> values =
                DirectoryRecovery.createValues(newest, reports.keySet(), options.excludedNodeIds(), previousClusterIds);
        return new RangePlan(
                createDescriptor(interval, source, candidates),
                term,
                source == null ? null : RangeDescriptor.SYSTEM_RANGE_ID,
                source != null && SourceSelector.isComplete(source, candidates),
                new Command.Reconcile(false, List.of(), 0, newest.version() + 1, values),
                List.of(),
                RestoreFence.INITIAL);
    }

    private RangePlan planRange(IdInterval interval, List<Candidate> candidates) {
        Candidate source = candidates.isEmpty() ? null : SourceSelector.selectSource(interval, candidates);
        boolean isComplete = source != null && SourceSelector.isComplete(source, candidates);
        return new RangePlan(
                createDescriptor(interval, source, candidates),
                term,
                source == null ? null : source.replica().descriptor().getRangeId(),
                isComplete,
                new Command.Reconcile(!isComplete, List.of(), operations.lastId(), 0, Map.of()),
                source == null
                        ? List.of()
                        : planTagOperations(interval, source.replica().tags(), isComplete),
                source == null ? findNewestRestoreFence() : source.replica().restoreFence());
    }

    /**
     * Returns the committed operations that the range has staged, or for which the first range may hold locks. That range decides the
     * others as usual. An incomplete range first discards its staged replaces, which may lack members, and so keeps their previous tags.
     */
    private List<Long> planTagOperations(IdInterval interval, TagProgress tags, boolean isComplete) {
        if (!isComplete) {
            operations.idsByTarget().forEach((target, operationId) -> {
                boolean canSwitch = tags.stagedIds().contains(operationId)
                        && !tags.stagedReplaceIds().contains(operationId);
                if (operationId > tags.completedId() && !tags.resolvedIds().contains(operationId) && !canSwitch) {
                    incompleteTags.add(target);
                }
            });
        }
        return operations.committedIds().stream()
                .filter(operationId -> interval.contains(0)
                        ? operationId > tags.completedId()
                        : tags.stagedIds().contains(operationId))
                .sorted()
                .toList();
    }

    private RestoreFence findNewestRestoreFence() {
        return streamReplicas()
                .map(ReplicaReport::restoreFence)
                .max(Comparator.comparingLong(RestoreFence::claimedEpoch).thenComparingLong(RestoreFence::endedEpoch))
                .orElse(RestoreFence.INITIAL);
    }

    /** All voters are pending, so the range serves only once each has the data. The controller balances them afterwards. */
    private RangeDescriptor createDescriptor(
            IdInterval interval, @Nullable Candidate source, List<Candidate> candidates) {
        int voterCount = Math.min(ClusterModel.MAX_REPLICAS, reports.size());
        // A replica with these bounds only has to catch up.
        Stream<Candidate> reusable = candidates.stream()
                .filter(candidate -> !candidate.replica().isPreSplit()
                        && candidate.replica().getInterval().equals(interval))
                .sorted(Comparator.comparing(
                                (Candidate candidate) -> candidate.replica().lastEntry())
                        .reversed());
        List<String> nodeIds = Stream.concat(Stream.ofNullable(source), reusable)
                .map(Candidate::nodeId)
                .distinct()
                .limit(voterCount)
                .collect(Collectors.toCollection(ArrayList::new));
        while (nodeIds.size() < voterCount) {
            nodeIds.add(selectFurtherNode(nodeIds));
        }
        List<Member> members = new ArrayList<>();
        for (String nodeId : nodeIds) {
            voterCountsByNodeId.merge(nodeId, 1, Integer::sum);
            Identity identity =
                    Identity.UNKNOWN.withStoreId(getReport(nodeId).store().storeId());
            members.add(new Member(firstReplicaId + members.size(), nodeId, Member.Status.PENDING, identity));
        }
        return new RangeDescriptor(interval, new Configuration(generation, members, firstReplicaId + voterCount));
    }

    private String selectFurtherNode(List<String> usedNodeIds) {
        List<String> usedZones = usedNodeIds.stream().map(this::getZone).toList();
        return Collections.min(
                reports.keySet().stream()
                        .filter(nodeId -> !usedNodeIds.contains(nodeId))
                        .toList(),
                Comparator.comparing((String nodeId) -> DirectoryRecovery.isDraining(directoryMetadata, nodeId))
                        .thenComparing(nodeId -> usedZones.contains(getZone(nodeId)))
                        .thenComparing(nodeId -> voterCountsByNodeId.getOrDefault(nodeId, 0)));
    }

    private String getZone(String nodeId) {
        return getReport(nodeId).directory().self().zone();
    }

    private NodeReport getReport(String nodeId) {
        return Objects.requireNonNull(reports.get(nodeId));
    }

    private Stream<ReplicaReport> streamReplicas() {
        return replicas.stream().map(Candidate::replica);
    }
}
