package io.orthant.testkit.simulator;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.evaluation.Evaluator;
import io.orthant.bitmap.evaluation.Plan;
import io.orthant.bitmap.expression.ExpressionParser;
import io.orthant.bitmap.ids.UpdateBatch.Kind;
import io.orthant.server.coordinator.read.context.ReadOptions;
import io.orthant.server.replica.range.LocalReplica;
import io.orthant.server.simulated.ReplicaData;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Measures how new the data of a chunk is. One producer stores the number of its latest write in binary, in each chunk: two tags
 * with eight users each are the 16 bits.
 */
final class CounterTags {
    static final int PRODUCER = Users.PRODUCER_COUNT - 1;

    private static final int TAG_COUNT = 2;
    private static final int BIT_COUNT = TAG_COUNT * Users.USERS_PER_CELL;

    /** Repeats a byte for each chunk. */
    private static final long ALL_CHUNKS = 0x0101010101010101L;

    private int lastValue;
    private int acknowledgedValue;
    private int deletedValue;

    ModelWrite createIncrement() {
        lastValue++;
        List<ModelWrite.Step> steps = new ArrayList<>();
        for (int tag = 0; tag < TAG_COUNT; tag++) {
            long users = ALL_CHUNKS * (lastValue >> (Users.USERS_PER_CELL * tag) & 0xFF);
            steps.add(new ModelWrite.Step(Kind.REMOVE, tag, ~users));
            steps.add(new ModelWrite.Step(Kind.ADD, tag, users));
        }
        return ModelWrite.createUpdate(PRODUCER, steps, new long[0]);
    }

    /** Reports that the latest increment is acknowledged. */
    void recordAcknowledgement() {
        acknowledgedValue = lastValue;
    }

    int getAcknowledgedValue() {
        return acknowledgedValue;
    }

    /** Reports that all users are deleted. That sets the tags to 0, which is then newer than the values so far. */
    void recordDeletion() {
        deletedValue = lastValue;
        acknowledgedValue = 0;
    }

    /** Returns the value that {@code replica} has applied in {@code chunk}, or 0 if it precedes the last deletion. */
    int readValue(LocalReplica replica, int chunk) {
        int value = 0;
        for (int bit = 0; bit < BIT_COUNT; bit++) {
            Plan plan = Plan.compile(ExpressionParser.parse(Users.getTagName(PRODUCER, bit / Users.USERS_PER_CELL)));
            long userId = getUserId(chunk, bit);
            long count = Evaluator.getForCurrentThread()
                    .count(plan, ReplicaData.getData(replica), new IdInterval(userId, userId));
            value |= (int) count << bit;
        }
        return value > deletedValue ? value : 0;
    }

    /** Returns the value of each chunk as a client sees it. No increment may be pending. */
    static int[] queryValues(SimulatedCluster cluster, RandomGenerator random) {
        int[] values = new int[Users.CHUNK_COUNT];
        ReadOptions options = new ReadOptions(IdInterval.ALL, true, SimulatedCluster.REQUEST_TIMEOUT.toMillis());
        for (int tag = 0; tag < TAG_COUNT; tag++) {
            String name = Users.getTagName(PRODUCER, tag);
            List<Long> userIds = cluster.repeatUntilSuccess(
                    "users " + name,
                    random,
                    core -> core.getQueries()
                            .listUsers(name, 1000, options, _ -> {})
                            .thenApply(response ->
                                    Arrays.stream(response.userIds()).boxed().toList()));
            int firstBit = tag * Users.USERS_PER_CELL;
            for (int chunk = 0; chunk < values.length; chunk++) {
                for (int bit = firstBit; bit < firstBit + Users.USERS_PER_CELL; bit++) {
                    values[chunk] |= userIds.contains(getUserId(chunk, bit)) ? 1 << bit : 0;
                }
            }
        }
        return values;
    }

    private static long getUserId(int chunk, int bit) {
        return Users.getUserId(Users.getCell(PRODUCER, chunk), bit % Users.USERS_PER_CELL);
    }
}
