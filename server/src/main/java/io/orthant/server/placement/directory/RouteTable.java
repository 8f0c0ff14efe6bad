package io.orthant.server.placement.directory;

import io.orthant.bitmap.IdInterval;
import io.orthant.raft.Configuration;
import io.orthant.raft.Member;
import io.orthant.server.placement.cluster.PlacementMessages.RouteRecord;
import io.orthant.server.placement.cluster.Route;
import io.orthant.server.replica.range.RangeDescriptor;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * For each user ID, the newest descriptor that this node has seen. Ranges never merge, so every bound that was ever
 * learned remains a bound, and the order in which descriptors arrive does not matter.
 */
public final class RouteTable {
    /** The generation of a route that is only inferred from its neighbor. Any real descriptor replaces it. */
    static final long GUESSED_GENERATION = 0;

    /** The term of a leader hint that came without one. */
    public static final long UNKNOWN_TERM = -1;

    private record Entry(Route route, long term, long sequence) {}

    /** The key of the system range, below that of every data range. */
    private static final long SYSTEM_KEY = -1;

    private final NavigableMap<Long, Entry> entriesByFirstId = new TreeMap<>();
    private final LongSupplier nextSequence;

    private @Nullable List<Route> allRoutes;

    /** {@code nextSequence} numbers the changes that other nodes should learn. */
    RouteTable(LongSupplier nextSequence) {
        this.nextSequence = nextSequence;
    }

    public @Nullable Route findSystemRoute() {
        Entry entry = entriesByFirstId.get(SYSTEM_KEY);
        return entry == null ? null : entry.route;
    }

    public @Nullable Route findRoute(long userId) {
        Map.Entry<Long, Entry> floor = entriesByFirstId.floorEntry(userId);
        return floor == null || floor.getKey() == SYSTEM_KEY ? null : floor.getValue().route;
    }

    public @Nullable Route findRouteOfRange(long rangeId) {
        if (rangeId < RangeDescriptor.SYSTEM_RANGE_ID || rangeId > RangeDescriptor.toRangeId(Long.MAX_VALUE)) {
            return null;
        }
        Entry entry = entriesByFirstId.get(rangeId < 0 ? SYSTEM_KEY : rangeId << IdInterval.CHUNK_BITS);
        return entry == null ? null : entry.route;
    }

    public List<Route> getRoutes(IdInterval interval) {
        if (!interval.equals(IdInterval.ALL)) {
            return getEntries(interval).stream().map(Entry::route).toList();
        }
        if (allRoutes == null) {
            allRoutes = getEntries(interval).stream().map(Entry::route).toList();
        }
        return allRoutes;
    }

    /** Returns the system range's route, if known, and then all others. */
    public List<Route> getRoutesWithSystem() {
        return entriesByFirstId.values().stream().map(Entry::route).toList();
    }

    /** Returns the system range's record and those of {@code interval}. */
    List<RouteRecord> getRecords(IdInterval interval) {
        List<Entry> entries = new ArrayList<>(entriesByFirstId.headMap(0L).values());
        entries.addAll(getEntries(interval));
        return toRecords(entries, 0);
    }

    List<RouteRecord> getRecordsAfter(long sequence) {
        return toRecords(entriesByFirstId.values(), sequence);
    }

    public void learnRoute(RangeDescriptor descriptor, @Nullable String leaderNodeId, long term) {
        IdInterval interval = descriptor.interval();
        long key = interval.isEmpty() ? SYSTEM_KEY : interval.firstId();
        Entry known = entriesByFirstId.get(key);
        if (known != null && known.route.getInterval().equals(interval)) {
            updateEntry(key, known, descriptor.configuration(), leaderNodeId, term);
            return;
        }
        if (findRoute(0) == null || interval.isEmpty()) {
            Configuration source = descriptor.configuration();
            Configuration guess = new Configuration(GUESSED_GENERATION, source.members(), source.nextReplicaId());
            IdInterval bounds = interval.isEmpty() ? interval : IdInterval.ALL;
            putEntry(interval.isEmpty() ? SYSTEM_KEY : 0, new Route(new RangeDescriptor(bounds, guess), null), 0, 0);
        }
        if (interval.isEmpty()) {
            learnRoute(descriptor, leaderNodeId, term);
            return;
        }
        addBound(interval.firstId());
        if (interval.lastId() != Long.MAX_VALUE) {
            addBound(interval.lastId() + 1);
        }
        for (Entry entry : new ArrayList<>(getEntries(interval))) {
            long firstId = entry.route.getInterval().firstId();
            updateEntry(firstId, entry, descriptor.configuration(), leaderNodeId, firstId == key ? term : UNKNOWN_TERM);
        }
    }

    private void updateEntry(
            long key, Entry known, Configuration configuration, @Nullable String leaderNodeId, long term) {
        long knownGeneration = known.route.descriptor().getGeneration();
        if (configuration.generation() < knownGeneration) {
            return;
        }
        boolean isNews = configuration.generation() > knownGeneration || term > known.term;
        boolean takesLeader = leaderNodeId != null && (term == UNKNOWN_TERM || term >= known.term);
        String leader = takesLeader ? leaderNodeId : known.route.leaderNodeId();
        if (!isNews && Objects.equals(leader, known.route.leaderNodeId())) {
            return;
        }
        if (leader != null && configuration.findMember(leader) == null) {
            leader = null;
        }
        Route route = new Route(
                new RangeDescriptor(known.route.getInterval(), internNodeIds(configuration)),
                leader == null ? null : leader.intern());
        long newTerm = takesLeader ? Math.max(term, known.term) : known.term;
        putEntry(key, route, newTerm, isNews ? nextSequence.getAsLong() : known.sequence);
    }

    /** Each round of counts reads the node IDs of all routes, and separate copies would cost it a cache miss each. */
    private static Configuration internNodeIds(Configuration configuration) {
        List<Member> members = configuration.members().stream()
                .map(member ->
                        new Member(member.replicaId(), member.nodeId().intern(), member.status(), member.identity()))
                .toList();
        return new Configuration(configuration.generation(), members, configuration.nextReplicaId());
    }

    /** Cuts the entry that contains {@code firstId}. Both halves keep its members until newer ones are learned. */
    private void addBound(long firstId) {
        Entry parent =
                Objects.requireNonNull(entriesByFirstId.floorEntry(firstId)).getValue();
        IdInterval bounds = parent.route.getInterval();
        if (bounds.firstId() != firstId) {
            Route left = withInterval(parent.route, new IdInterval(bounds.firstId(), firstId - 1));
            putEntry(bounds.firstId(), left, parent.term, parent.sequence);
            putEntry(firstId, withInterval(parent.route, new IdInterval(firstId, bounds.lastId())), 0, parent.sequence);
        }
    }

    private static Route withInterval(Route route, IdInterval interval) {
        return new Route(new RangeDescriptor(interval, route.descriptor().configuration()), route.leaderNodeId());
    }

    private void putEntry(long key, Route route, long term, long sequence) {
        entriesByFirstId.put(key, new Entry(route, term, sequence));
        allRoutes = null;
    }

    private Collection<Entry> getEntries(IdInterval interval) {
        Route first = interval.isEmpty() ? null : findRoute(interval.firstId());
        return first == null
                ? List.of()
                : entriesByFirstId
                        .subMap(first.getInterval().firstId(), true, interval.lastId(), true)
                        .values();
    }

    /** Guesses have sequence 0, so they are never passed on. */
    private static List<RouteRecord> toRecords(Collection<Entry> entries, long afterSequence) {
        List<RouteRecord> records = new ArrayList<>();
        for (Entry entry : entries) {
            if (entry.sequence > afterSequence) {
                records.add(new RouteRecord(entry.route, entry.term));
            }
        }
        return records;
    }
}
