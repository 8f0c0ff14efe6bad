package io.orthant.server.backup;

import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The clusters that have continued one data set, as the names of empty files in the backup location tell. Immutable.
 *
 * <p>Each restore <em>claims</em> the data set with the next generation. Unless it is an explicit takeover, the claim assumes that all
 * earlier clusters are lost, and one that still runs <em>objects</em>. The owner has the last claim without an objection. Generation 0
 * is that of the clusters that precede all claims, which have no order among each other.
 */
record DataSetClaims(List<Entry> entries) {
    private static final Pattern NAME =
            Pattern.compile("([0-9]{1,9})-([0-9a-f]{16})-([0-9]{1,9})-([0-9a-f]{16})\\.(claim|takeover|objection)");

    enum Kind {
        CLAIM,
        TAKEOVER,
        OBJECTION
    }

    /**
     * One file. Its name is a stored format.
     *
     * @param foundingId the claiming cluster's first ID. After a recovery it repeats its claim with the new one
     * @param recoveryCount the number of its earlier IDs
     * @param value that cluster's ID, or the Unix time of an objection in milliseconds
     */
    record Entry(long generation, long foundingId, int recoveryCount, long value, Kind kind) {
        String formatName() {
            return generation + "-" + HexFormat.of().toHexDigits(foundingId) + "-" + recoveryCount + "-"
                    + HexFormat.of().toHexDigits(value) + "." + kind.name().toLowerCase(Locale.ROOT);
        }
    }

    /** How the erasures of a cluster relate to a backup. */
    enum Relation {
        /** The cluster has written the backup, so its sequences decide. */
        SAME,
        /** The cluster was restored or recovered afterwards. */
        LATER,
        /** One of the two has no claim, or both precede all claims, so only the clocks remain. */
        UNORDERED,
        /** The cluster was superseded before the backup, or the backup's cluster has continued beside it. */
        UNRELATED,
        /** The cluster is either a test copy, or the successor of a cluster that was started again by mistake. */
        CONTESTED
    }

    static DataSetClaims parseNames(List<String> names) {
        return new DataSetClaims(names.stream()
                .map(NAME::matcher)
                .filter(Matcher::matches)
                .map(name -> new Entry(
                        Long.parseLong(name.group(1)),
                        HexFormat.fromHexDigitsToLong(name.group(2)),
                        Integer.parseInt(name.group(3)),
                        HexFormat.fromHexDigitsToLong(name.group(4)),
                        Kind.valueOf(name.group(5).toUpperCase(Locale.ROOT))))
                .toList());
    }

    /** Returns the last claim of the cluster that has had one of {@code clusterIds}. */
    @Nullable
    Entry findClaim(List<Long> clusterIds) {
        return streamClaims()
                .filter(claim -> clusterIds.contains(claim.foundingId) || clusterIds.contains(claim.value))
                .max(Comparator.comparingLong(Entry::generation))
                .orElse(null);
    }

    @Nullable
    Entry findObjection(Entry claim) {
        return entries.stream()
                .filter(entry -> entry.kind == Kind.OBJECTION
                        && entry.generation == claim.generation
                        && entry.foundingId == claim.foundingId)
                .min(Comparator.comparingLong(Entry::value))
                .orElse(null);
    }

    /** @param lineage the IDs that the claiming cluster has had, oldest first */
    Entry createClaim(List<Long> lineage, Kind kind) {
        long generation = streamClaims().mapToLong(Entry::generation).max().orElse(0) + 1;
        return new Entry(generation, lineage.getFirst(), lineage.size() - 1, lineage.getLast(), kind);
    }

    /** Returns whether another cluster could object to {@code claim}. */
    boolean hasPredecessor(Entry claim) {
        return streamClaims().anyMatch(other -> isPredecessor(other, claim));
    }

    /** Returns what the running cluster with {@code lineage} must add: its own claim, and its objections. */
    List<Entry> listMissingEntries(long dataSetId, List<Long> lineage, long nowMillis) {
        Entry stored = findClaim(lineage);
        Entry own = stored == null
                ? createClaim(lineage, Kind.CLAIM)
                : new Entry(stored.generation, stored.foundingId, lineage.size() - 1, lineage.getLast(), stored.kind);
        if (stored == null && (lineage.contains(dataSetId) || own.generation == 1)) {
            own = new Entry(0, own.foundingId, own.recoveryCount, own.value, Kind.CLAIM);
        }
        return Stream.concat(Stream.of(own), streamObjections(own, nowMillis))
                .filter(entry -> !entries.contains(entry))
                .distinct()
                .toList();
    }

    Relation getRelation(long clusterId, Manifest.Origin origin) {
        if (clusterId == origin.clusterId()) {
            return Relation.SAME;
        }
        List<Entry> claims = listClaims(clusterId);
        List<Entry> originClaims = listClaims(origin.clusterId());
        if (claims.isEmpty()) {
            return Relation.UNORDERED;
        }
        Entry claim = claims.getLast();
        if (!originClaims.isEmpty() && originClaims.getLast().foundingId == claim.foundingId) {
            int order = Integer.compare(claim.recoveryCount, originClaims.getLast().recoveryCount);
            return order == 0 ? Relation.UNORDERED : order > 0 ? Relation.LATER : Relation.UNRELATED;
        }
        if (!originClaims.isEmpty() && isPredecessor(claim, originClaims.getFirst())) {
            return Relation.UNRELATED;
        }
        Entry objection = findObjection(claim);
        if (objection != null) {
            return objection.value <= origin.startedAtMillis() ? Relation.UNRELATED : Relation.CONTESTED;
        }
        return !originClaims.isEmpty() && isPredecessor(originClaims.getLast(), claim)
                ? Relation.LATER
                : Relation.UNORDERED;
    }

    /** Returns the last of {@code clusterIds} that has a claim, since the ID of an interrupted recovery may never have been used. */
    long selectLastClusterId(List<Long> clusterIds) {
        return clusterIds.reversed().stream()
                .filter(id -> !listClaims(id).isEmpty())
                .findFirst()
                .orElse(clusterIds.getLast());
    }

    /** Ascends with each restore and recovery, and is 0 for a cluster without a claim. */
    long getRank(long clusterId) {
        List<Entry> claims = listClaims(clusterId);
        return claims.isEmpty() ? 0 : (claims.getLast().generation << Integer.SIZE) + claims.getLast().recoveryCount;
    }

    /** Returns the IDs that a cluster had before its recoveries. */
    List<Long> listPreviousClusterIds(long clusterId) {
        List<Entry> claims = listClaims(clusterId);
        return streamClaims()
                .filter(other -> claims.stream()
                        .anyMatch(claim ->
                                other.foundingId == claim.foundingId && other.recoveryCount < claim.recoveryCount))
                .map(Entry::value)
                .toList();
    }

    /**
     * Returns the IDs of the clusters whose backups the cluster with {@code lineage} may prune. Silence does not prove that another
     * cluster is lost, so those of its predecessors need an explicit takeover that is still the last.
     *
     * @param writerIds the clusters that have backups of the data set
     */
    Set<Long> selectPrunableIds(List<Long> lineage, LongStream writerIds) {
        Entry own = findClaim(lineage);
        if (own == null
                || own.kind != Kind.TAKEOVER
                || streamClaims()
                        .anyMatch(claim -> claim.foundingId != own.foundingId
                                && claim.generation >= own.generation
                                && findObjection(claim) == null)) {
            return Set.copyOf(lineage);
        }
        Stream<Long> predecessorIds = Stream.concat(
                        writerIds.boxed(), streamClaims().map(Entry::foundingId))
                .filter(id -> {
                    Entry claim = findClaim(List.of(id));
                    return claim == null || findObjection(claim) == null;
                });
        return Stream.concat(lineage.stream(), predecessorIds).collect(Collectors.toSet());
    }

    /** Returns the claims under exactly this ID, oldest first. A cluster has several if it has repeated its restore. */
    private List<Entry> listClaims(long clusterId) {
        return streamClaims()
                .filter(claim -> claim.value == clusterId)
                .sorted(Comparator.comparingLong(Entry::generation))
                .toList();
    }

    private Stream<Entry> streamObjections(Entry own, long nowMillis) {
        return streamClaims()
                .filter(claim -> claim.kind == Kind.CLAIM && isPredecessor(own, claim) && findObjection(claim) == null)
                .map(claim -> new Entry(claim.generation, claim.foundingId, 0, nowMillis, Kind.OBJECTION));
    }

    private Stream<Entry> streamClaims() {
        return entries.stream().filter(entry -> entry.kind != Kind.OBJECTION);
    }

    private static boolean isPredecessor(Entry earlier, Entry later) {
        return earlier.generation < later.generation && earlier.foundingId != later.foundingId;
    }
}
