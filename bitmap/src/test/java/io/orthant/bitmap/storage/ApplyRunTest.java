package io.orthant.bitmap.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.expression.TagSet;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.IdValues;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.ids.UpdateBatch.Kind;
import io.orthant.bitmap.memory.NativeHeap;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ApplyRunTest {
    private static final List<String> PREFIXES = List.of("a", "a:", "a:1", "b:");

    @AutoClose
    private final NativeHeap heap = new NativeHeap(Long.MAX_VALUE);

    private final RangeStore store = RangeStore.create(heap, IdInterval.ALL);
    private final Map<String, Set<Long>> membersByTag = new TreeMap<>();
    private final Set<Long> suppressedUsers = new TreeSet<>();

    /** The other store has other tag IDs, and applies each batch alone on one thread. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void anyCutIntoRunsAndTasksMatchesTheModel(long seed) throws IOException {
        SplittableRandom random = new SplittableRandom(seed);
        long idStride = seed % 2 == 0 ? 1 : 1_000_003;
        try (NativeHeap otherHeap = new NativeHeap(Long.MAX_VALUE);
                RangeStore other = RangeStore.create(otherHeap, IdInterval.ALL)) {
            Stores.apply(other, Kind.CLEAR, "b:7");
            Stores.apply(other, Kind.DROP, "b:7");
            int maxTaskCount = 0;
            Checkpoint checkpoint = null;
            for (int runIndex = 0; runIndex < 12; runIndex++) {
                RangeVersion previous = store.getVersion().retain();
                long previousDigest = previous.computeDigest();
                boolean isRetained = random.nextBoolean();
                if (!isRetained) {
                    previous.release();
                }
                for (int batchCount = random.nextInt(1, 4); batchCount > 0; batchCount--) {
                    UpdateBatch batch = generateBatch(random, idStride, batchCount == 1 && runIndex % 3 == 1);
                    long clockMillis = 1000L * runIndex + (batchCount == 1 && runIndex % 5 == 0 ? 1000 : 0);
                    store.setClockMillis(clockMillis);
                    other.setClockMillis(clockMillis);
                    assertThat(store.deferUpdates(batch, List.of())).isEqualTo(other.apply(batch, List.of()));
                }
                List<Runnable> tasks = store.createEditTasks(random.nextInt(2, 6));
                maxTaskCount = Math.max(maxTaskCount, tasks.size());
                tasks.parallelStream().forEach(Runnable::run);
                store.finishUpdates();

                if (isRetained) {
                    assertThat(previous.computeDigest()).isEqualTo(previousDigest);
                    previous.release();
                }
                assertThat(store.getVersion().computeDigest())
                        .isEqualTo(other.getVersion().computeDigest());
                assertThat(listIdleSeconds(store)).isEqualTo(listIdleSeconds(other));
                assertThat(readMembers(store.getVersion())).isEqualTo(membersByTag);
                if (checkpoint != null) {
                    Stores.finishCheckpoint(store, checkpoint, 0);
                    store.evictTags(random.nextBoolean() ? Long.MAX_VALUE : 0);
                    checkpoint = null;
                } else if (random.nextInt(4) == 0) {
                    checkpoint = store.beginCheckpoint(random.nextBoolean());
                }
            }
            assertThat(maxTaskCount).isGreaterThan(1);
            if (checkpoint != null) {
                store.abortCheckpoint(checkpoint);
            }
        }
        store.close();
        assertThat(heap.getUsedBytes()).isZero();
    }

    @Test
    void anAssignmentEditsOnlyTheOldAndTheNewTag() {
        UpdateBatch.Builder load = new UpdateBatch.Builder();
        IntStream.range(0, 3_000)
                .forEach(index -> load.appendAssignment("postal:", "postal:" + index, IdSet.of(index)));
        store.apply(load.build());
        long unsavedBytes = store.getUnsavedBytes();

        store.deferUpdates(createAssignment("postal:", "postal:5", 2_000), List.of());

        assertThat(store.getUnsavedBytes() - unsavedBytes).isEqualTo(2 * Long.BYTES);
        assertThat(readMembers(store.getVersion()))
                .containsEntry("postal:5", Set.of(5L, 2_000L))
                .containsEntry("postal:2000", Set.of());
    }

    /** One batch builds more indexes than a range keeps, and the first that it discards covers all others. */
    @Test
    void assignmentsOutlastTheDiscardingOfIndexes() {
        UpdateBatch.Builder batch = new UpdateBatch.Builder().appendAssignment("p", null, IdSet.of(1));
        Map<String, Set<Long>> expected = new TreeMap<>();
        for (int index = 0; index < 200; index++) {
            String prefix = "p" + index + ":";
            batch.appendAssignment(prefix, prefix + "old", IdSet.of(1, 2))
                    .appendAssignment(prefix, prefix + "new", IdSet.of(2));
            expected.putAll(Map.of(prefix + "old", Set.of(1L), prefix + "new", Set.of(2L)));
        }

        store.apply(batch.build());

        assertThat(readMembers(store.getVersion())).isEqualTo(expected);
        store.close();
        assertThat(heap.getUsedBytes()).isZero();
    }

    @Test
    void anAssignmentReachesStagedCopiesAndFollowsTheirSwitch() {
        TagSet targets = TagSet.ofPrefix("country:");
        store.apply(createAssignment("country:", "country:de", 1, 2, 3));
        store.stageUpdates(new UpdateBatch.Builder()
                .append(Kind.ADD, "country:fr", IdSet.of(1))
                .build());
        store.apply(createAssignment("country:", "country:it", 1), List.of(targets));
        store.stageUpdates(new UpdateBatch.Builder()
                .append(Kind.ADD, "country:fr", IdSet.of(2, 3))
                .build());
        store.apply(createAssignment("country:", "country:it", 2), List.of(targets));

        store.switchToStaged(new TagSwitch(targets, "new users"));
        store.apply(createAssignment("country:", "country:es", 3));

        assertThat(readMembers(store.getVersion()))
                .isEqualTo(Map.of("country:es", Set.of(3L), "country:fr", Set.of(), "country:it", Set.of(1L, 2L)));
    }

    private static UpdateBatch createAssignment(String prefix, String tag, long... userIds) {
        return new UpdateBatch.Builder()
                .appendAssignment(prefix, tag, IdSet.of(userIds))
                .build();
    }

    /** Also applies the batch to the model. A plain batch builds no index, so all its edits stay deferred. */
    private UpdateBatch generateBatch(SplittableRandom random, long idStride, boolean isPlain) {
        UpdateBatch.Builder batch = new UpdateBatch.Builder();
        for (int count = isPlain ? 1_500 : random.nextInt(400); count > 0; count--) {
            String tag = (random.nextBoolean() ? "a:" : "b:") + random.nextInt(random.nextBoolean() ? 4 : 150);
            int idCount =
                    !isPlain && random.nextInt(300) == 0 ? 9_000 : random.nextInt(random.nextInt(20) == 0 ? 200 : 5);
            long[] ids = random.longs(idCount, 0, idCount > 200 ? 10_000 : 300)
                    .map(id -> id * idStride)
                    .sorted()
                    .distinct()
                    .toArray();
            Kind kind = switch (random.nextInt(isPlain ? 7 : 0, 200)) {
                case 0 -> Kind.CLEAR;
                case 1 -> Kind.DROP;
                case 2 -> Kind.DELETE_USERS;
                case 3 -> idCount < 5 ? Kind.SUPPRESS_USERS : Kind.UNSUPPRESS_USERS;
                case 4 -> Kind.UNSUPPRESS_USERS;
                case 5, 6 -> Kind.UNASSIGN;
                case 7 -> Kind.PUT;
                case 8 -> Kind.INCREMENT;
                default -> List.of(Kind.ADD, Kind.ADD, Kind.REMOVE, Kind.ASSIGN).get(random.nextInt(isPlain ? 3 : 4));
            };
            List<String> prefixes = PREFIXES.stream().filter(tag::startsWith).toList();
            String prefix = prefixes.get(random.nextInt(prefixes.size()));
            switch (kind) {
                case CLEAR, DROP -> batch.append(kind, tag);
                case ADD, REMOVE -> batch.append(kind, tag, IdSet.of(ids));
                case PUT, INCREMENT ->
                    batch.appendValues(
                            kind,
                            tag,
                            IdValues.ofIntegers(
                                    ids, random.longs(ids.length, 1, 1 << 30).toArray(), false));
                case ASSIGN, UNASSIGN ->
                    batch.appendAssignment(prefix, kind == Kind.ASSIGN ? tag : null, IdSet.of(ids));
                default -> batch.append(kind, UpdateBatch.NO_TAG, IdSet.of(ids));
            }
            applyToModel(kind, tag, prefix, Arrays.stream(ids).boxed().toList());
        }
        return batch.build();
    }

    private void applyToModel(Kind kind, String tag, String prefix, List<Long> ids) {
        if (kind.hasPrefix() || kind.deletesUsers()) {
            Set<Long> removed = Set.copyOf(ids);
            membersByTag.forEach((other, members) -> {
                if (kind.deletesUsers() || other.startsWith(prefix)) {
                    members.removeAll(removed);
                }
            });
        }
        if (kind.addsMembers()) {
            Set<Long> members = membersByTag.computeIfAbsent(tag, _ -> new TreeSet<>());
            ids.stream().filter(id -> !suppressedUsers.contains(id)).forEach(members::add);
        }
        switch (kind) {
            case REMOVE -> ids.forEach(membersByTag.getOrDefault(tag, new TreeSet<>())::remove);
            case CLEAR -> membersByTag.put(tag, new TreeSet<>());
            case DROP -> membersByTag.remove(tag);
            case SUPPRESS_USERS -> suppressedUsers.addAll(ids);
            case UNSUPPRESS_USERS -> ids.forEach(suppressedUsers::remove);
            default -> {}
        }
    }

    private static List<Long> listIdleSeconds(RangeStore store) {
        RangeVersion version = store.getVersion();
        return version.streamTags("", null)
                .map(key -> version.getIdleSeconds(key, 1_000_000))
                .toList();
    }

    private static Map<String, Set<Long>> readMembers(RangeVersion version) {
        Map<String, Set<Long>> result = new TreeMap<>();
        var rowFilter = version.getContent().createRowFilter();
        version.streamTags("", null).forEach(key -> {
            IdSet ids = version.getDictionary()
                    .toIds(rowFilter.apply(version.readRows(key)).collectRows());
            result.put(
                    key.toString(),
                    new TreeSet<>(LongStream.of(ids.toArray()).boxed().toList()));
        });
        return result;
    }
}
