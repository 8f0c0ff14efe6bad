package io.orthant.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.IdSets;
import io.orthant.bitmap.ids.StringId;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.ids.UpdateBatch.Kind;
import io.orthant.bitmap.storage.RangeVersion;
import io.orthant.client.api.IdType;
import io.orthant.client.api.StreamChange;
import io.orthant.client.api.StreamPosition;
import io.orthant.client.api.StreamsResponse;
import io.orthant.client.api.Update;
import io.orthant.raft.Member;
import io.orthant.server.backup.ErasureChain;
import io.orthant.server.backup.ErasureFile;
import io.orthant.server.backup.ErasureShipper;
import io.orthant.server.backup.LaterErasures;
import io.orthant.server.backup.Manifest;
import io.orthant.server.backup.RangeFile;
import io.orthant.server.backup.RangeLoader;
import io.orthant.server.coordinator.read.QueryCoordinator;
import io.orthant.server.coordinator.read.context.ReadOptions;
import io.orthant.server.coordinator.read.export.PinnedRange;
import io.orthant.server.coordinator.write.protocol.WriteOptions;
import io.orthant.server.ingest.batch.IdScheme;
import io.orthant.server.node.NodeCore;
import io.orthant.server.replica.erasures.ErasureLog;
import io.orthant.server.replica.range.RangeDescriptor;
import io.orthant.server.replica.range.RestoreStep;
import io.orthant.server.simulated.SimulatedNetwork;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Two streams add users while clients delete, suppress and unsuppress them, through splits, moves, crashes, a lossy network and outages of
 * the backup location. Then one of the backups is restored into a new cluster, which replays the streams through the same faults, and may
 * itself be backed up and restored halfway. Each record has its own tag, so the last cluster must equal the first one pair for pair.
 */
final class ErasureRun {
    static final Duration TIMEOUT = Duration.ofSeconds(30);

    private static final long DATA_SET_ID = 77;
    private static final int SLICE_COUNT = 8;
    private static final int USERS_PER_SLICE = 3;
    private static final int STEP_COUNT = 300;
    private static final ReadOptions READ_OPTIONS = new ReadOptions(IdInterval.ALL, true, TIMEOUT.toMillis());

    /** Only the first stream names the users with these low bits, and it also deletes them. */
    private static final int STREAM_DELETED_BITS = USERS_PER_SLICE;

    record BackupFile(IdInterval interval, RangeFile.Header header, List<UpdateBatch> batches) {}

    record Backup(Manifest.Origin origin, List<BackupFile> files) {}

    private final SplittableRandom random;
    private final IdScheme idScheme;
    private final List<List<Update>> logs = List.of(new ArrayList<>(), new ArrayList<>());
    private final List<ModelConsumer> consumers = new ArrayList<>();
    private final List<CompletableFuture<?>> responses = new ArrayList<>();
    private final List<ErasureFile> archive = new ArrayList<>();
    private boolean isLocationDown;
    private SimulatedCluster cluster;

    ErasureRun(long seed, IdType idType) {
        random = new SplittableRandom(seed);
        idScheme = IdScheme.of(idType);
        for (int index = 0; index < logs.size(); index++) {
            consumers.add(new ModelConsumer("log-" + index, logs.get(index), idScheme, this::sendRequest));
        }
        startCluster();
    }

    /** Returns the backups that the original cluster has written before its end. */
    private List<Backup> runOriginalCluster() {
        List<Backup> backups = new ArrayList<>();
        for (int step = 0; step < STEP_COUNT; step++) {
            appendRecord(random.nextInt(logs.size()));
            if (step == 40 || (step < STEP_COUNT - 50 && random.nextInt(100) == 0)) {
                backups.add(createBackup());
            }
            if (random.nextInt(6) == 0) {
                Kind kind = List.of(
                                Kind.DELETE_USERS, Kind.SUPPRESS_USERS, Kind.UNSUPPRESS_USERS, Kind.UNSUPPRESS_USERS)
                        .get(random.nextInt(4));
                responses.add(sendErasure(kind, toIds(List.of(drawUser(USERS_PER_SLICE), drawUser(USERS_PER_SLICE)))));
            }
            isLocationDown ^= random.nextInt(40) == 0;
            runStep();
        }
        finishConsumers();
        awaitShipping();
        return backups;
    }

    /** Each replay records the deletions of the first stream again, with other batches and offsets. */
    void runAndCheckRepeatedRestores() {
        var _ = createBackup();
        waitUntilSourcesAreRecorded();
        List<Backup> backups = runOriginalCluster();
        backups.add(createBackup());
        Set<String> expected = listPairs(backups.getLast());

        for (Backup backup :
                List.of(backups.getFirst(), backups.get(random.nextInt(backups.size())), backups.getLast())) {
            restoreBackup(backup);
            waitUntilSourcesAreRecorded();
            finishConsumers();
            assertThat(listPairs(createBackup())).isEqualTo(expected);
            awaitShipping();
        }
    }

    void runAndCheck() {
        List<Backup> backups = runOriginalCluster();
        Set<String> expected = listPairs(createBackup());

        restoreBackup(backups.get(random.nextInt(backups.size())));
        for (int step = 0; step < STEP_COUNT / 2; step++) {
            runStep();
            if (step % 50 == 0) {
                Backup halfway = createBackup();
                assertThat(listPairs(halfway))
                        .as("pairs during the replay")
                        .filteredOn(pair -> !isStreamDeleted(pair) && pair.startsWith("ADD "))
                        .isSubsetOf(expected);
                if (random.nextInt(3) == 0) {
                    // This backup must hold the fences itself, since the older files may be pruned.
                    archive.clear();
                    restoreBackup(halfway);
                }
            }
        }
        finishConsumers();
        assertThat(listPairs(createBackup())).isEqualTo(expected);
        waitUntilEachLog(log -> log.getFilter().isEmpty());
    }

    /** Returns the pairs in a restore of a backup with user 1, whom a stream of the same name has deleted since. */
    Set<String> restoreAfterRecreatedStream() {
        var _ = createBackup();
        waitUntilSourcesAreRecorded();
        createStream(100, createUpdate(Update.Op.ADD, "a", List.of("1")));
        Backup backup = createBackup();
        awaitResult(sendRequest(List.of(StreamChange.ofDelete("crm", 1)), List.of()));
        createStream(1, createUpdate(Update.Op.DELETE, "", List.of("1")));
        awaitShipping();

        restoreBackup(backup);
        return listPairs(createBackup());
    }

    private void createStream(long endOffset, Update update) {
        awaitResult(sendRequest(List.of(StreamChange.ofSeek("crm", new StreamPosition(1, 0, ""))), List.of()));
        StreamChange advance = new StreamChange(
                StreamChange.Op.ADVANCE,
                "crm",
                new StreamPosition(1, endOffset, ""),
                List.of(new StreamChange.ExpectedOffset(0, 0)));
        awaitResult(sendRequest(List.of(advance), List.of(update)));
    }

    void setLocationDown(boolean isDown) {
        isLocationDown = isDown;
    }

    <T> T awaitResult(CompletableFuture<T> result) {
        return cluster.getSimulation().awaitResult(result);
    }

    CompletableFuture<Long> sendErasure(Kind kind, IdSet userIds) {
        UpdateBatch batch = new UpdateBatch.Builder()
                .append(kind, UpdateBatch.NO_TAG, userIds)
                .build();
        return drawCore().getWrites().update(batch, WriteOptions.withTimeout(Duration.ofSeconds(10)));
    }

    void awaitShipping() {
        isLocationDown = false;
        healCluster();
        waitUntilEachLog(log -> log.listPending().isEmpty());
    }

    boolean hasGap(Backup backup) {
        return backup.files.stream()
                .anyMatch(file -> new ErasureChain(archive, backup.origin)
                                .findDefect(
                                        file.interval, file.header.erasures().getLastSequence())
                        != null);
    }

    /** Requests are in flight, so some erasures are in the backup and still pending. */
    Backup createBackup() {
        healCluster();
        awaitResult(drawCore().getWrites().changeErasures(ErasureLog.Step.SET_DATA_SET, DATA_SET_ID, TIMEOUT));
        List<BackupFile> files = new ArrayList<>();
        for (PinnedRange pin : awaitResult(drawCore().getQueries().pinRanges(READ_OPTIONS))) {
            QueryCoordinator queries = cluster.getNode(pin.nodeId()).findCore().getQueries();
            RangeVersion version = queries.takePinnedVersion(pin);
            RangeFile.Header header = RangeFile.Header.of(queries.takePinnedView(pin), pin.interval());
            files.add(new BackupFile(pin.interval(), header, new ArrayList<>()));
            try {
                RangeFile.encodeBatches(version, pin.interval(), files.getLast().batches::add);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            version.release();
        }
        return new Backup(new Manifest.Origin(DATA_SET_ID, drawCore().getView().getClusterId(), 0), files);
    }

    private void restoreBackup(Backup backup) {
        dropResponses();
        consumers.forEach(ModelConsumer::restart);
        startCluster();
        List<RestoreStep> steps = new ArrayList<>(List.of(new RestoreStep.Claim(), new RestoreStep.Close(1)));
        assertThat(hasGap(backup)).isFalse();
        try {
            for (BackupFile file : backup.files) {
                long lastSequence = file.header.erasures().getLastSequence();
                RangeLoader loader = new RangeLoader(
                        new LaterErasures(
                                new ErasureChain(archive, backup.origin),
                                file.interval,
                                lastSequence,
                                file.header.positions()),
                        steps::add);
                for (UpdateBatch batch : file.batches) {
                    loader.loadBatch(batch);
                }
                loader.finishFile(file.header, file.interval);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        steps.add(new RestoreStep.LoadErasures(IdInterval.ALL, List.of(), DATA_SET_ID));
        steps.add(new RestoreStep.Open(1));
        steps.forEach(step -> awaitResult(drawCore().getWrites().applyRestoreStep(1, step, TIMEOUT)));
    }

    private void startCluster() {
        cluster = new SimulatedCluster(
                random.nextLong(), new SimulatedCluster.Settings(4, 128 << 20, 1L << 30, false, random.nextBoolean()));
        cluster.initialize(idScheme.type());
        cluster.getNodes().forEach(this::startShipper);
        cluster.addStartListener(this::startShipper);
        for (int count = random.nextInt(3); count > 0; count--) {
            awaitResult(splitAtRandomSlice());
        }
    }

    private void startShipper(SimulatedNode node) {
        NodeCore core = node.findCore();
        new ErasureShipper(
                        node.getMachine().findProcess().getEnvironment(),
                        core.getReplicas(),
                        core.getView(),
                        this::writeErasures)
                .start();
    }

    /** A write takes up to a second, and one that reports a failure may still have stored the file. */
    private CompletableFuture<?> writeErasures(ErasureFile file) {
        CompletableFuture<Void> result = new CompletableFuture<>();
        cluster.getSimulation().schedule(random.nextLong(1_000_000_000L >> random.nextInt(8)), () -> {
            try {
                if (!isLocationDown || random.nextInt(8) == 0) {
                    archive.add(random.nextInt(archive.size() + 1), ErasureFile.decode("file", file.encode()));
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            if (isLocationDown) {
                result.completeExceptionally(new IOException("the location is down"));
            } else {
                result.complete(null);
            }
        });
        return result;
    }

    private void appendRecord(int logIndex) {
        List<Update> log = logs.get(logIndex);
        if (logIndex == 0 && random.nextInt(10) == 0) {
            log.add(createUpdate(
                    Update.Op.DELETE, "", List.of(formatUser(random.nextInt(SLICE_COUNT), STREAM_DELETED_BITS))));
            return;
        }
        int bitsBound = logIndex == 0 ? STREAM_DELETED_BITS + 1 : USERS_PER_SLICE;
        log.add(createUpdate(
                Update.Op.ADD, logIndex + "-" + log.size(), List.of(drawUser(bitsBound), drawUser(bitsBound))));
    }

    private String drawUser(int bitsBound) {
        return formatUser(random.nextInt(SLICE_COUNT), random.nextInt(bitsBound));
    }

    private static String formatUser(int slice, int lowBits) {
        return Long.toString(((long) slice << IdInterval.CHUNK_BITS) + lowBits);
    }

    /** A replay adds such a user again, and deletes it with a later record. */
    private static boolean isStreamDeleted(String pair) {
        return (char) Long.parseLong(pair.substring(pair.lastIndexOf(' ') + 1)) == STREAM_DELETED_BITS;
    }

    private Update createUpdate(Update.Op op, String tag, List<String> users) {
        String name = op == Update.Op.DELETE ? null : tag;
        return idScheme.hasStrings()
                ? new Update(op, name, users)
                : new Update(op, name, users.stream().mapToLong(Long::parseLong).toArray());
    }

    private IdSet toIds(List<String> users) {
        return idScheme.hasStrings()
                ? IdSet.ofStrings(users.stream()
                        .map(user -> StringId.parse(user, idScheme.hash()))
                        .toList())
                : IdSet.of(users.stream().mapToLong(Long::parseLong).toArray());
    }

    private CompletableFuture<StreamsResponse> sendRequest(List<StreamChange> changes, List<Update> updates) {
        UpdateBatch.Builder batch = new UpdateBatch.Builder();
        for (Update update : updates) {
            List<String> users = new ArrayList<>();
            for (int index = 0; index < update.getUserCount(); index++) {
                users.add(update.formatUserId(index));
            }
            boolean isAddition = update.op() == Update.Op.ADD;
            batch.append(
                    isAddition ? Kind.ADD : Kind.DELETE_USERS,
                    isAddition ? update.tag() : UpdateBatch.NO_TAG,
                    toIds(users));
        }
        CompletableFuture<StreamsResponse> response = drawCore()
                .getWrites()
                .changeStreams(
                        changes,
                        updates.isEmpty() ? null : batch.build(),
                        WriteOptions.withTimeout(Duration.ofSeconds(2)))
                .thenApply(reply -> new StreamsResponse(reply.result(), null));
        responses.add(response);
        return response;
    }

    private void runStep() {
        for (ModelConsumer consumer : consumers) {
            consumer.pollResponses();
            if (random.nextInt(3) == 0) {
                consumer.sendBatch(random);
            }
            if (random.nextInt(20) == 0) {
                consumer.sendEmptyAdvance();
            }
        }
        switch (random.nextInt(100)) {
            case 0, 1 -> splitAtRandomSlice();
            case 2, 3, 4 -> moveReplica();
            case 5, 6 -> {
                cluster.getNodes().forEach(SimulatedNode::start);
                cluster.drawNode(random).getMachine().killProcess();
                dropResponses();
            }
            case 7, 8 -> consumers.get(random.nextInt(consumers.size())).restart();
            case 9 ->
                cluster.getSimulation()
                        .getNetwork()
                        .setFaults(new SimulatedNetwork.Faults(0.02, 0.1, 0.2, 300_000_000));
            default -> {}
        }
        cluster.getSimulation().runFor(Duration.ofMillis(random.nextInt(60)));
    }

    private CompletableFuture<?> splitAtRandomSlice() {
        int shift = idScheme.hasStrings() ? Long.SIZE - 4 : IdInterval.CHUNK_BITS;
        return drawCore().getAdmin().split((1L + random.nextInt(SLICE_COUNT - 1)) << shift, TIMEOUT);
    }

    /** The new replica starts from a snapshot. */
    private void moveReplica() {
        List<RangeDescriptor> ranges = cluster.collectDescriptors().values().stream()
                .filter(range -> !range.interval().isEmpty())
                .toList();
        RangeDescriptor range = ranges.get(random.nextInt(ranges.size()));
        List<String> nodeIds =
                range.configuration().members().stream().map(Member::nodeId).toList();
        cluster.getNodes().stream()
                .map(SimulatedNode::getNodeId)
                .filter(nodeId -> !nodeIds.contains(nodeId))
                .findFirst()
                .ifPresent(target -> drawCore()
                        .getAdmin()
                        .move(range.getRangeId(), nodeIds.get(random.nextInt(nodeIds.size())), target, TIMEOUT));
    }

    private NodeCore drawCore() {
        List<SimulatedNode> running =
                cluster.getNodes().stream().filter(SimulatedNode::isRunning).toList();
        return running.get(random.nextInt(running.size())).findCore();
    }

    private void dropResponses() {
        List<CompletableFuture<?>> dropped = List.copyOf(responses);
        responses.clear();
        dropped.forEach(response -> response.cancel(false));
    }

    private void healCluster() {
        cluster.getSimulation().getNetwork().setFaults(SimulatedNetwork.Faults.NONE);
        cluster.getNodes().forEach(SimulatedNode::start);
        cluster.waitUntilRecovered();
    }

    /** It first outlasts the requests whose responses were dropped. */
    private void finishConsumers() {
        healCluster();
        cluster.getSimulation().runFor(Duration.ofSeconds(11));
        for (ModelConsumer consumer : consumers) {
            for (int round = 0; round < 2 || !consumer.isAtEnd(); round++) {
                assertThat(round).as("rounds until the end of the log").isLessThan(2000);
                consumer.sendBatch(random);
                consumer.sendEmptyAdvance();
                cluster.getSimulation()
                        .waitUntil(() -> responses.stream().allMatch(CompletableFuture::isDone), TIMEOUT);
                responses.clear();
                consumer.pollResponses();
            }
        }
    }

    /** The system range has no data set. */
    private void waitUntilSourcesAreRecorded() {
        waitUntilEachLog(log -> log.recordsSources() || log.getDataSetId() == ErasureLog.NO_DATA_SET);
    }

    private void waitUntilEachLog(Predicate<ErasureLog> condition) {
        cluster.getSimulation()
                .waitUntil(
                        () -> cluster.getNodes().stream()
                                .flatMap(node -> node.getReplicas().stream())
                                .allMatch(replica -> condition.test(
                                        replica.getView().attributes().erasures())),
                        TIMEOUT);
    }

    /** Returns the kind, the tag and the user of each pair, known user and suppression. */
    private Set<String> listPairs(Backup backup) {
        Set<String> pairs = new TreeSet<>();
        backup.files.stream().flatMap(file -> file.batches.stream()).forEach(batch -> {
            for (UpdateBatch.Cursor update = batch.openCursor(); update.next(); ) {
                String prefix = update.getKind() + " " + update.getTag() + " ";
                idScheme.formatIds(IdSets.collect(update.getIds())).forEach(user -> pairs.add(prefix + user));
            }
        });
        return pairs;
    }
}
