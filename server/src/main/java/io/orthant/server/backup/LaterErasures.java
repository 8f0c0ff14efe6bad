package io.orthant.server.backup;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.IdSets;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.client.api.StreamSegment;
import io.orthant.server.replica.erasures.Erasure;
import io.orthant.server.replica.erasures.ReplayFence;
import io.orthant.server.replica.erasures.UserDigests;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The erasures that are later than one file of a backup, and what they change in its restore.
 *
 * <p>Within the cluster of the backup, the sequences decide exactly which are later. Another cluster of the data set, which was restored
 * or recovered, has sequences of its own, so its erasures count as later if they were written after the backup began.
 */
public final class LaterErasures {
    public static final LaterErasures NONE =
            new LaterErasures(List.of(), new Manifest.Origin(0, 0, 0), IdInterval.ALL, 0);

    /** 4 MiB of offsets. Above it, consecutive erasures share the highest of their offsets, which can omit records between them. */
    private static final int MAX_FENCE_OFFSET_COUNT = 1 << 19;

    /** About 1 MiB of the longest string IDs. */
    private static final int MAX_SUPPRESSION_SIZE = 4096;

    /** @param offsets those of all streams */
    private record Entry(long clusterId, Erasure erasure, IdSet digests, Map<String, Long> offsets) {}

    private final List<Entry> entries = new ArrayList<>();
    private final UserDigests erasedUsers;
    private final UserDigests unsuppressedUsers;

    /** @param lastSequence that of the version in the backup's file of {@code interval} */
    public LaterErasures(List<ErasureFile> files, Manifest.Origin origin, IdInterval interval, long lastSequence) {
        Map<Long, Long> firstMillisByClusterId = new HashMap<>();
        for (ErasureFile file : files) {
            long includedSequence = findIncludedSequence(file, origin, lastSequence);
            if (includedSequence < Long.MAX_VALUE) {
                firstMillisByClusterId.merge(file.clusterId(), file.writtenAtMillis(), Math::min);
                file.parts().stream()
                        .filter(part -> part.interval().overlaps(interval))
                        .forEach(part -> addPart(file.clusterId(), part, interval, includedSequence));
            }
        }
        entries.sort(Comparator.<Entry>comparingLong(entry -> firstMillisByClusterId.getOrDefault(entry.clusterId, 0L))
                .thenComparingLong(Entry::clusterId)
                .thenComparingLong(entry -> entry.erasure.sequence()));
        erasedUsers = indexUsers(entries);
        unsuppressedUsers = indexUsers(selectKind(entries, Erasure.Kind.UNSUPPRESS));
    }

    /** Returns whether some of the later erasures did not reach the backup location. The parameters are those of the constructor. */
    public static boolean hasGap(
            List<ErasureFile> files, Manifest.Origin origin, IdInterval interval, long lastSequence) {
        return files.stream()
                .anyMatch(file -> file.parts().stream()
                        .filter(part -> part.interval().overlaps(interval))
                        .flatMap(part -> part.erasures().stream())
                        .anyMatch(erasure -> erasure.kind() == Erasure.Kind.GAP
                                && erasure.sequence() > findIncludedSequence(file, origin, lastSequence)));
    }

    /** Returns a batch of the backup without the erased users. A deletion leaves a suppression as it is. */
    public UpdateBatch filterBatch(UpdateBatch batch) {
        return unsuppressedUsers.omitUsers(
                erasedUsers.omitUsers(batch, UpdateBatch.Kind::addsUsers), UpdateBatch.Kind::deletesUsers);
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

    /** Returns the sequence up to which the backup includes the erasures of {@code file}. */
    private static long findIncludedSequence(ErasureFile file, Manifest.Origin origin, long lastSequence) {
        if (file.clusterId() == origin.clusterId()) {
            return lastSequence;
        }
        return file.writtenAtMillis() < origin.startedAtMillis() ? Long.MAX_VALUE : 0;
    }

    private void addPart(long clusterId, ErasureFile.Part part, IdInterval interval, long lastSequence) {
        Map<String, Long> offsets = Map.of();
        for (Erasure whole : part.erasures()) {
            if (!whole.changedOffsets().isEmpty()) {
                offsets = new TreeMap<>(offsets);
                offsets.putAll(whole.changedOffsets());
            }
            if (whole.sequence() > lastSequence) {
                Erasure erasure = whole.clipTo(interval);
                IdSet ids = erasure.getIds();
                IdSet digests = erasure.kind() == Erasure.Kind.SUPPRESS ? UserDigests.computeDigests(ids) : ids;
                entries.add(new Entry(clusterId, erasure, digests, offsets));
            }
        }
    }

    /** Returns the users who are suppressed after {@code ordered}, if none was before. */
    private static IdSet collectSuppressed(List<Entry> ordered) {
        List<Entry> ends = selectKind(ordered, Erasure.Kind.UNSUPPRESS);
        if (ends.isEmpty() || ordered.size() == 1) {
            return UserDigests.uniteSets(selectKind(ordered, Erasure.Kind.SUPPRESS).stream()
                    .map(entry -> entry.erasure.getIds())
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
        return candidates.stream().filter(entry -> entry.erasure.kind() == kind).toList();
    }

    private static UserDigests indexUsers(List<Entry> members) {
        return new UserDigests(members.stream().map(Entry::digests).toList());
    }
}
