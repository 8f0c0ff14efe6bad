package io.orthant.server.backup;

import io.orthant.bitmap.IdInterval;
import io.orthant.server.backup.DataSetClaims.Relation;
import io.orthant.server.replica.erasures.Erasure;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The erasure files around one backup, and the proof that none is missing between them. For each user ID, the sequences of a cluster are
 * consecutive, since both halves of a split continue them. Only the end of a chain cannot be proved.
 */
public final class ErasureChain {
    static final ErasureChain EMPTY = new ErasureChain(List.of(), new Manifest.Origin(0, 0, 0));

    /** The erasures of one range in one file. */
    private record Link(IdInterval interval, List<Erasure> erasures, boolean isWrittenAfterBackup) {
        long getFirstSequence() {
            return erasures.getFirst().sequence();
        }

        long getLastSequence() {
            return erasures.getLast().sequence();
        }
    }

    private final List<ErasureFile> files;
    private final Manifest.Origin origin;
    private final DataSetClaims claims;
    private final Map<Long, Relation> relationsByClusterId = new HashMap<>();

    /** Of the backup's cluster, and of the files of other clusters that are later than the backup. */
    private final Map<Long, Map<IdInterval, List<Link>>> linksByClusterId = new HashMap<>();

    /** For clusters without claims. */
    public ErasureChain(List<ErasureFile> files, Manifest.Origin origin) {
        this(files, origin, new DataSetClaims(List.of()));
    }

    ErasureChain(List<ErasureFile> files, Manifest.Origin origin, DataSetClaims claims) {
        this.files = files;
        this.origin = origin;
        this.claims = claims;
        for (ErasureFile file : files) {
            relationsByClusterId.computeIfAbsent(file.clusterId(), id -> claims.getRelation(id, origin));
            if (findIncludedSequence(file, 0) == 0) {
                for (ErasureFile.Part part : file.parts()) {
                    linksByClusterId
                            .computeIfAbsent(file.clusterId(), _ -> new HashMap<>())
                            .computeIfAbsent(part.interval(), _ -> new ArrayList<>())
                            .add(new Link(part.interval(), part.erasures(), isWrittenAfterBackup(file)));
                }
            }
        }
    }

    List<ErasureFile> listFiles() {
        return files;
    }

    /** Returns the time of the last file that can apply, and at least that of the backup. */
    long findLastMillis() {
        return files.stream()
                .filter(file -> findIncludedSequence(file, 0) == 0)
                .mapToLong(ErasureFile::writtenAtMillis)
                .reduce(origin.startedAtMillis(), Math::max);
    }

    int countLaterFiles() {
        return (int) files.stream().filter(this::isWrittenAfterBackup).count();
    }

    /**
     * Returns the sequence up to which the erasures of {@code file} do not apply to the backup.
     *
     * @param lastSequence that of the version in the backup's file
     */
    long findIncludedSequence(ErasureFile file, long lastSequence) {
        return switch (getRelation(file.clusterId())) {
            case SAME -> lastSequence;
            case LATER -> 0;
            case UNORDERED -> isWrittenAfterBackup(file) ? 0 : Long.MAX_VALUE;
            case UNRELATED, CONTESTED -> Long.MAX_VALUE;
        };
    }

    /** Orders the clusters by their claims. Clusters without an order have the same rank. */
    long getRank(long clusterId) {
        return clusterId == origin.clusterId() ? -1 : claims.getRank(clusterId);
    }

    /** Returns the ID of a cluster whose erasures may or may not apply to the backup. */
    @Nullable
    Long findContestedClusterId() {
        return files.stream()
                .filter(file -> getRelation(file.clusterId()) == Relation.CONTESTED && isWrittenAfterBackup(file))
                .map(ErasureFile::clusterId)
                .findFirst()
                .orElse(null);
    }

    /** Describes why erasures since the backup's file of {@code interval}, whose version has {@code lastSequence}, may be missing. */
    public @Nullable String findDefect(IdInterval interval, long lastSequence) {
        for (long clusterId : linksByClusterId.keySet()) {
            List<Link> links = selectLinks(clusterId, interval);
            long includedSequence = clusterId == origin.clusterId() ? lastSequence : 0;
            if (links.stream()
                    .flatMap(link -> link.erasures.stream())
                    .anyMatch(erasure -> erasure.kind() == Erasure.Kind.GAP && erasure.sequence() > includedSequence)) {
                return "some erasures of the IDs " + interval + " never reached the backup location";
            }
            for (long userId : listBounds(links, interval)) {
                Long sequence = findMissingSequence(clusterId, links, userId, lastSequence);
                if (sequence != null) {
                    return "the file with erasure " + sequence + " of cluster " + Long.toHexString(clusterId)
                            + " for the IDs from " + userId + " is missing";
                }
            }
        }
        return hasRepeatedSequence(interval, lastSequence)
                ? "the cluster has started from older disks since the backup, and has numbered other erasures of the IDs "
                        + interval + " like those in the backup"
                : null;
    }

    /**
     * Returns whether only files from before these can show if the cluster has started from older disks. An erasure that was written after
     * the backup, under a sequence that the backup includes, has otherwise just been pending.
     */
    boolean needsOlderFiles(IdInterval interval, long lastSequence) {
        List<Link> links = selectLinks(origin.clusterId(), interval);
        return selectLateLinks(links, lastSequence).stream()
                .anyMatch(late -> links.stream()
                        .noneMatch(link -> !link.isWrittenAfterBackup
                                && link.interval.overlaps(late.interval)
                                && link.getFirstSequence() <= late.getFirstSequence()));
    }

    private @Nullable Long findMissingSequence(long clusterId, List<Link> links, long userId, long lastSequence) {
        long reachedSequence = findStartSequence(clusterId, links, userId, lastSequence);
        for (Link link : links) {
            if (link.interval.contains(userId)) {
                if (link.getFirstSequence() - 1 > reachedSequence) {
                    return reachedSequence + 1;
                }
                reachedSequence = Math.max(reachedSequence, link.getLastSequence());
            }
        }
        return null;
    }

    /** Returns the highest sequence after which the chain of a cluster may begin. */
    private long findStartSequence(long clusterId, List<Link> links, long userId, long lastSequence) {
        if (clusterId == origin.clusterId()) {
            return lastSequence;
        }
        long firstSequence = links.stream()
                .filter(link -> link.interval.contains(userId))
                .mapToLong(Link::getFirstSequence)
                .findFirst()
                .orElse(1);
        if (getRelation(clusterId) != Relation.LATER) {
            return firstSequence - 1;
        }
        // A restored cluster begins at 0, and a recovered one where a replica of its predecessor was.
        long startSequence = 0;
        for (long previousId : claims.listPreviousClusterIds(clusterId)) {
            startSequence = selectLinks(previousId, new IdInterval(userId, userId)).stream()
                    .mapToLong(Link::getLastSequence)
                    .reduce(Math.max(startSequence, previousId == origin.clusterId() ? lastSequence : 0), Math::max);
        }
        return Math.min(startSequence, firstSequence - 1);
    }

    private boolean hasRepeatedSequence(IdInterval interval, long lastSequence) {
        List<Link> links = selectLinks(origin.clusterId(), interval);
        for (Link late : selectLateLinks(links, lastSequence)) {
            for (Link other : links) {
                long lastShared = Math.min(lastSequence, Math.min(late.getLastSequence(), other.getLastSequence()));
                for (long sequence = Math.max(late.getFirstSequence(), other.getFirstSequence());
                        sequence <= lastShared && late.interval.overlaps(other.interval);
                        sequence++) {
                    if (differs(late, other, sequence)) {
                        return true;
                    }
                }
            }
        }
        return false;
    }

    private static boolean differs(Link first, Link second, long sequence) {
        IdInterval shared = first.interval.intersect(second.interval);
        Erasure left =
                first.erasures.get((int) (sequence - first.getFirstSequence())).clipTo(shared);
        Erasure right = second.erasures
                .get((int) (sequence - second.getFirstSequence()))
                .clipTo(shared);
        return left.kind() != Erasure.Kind.GAP
                && right.kind() != Erasure.Kind.GAP
                && (left.kind() != right.kind() || !left.getIds().equals(right.getIds()));
    }

    private static List<Link> selectLateLinks(List<Link> links, long lastSequence) {
        return links.stream()
                .filter(link -> link.isWrittenAfterBackup && link.getFirstSequence() <= lastSequence)
                .toList();
    }

    /** Returns the first ID of each part of {@code interval} in which the same links hold. */
    private static Set<Long> listBounds(List<Link> links, IdInterval interval) {
        Set<Long> bounds = new TreeSet<>(List.of(interval.firstId()));
        for (Link link : links) {
            bounds.add(Math.max(interval.firstId(), link.interval.firstId()));
            if (link.interval.lastId() < interval.lastId()) {
                bounds.add(link.interval.lastId() + 1);
            }
        }
        return bounds;
    }

    /** Returns them by ascending first sequence. */
    private List<Link> selectLinks(long clusterId, IdInterval interval) {
        return linksByClusterId.getOrDefault(clusterId, Map.of()).entrySet().stream()
                .filter(entry -> entry.getKey().overlaps(interval))
                .flatMap(entry -> entry.getValue().stream())
                .sorted(Comparator.comparingLong(Link::getFirstSequence))
                .toList();
    }

    boolean isBackupCluster(long clusterId) {
        return getRelation(clusterId) == Relation.SAME;
    }

    private Relation getRelation(long clusterId) {
        return relationsByClusterId.getOrDefault(clusterId, Relation.UNORDERED);
    }

    private boolean isWrittenAfterBackup(ErasureFile file) {
        return file.writtenAtMillis() >= origin.startedAtMillis();
    }
}
