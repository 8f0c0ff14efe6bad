package io.orthant.bitmap.rows;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.IdHash;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.IdSets;
import io.orthant.bitmap.ids.StringId;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.ids.UpdateBatch.Kind;
import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.bitmap.storage.Stores;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RowDictionaryTest {
    private static final SuppressedRows NO_SUPPRESSED_ROWS = Stores.createEmptySuppressionList();

    enum IdKind {
        DENSE,
        SNOWFLAKE,
        HASHED,
        MIXED,
        STRING,
        COLLIDING_STRING;

        /** Has 4,096 positions in 256 chunks. */
        private static final IdHash WEAK_HASH = utf8 -> IdHash.SHA_256.computePosition(utf8) | 0x007F_FFFF_FFFF_FFF0L;

        IdSet toIds(IntStream users) {
            return switch (this) {
                case DENSE ->
                    IdSet.of(users.mapToLong(user -> (1L << 40) + user).toArray());
                case SNOWFLAKE ->
                    IdSet.of(users.mapToLong(user -> (1L << 60) + ((long) (user / 5) << 22) + user % 5)
                            .toArray());
                case HASHED ->
                    IdSet.of(users.mapToLong(user -> AppendedIds.hashId(user) >>> 1)
                            .toArray());
                case MIXED ->
                    IdSet.of(users.mapToLong(user -> user < 70_000 ? user : Long.MAX_VALUE - 3L * (user - 70_000))
                            .toArray());
                case STRING, COLLIDING_STRING ->
                    IdSet.ofStrings(users.mapToObj(user ->
                                    StringId.parse("üser-" + user + ".", this == STRING ? IdHash.SHA_256 : WEAK_HASH))
                            .toList());
            };
        }
    }

    private final NativeHeap heap = new NativeHeap(1 << 30);

    @AfterEach
    void closeHeap() {
        heap.close();
    }

    @ParameterizedTest
    @EnumSource
    void randomHistoryKeepsEverySetOfUsers(IdKind kind) throws IOException {
        for (int seed = 0; seed < Integer.getInteger("seeds", 6); seed++) {
            boolean isLarge =
                    kind == IdKind.DENSE || kind == IdKind.MIXED || (seed == 0 && kind != IdKind.COLLIDING_STRING);
            History history = new History(kind, seed, isLarge ? 150_000 : 5 << (5 * seed % 11));
            for (int step = 0; step < 40; step++) {
                history.runStep();
            }
            history.dictionary.release();
            assertThat(heap.getUsedBytes()).as("seed %d", seed).isZero();
        }
    }

    @ParameterizedTest
    @EnumSource
    void forksThatBothAppendStayIndependent(IdKind kind) {
        RowDictionary left = RowDictionary.create(heap, IdInterval.ALL);
        IdSet commonRows = mapIds(left, Kind.ADD, kind.toIds(IntStream.range(0, 100)));
        RowDictionary right = left.fork();
        IdSet leftIds = kind.toIds(IntStream.range(100, 103));
        IdSet rightIds = kind.toIds(IntStream.range(103, 500));

        IdSet leftRows = mapIds(left, Kind.ADD, leftIds);
        assertThat(mapIds(right, Kind.REMOVE, kind.toIds(IntStream.range(0, 103))))
                .isEqualTo(commonRows);
        IdSet rightRows = mapIds(right, Kind.ADD, rightIds);

        assertThat(left.toIds(leftRows)).isEqualTo(leftIds);
        assertThat(right.toIds(rightRows)).isEqualTo(rightIds);
        assertThat(mapIds(left, Kind.REMOVE, rightIds)).isEqualTo(IdSet.EMPTY);
    }

    @ParameterizedTest
    @EnumSource(names = {"DENSE", "SNOWFLAKE", "HASHED"})
    void renumberingCompactsIdsThatArrivedScattered(IdKind kind) {
        int userCount = 2 * IdSet.CHUNK_SIZE;
        RowDictionary dictionary = RowDictionary.create(heap, IdInterval.ALL);
        for (int first = 0; first < 128; first++) {
            mapIds(
                    dictionary,
                    Kind.ADD,
                    kind.toIds(IntStream.iterate(first, user -> user < userCount, user -> user + 128)));
        }
        dictionary.setUserCount(userCount);
        // Dense IDs stop being listed long before their chunks are full.
        assertThat(dictionary.needsRenumbering()).isEqualTo(kind != IdKind.DENSE);
        assertThat(dictionary.getByteCount() < 2L * userCount).isEqualTo(kind == IdKind.DENSE);

        try (Renumbering renumbering = dictionary.renumber(dictionary.selectRowSet(IdInterval.ALL))) {
            assertThat(renumbering.getDictionary().needsRenumbering()).isFalse();
            assertThat(renumbering.getDictionary().getRowCount()).isEqualTo(userCount);
            assertThat(renumbering.getDictionary().getByteCount())
                    .isLessThanOrEqualTo(kind == IdKind.DENSE ? 0 : 9L * userCount);
        }
    }

    @Test
    void renumberingCorrectsChunksThatOnlySeemedDense() {
        RowDictionary dictionary = RowDictionary.create(heap, IdInterval.ALL);
        IdSet rows = mapIds(
                dictionary,
                Kind.ADD,
                IdKind.DENSE.toIds(IntStream.range(0, 60_000).map(user -> 10 * user)));
        dictionary.setUserCount(rows.getCardinality());
        assertThat(dictionary.needsRenumbering()).isTrue();

        try (Renumbering renumbering = dictionary.renumber(RowSet.of(rows))) {
            RowDictionary renumbered = renumbering.getDictionary();
            mapIds(renumbered, Kind.ADD, dictionary.toIds(rows));
            assertThat(renumbered.getRowCount()).isEqualTo(IdSet.CHUNK_SIZE);
        }
    }

    @Test
    void renumberingRemovesADeletedIdFromTheSavedBytes() throws IOException {
        RowDictionary dictionary = RowDictionary.create(heap, IdInterval.ALL);
        IdSet rows = mapIds(dictionary, Kind.ADD, IdKind.STRING.toIds(IntStream.of(1, 2)));
        mapIds(dictionary, Kind.DELETE_USERS, IdKind.STRING.toIds(IntStream.of(1)));

        try (Renumbering renumbering = dictionary.renumber(RowSet.of(rows))) {
            assertThat(new String(saveChanges(renumbering.getDictionary(), 0), ISO_8859_1))
                    .contains("ser-2.")
                    .doesNotContain("ser-1.");
        }
    }

    /** Each interval of an export scans all appended IDs. */
    @Test
    void guessedTilesOfAppendedIdsTakeFewIntervals() {
        RowDictionary dictionary = RowDictionary.create(heap, IdInterval.ALL);
        mapIds(
                dictionary,
                Kind.ADD,
                IdSet.of(IntStream.range(0, 1_300_000)
                        .mapToLong(user -> 607L * user)
                        .toArray()));
        assertThat(dictionary.getTiles().getDirectTileCount()).isGreaterThan(12_000);

        int intervalCount = 0;
        for (long lastId = -1; lastId != Long.MAX_VALUE; intervalCount++) {
            lastId = dictionary.findLastId(lastId + 1, 4 * TileMap.TILE_ROWS);
        }

        assertThat(intervalCount).isLessThan(200);
        dictionary.release();
    }

    private static IdSet mapIds(RowDictionary dictionary, Kind kind, IdSet ids) {
        UpdateBatch.Cursor update = dictionary
                .toRows(new UpdateBatch.Builder().append(kind, "tag", ids).build(), NO_SUPPRESSED_ROWS)
                .openCursor();
        assertThat(update.next()).isTrue();
        return IdSets.collect(update.getIds());
    }

    private static byte[] saveChanges(RowDictionary dictionary, long sincePosition) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        dictionary.writeChanges(new DataOutputStream(bytes), sincePosition);
        return bytes.toByteArray();
    }

    /** Keeps each tag as rows, as a store does, and as the IDs that those rows must stand for. */
    private final class History {
        private final IdKind kind;
        private final int seed;
        private final int userCount;
        private final SplittableRandom random;
        private final IdSet[] tagRows = {IdSet.EMPTY, IdSet.EMPTY, IdSet.EMPTY};
        private final IdSet[] expectedIds = tagRows.clone();
        private final List<byte[]> files = new ArrayList<>();
        private long savedPosition;
        private IdInterval interval = IdInterval.ALL;
        private RowDictionary dictionary = RowDictionary.create(heap, interval);

        History(IdKind kind, int seed, int userCount) {
            this.kind = kind;
            this.seed = seed;
            this.userCount = userCount;
            random = new SplittableRandom(seed);
        }

        void runStep() throws IOException {
            int tag = random.nextInt(tagRows.length);
            RowDictionary frozen = dictionary.fork();
            IdSet frozenRows = tagRows[tag];
            IdSet frozenIds = expectedIds[tag];
            switch (random.nextInt(20)) {
                case 0 -> splitRange();
                case 1, 2, 3 -> renumberRows();
                case 4, 5, 6, 7 -> saveAndReload();
                default -> applyBatch();
            }
            checkTag(frozen, frozenRows, frozenIds, drawInterval());
            frozen.release();
            checkTag(dictionary, tagRows[tag], expectedIds[tag], IdInterval.ALL);
        }

        private void checkTag(RowDictionary version, IdSet rows, IdSet ids, IdInterval selected) {
            IdSet visibleRows = IdSets.intersect(rows, version.selectRows(selected));
            IdSet expected = clipIds(ids, selected);
            assertThat(version.toIds(visibleRows)).as("seed %d", seed).isEqualTo(expected);
            assertThat(version.digestRows(visibleRows))
                    .isEqualTo(Arrays.stream(expected.toArray())
                            .map(AppendedIds::hashId)
                            .sum());
            if (!version.hasRetiredRows()) {
                assertThat(rows.getCardinality()).isEqualTo(ids.getCardinality());
            }
        }

        private void applyBatch() {
            UpdateBatch.Builder batch = new UpdateBatch.Builder();
            for (int count = random.nextInt(1, 5); count > 0; count--) {
                Kind updateKind = List.of(Kind.ADD, Kind.ADD, Kind.ADD, Kind.REMOVE, Kind.DELETE_USERS)
                        .get(random.nextInt(5));
                int first = random.nextInt(userCount);
                double density = Math.pow(0.03, random.nextInt(updateKind == Kind.ADD ? 0 : 1, 3));
                IdSet ids = kind.toIds(IntStream.range(first / 2, random.nextInt(first, userCount) + 1)
                        .filter(user -> user == first || random.nextDouble() < density));
                batch.append(updateKind, Integer.toString(random.nextInt(tagRows.length)), clipIds(ids, interval));
            }
            UpdateBatch updates = batch.build();
            applyUpdates(updates, expectedIds, true);
            applyUpdates(dictionary.toRows(updates, NO_SUPPRESSED_ROWS), tagRows, false);
        }

        private static void applyUpdates(UpdateBatch batch, IdSet[] tags, boolean appliesDeletions) {
            for (UpdateBatch.Cursor update = batch.openCursor(); update.next(); ) {
                IdSet members = IdSets.collect(update.getIds());
                for (int tag = 0; tag < tags.length; tag++) {
                    if (update.getKind() == Kind.DELETE_USERS
                            ? appliesDeletions
                            : update.getTag().equals(Integer.toString(tag))) {
                        tags[tag] = update.getKind() == Kind.ADD
                                ? IdSets.unite(tags[tag], members)
                                : IdSets.subtract(tags[tag], members);
                    }
                }
            }
        }

        private void splitRange() {
            long atId = drawId() & -IdSet.CHUNK_SIZE;
            if (atId > interval.firstId() && atId <= interval.lastId()) {
                interval = random.nextBoolean()
                        ? new IdInterval(interval.firstId(), atId - 1)
                        : new IdInterval(atId, interval.lastId());
                dictionary.restrict(interval);
                Arrays.setAll(expectedIds, tag -> clipIds(expectedIds[tag], interval));
            }
        }

        private void renumberRows() {
            try (Renumbering renumbering =
                    dictionary.renumber(RowSet.of(Arrays.stream(tagRows).reduce(IdSet.EMPTY, IdSets::unite)))) {
                Arrays.setAll(
                        tagRows,
                        tag -> renumbering.mapRows(RowSet.of(tagRows[tag])).collectRows());
                dictionary.release();
                dictionary = renumbering.getDictionary().fork();
            }
            assertThat(dictionary.hasRetiredRows()).isFalse();
            files.clear();
            savedPosition = 0;
        }

        private void saveAndReload() throws IOException {
            files.add(saveChanges(dictionary, savedPosition));
            savedPosition = dictionary.getPosition();
            dictionary.release();
            dictionary = RowDictionary.create(heap, interval);
            for (byte[] file : files) {
                dictionary.readChanges(new DataInputStream(new ByteArrayInputStream(file)));
            }
            dictionary.restrict(interval);
            assertThat(dictionary.getPosition()).isEqualTo(savedPosition);
            dictionary.setUserCount(random.nextInt(2 * userCount));
        }

        private long drawId() {
            return kind.toIds(IntStream.of(random.nextInt(userCount))).toArray()[0];
        }

        private IdInterval drawInterval() {
            long fromId = drawId();
            return new IdInterval(
                    fromId,
                    random.nextBoolean()
                            ? Math.max(fromId, drawId())
                            : dictionary.findLastId(fromId, random.nextInt(1, userCount)));
        }

        private static IdSet clipIds(IdSet ids, IdInterval bounds) {
            List<StringId> strings = ids.listStrings();
            return strings.isEmpty()
                    ? IdSet.of(Arrays.stream(ids.toArray())
                            .filter(bounds::contains)
                            .toArray())
                    : IdSet.ofStrings(strings.stream()
                            .filter(id -> bounds.contains(id.getPosition()))
                            .toList());
        }
    }
}
