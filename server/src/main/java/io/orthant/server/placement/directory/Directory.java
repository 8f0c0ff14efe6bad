package io.orthant.server.placement.directory;

import io.orthant.bitmap.IdInterval;
import io.orthant.client.api.IdType;
import io.orthant.server.placement.cluster.NodeInfo;
import io.orthant.server.placement.cluster.PlacementMessages.Cursor;
import io.orthant.server.placement.cluster.PlacementMessages.DirectoryDelta;
import io.orthant.server.placement.cluster.PlacementMessages.DirectoryRequest;
import io.orthant.server.placement.cluster.PlacementMessages.MemberRecord;
import io.orthant.server.placement.cluster.PlacementMessages.Metadata;
import io.orthant.server.placement.cluster.PlacementMessages.RouteRecord;
import io.orthant.server.placement.cluster.Release;
import io.orthant.server.placement.cluster.Route;
import io.orthant.server.transport.Transport;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/**
 * This node's copy of the members, routes and metadata. Every entry carries its own version, so any node can pass its
 * entries to any other, and every change has a local sequence number, so that only the changes need to travel.
 */
public final class Directory {
    private record MemberEntry(MemberRecord record, long sequence) {}

    private final long bootId;
    private final Transport transport;
    private final RouteTable routes = new RouteTable(this::takeSequence);
    private final Map<String, MemberEntry> members = new TreeMap<>();
    private final List<Runnable> metadataListeners = new CopyOnWriteArrayList<>();
    private volatile NodeInfo self;
    private Metadata metadata = new Metadata(0, Map.of());
    private Set<String> admittedNodeIds = Set.of();
    private long sequence;

    /** The highest version with which the cluster has listed this process's address for its node, or 0. */
    private long acceptedAddressVersion;

    /** This node's record before the last renewal by {@link #refreshOwnRecord}. */
    private @Nullable MemberRecord replacedOwnRecord;

    /** Rises with the changes that a restart cannot do without: members and metadata. */
    private long membershipVersion;

    private volatile int featureVersion = Release.FIRST_FEATURE_VERSION;
    private volatile @Nullable IdType idType;
    private volatile List<Long> previousClusterIds = List.of();
    private volatile List<NodeInfo> nodes = List.of();
    private volatile Map<String, String> userMetadata = Map.of();

    public Directory(NodeInfo self, long bootId, Transport transport) {
        this.self = self;
        this.bootId = bootId;
        this.transport = transport;
        members.put(self.nodeId(), new MemberEntry(new MemberRecord(self, 0), 0));
        nodes = List.of(self);
    }

    public NodeInfo getSelf() {
        return self;
    }

    /** Replaces the ID that an empty data directory would get. Must precede any merge. */
    void setDiskId(long diskId) {
        self = self.withDiskId(diskId);
        members.put(self.nodeId(), new MemberEntry(new MemberRecord(self, 0), 0));
        publishNodes();
    }

    public long getBootId() {
        return bootId;
    }

    public RouteTable getRoutes() {
        return routes;
    }

    long getSequence() {
        return sequence;
    }

    long getMembershipVersion() {
        return membershipVersion;
    }

    /** Returns the members that are not removed. Any thread may call it. */
    public List<NodeInfo> getNodes() {
        return nodes;
    }

    /** Also finds a removed member. */
    public @Nullable MemberRecord findMember(String nodeId) {
        MemberEntry entry = members.get(nodeId);
        return entry == null ? null : entry.record;
    }

    /** Returns the IDs in {@link MetadataKeys#MEMBERS}. The record of one may have been lost with a controller. */
    public Set<String> getAdmittedNodeIds() {
        return admittedNodeIds;
    }

    /** Returns 0 for an unknown node. */
    public long getMemberVersion(String nodeId) {
        MemberRecord member = findMember(nodeId);
        return member == null ? 0 : member.version();
    }

    /** Returns whether a controller has listed this node or made it a member of the system range, so that revocations wait for it. */
    public boolean isSelfListed() {
        Route systemRoute = routes.findSystemRoute();
        return getMemberVersion(self.nodeId()) > 0
                || (systemRoute != null
                        && systemRoute.descriptor().configuration().findMember(self.nodeId()) != null);
    }

    public long getAcceptedAddressVersion() {
        return acceptedAddressVersion;
    }

    public @Nullable NodeInfo findNode(String nodeId) {
        MemberRecord member = findMember(nodeId);
        return member == null || isRemoved(nodeId) ? null : member.node();
    }

    /** Returns false for a node that the controller has reported as down; an unknown node may well be running. */
    public boolean mayBeRunning(String nodeId) {
        MemberRecord member = findMember(nodeId);
        return member == null || member.node().state().isRunning();
    }

    public Metadata getMetadata() {
        return metadata;
    }

    /** Any thread may call it. */
    public Map<String, String> getUserMetadata() {
        return userMetadata;
    }

    /** Any thread may call it. */
    public void addMetadataListener(Runnable listener) {
        metadataListeners.add(listener);
    }

    /** Returns null until the cluster is founded. Any thread may call it. */
    public @Nullable IdType findIdType() {
        return idType;
    }

    public boolean isFounded() {
        return metadata.values().containsKey(MetadataKeys.FOUNDED);
    }

    public boolean isDraining(String nodeId) {
        return MetadataKeys.DRAINING.equals(metadata.values().get(MetadataKeys.getNodeKey(nodeId)));
    }

    public boolean isRemoved(String nodeId) {
        return findRemovedDiskId(nodeId) != null;
    }

    /** Returns null unless the node is removed. */
    public @Nullable Long findRemovedDiskId(String nodeId) {
        return MetadataKeys.parseRemovedDiskId(metadata.values().get(MetadataKeys.getNodeKey(nodeId)));
    }

    /** Returns whether a controller has published a record with this node's disk. */
    public boolean wasDiskListed() {
        MemberRecord member = Objects.requireNonNull(findMember(self.nodeId()));
        return member.version() > 0 && member.node().diskId() == self.diskId();
    }

    /** Returns whether the current removal of the node's ID means its disk. A controller that had no record of the node meant any listed disk. */
    public boolean isRemovedDisk(NodeInfo node, boolean wasListed) {
        Long diskId = findRemovedDiskId(node.nodeId());
        return diskId != null
                && (diskId == node.diskId() || (diskId == 0 && wasListed && !isRetired(node.withDiskId(0))));
    }

    /** Returns whether the disk of {@code node} was removed, and another has joined with its node ID since. */
    public boolean isRetired(NodeInfo node) {
        return metadata.values().containsKey(MetadataKeys.getRetiredKey(node.nodeId(), node.diskId()));
    }

    /** Any thread may call it. */
    public int getFeatureVersion() {
        return featureVersion;
    }

    /** Any thread may call it. */
    public List<Long> getPreviousClusterIds() {
        return previousClusterIds;
    }

    public boolean isTooOld(NodeInfo node) {
        return node.release().featureVersion() < featureVersion;
    }

    /**
     * Returns this node's record; if its address has changed, one that outranks all of that controller's term. A process whose
     * address the cluster has listed and then changed was replaced, and must not outrank its replacement.
     */
    public MemberRecord refreshOwnRecord() {
        MemberRecord known = Objects.requireNonNull(findMember(self.nodeId()));
        if (known.node().address().equals(self.address()) || acceptedAddressVersion > 0) {
            return known;
        }
        MemberRecord renewed = new MemberRecord(self, ((known.version() >> Integer.SIZE) + 1) << Integer.SIZE);
        // A copy that is cut off renews its record too, so the record counts as accepted only once a peer returns it.
        replacedOwnRecord = known;
        storeMembers(List.of(renewed));
        return renewed;
    }

    /** Returns {@code record}, or its predecessor if it is a renewal that no peer has returned. */
    MemberRecord getAcceptedRecord(MemberRecord record) {
        return replacedOwnRecord != null && record.node().equals(self) && record.version() > acceptedAddressVersion
                ? replacedOwnRecord
                : record;
    }

    /** Returns the changes that the sender of {@code request} has not received from this process. */
    public DirectoryDelta createDelta(DirectoryRequest request) {
        Cursor cursor = request.cursor();
        if (cursor == null) {
            return new DirectoryDelta(Cursor.NONE, List.of(), List.of(), findMetadataAfter(request.metadataVersion()));
        }
        long afterSequence = cursor.bootId() == bootId ? cursor.sequence() : 0;
        List<MemberRecord> changedMembers = new ArrayList<>();
        List<RouteRecord> changedRoutes = List.of();
        if (afterSequence < sequence) {
            for (MemberEntry entry : members.values()) {
                if (entry.sequence > afterSequence) {
                    changedMembers.add(entry.record);
                }
            }
            changedRoutes = routes.getRecordsAfter(afterSequence);
        }
        return new DirectoryDelta(
                new Cursor(bootId, sequence),
                changedMembers,
                changedRoutes,
                findMetadataAfter(request.metadataVersion()));
    }

    public DirectoryDelta createFullDelta() {
        return createDelta(new DirectoryRequest(Cursor.NONE, 0));
    }

    /**
     * Returns the routes of the system range and {@code interval}, and the metadata if it is newer than the version. It includes
     * the routes' members, whose addresses the recipient may lack while the controller limits its replies.
     */
    public DirectoryDelta createPartialDelta(IdInterval interval, long metadataVersion) {
        List<RouteRecord> routeRecords = routes.getRecords(interval);
        List<MemberRecord> routeMembers = routeRecords.stream()
                .flatMap(record -> record.route().descriptor().configuration().members().stream())
                .map(member -> findMember(member.nodeId()))
                .filter(Objects::nonNull)
                .distinct()
                .toList();
        return new DirectoryDelta(Cursor.NONE, routeMembers, routeRecords, findMetadataAfter(metadataVersion));
    }

    public void mergeDelta(DirectoryDelta delta) {
        mergeMembers(delta.members());
        for (RouteRecord record : delta.routes()) {
            routes.learnRoute(record.route().descriptor(), record.route().leaderNodeId(), record.term());
        }
        if (delta.metadata() != null) {
            mergeMetadata(delta.metadata());
        }
    }

    public void mergeMembers(List<MemberRecord> records) {
        for (MemberRecord record : records) {
            if (record.node().nodeId().equals(self.nodeId())
                    && record.node().address().equals(self.address())) {
                acceptedAddressVersion = Math.max(acceptedAddressVersion, record.version());
            }
        }
        storeMembers(records);
    }

    private void storeMembers(List<MemberRecord> records) {
        long previousSequence = sequence;
        for (MemberRecord record : records) {
            NodeInfo node = record.node();
            MemberRecord known = findMember(node.nodeId());
            if ((known != null && known.version() >= record.version()) || isRetired(node)) {
                continue;
            }
            members.put(node.nodeId(), new MemberEntry(record, takeSequence()));
            boolean hasNewAddress = known == null || !known.node().address().equals(node.address());
            if (hasNewAddress && !node.nodeId().equals(self.nodeId())) {
                transport.setAddress(node.nodeId(), node.address());
                membershipVersion++;
            }
        }
        if (sequence != previousSequence) {
            publishNodes();
        }
    }

    public void mergeMetadata(Metadata received) {
        if (received.version() <= metadata.version()) {
            return;
        }
        boolean hasChanged = !received.values().equals(metadata.values());
        metadata = new Metadata(received.version(), new TreeMap<>(received.values()));
        if (!hasChanged) {
            return;
        }
        membershipVersion++;
        publishNodes();
        admittedNodeIds = MetadataKeys.parseMemberIds(received.values().get(MetadataKeys.MEMBERS));
        previousClusterIds = MetadataKeys.parseClusterIds(received.values().get(MetadataKeys.PREVIOUS_CLUSTERS));
        featureVersion = MetadataKeys.parseFeatureVersion(received.values().get(MetadataKeys.FEATURE_VERSION));
        String foundedValue = received.values().get(MetadataKeys.FOUNDED);
        idType = foundedValue == null ? null : MetadataKeys.parseIdType(foundedValue);
        Map<String, String> userValues = new TreeMap<>();
        received.values().forEach((key, value) -> {
            if (key.startsWith(MetadataKeys.USER_PREFIX)) {
                userValues.put(key.substring(MetadataKeys.USER_PREFIX.length()), value);
            }
        });
        if (!userValues.equals(userMetadata)) {
            userMetadata = Collections.unmodifiableMap(userValues);
            metadataListeners.forEach(Runnable::run);
        }
    }

    public @Nullable Metadata findMetadataAfter(long version) {
        return metadata.version() > version ? metadata : null;
    }

    private void publishNodes() {
        nodes = members.values().stream()
                .map(entry -> entry.record.node())
                .filter(node -> !isRemoved(node.nodeId()))
                .toList();
    }

    private long takeSequence() {
        return ++sequence;
    }
}
