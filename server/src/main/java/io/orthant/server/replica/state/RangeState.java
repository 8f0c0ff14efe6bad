package io.orthant.server.replica.state;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.evaluation.Evaluator;
import io.orthant.bitmap.evaluation.Plan;
import io.orthant.bitmap.expression.Expression;
import io.orthant.bitmap.expression.ExpressionParser;
import io.orthant.bitmap.ids.IdSets;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.ids.ValueUpdates;
import io.orthant.bitmap.storage.DeferredCount;
import io.orthant.bitmap.storage.KnownUsers;
import io.orthant.bitmap.storage.RangeStore;
import io.orthant.bitmap.storage.RangeVersion;
import io.orthant.bitmap.storage.SuppressionList;
import io.orthant.bitmap.storage.UserValues;
import io.orthant.client.api.StreamChange;
import io.orthant.client.api.StreamSegment;
import io.orthant.raft.Entry;
import io.orthant.server.codec.RecordCodec;
import io.orthant.server.replica.definitions.Catalog;
import io.orthant.server.replica.definitions.RangeDefinitions;
import io.orthant.server.replica.erasures.ErasureLog;
import io.orthant.server.replica.erasures.ReplayFilter;
import io.orthant.server.replica.range.Command;
import io.orthant.server.replica.range.ImageMetadata;
import io.orthant.server.replica.range.Operation;
import io.orthant.server.replica.range.Outcome;
import io.orthant.server.replica.range.ProducerTable;
import io.orthant.server.replica.range.RangeAttributes;
import io.orthant.server.replica.range.RangeDescriptor;
import io.orthant.server.replica.range.RangeImage;
import io.orthant.server.replica.range.ReadView;
import io.orthant.server.replica.range.RestoreFence;
import io.orthant.server.replica.range.RestoreStep;
import io.orthant.server.replica.range.TagImage;
import io.orthant.server.replica.range.TagRecordExpiry;
import io.orthant.server.replica.range.Write;
import io.orthant.server.replica.streams.IncrementRecords;
import io.orthant.server.replica.streams.IncrementStep;
import io.orthant.server.replica.streams.IngestReply;
import io.orthant.server.replica.streams.OverflowMarker;
import io.orthant.server.replica.streams.StreamTable;
import io.orthant.server.replica.tags.TagFormat3;
import io.orthant.server.replica.tags.TagOperationRegistry;
import io.orthant.server.replica.tags.TagStep;
import io.orthant.server.runtime.SlicedThread;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The state machine of a range. One thread at a time uses it; its result depends only on the entries. */
public final class RangeState {
    /** What applying one entry produced. */
    public sealed interface Result {
        /** The operation defines the meaning of {@code count} and {@code payload}. */
        record Completed(Outcome outcome, long count, byte @Nullable [] payload) implements Result {
            Completed(Outcome outcome, long count) {
                this(outcome, count, null);
            }
        }

        /** A staged save whose evaluation has not ended. Its receiver must run {@code count}, and pass the result to {@code completion}. */
        record Deferred(DeferredCount count, CompletableFuture<OptionalLong> completion) implements Result {}

        /** The result of each write of a shared entry. */
        record Shared(List<Result> results) implements Result {}

        record SplitOff(List<RangeState> rightHalves) implements Result {}

        /** Its receiver must release {@code version}. */
        record DigestDue(RangeVersion version, TagImage tags, StreamTable streams, Catalog catalog) implements Result {
            public long computeDigest() {
                return version.computeDigest(SlicedThread::yieldIfDue)
                        + tags.computeDigest()
                        + streams.computeDigest()
                        + catalog.hashCode();
            }
        }
    }

    private static final RecordCodec COMMAND_CODEC = new RecordCodec(Command.TYPES);
    private static final RecordCodec FORMAT_3_DECODER = RecordCodec.createDecoder(
            Command.TYPES.subList(0, Command.TYPES.indexOf(Command.ApplyWrites.class)), TagFormat3.PREDECESSORS);

    private static final Result DONE = new Result.Completed(Outcome.DONE, 0);

    /** A payload starts with the index of its command's type. */
    private static final byte UPDATE_ENTRY_TYPE = encodeCommand(new Command.ApplyWrites(List.of()))[0];

    private final ProducerTable producers;
    private final WriteSampler writeSampler = new WriteSampler();
    private final TagRegistrar registrar;
    private RangeStore store;
    private TagStager stager;
    private RangeDescriptor descriptor;

    /** Empty except in the system range. */
    private Map<String, String> metadata;

    private StreamTable streams;
    private RangeDefinitions definitions;
    private TermHistory termHistory;
    private long index;
    private long term;

    // The components of RangeAttributes.
    private RestoreFence fence;
    private long openingClockMillis;
    private long reconciledOperationId;
    private boolean isPreSplit;
    private long conversionClockMillis;
    private TagRecordExpiry recordExpiry;
    private String overflowRecords;
    private ErasureLog erasures;

    public RangeState(RangeImage image, RangeStore store) {
        this.store = store;
        producers = new ProducerTable(image.producers(), image.clockMillis());
        descriptor = image.descriptor();
        ImageMetadata imageMetadata = ImageMetadata.copyOf(image.metadata());
        TagImage tags = imageMetadata.getTags();
        stager = new TagStager(tags.versions(), store);
        registrar = new TagRegistrar(tags.registry(), producers);
        metadata = StreamTable.removeFrom(TermHistory.removeFrom(imageMetadata.getPlainEntries()));
        streams = StreamTable.readFrom(imageMetadata.getPlainEntries());
        definitions = imageMetadata.getDefinitions();
        termHistory = TermHistory.readFrom(imageMetadata.getPlainEntries());
        index = image.index();
        term = image.term();
        RangeAttributes attributes = imageMetadata.getAttributes();
        fence = attributes.fence();
        openingClockMillis = attributes.openingClockMillis();
        reconciledOperationId = attributes.reconciledOperationId();
        isPreSplit = attributes.isPreSplit();
        conversionClockMillis = attributes.conversionClockMillis();
        recordExpiry = attributes.recordExpiry();
        overflowRecords = attributes.overflowRecords();
        erasures = attributes.erasures();
        store.setBirthSeconds(attributes.birthSeconds());
    }

    public static byte[] encodeCommand(Command command) {
        return COMMAND_CODEC.encode((Record) command);
    }

    public static @Nullable Command decodeCommand(Entry entry) {
        if (entry.payload().length == 0) {
            return null;
        }
        Object decoded = decodePayload(entry.payload());
        return switch (decoded) {
            case Command.ApplyWriteV1 write -> write.toCommand();
            case Command.Format3.ApplyWrite(Write write, long elapsedMillis, int maxProducerCount) ->
                new Command.ApplyWrite(write, elapsedMillis, maxProducerCount);
            case Command.Format3.Split(long atId) -> new Command.Split(atId, false);
            default -> (Command) decoded;
        };
    }

    private static boolean hasFormat3(Entry entry) {
        return entry.payload().length > 0 && entry.payload()[0] < UPDATE_ENTRY_TYPE;
    }

    private static Object decodePayload(byte[] payload) {
        return (payload[0] < UPDATE_ENTRY_TYPE ? FORMAT_3_DECODER : COMMAND_CODEC).decode(ByteBuffer.wrap(payload));
    }

    /** Returns whether a command other than {@code ApplyWrites} may edit members or read files. */
    public static boolean isExpensive(@Nullable Command command) {
        if (!(command instanceof Command.ApplyWrite applyWrite)) {
            return command instanceof Command.Reconcile reconcile && reconcile.acceptsDataLoss();
        }
        Operation operation = applyWrite.write().operation();
        if (operation instanceof Operation.ChangeTags(TagStep step)) {
            return !(step instanceof TagStep.RegistryStep);
        }
        return operation.findBatch() != null || operation instanceof Operation.SaveTag;
    }

    /** Returns whether the command of {@code entry} is {@code ApplyWrites}, without decoding it. */
    public static boolean isUpdateEntry(Entry entry) {
        return entry.payload().length > 0 && entry.payload()[0] == UPDATE_ENTRY_TYPE;
    }

    public RangeStore getStore() {
        return store;
    }

    public ProducerTable getProducers() {
        return producers;
    }

    public WriteSampler getWriteSampler() {
        return writeSampler;
    }

    public ReadView createView() {
        return new ReadView(
                descriptor,
                index,
                0,
                store.getVersion(),
                metadata,
                createAttributes(),
                stager.getVersions(),
                registrar.getRegistry(),
                streams,
                definitions.catalog(),
                producers.getClockMillis());
    }

    /** Returns the image without files, which a checkpoint of the store adds. */
    public RangeImage createImage() {
        return createImage(descriptor);
    }

    public Result apply(Entry entry, @Nullable Command command) {
        index++;
        termHistory = termHistory.withEntry(index, term, entry.term());
        term = entry.term();
        if (entry.configuration() != null) {
            descriptor = new RangeDescriptor(descriptor.interval(), entry.configuration());
        }
        if (command != null && conversionClockMillis == RangeAttributes.PENDING_CONVERSION) {
            recordConversionClock(entry);
        }
        return switch (command) {
            case null -> DONE;
            case Command.ApplyWrite applyWrite -> applyWrite(applyWrite, hasFormat3(entry));
            case Command.ApplyWrites(List<Command.ApplyWrite> writes) -> {
                List<Result> results = new ArrayList<>(writes.size());
                writes.forEach(write -> results.add(applyWrite(write, false)));
                yield new Result.Shared(results);
            }
            case Command.Split(long atId, boolean disownsTags) ->
                new Result.SplitOff(List.of(split(atId, disownsTags)));
            case Command.Reconcile reconcile -> reconcile(reconcile);
            case Command.AdvanceClock(long elapsedMillis) -> {
                advanceClock(elapsedMillis);
                yield DONE;
            }
            case Command.CompareDigests() ->
                new Result.DigestDue(
                        store.getVersion().retain(), createTagImage(descriptor), streams, definitions.catalog());
        };
    }

    /** The only change that no entry causes; see {@code LeaderlessRecordExpiry}. */
    public void expireCompletedDrops() {
        stager.expireCompletedDrops();
    }

    private void recordConversionClock(Entry entry) {
        Object decoded = decodePayload(entry.payload());
        if (decoded instanceof Command.ApplyWrite
                || decoded instanceof Command.Format3.ApplyWrite
                || decoded instanceof Command.ApplyWrites
                || decoded instanceof Command.AdvanceClock) {
            // Separates the records of the two releases even if the leader has measured no time.
            advanceClock(1);
            conversionClockMillis = producers.getClockMillis();
        }
    }

    private void advanceClock(long elapsedMillis) {
        long previousPeriod = producers.getClockMillis() / TagRecordExpiry.CHECK_PERIOD_MILLIS;
        producers.advanceClock(elapsedMillis);
        if (producers.getClockMillis() / TagRecordExpiry.CHECK_PERIOD_MILLIS > previousPeriod) {
            recordExpiry = stager.expireRecords(recordExpiry, producers.getClockMillis());
            if (fence.isOpen()) {
                streams = IncrementRecords.expireRecords(
                        streams, descriptor.interval(), producers.getClockMillis(), openingClockMillis);
            }
            erasures =
                    fence.isOpen() ? erasures.expireFences(producers.getClockMillis() - openingClockMillis) : erasures;
        }
    }

    private Result applyWrite(Command.ApplyWrite command, boolean hasFormat3) {
        Write write = command.write();
        advanceClock(command.elapsedMillis());
        store.setClockMillis(producers.getClockMillis());
        // A split may have entered the log after the leader checked the bounds.
        if (!write.interval().equals(descriptor.interval())) {
            return new Result.Completed(Outcome.WRONG_RANGE, 0);
        }
        if (write.operation() instanceof Operation.Restore(long epoch, RestoreStep step)) {
            return epoch == ErasureLog.RECOVERY_EPOCH
                    ? repeatErasures(step)
                    : applyRestoreStep(epoch, step, hasFormat3);
        }
        if (!fence.isOpen()) {
            return new Result.Completed(Outcome.FENCED, 0);
        }
        if (erasures.isRecovering() && dependsOnErasures(write.operation())) {
            return new Result.Completed(Outcome.BUSY, 0);
        }
        if (write.operation() instanceof Operation.ChangeTags change && !change.recordsProducer()) {
            return applyTagStep(change.step());
        }
        if (write.operation() instanceof Operation.FindUnknownUsers(byte[] batch)) {
            UpdateBatch users = UpdateBatch.wrap(batch);
            UpdateBatch unknown = users.requiresKnownUsers()
                    ? selectRefusedUsers(users)
                    : KnownUsers.selectUnknownUsers(store.getVersion(), users);
            return new Result.Completed(Outcome.DONE, unknown.getPairCount(), unknown.getBytes());
        }
        if (write.operation() instanceof Operation.Ingest ingest) {
            return applyIngest(ingest);
        }
        if (write.operation() instanceof Operation.ChangeErasures(ErasureLog.Step step, long value)) {
            erasures = erasures.applyStep(step, value);
            return new Result.Completed(Outcome.DONE, descriptor.interval().contains(0) ? erasures.getDataSetId() : 0);
        }
        IncrementStep increment = IncrementStep.parseProducer(write.producerId(), write.sequence());
        if (increment != null && write.operation() instanceof Operation.Update(byte[] batch)) {
            return applyIncrementStep(increment, UpdateBatch.wrap(batch));
        }
        int order = producers.compareSequence(write.producerId(), write.sequence());
        if (order < 0) {
            return new Result.Completed(Outcome.STALE_SEQUENCE, 0);
        }
        if (!producers.recordSequence(write.producerId(), write.sequence(), command.maxProducerCount())) {
            return new Result.Completed(Outcome.PRODUCER_LIMIT, 0);
        }
        // The retry of an aborted request repeats its sequence under a new operation ID.
        if (write.operation() instanceof Operation.ChangeTags(TagStep.Stage stage)) {
            return applyTagStep(stage);
        }
        long count = order == 0 ? producers.getCount(write) : applyOperation(write.operation());
        byte[] overflows = write.operation() instanceof Operation.Update(byte[] batch)
                ? collectOverflows("producer " + write.producerId(), write.sequence(), batch, order > 0)
                : null;
        if (count == 0 && overflows == null) {
            return DONE;
        }
        if (count != 0 && order > 0) {
            producers.recordCount(write, count);
        }
        return new Result.Completed(Outcome.DONE, count, overflows);
    }

    private Result applyIncrementStep(IncrementStep step, UpdateBatch batch) {
        boolean isClaim = step.batchIndex() == IncrementStep.CLAIM_INDEX;
        if (IncrementRecords.hasOtherDigest(streams, step)) {
            return new Result.Completed(Outcome.DONE, IncrementStep.OTHER_DIGEST);
        }
        if (isClaim && step.hasLegacyProducer(producers::hasProducer)) {
            return new Result.Completed(Outcome.DONE, IncrementStep.LEGACY_IMPORT);
        }
        if (!IncrementRecords.hasCapacity(streams, step)) {
            return new Result.Completed(Outcome.PRODUCER_LIMIT, 0);
        }
        StreamTable previous = streams;
        streams = IncrementRecords.recordStep(streams, step, descriptor.interval(), producers.getClockMillis());
        if (isClaim) {
            return DONE;
        }
        long unknownCount = batch.skipsUnknownUsers()
                ? KnownUsers.selectUnknownUsers(store.getVersion(), batch).getPairCount()
                : 0;
        UpdateBatch missing = IncrementRecords.selectMissingUpdates(previous, step, batch, descriptor.interval());
        if (!missing.isEmpty()) {
            applyOperation(new Operation.Update(missing.getBytes()));
        }
        String source = "increment " + step.importKey() + " " + step.batchIndex();
        return new Result.Completed(
                Outcome.DONE, unknownCount, collectOverflows(source, 0, batch.getBytes(), !missing.isEmpty()));
    }

    /** Returns the {@link OverflowRanks} of {@code bytes}, from the last update if it {@code isNew} and otherwise from an earlier one. */
    private byte @Nullable [] collectOverflows(String source, long number, byte[] bytes, boolean isNew) {
        UpdateBatch batch = UpdateBatch.wrap(bytes);
        if (!batch.mayHaveIncrements()) {
            return null;
        }
        if (!isNew) {
            return OverflowRecords.findRanks(overflowRecords, source, number);
        }
        UpdateBatch overflows = UserValues.takeOverflows(store);
        if (overflows.isEmpty()) {
            // An expired producer or a recreated stream may have used this number before.
            overflowRecords = OverflowRecords.removeRecord(overflowRecords, source, number);
            return null;
        }
        byte[] ranks = OverflowRanks.encodeRanks(descriptor.interval(), batch, overflows);
        overflowRecords = OverflowRecords.addRecord(overflowRecords, source, number, ranks);
        return ranks;
    }

    private Result applyIngest(Operation.Ingest ingest) {
        IdInterval interval = descriptor.interval();
        byte[] batch = ingest.batch();
        long count = 0;
        byte[] overflows = null;
        if (batch != null) {
            StreamChange advance = ingest.changes().getFirst();
            boolean isNew = streams.hasExpectedOffsets(advance, interval);
            UpdateBatch submitted = UpdateBatch.wrap(batch);
            UpdateBatch updates = submitted;
            if (isNew && !erasures.getFilter().isEmpty()) {
                ReplayFilter.Result filtered = erasures.getFilter().filterBatch(submitted, advance, streams);
                streams = streams.withSegments(filtered.raisedSegments());
                isNew = filtered.raisedSegments().isEmpty();
                updates = filtered.batch();
            }
            if (isNew
                    && submitted.requiresKnownUsers()
                    && selectRefusedUsers(updates).getPairCount() > 0) {
                byte[] segments = StreamTable.encodeSegments(streams.listResults(ingest.changes(), interval));
                return new Result.Completed(Outcome.DONE, 0, new IngestReply(segments, new byte[0], true).encode());
            }
            count = isNew ? applyBatch(UpdateBatch.wrap(updates.getBytes()), advance) : 0;
            overflows = collectOverflows(
                    formatOverflowSource(advance), advance.position().offset(), batch, isNew);
            if (isNew && overflows != null) {
                streams = streams.withSegments(
                        List.of(OverflowMarker.ofAdvance(advance, interval).toSegment(interval)));
            }
        }
        streams = streams.withChanges(ingest.changes(), interval);
        if (batch == null && !overflowRecords.isEmpty()) {
            overflowRecords = OverflowRecords.removeSources(
                    overflowRecords,
                    ingest.changes().stream()
                            .filter(change -> change.op() == StreamChange.Op.DELETE)
                            .map(RangeState::formatOverflowSource)
                            .toList());
        }
        erasures = erasures.withoutPassedFences(streams, interval);
        byte[] segments = StreamTable.encodeSegments(streams.listResults(ingest.changes(), interval));
        return new Result.Completed(
                Outcome.DONE,
                count,
                new IngestReply(segments, overflows == null ? new byte[0] : overflows, false).encode());
    }

    /** Returns the users that {@code batch} adds, and that are neither known nor suppressed. */
    private UpdateBatch selectRefusedUsers(UpdateBatch batch) {
        UpdateBatch unknown = KnownUsers.selectUnknownUsers(store.getVersion(), batch);
        return unknown.getPairCount() == 0
                ? unknown
                : ValueUpdates.omitUsers(
                        unknown,
                        update -> SuppressionList.selectUsers(store.getVersion(), IdSets.collect(update.getIds())));
    }

    private static String formatOverflowSource(StreamChange change) {
        return "stream " + change.position().epoch() + " " + change.stream();
    }

    /** Applies a step whose repetition does no harm. */
    private Result applyTagStep(TagStep step) {
        Result result = switch (step) {
            case TagStep.RegistryStep registryStep ->
                new Result.Completed(Outcome.DONE, registrar.applyStep(registryStep));
            case TagStep.Stage stage -> stager.applyStage(stage);
            case TagStep.Resolve resolve -> new Result.Completed(Outcome.DONE, stager.resolveOperation(resolve));
            case TagStep.MeasureTargets measure -> stager.measureTargets(measure);
            case TagStep.StageMembers _ -> throw new IllegalArgumentException(step + " needs deduplication");
        };
        definitions = definitions.applyStep(step, stager.getVersions());
        return result;
    }

    /** Applies an operation that must take effect at most once, and returns its count. */
    private long applyOperation(Operation operation) {
        switch (operation) {
            case Operation.Update(byte[] bytes) -> {
                return applyBatch(UpdateBatch.wrap(bytes), null);
            }
            case Operation.ChangeTags(TagStep.StageMembers members) -> {
                return stager.stageMembers(members);
            }
            case Operation.SaveTag(String tag, String expression) ->
                store.saveTag(tag, Plan.compile(ExpressionParser.parse(expression)));
            case Operation.Restore _,
                    Operation.ChangeTags _,
                    Operation.FindUnknownUsers _,
                    Operation.Ingest _,
                    Operation.ChangeErasures _ ->
                throw new IllegalArgumentException(operation + " is not deduplicated");
            case Operation.PutMetadata put
            when StreamTable.isCursorKey(put.key()) -> streams = streams.withCursor(put.key(), put.value());
            case Operation.PutMetadata put -> {
                SortedMap<String, String> changed = new TreeMap<>();
                // This copy takes linear time for a sorted source.
                changed.putAll(metadata);
                changed.compute(put.key(), (_, _) -> put.value());
                metadata = Collections.unmodifiableSortedMap(changed);
            }
        }
        return 0;
    }

    /** @param advance null unless {@code batch} comes from a stream */
    private long applyBatch(UpdateBatch batch, @Nullable StreamChange advance) {
        writeSampler.recordBatch(batch);
        erasures = erasures.withBatch(batch, store, streams, advance);
        return stager.applyUpdates(batch);
    }

    /** A backup begins by setting the data set, and must not hold the users whose erasures are still to be repeated. */
    private static boolean dependsOnErasures(Operation operation) {
        return operation.findBatch() != null
                || operation.isUpdate()
                || (operation instanceof Operation.ChangeErasures change
                        && change.step() == ErasureLog.Step.SET_DATA_SET);
    }

    /** The backup location has these erasures already. As new ones they would apply to the backups that hold a user who came back. */
    private Result repeatErasures(RestoreStep step) {
        if (!erasures.isRecovering()) {
            return new Result.Completed(Outcome.STALE_SEQUENCE, 0);
        }
        if (step instanceof RestoreStep.Load(byte[] batch)) {
            var _ = stager.applyUpdates(UpdateBatch.wrap(batch));
        }
        if (step instanceof RestoreStep.LoadErasures load) {
            erasures = erasures.withRestoredState(load.fences(), null, descriptor.interval());
        }
        return DONE;
    }

    private Result applyRestoreStep(long epoch, RestoreStep step, boolean hasFormat3) {
        if (!fence.admitsStep(epoch, step)) {
            return new Result.Completed(Outcome.STALE_SEQUENCE, 0);
        }
        // Release 0.3.0 restored a range that had cursors, which its entries now create as streams.
        if (step instanceof RestoreStep.Close
                && fence.isOpen()
                && (hasData() || (!hasFormat3 && streams.getStreamCount() > 0))) {
            return new Result.Completed(Outcome.DONE, 1);
        }
        RestoreFence next = fence.applyStep(epoch, step);
        if (fence.discardsData(next)) {
            int birthSeconds = store.getBirthSeconds();
            store.close();
            store = RangeStore.create(store.getHeap(), descriptor.interval());
            store.setBirthSeconds(birthSeconds);
            stager = new TagStager(stager.getVersions(), store);
            streams = StreamTable.EMPTY;
            erasures = erasures.withoutRestoredState();
            definitions = definitions.withResolved(RangeDefinitions.RESTORE_ID, false);
        }
        if (step instanceof RestoreStep.Load(byte[] batch)) {
            store.apply(UpdateBatch.wrap(batch));
        }
        if (step instanceof RestoreStep.LoadStreams(List<StreamSegment> segments)) {
            streams = streams.withSegments(
                    StreamTable.EMPTY.withSegments(segments).listSegments("", descriptor.interval()));
        }
        if (step instanceof RestoreStep.LoadDefinitions(String update)) {
            definitions = definitions.withStaged(RangeDefinitions.RESTORE_ID, update);
        }
        if (step instanceof RestoreStep.LoadErasures load) {
            erasures = erasures.withRestoredState(load.fences(), load.dataSetId(), descriptor.interval());
        }
        if (!fence.isOpen() && next.isOpen()) {
            openingClockMillis = producers.getClockMillis();
            definitions = definitions.withResolved(RangeDefinitions.RESTORE_ID, true);
        }
        fence = next;
        return DONE;
    }

    private boolean hasData() {
        return !stager.getVersions().staged().isEmpty()
                || !registrar.getRegistry().openOperations().isEmpty()
                || store.getVersion().streamTags("", null).anyMatch(store.getVersion()::ownsTag)
                || countUsers(new Expression.All()) > 0
                || SuppressionList.streamUsers(store.getVersion(), IdInterval.ALL)
                        .findAny()
                        .isPresent();
    }

    private long countUsers(Expression expression) {
        return Evaluator.getForCurrentThread()
                .count(Plan.compile(expression), store.getVersion(), descriptor.interval());
    }

    private Result reconcile(Command.Reconcile command) {
        if (descriptor.interval().isEmpty()) {
            metadata = ReconciliationKeys.adoptNewerMetadata(metadata, index, term, command);
            return DONE;
        }
        long operationId =
                descriptor.interval().contains(0) ? registrar.skipIds(command.operationId()) : command.operationId();
        reconciledOperationId = Math.max(reconciledOperationId, operationId);
        isPreSplit = false;
        fence = fence.interruptLoading();
        if (command.metadata().equals(Command.Reconcile.RESTART_IDLE_TIMES)) {
            openingClockMillis = producers.getClockMillis();
        }
        if (command.acceptsDataLoss()) {
            stager.discardReplacements();
            erasures = fence.isOpen() ? erasures.withLostEntries() : erasures;
        }
        List<RangeState> rightHalves = new ArrayList<>();
        for (Command.LostSplit lost : command.lostSplits().reversed()) {
            RangeState rightHalf = split(lost.atId(), false);
            if (lost.createsRightHalf()) {
                rightHalves.addFirst(rightHalf);
            } else {
                rightHalf.store.close();
            }
        }
        return new Result.SplitOff(rightHalves);
    }

    /** Returns the IDs from {@code atId} on as a pre-split replica's state, and keeps them too. */
    public RangeState copyPreSplitHalf(long atId) {
        IdInterval interval = new IdInterval(atId, descriptor.interval().lastId());
        producers.markShared();
        RangeState half = new RangeState(
                createImage(new RangeDescriptor(interval, descriptor.configuration())), store.copyRightHalf(atId));
        half.isPreSplit = true;
        return half;
    }

    private RangeState split(long atId, boolean disownsTags) {
        IdInterval interval = descriptor.interval();
        RangeDescriptor right =
                new RangeDescriptor(new IdInterval(atId, interval.lastId()), descriptor.configuration());
        descriptor = new RangeDescriptor(new IdInterval(interval.firstId(), atId - 1), descriptor.configuration());
        writeSampler.clear();
        producers.markShared();
        RangeState rightHalf = new RangeState(createImage(right), store.splitOff(atId));
        if (disownsTags) {
            rightHalf.store.setClockMillis(producers.getClockMillis());
            rightHalf.store.disownTags();
        }
        streams = streams.clipTo(descriptor.interval());
        erasures = erasures.clipTo(descriptor.interval());
        rightHalf.erasures = rightHalf.erasures.clipTo(right.interval());
        return rightHalf;
    }

    private RangeImage createImage(RangeDescriptor imageDescriptor) {
        return new RangeImage(
                index,
                term,
                imageDescriptor,
                producers.getClockMillis(),
                producers.getProducers(),
                new ImageMetadata(
                        termHistory.writeTo(streams.writeTo(metadata, imageDescriptor.interval())),
                        createAttributes(),
                        createTagImage(imageDescriptor),
                        definitions),
                List.of());
    }

    private RangeAttributes createAttributes() {
        return new RangeAttributes(
                fence,
                openingClockMillis,
                reconciledOperationId,
                isPreSplit,
                conversionClockMillis,
                recordExpiry,
                store.getBirthSeconds(),
                overflowRecords,
                erasures);
    }

    private TagImage createTagImage(RangeDescriptor imageDescriptor) {
        boolean isFirstRange = imageDescriptor.interval().contains(0);
        return new TagImage(stager.getVersions(), isFirstRange ? registrar.getRegistry() : TagOperationRegistry.EMPTY);
    }
}
