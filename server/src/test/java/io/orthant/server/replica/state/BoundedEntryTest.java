package io.orthant.server.replica.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.orthant.bitmap.Decimals;
import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.expression.TagSet;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.IdValues;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.ids.UpdateBatch.Kind;
import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.bitmap.segment.CheckpointWriter;
import io.orthant.bitmap.segment.InputFile;
import io.orthant.bitmap.segment.PurgeState;
import io.orthant.bitmap.segment.SegmentFile;
import io.orthant.bitmap.segment.SegmentSource;
import io.orthant.bitmap.storage.Checkpoint;
import io.orthant.bitmap.storage.RangeStore;
import io.orthant.client.api.StreamChange;
import io.orthant.client.api.StreamPosition;
import io.orthant.client.api.StreamSegment;
import io.orthant.raft.Configuration;
import io.orthant.raft.Entry;
import io.orthant.server.replica.TestMembers;
import io.orthant.server.replica.definitions.CatalogUpdate;
import io.orthant.server.replica.erasures.ErasureLog;
import io.orthant.server.replica.range.Command;
import io.orthant.server.replica.range.Operation;
import io.orthant.server.replica.range.Outcome;
import io.orthant.server.replica.range.RangeDescriptor;
import io.orthant.server.replica.range.RangeImage;
import io.orthant.server.replica.range.RestoreStep;
import io.orthant.server.replica.range.Write;
import io.orthant.server.replica.tags.TagOperation;
import io.orthant.server.replica.tags.TagStep;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.channels.Channels;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Applies every kind of entry to a range with dense tags, tags with values, and many small tags of hashed IDs. Each entry is small, and
 * must take bounded memory. Decoding a tag allocates its size, so the bound of the allocated bytes is also one of the work.
 */
class BoundedEntryTest {
    private static final long MIB = 1 << 20;
    private static final long MAX_ALLOCATED_BYTES = 192 * MIB;
    private static final long MAX_UNSAVED_BYTES = 16 * MIB;

    /** An entry may copy what is resident once, and take this much more. The tags with values take 20 MB once they are loaded. */
    private static final long MAX_NATIVE_GROWTH_BYTES = 4 * MIB;

    /** The state is copied by a split at this ID, below which it has no user. */
    private static final long FIRST_ID = IdSet.CHUNK_SIZE;

    private static final IdInterval INTERVAL = new IdInterval(FIRST_ID, IdInterval.ALL.lastId());
    private static final List<String> DENSE_TAGS = listTags("t:dense", 120);
    private static final List<String> VALUE_TAGS = listTags("t:value", 10);
    private static final List<String> SMALL_TAGS = listTags("t:small", 3_000);
    private static final TagSet ALL_TAGS = TagSet.ofPrefix("t:");
    private static final TagSet NAMED_TAGS = new TagSet(SMALL_TAGS, List.of("t:dense", "t:value"));

    /** The operation that is open in the staged states. */
    private static final long OPEN_ID = 1;

    private static final List<Class<?>> ENTRY_TYPES =
            List.of(Command.class, Operation.class, TagStep.class, TagOperation.class, RestoreStep.class);

    @AutoClose
    private final NativeHeap heap = new NativeHeap(Long.MAX_VALUE);

    private final SplittableRandom random = new SplittableRandom(1);
    private long sequence;

    @Test
    void everyKindOfEntryHasACase() {
        Set<Object> kinds = new HashSet<>();
        listCases().forEach(commands -> commands.forEach(command -> collectKinds(command, kinds)));
        listRestoreSteps().forEach(command -> collectKinds(command, kinds));
        assertThat(kinds)
                .containsAll(ENTRY_TYPES.stream()
                        .flatMap(BoundedEntryTest::streamRecords)
                        .toList())
                .contains((Object[]) Kind.values());
    }

    @ParameterizedTest
    @CsvSource({"false, false, false", "false, true, true", "true, false, true", "true, true, false"})
    void smallEntriesTakeBoundedMemoryAndWork(boolean isEvicted, boolean isStaged, boolean hasDeletion)
            throws IOException {
        RangeState original = createState(isEvicted, isStaged, hasDeletion);
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long residentBytes = heap.getUsedBytes();
        SoftAssertions softly = new SoftAssertions();
        for (List<Command> commands : listCases()) {
            RangeState state = original.copyPreSplitHalf(FIRST_ID);
            for (Command command : commands) {
                long usedBytes = heap.getUsedBytes();
                long unsavedBytes = state.getStore().getUnsavedBytes();
                long allocatedBytes = threads.getCurrentThreadAllocatedBytes();

                RangeState.Result result = applyCommand(state, command);

                Set<Object> kinds = new HashSet<>();
                collectKinds(command, kinds);
                softly.assertThat(threads.getCurrentThreadAllocatedBytes() - allocatedBytes)
                        .as("allocation of %s", kinds)
                        .isLessThan(MAX_ALLOCATED_BYTES);
                softly.assertThat(state.getStore().getUnsavedBytes() - unsavedBytes)
                        .as("unsaved bytes of %s", kinds)
                        .isLessThan(MAX_UNSAVED_BYTES);
                softly.assertThat(heap.getUsedBytes() - usedBytes)
                        .as("native memory of %s", kinds)
                        .isLessThan(residentBytes + MAX_NATIVE_GROWTH_BYTES);
                finishResult(result);
            }
            state.getStore().close();
        }
        softly.assertAll();
        original.getStore().close();
        assertThat(heap.getUsedBytes()).isZero();
    }

    /** Each case starts from the same state. */
    private List<List<Command>> listCases() {
        List<List<Command>> cases = new ArrayList<>();
        for (Kind kind : Kind.values()) {
            for (IdSet ids : List.of(IdSet.of(FIRST_ID + 1), createChunks(1))) {
                if (!kind.hasValues() || ids.getCardinality() == 1) {
                    cases.add(List.of(new Command.ApplyWrites(
                            List.of(createWrite(new Operation.Update(createBatch(kind, ids)))))));
                }
            }
        }
        UpdateBatch.Builder nested = new UpdateBatch.Builder();
        Stream.of("t", "t:", "t:d", "t:dense", "t:dense1", "t:v", "t:s")
                .forEach(prefix -> nested.appendAssignment(prefix, null, IdSet.of(FIRST_ID)));
        cases.add(createWrites(new Operation.Update(nested.build().getBytes())));

        byte[] input = new UpdateBatch.Builder()
                .append(Kind.ADD, "t:dense0", createChunks(100))
                .build()
                .getBytes();
        for (boolean isCommitted : new boolean[] {false, true}) {
            cases.add(createSteps(
                    new TagStep.StageMembers(OPEN_ID, input),
                    new TagStep.MeasureTargets(OPEN_ID),
                    new TagStep.Resolve(OPEN_ID, isCommitted, 0)));
        }
        String definitions = new CatalogUpdate(1, true, "UTC", new TreeMap<>(), List.of()).encode();
        for (TagOperation operation : List.of(
                TagOperation.Save.parse("saved", "AT_LEAST(2, t:dense*) OR ANY(t:small*)"),
                new TagOperation.Replace(NAMED_TAGS),
                new TagOperation.Drop(ALL_TAGS),
                new TagOperation.DropIdle(ALL_TAGS, 1),
                new TagOperation.Define(definitions))) {
            cases.add(createSteps(
                    new TagStep.Begin(1, operation, null),
                    new TagStep.Stage(2, operation),
                    new TagStep.Renew(2),
                    new TagStep.MeasureTargets(2),
                    new TagStep.Decide(2, true),
                    new TagStep.Expire(2, 0),
                    new TagStep.Resolve(2, true, 1),
                    new TagStep.Finish(2)));
        }
        StreamPosition position = new StreamPosition(1, 1, "");
        cases.add(createWrites(
                new Operation.SaveTag("saved", "ANY(t:dense*)"),
                new Operation.PutMetadata("key", "value"),
                new Operation.FindUnknownUsers(input),
                new Operation.Ingest(List.of(StreamChange.ofSeek("stream", position)), null),
                new Operation.ChangeErasures(ErasureLog.Step.SET_DATA_SET, 1),
                new Operation.Update(createBatch(Kind.DELETE_USERS, createChunks(1)))));
        // A range with data refuses a restore.
        cases.add(listRestoreSteps().subList(0, 2));
        cases.add(List.of(new Command.Reconcile(true, List.of(), 0, 0, Map.of())));
        cases.add(List.of(new Command.AdvanceClock(3_600_000), new Command.CompareDigests()));
        cases.add(List.of(new Command.Split(2 * FIRST_ID)));
        return cases;
    }

    private byte[] createBatch(Kind kind, IdSet ids) {
        UpdateBatch.Builder batch = new UpdateBatch.Builder();
        List<String> tags =
                Stream.concat(DENSE_TAGS.stream(), VALUE_TAGS.stream()).toList();
        switch (kind) {
            case ADD, REMOVE -> tags.forEach(tag -> batch.append(kind, tag, ids));
            case CLEAR, DROP -> tags.forEach(tag -> batch.append(kind, tag));
            case PUT, INCREMENT ->
                VALUE_TAGS.forEach(tag -> batch.appendValues(kind, tag, new IdValues(ids, new long[] {7})));
            case ASSIGN -> batch.appendAssignment("t:", "t:dense0", ids);
            case UNASSIGN -> batch.appendAssignment("t:", null, ids);
            case DELETE_USERS, ADD_KNOWN_USERS, SUPPRESS_USERS, UNSUPPRESS_USERS ->
                batch.append(kind, UpdateBatch.NO_TAG, ids);
        }
        return batch.build().getBytes();
    }

    private RangeState createState(boolean isEvicted, boolean isStaged, boolean hasDeletion) throws IOException {
        RangeState state = createEmptyState(IdInterval.ALL);
        long[] hashedIds = random.longs(200_000, 1L << 40, Long.MAX_VALUE).toArray();
        UpdateBatch.Builder members = new UpdateBatch.Builder();
        for (String tag : DENSE_TAGS) {
            IdSet.Builder ids = new IdSet.Builder();
            IntStream.rangeClosed(1, 4)
                    .forEach(chunk ->
                            ids.addChunk(chunk, random.longs(IdSet.WORD_COUNT).toArray()));
            members.append(Kind.ADD, tag, ids.build());
        }
        for (String tag : VALUE_TAGS) {
            members.append(Kind.ADD, tag, createChunks(4))
                    .appendValues(Kind.PUT, tag, new IdValues(IdSet.of(FIRST_ID), new long[] {5_000 * Decimals.ONE + 1
                    }));
        }
        SMALL_TAGS.forEach(tag -> members.append(Kind.ADD, tag, IdSet.of(hashedIds[random.nextInt(hashedIds.length)])));
        byte[] input = members.build().getBytes();
        RangeStore store = state.getStore();
        store.apply(UpdateBatch.wrap(input));
        store.apply(new UpdateBatch.Builder()
                .append(Kind.ADD_KNOWN_USERS, UpdateBatch.NO_TAG, IdSet.of(hashedIds))
                .append(Kind.DELETE_USERS, UpdateBatch.NO_TAG, hasDeletion ? IdSet.of(hashedIds[0]) : IdSet.EMPTY)
                .build());
        if (isStaged) {
            Stream.of(
                            new Operation.ChangeTags(new TagStep.Stage(OPEN_ID, new TagOperation.Replace(NAMED_TAGS))),
                            new Operation.ChangeTags(new TagStep.StageMembers(OPEN_ID, input)),
                            new Operation.Update(createBatch(Kind.ASSIGN, IdSet.of(FIRST_ID + 2))))
                    .forEach(operation -> applyCommand(state, createWrite(IdInterval.ALL, operation)));
        }
        saveTags(store);
        if (isEvicted) {
            heap.setBudgetBytes(-(1L << 40));
            store.evictTags(Long.MAX_VALUE);
            store.evictTags(Long.MAX_VALUE);
        }
        return state;
    }

    /** Only an empty range loads a backup. */
    @Test
    void stepsOfARestoreKeepTheirSetsCompressed() {
        RangeState state = createEmptyState(INTERVAL);
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long allocatedBytes = threads.getCurrentThreadAllocatedBytes();
        listRestoreSteps().forEach(command -> finishResult(applyCommand(state, command)));
        assertThat(threads.getCurrentThreadAllocatedBytes() - allocatedBytes).isLessThan(MAX_ALLOCATED_BYTES);
        assertThat(state.getStore().getUnsavedBytes()).isLessThan(MAX_UNSAVED_BYTES);
        assertThat(state.getStore().countPairs(TagSet.ofName("t:dense0"))).isEqualTo(50L * IdSet.CHUNK_SIZE);
    }

    private List<Command> listRestoreSteps() {
        return Stream.of(
                        new RestoreStep.Claim(),
                        new RestoreStep.Close(1),
                        new RestoreStep.Load(createBatch(Kind.ADD, createChunks(50))),
                        new RestoreStep.LoadStreams(
                                List.of(new StreamSegment("stream", 0, null, new StreamPosition(1, 1, "")))),
                        new RestoreStep.LoadDefinitions(
                                new CatalogUpdate(1, true, "UTC", new TreeMap<>(), List.of()).encode()),
                        new RestoreStep.LoadErasures(INTERVAL, List.of(), null),
                        new RestoreStep.Open(1))
                .<Command>map(step -> createWrite(new Operation.Restore(1, step)))
                .toList();
    }

    private RangeState createEmptyState(IdInterval interval) {
        Configuration configuration = new Configuration(1, List.of(TestMembers.createVoter(1, "n1")), 2);
        return new RangeState(
                RangeImage.createEmpty(new RangeDescriptor(interval, configuration)),
                RangeStore.create(heap, interval));
    }

    private static void saveTags(RangeStore store) throws IOException {
        Checkpoint checkpoint = store.beginCheckpoint(false);
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        new CheckpointWriter(checkpoint, new PurgeState(0, false), Channels.newChannel(output)).writeFile(List.of(), 0);
        byte[] bytes = output.toByteArray();
        SegmentFile file = SegmentFile.open("segment", new InputFile() {
            @Override
            public long getByteCount() {
                return bytes.length;
            }

            @Override
            public void readBytes(long offset, byte[] target, int length) {
                System.arraycopy(bytes, (int) offset, target, 0, length);
            }

            @Override
            public void close() {}
        });
        store.finishCheckpoint(checkpoint, new SegmentSource(List.of(file), _ -> {}));
    }

    private static RangeState.Result applyCommand(RangeState state, Command command) {
        RangeState.Result result = state.apply(new Entry(1, null, RangeState.encodeCommand(command)), command);
        state.getStore().finishUpdates();
        return result;
    }

    private static void finishResult(RangeState.Result result) {
        switch (result) {
            case RangeState.Result.Completed completed ->
                assertThat(completed.outcome()).isEqualTo(Outcome.DONE);
            case RangeState.Result.Shared shared -> shared.results().forEach(BoundedEntryTest::finishResult);
            case RangeState.Result.SplitOff split ->
                split.rightHalves().forEach(half -> half.getStore().close());
            case RangeState.Result.DigestDue due -> due.version().release();
            case RangeState.Result.Deferred deferred -> {
                while (!deferred.count().runSlice()) {
                    // It runs outside the log.
                }
            }
        }
    }

    private List<Command> createSteps(TagStep... steps) {
        return createWrites(Arrays.stream(steps).map(Operation.ChangeTags::new).toArray(Operation[]::new));
    }

    private List<Command> createWrites(Operation... operations) {
        return Arrays.stream(operations).<Command>map(this::createWrite).toList();
    }

    private Command.ApplyWrite createWrite(Operation operation) {
        return createWrite(INTERVAL, operation);
    }

    private Command.ApplyWrite createWrite(IdInterval interval, Operation operation) {
        return new Command.ApplyWrite(new Write(interval, "producer", ++sequence, operation), 0, 100);
    }

    private static void collectKinds(Object part, Set<Object> kinds) {
        kinds.add(part.getClass());
        switch (part) {
            case Command.ApplyWrites shared -> shared.writes().forEach(write -> collectKinds(write, kinds));
            case Command.ApplyWrite write -> collectKinds(write.write().operation(), kinds);
            case Operation.ChangeTags change -> collectKinds(change.step(), kinds);
            case Operation.Restore restore -> collectKinds(restore.step(), kinds);
            case TagStep.Stage stage -> collectKinds(stage.operation(), kinds);
            case Operation.Update update -> {
                for (UpdateBatch.Cursor cursor =
                                UpdateBatch.wrap(update.batch()).openCursor();
                        cursor.next(); ) {
                    kinds.add(cursor.getKind());
                }
            }
            default -> {}
        }
    }

    private static Stream<Class<?>> streamRecords(Class<?> type) {
        return type.isSealed()
                ? Arrays.stream(type.getPermittedSubclasses()).flatMap(BoundedEntryTest::streamRecords)
                : Stream.of(type);
    }

    private static IdSet createChunks(int chunkCount) {
        IdSet.Builder ids = new IdSet.Builder();
        LongStream.rangeClosed(1, chunkCount).forEach(ids::addFullChunk);
        return ids.build();
    }

    private static List<String> listTags(String prefix, int count) {
        return IntStream.range(0, count).mapToObj(index -> prefix + index).toList();
    }
}
