package io.orthant.server.backup;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.IdSets;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.rows.RowSet;
import io.orthant.bitmap.storage.RangeVersion;
import io.orthant.bitmap.storage.SuppressionList;
import io.orthant.bitmap.storage.TagKey;
import io.orthant.client.api.StreamSegment;
import io.orthant.server.replica.erasures.Erasure;
import io.orthant.server.replica.erasures.ErasureSource;
import io.orthant.server.replica.erasures.ReplayFence;
import io.orthant.server.replica.erasures.UserDigests;
import io.orthant.server.runtime.SlicedThread;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The erasures that are later than one file of a backup, and what they change in its restore.
 *
 * <p>The {@link ErasureChain} decides which are later, apart from the {@link ReplayedErasures}.
 */
public final class LaterErasures {
    public static final LaterErasures NONE = new LaterErasures(ErasureChain.EMPTY, IdInterval.ALL, 0, List.of());

    /** 4 MiB of offsets. Above it, consecutive erasures share the highest of their offsets, which can omit records between them. */
    private static final int MAX_FENCE_OFFSET_COUNT = 1 << 19;

    /** About 1 MiB of the longest string IDs. */
    private static final int MAX_SUPPRESSION_SIZE = 4096;

    /** @param offsets those of all streams */
    private record Entry(
            long clusterId, long sequence, Erasure.Kind kind, IdSet ids, IdSet digests, Map<String, Long> offsets) {}

    /** An erasure that was recorded after the backup, maybe by a replay. */
    private record Candidate(
            long clusterId, Erasure whole, @Nullable ErasureSource source, Map<String, Long> offsets) {
        Entry createEntry(IdInterval interval, ReplayedErasures replayed) {
            Erasure erasure = whole.clipTo(interval);
            IdSet ids = source == null ? erasure.getIds() : replayed.omitIncludedUsers(erasure, source);
            IdSet digests = erasure.kind() == Erasure.Kind.SUPPRESS ? UserDigests.computeDigests(ids) : ids;
            return new Entry(clusterId, erasure.sequence(), erasure.kind(), ids, digests, offsets);
        }
    }

    private final List<Entry> entries = new ArrayList<>();
    private final UserDigests erasedUsers;
    private final UserDigests unsuppressedUsers;

    /**
     * @param lastSequence that of the version in the backup's file of {@code interval}
     * @param positions those of that version's streams
     */
    public LaterErasures(ErasureChain chain, IdInterval interval, long lastSequence, List<StreamSegment> positions) {
        ReplayedErasures replayed = new ReplayedErasures(positions);
        List<Candidate> candidates = new ArrayList<>();
        Map<Long, Long> firstMillisByClusterId = new HashMap<>();
        for (ErasureFile file : chain.listFiles()) {
            long includedSequence = chain.findIncludedSequence(file, lastSequence);
            if (includedSequence < Long.MAX_VALUE) {
                firstMillisByClusterId.merge(file.clusterId(), file.writtenAtMillis(), Math::min);
            }
            for (ErasureFile.Part part : file.parts()) {
                if (part.interval().overlaps(interval)) {
                    candidates.addAll(readPart(
                            file.clusterId(),
                            chain.isBackupCluster(file.clusterId()),
                            part,
                            includedSequence,
                            replayed));
                }
            }
        }
        candidates.forEach(candidate -> entries.add(candidate.createEntry(interval, replayed)));
        Map<Long, Long> ranksByClusterId = new HashMap<>();
        entries.sort(Comparator.<Entry>comparingLong(
                        entry -> ranksByClusterId.computeIfAbsent(entry.clusterId, chain::getRank))
                .thenComparingLong(entry -> firstMillisByClusterId.getOrDefault(entry.clusterId, 0L))
                .thenComparingLong(Entry::clusterId)
                .thenComparingLong(Entry::sequence));
        erasedUsers = indexUsers(entries);
        unsuppressedUsers = indexUsers(selectKind(entries, Erasure.Kind.UNSUPPRESS));
    }

    /** Returns a batch of the backup without the erased users. A deletion leaves a suppression as it is. */
    public UpdateBatch filterBatch(UpdateBatch batch) {
        return unsuppressedUsers.omitUsers(
                erasedUsers.omitUsers(batch, UpdateBatch.Kind::addsUsers), UpdateBatch.Kind::deletesUsers);
    }

    /** Returns the batches that give {@code version} the effect of these erasures. It reads every known user if there are any. */
    List<UpdateBatch> listChanges(RangeVersion version, IdInterval interval) {
        List<UpdateBatch> batches = new ArrayList<>();
        if (entries.isEmpty()) {
            return batches;
        }
        RowSet knownRows = version.readRows(TagKey.KNOWN_USERS)
                .intersect(version.getDictionary().selectRowSet(interval));
        Stream<IdSet> knownUsers = IntStream.range(0, knownRows.getPartCount())
                .mapToObj(knownRows::readPart)
                .<IdSet>mapMulti((part, tiles) -> {
                    for (IdSet.Cursor tile = part.openCursor(); tile.next(); ) {
                        SlicedThread.yieldIfDue();
                        tiles.accept(version.getDictionary()
                                .toIds(new IdSet.Builder().addChunk(tile).build()));
                    }
                });
        addBatches(batches, UpdateBatch.Kind.DELETE_USERS, erasedUsers, knownUsers);
        addBatches(
                batches,
                UpdateBatch.Kind.UNSUPPRESS_USERS,
                unsuppressedUsers,
                SuppressionList.streamUsers(version, interval));
        batches.addAll(listSuppressions());
        return batches;
    }

    private static void addBatches(
            List<UpdateBatch> batches, UpdateBatch.Kind kind, UserDigests filter, Stream<IdSet> users) {
        users.map(part -> filter.selectUsers(part.openCursor()))
                .filter(matches -> !matches.isEmpty())
                .forEach(matches -> batches.add(new UpdateBatch.Builder()
                        .append(kind, UpdateBatch.NO_TAG, matches)
                        .build()));
    }

    /** Returns batches that suppress the users whose suppression has not ended since. They commute with those of the backup. */
    public List<UpdateBatch> listSuppressions() {
        List<UpdateBatch> batches = new ArrayList<>();
        UpdateBatch.Builder updates = new UpdateBatch.Builder();
        IdSet.Builder part = new IdSet.Builder();
        for (IdSet.Cursor chunk = collectSuppressed(entries).openCursor(); chunk.next(); ) {
            if (part.addChunk(chunk).getCardinality() >= MAX_SUPPRESSION_SIZE) {
                batches.add(updates.append(UpdateBatch.Kind.SUPPRESS_USERS, UpdateBatch.NO_TAG, part.build())
                        .build());
            }
        }
        if (part.getCardinality() > 0) {
            batches.add(updates.append(UpdateBatch.Kind.SUPPRESS_USERS, UpdateBatch.NO_TAG, part.build())
                    .build());
        }
        return batches;
    }

    /** Returns no fence if no stream had passed {@code positions}, those of the backup, at any of these erasures. */
    public List<ReplayFence> listFences(List<StreamSegment> positions) {
        Map<String, Long> restoredOffsets = new HashMap<>();
        positions.forEach(segment ->
                restoredOffsets.merge(segment.stream(), segment.position().offset(), Math::min));
        TreeSet<String> replayedStreams = new TreeSet<>();
        List<Entry> fenced = new ArrayList<>();
        for (Entry entry : entries) {
            List<String> streams = entry.offsets.keySet().stream()
                    .filter(ErasureSource::isStream)
                    .filter(stream -> entry.offsets.getOrDefault(stream, 0L) > restoredOffsets.getOrDefault(stream, 0L))
                    .toList();
            if (!streams.isEmpty() && !entry.digests.isEmpty()) {
                replayedStreams.addAll(streams);
                fenced.add(entry);
            }
        }
        if (fenced.isEmpty()) {
            return List.of();
        }
        List<String> streams = List.copyOf(replayedStreams);
        int groupSize = (int) Math.ceilDiv((long) fenced.size() * streams.size(), MAX_FENCE_OFFSET_COUNT);
        List<ReplayFence.Group> groups = new ArrayList<>();
        for (int index = 0; index < fenced.size(); index += groupSize) {
            groups.add(createGroup(fenced.subList(index, Math.min(fenced.size(), index + groupSize)), streams));
        }
        return List.of(new ReplayFence(streams, groups));
    }

    /** Returns the erasures after {@code lastSequence}, and gives all that have a source to {@code replayed}. */
    private static List<Candidate> readPart(
            long clusterId,
            boolean isBackupCluster,
            ErasureFile.Part part,
            long lastSequence,
            ReplayedErasures replayed) {
        List<Candidate> candidates = new ArrayList<>();
        SortedMap<String, Long> offsets = new TreeMap<>();
        for (Erasure erasure : part.erasures()) {
            if (!erasure.changedOffsets().isEmpty()) {
                offsets = new TreeMap<>(offsets);
                offsets.putAll(erasure.changedOffsets());
            }
            ErasureSource source = ErasureSource.findSource(offsets);
            // Within one cluster, an epoch's offsets repeat only if its stream was deleted and created again.
            if (source != null
                    && isBackupCluster
                    && erasure.sequence() > lastSequence
                    && replayed.hasPassedUsers(erasure, source)) {
                source = null;
            }
            if (source != null) {
                replayed.addErasure(erasure, source);
            }
            if (erasure.sequence() > lastSequence) {
                candidates.add(new Candidate(clusterId, erasure, source, offsets));
            }
        }
        return candidates;
    }

    /** Returns the users who are suppressed after {@code ordered}, if none was before. */
    private static IdSet collectSuppressed(List<Entry> ordered) {
        List<Entry> ends = selectKind(ordered, Erasure.Kind.UNSUPPRESS);
        if (ends.isEmpty() || ordered.size() == 1) {
            return UserDigests.uniteSets(selectKind(ordered, Erasure.Kind.SUPPRESS).stream()
                    .map(Entry::ids)
                    .toList());
        }
        List<Entry> secondHalf = ordered.subList(ordered.size() / 2, ordered.size());
        IdSet earlier = collectSuppressed(ordered.subList(0, ordered.size() / 2));
        IdSet ended =
                indexUsers(selectKind(secondHalf, Erasure.Kind.UNSUPPRESS)).selectUsers(earlier.openCursor());
        return IdSets.unite(IdSets.subtract(earlier, ended), collectSuppressed(secondHalf));
    }

    private static ReplayFence.Group createGroup(List<Entry> members, List<String> streams) {
        long[] offsets = new long[streams.size()];
        for (Entry entry : members) {
            Arrays.setAll(
                    offsets, index -> Math.max(offsets[index], entry.offsets.getOrDefault(streams.get(index), 0L)));
        }
        IdSet digests =
                UserDigests.uniteSets(members.stream().map(Entry::digests).toList());
        return new ReplayFence.Group(digests.toBytes(), offsets);
    }

    private static List<Entry> selectKind(List<Entry> candidates, Erasure.Kind kind) {
        return candidates.stream().filter(entry -> entry.kind == kind).toList();
    }

    private static UserDigests indexUsers(List<Entry> members) {
        return new UserDigests(members.stream().map(Entry::digests).toList());
    }
}
