package io.orthant.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.StringId;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.storage.RangeVersion;
import io.orthant.client.api.IdType;
import io.orthant.client.api.StreamChange;
import io.orthant.client.api.StreamSegment;
import io.orthant.client.api.StreamsResponse;
import io.orthant.client.api.Update;
import io.orthant.raft.Member;
import io.orthant.server.backup.RangeFile;
import io.orthant.server.coordinator.read.QueryCoordinator;
import io.orthant.server.coordinator.read.context.ReadOptions;
import io.orthant.server.coordinator.read.export.PinnedRange;
import io.orthant.server.coordinator.streams.StreamCoordinator;
import io.orthant.server.coordinator.write.WithOverflows;
import io.orthant.server.coordinator.write.protocol.WriteOptions;
import io.orthant.server.ingest.batch.IdScheme;
import io.orthant.server.node.NodeCore;
import io.orthant.server.replica.range.RangeDescriptor;
import io.orthant.server.replica.range.RestoreStep;
import io.orthant.server.replica.streams.StreamTable;
import io.orthant.server.simulated.SimulatedDisk;
import io.orthant.server.simulated.SimulatedNetwork;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Two streams with two competing consumers each, through splits, moves, crashes, late duplicates, rollbacks of all disks, and restores
 * that give each interval of IDs the state of another time.
 *
 * <p>A record either toggles users of a small set, which shows the order, or adds new users to {@code added}. Another client moves the
 * users that it finds there to {@code moved}, atomically within their range. So at the end, a user in both tags shows a record that
 * applied twice, and a user in neither one that is missing.
 */
final class StreamRun {
    private static final int SLICE_COUNT = 8;
    private static final int STEP_COUNT = 400;
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final ReadOptions READ_OPTIONS = new ReadOptions(IdInterval.ALL, true, TIMEOUT.toMillis());

    private record Request(List<StreamChange> changes, List<Update> updates) {}

    /** The content of one interval at one time. */
    private record Slice(List<UpdateBatch> batches, List<StreamSegment> segments) {}

    private final SplittableRandom random;
    private final IdScheme idScheme;
    private final List<List<Update>> logs = List.of(new ArrayList<>(), new ArrayList<>());
    private final List<ModelConsumer> consumers = new ArrayList<>();
    private final List<Request> sentRequests = new ArrayList<>();
    private final List<CompletableFuture<?>> responses = new ArrayList<>();
    private final List<List<Slice>> backups = new ArrayList<>();
    private final Set<String> addedUsers = new HashSet<>();
    private final Set<String> toggledUsers = new HashSet<>();
    private List<SimulatedDisk.Image> diskImages = List.of();
    private SimulatedCluster cluster;

    StreamRun(long seed, IdType idType) {
        random = new SplittableRandom(seed);
        idScheme = IdScheme.of(idType);
        for (int index = 0; index < 2 * logs.size(); index++) {
            consumers.add(new ModelConsumer("log-" + index / 2, logs.get(index / 2), idScheme, this::sendRequest));
        }
    }

    void runAndCheck() {
        startCluster();
        for (int step = 0; step < STEP_COUNT; step++) {
            appendRecord(random.nextInt(logs.size()));
            for (ModelConsumer consumer : consumers) {
                consumer.pollResponses();
                if (random.nextInt(3) == 0) {
                    consumer.sendBatch(random);
                }
                if (random.nextInt(20) == 0) {
                    consumer.sendEmptyAdvance();
                }
            }
            injectEvent();
            cluster.getSimulation().runFor(Duration.ofMillis(random.nextInt(60)));
        }
        healCluster();
        // One consumer per stream finishes, without a restart whose read would hide a rollback that it has missed.
        finishConsumer(consumers.getFirst());
        finishConsumer(consumers.getLast());
        checkUsers();
        checkReplicas();
    }

    private void appendRecord(int logIndex) {
        boolean isToggle = random.nextBoolean();
        List<String> users = IntStream.range(0, 1 + random.nextInt(2))
                .mapToObj(_ -> createUser(isToggle ? logIndex : logs.size() + random.nextInt(60_000)))
                .filter(user -> isToggle || addedUsers.add(user))
                .toList();
        boolean isAddition = !isToggle || random.nextBoolean();
        if (isToggle && isAddition) {
            toggledUsers.addAll(users);
        } else if (isToggle) {
            users.forEach(toggledUsers::remove);
        }
        logs.get(logIndex)
                .add(createUpdate(
                        isAddition ? Update.Op.ADD : Update.Op.REMOVE, isToggle ? "toggled" : "added", users));
    }

    private String createUser(int lowBits) {
        return Long.toString(((long) random.nextInt(SLICE_COUNT) << IdInterval.CHUNK_BITS) + lowBits);
    }

    private Update createUpdate(Update.Op op, String tag, List<String> users) {
        return idScheme.hasStrings()
                ? new Update(op, tag, users)
                : new Update(op, tag, users.stream().mapToLong(Long::parseLong).toArray());
    }

    private void injectEvent() {
        switch (random.nextInt(120)) {
            case 0, 1 -> splitAtRandomSlice();
            case 2, 3, 4 -> moveReplica();
            case 5, 6 -> crashNode();
            case 7, 8, 9 -> consumers.get(random.nextInt(consumers.size())).restart();
            case 10, 11 ->
                cluster.getSimulation()
                        .getNetwork()
                        .setFaults(new SimulatedNetwork.Faults(0.02, 0.1, 0.2, 300_000_000));
            case 12, 13, 14, 15, 16, 17 -> moveAddedUsers();
            case 18, 19, 20 -> createBackup();
            case 21 -> restoreBackups();
            case 22 -> copyDisks();
            case 23 -> rollBackDisks();
            default -> {
                if (!sentRequests.isEmpty() && random.nextBoolean()) {
                    int age = random.nextInt(Math.min(sentRequests.size(), 1 << random.nextInt(12)));
                    Request late = sentRequests.get(sentRequests.size() - 1 - age);
                    deliverRequest(late);
                }
            }
        }
    }

    private void startCluster() {
        cluster = new SimulatedCluster(
                random.nextLong(), new SimulatedCluster.Settings(4, 16 << 20, 1L << 30, false, random.nextBoolean()));
        cluster.initialize(idScheme.type());
        diskImages = List.of();
        for (int count = random.nextInt(3); count > 0; count--) {
            cluster.getSimulation().awaitResult(splitAtRandomSlice());
        }
    }

    private CompletableFuture<StreamsResponse> sendRequest(List<StreamChange> changes, List<Update> updates) {
        sentRequests.add(new Request(changes, updates));
        return deliverRequest(sentRequests.getLast()).thenApply(segments -> new StreamsResponse(segments, null));
    }

    private CompletableFuture<List<StreamSegment>> deliverRequest(Request request) {
        NodeCore core = drawCore();
        CompletableFuture<List<StreamSegment>> response = new StreamCoordinator(
                        core.getView(), core.getWrites(), core.getQueries())
                .changeStreams(
                        request.changes(),
                        request.updates().isEmpty() ? null : encodeUpdates(request.updates()),
                        WriteOptions.withTimeout(Duration.ofSeconds(2)),
                        0)
                .thenApply(WithOverflows::result);
        responses.add(response);
        return response;
    }

    private UpdateBatch encodeUpdates(List<Update> updates) {
        UpdateBatch.Builder batch = new UpdateBatch.Builder();
        for (Update update : updates) {
            batch.append(
                    update.op() == Update.Op.ADD ? UpdateBatch.Kind.ADD : UpdateBatch.Kind.REMOVE,
                    update.tag(),
                    idScheme.hasStrings()
                            ? IdSet.ofStrings(new ArrayList<>(update.stringIds().stream()
                                    .map(user -> StringId.parse(user, idScheme.hash()))
                                    .toList()))
                            : IdSet.of(update.userIds().clone()));
        }
        return batch.build();
    }

    private NodeCore drawCore() {
        List<SimulatedNode> running =
                cluster.getNodes().stream().filter(SimulatedNode::isRunning).toList();
        return running.get(random.nextInt(running.size())).findCore();
    }

    /** Every client loses its connection, while the nodes go on with the requests. */
    private void dropResponses() {
        List<CompletableFuture<?>> dropped = List.copyOf(responses);
        responses.clear();
        dropped.forEach(response -> response.cancel(false));
    }

    private IdInterval getSliceInterval(int index) {
        int shift = idScheme.hasStrings() ? Long.SIZE - 4 : IdInterval.CHUNK_BITS;
        return new IdInterval(
                (long) index << shift, index + 1 == SLICE_COUNT ? Long.MAX_VALUE : ((index + 1L) << shift) - 1);
    }

    private CompletableFuture<?> splitAtRandomSlice() {
        return drawCore()
                .getAdmin()
                .split(getSliceInterval(1 + random.nextInt(SLICE_COUNT - 1)).firstId(), TIMEOUT);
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

    private void crashNode() {
        cluster.getNodes().forEach(SimulatedNode::start);
        cluster.drawNode(random).getMachine().killProcess();
        dropResponses();
    }

    private void healCluster() {
        cluster.getSimulation().getNetwork().setFaults(SimulatedNetwork.Faults.NONE);
        cluster.getNodes().forEach(SimulatedNode::start);
        cluster.waitUntilRecovered();
    }

    private void moveAddedUsers() {
        healCluster();
        List<String> users = listUsers("added AND NOT moved").stream().sorted().toList();
        UpdateBatch batch = encodeUpdates(
                List.of(createUpdate(Update.Op.REMOVE, "added", users), createUpdate(Update.Op.ADD, "moved", users)));
        cluster.getSimulation().awaitResult(drawCore().getWrites().update(batch, WriteOptions.withTimeout(TIMEOUT)));
    }

    /** Requests are in flight, so the ranges have different offsets. */
    private void createBackup() {
        healCluster();
        consumers.forEach(consumer -> consumer.sendBatch(random));
        List<Slice> slices = new ArrayList<>();
        for (PinnedRange pin :
                cluster.getSimulation().awaitResult(drawCore().getQueries().pinRanges(READ_OPTIONS))) {
            QueryCoordinator queries = cluster.getNode(pin.nodeId()).findCore().getQueries();
            RangeVersion version = queries.takePinnedVersion(pin);
            StreamTable streams = queries.takePinnedView(pin).streams();
            while (slices.size() < SLICE_COUNT && pin.interval().contains(getSliceInterval(slices.size()))) {
                IdInterval interval = getSliceInterval(slices.size());
                List<UpdateBatch> batches = new ArrayList<>();
                try {
                    RangeFile.encodeBatches(version, interval, batches::add);
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
                slices.add(new Slice(batches, streams.listSegments("", interval)));
            }
            version.release();
        }
        backups.add(slices);
    }

    /** The consumers keep running against a new cluster with other bounds. */
    private void restoreBackups() {
        if (backups.isEmpty()) {
            return;
        }
        dropResponses();
        startCluster();
        List<RestoreStep> steps = new ArrayList<>(List.of(new RestoreStep.Claim(), new RestoreStep.Close(1)));
        for (int index = 0; index < SLICE_COUNT; index++) {
            Slice slice = backups.get(random.nextInt(Math.max(0, backups.size() - 3), backups.size()))
                    .get(index);
            slice.batches().forEach(batch -> steps.add(new RestoreStep.Load(batch.getBytes())));
            steps.add(new RestoreStep.LoadStreams(slice.segments()));
        }
        steps.add(new RestoreStep.Open(1));
        for (RestoreStep step : steps) {
            cluster.getSimulation().awaitResult(drawCore().getWrites().applyRestoreStep(1, step, TIMEOUT));
        }
    }

    private void copyDisks() {
        healCluster();
        diskImages = cluster.getNodes().stream()
                .map(node -> node.getMachine().getDisk().copyImage())
                .toList();
    }

    /** No node can tell this from a power loss. */
    private void rollBackDisks() {
        if (diskImages.isEmpty()) {
            return;
        }
        for (int index = 0; index < diskImages.size(); index++) {
            cluster.getNodes().get(index).getMachine().cutPower();
            cluster.getNodes().get(index).getMachine().getDisk().restoreImage(diskImages.get(index));
        }
        dropResponses();
        // A message that is still in the network would reveal the rollback.
        cluster.getSimulation().runFor(Duration.ofSeconds(1));
        cluster.clearReplicaHistory();
        healCluster();
    }

    /** As before the real consumer's exit, the last request goes to all ranges. */
    private void finishConsumer(ModelConsumer consumer) {
        for (int round = 0; round < 2 || !consumer.isAtEnd(); round++) {
            assertThat(round).as("rounds until the end of the log").isLessThan(2000);
            consumer.sendBatch(random);
            consumer.sendEmptyAdvance();
            cluster.getSimulation().waitUntil(() -> responses.stream().allMatch(CompletableFuture::isDone), TIMEOUT);
            responses.clear();
            consumer.pollResponses();
        }
    }

    private void checkUsers() {
        assertThat(listUsers("added AND moved"))
                .as("users that were added twice")
                .isEmpty();
        assertThat(listUsers("added OR moved")).as("added users").isEqualTo(addedUsers);
        assertThat(listUsers("toggled")).as("toggled users").isEqualTo(toggledUsers);
    }

    private void checkReplicas() {
        healCluster();
        cluster.getSimulation().runFor(Duration.ofSeconds(1));
        for (SimulatedNode node : cluster.getNodes()) {
            node.getReplicas().stream()
                    .filter(replica -> !replica.getDescriptor().interval().isEmpty())
                    .forEach(replica -> assertThat(replica.getView().streams().listSegments("", IdInterval.ALL))
                            .as("the positions of %s on %s", replica.getDescriptor(), node)
                            .map(segment -> List.of(
                                    IdInterval.ofHalfOpen(segment.fromId(), segment.toId()),
                                    segment.position().offset()))
                            .isEqualTo(logs.stream()
                                    .map(log -> List.of(replica.getDescriptor().interval(), (long) log.size()))
                                    .toList()));
        }
    }

    private Set<String> listUsers(String expression) {
        QueryCoordinator queries = drawCore().getQueries();
        CompletableFuture<List<String>> users = idScheme.hasStrings()
                ? queries.listStringUsers(expression, 4000, READ_OPTIONS, _ -> {})
                        .thenApply(page -> page.userIds())
                : queries.listUsers(expression, 4000, READ_OPTIONS, _ -> {})
                        .thenApply(page -> Arrays.stream(page.userIds())
                                .mapToObj(Long::toString)
                                .toList());
        return new HashSet<>(cluster.getSimulation().awaitResult(users));
    }
}
