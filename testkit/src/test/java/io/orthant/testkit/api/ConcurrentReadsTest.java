package io.orthant.testkit.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.client.OrthantClient;
import io.orthant.client.api.QueryOptions;
import io.orthant.client.api.TagSelection;
import io.orthant.client.api.Update;
import io.orthant.testkit.cluster.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Readers race with one writer on a real node, whose released memory has a pattern. The simulator has one thread, and cannot run this.
 * The node has one range, so each answer must equal the model at some write between the start and the end of its request.
 */
class ConcurrentReadsTest {
    /** Ten tiles of sparse IDs. */
    private static final int USER_COUNT = 650_000;

    private static final long ID_STEP = 1_000;
    private static final int WIDE_TAG_COUNT = 300;
    private static final int DAY_COUNT = 1_300;
    private static final int CAMPAIGN_COUNT = 16;
    private static final int WRITE_COUNT = 400;
    private static final int READER_COUNT = 4;
    private static final int MIN_READ_COUNT = 100;

    /** After this many writes, all but every tenth day is dropped or loaded again, so the dictionary removes over 1,024 names. */
    private static final int WRITES_PER_DROP = 25;

    /** The users of each tag. Neither the map nor its arrays change. */
    private record State(Map<String, int[]> membersByTag) {
        BitSet uniteTags(Stream<String> tags) {
            BitSet union = new BitSet();
            tags.forEach(tag ->
                    Arrays.stream(membersByTag.getOrDefault(tag, new int[0])).forEach(union::set));
            return union;
        }
    }

    private record Query(String expression, Function<State, BitSet> model) {}

    /** The last one may not be acknowledged yet. */
    private final List<State> states = new CopyOnWriteArrayList<>(List.of(new State(Map.of())));

    private volatile int acknowledgedIndex;
    private volatile boolean isWriting = true;
    private OrthantClient client;

    @Test
    @Timeout(300)
    void everyAnswerEqualsAStateOfTheModel(@TempDir Path directory) throws IOException {
        long seed = 1 + Long.getLong("seed", 0);
        try (TestCluster cluster = TestCluster.builder(directory)
                .nodeCount(1)
                .withOptions(options -> options.withServerArguments(_ -> List.of("--manual-placement")))
                .start()) {
            client = cluster.getClient();
            SplittableRandom random = new SplittableRandom(seed);
            loadTags(random);
            List<CompletableFuture<Void>> readers = Stream.generate(random::split)
                    .limit(READER_COUNT)
                    .map(own -> CompletableFuture.runAsync(() -> checkReads(own), Thread.ofPlatform()::start))
                    .toList();
            try {
                for (int index = 1;
                        index <= WRITE_COUNT && readers.stream().noneMatch(CompletableFuture::isDone);
                        index++) {
                    sendWrite(index, random);
                }
            } finally {
                isWriting = false;
            }
            readers.forEach(CompletableFuture::join);
            assertThat(client.count("ALL")).isEqualTo(USER_COUNT + 1);
        }
    }

    private void loadTags(SplittableRandom random) {
        client.update(
                List.of(Update.add("all", toIds(IntStream.range(0, USER_COUNT).toArray()))));
        // Its row follows all others, so the rows of a low interval have a gap.
        client.update(List.of(Update.add("all", 1)));
        addMembers(listTags("city:", 0, WIDE_TAG_COUNT), 1_500, random);
        addMembers(listTags("brand:", 0, WIDE_TAG_COUNT), 1_500, random);
        addMembers(listTags("campaign-", 0, CAMPAIGN_COUNT), 100, random);
        addMembers(listTags("day:", 0, DAY_COUNT), 100, random);
    }

    private void sendWrite(int index, SplittableRandom random) {
        if (index % WRITES_PER_DROP == 0) {
            List<String> days = listTags("day:", 0, DAY_COUNT)
                    .filter(tag -> !tag.endsWith("0"))
                    .toList();
            if (index / WRITES_PER_DROP % 2 == 0) {
                addMembers(days.stream(), 100, random);
            } else {
                Map<String, int[]> next = new HashMap<>(states.getLast().membersByTag);
                days.forEach(next::remove);
                applyWrite(next, () -> client.dropTags(days));
            }
            return;
        }
        String tag = switch (random.nextInt(3)) {
            case 0 -> "city:" + random.nextInt(WIDE_TAG_COUNT);
            case 1 -> "campaign-" + random.nextInt(CAMPAIGN_COUNT);
            default -> "day:" + 10 * random.nextInt(DAY_COUNT / 10);
        };
        if (random.nextBoolean()) {
            addMembers(Stream.of(tag), 1 << random.nextInt(8), random);
            return;
        }
        Map<String, int[]> next = new HashMap<>(states.getLast().membersByTag);
        int[] members = next.get(tag);
        int removedCount = members.length / 4;
        next.put(tag, Arrays.copyOfRange(members, removedCount, members.length));
        applyWrite(next, () -> client.update(List.of(Update.remove(tag, toIds(Arrays.copyOf(members, removedCount))))));
    }

    private void addMembers(Stream<String> tags, int countPerTag, SplittableRandom random) {
        Map<String, int[]> next = new HashMap<>(states.getLast().membersByTag);
        List<Update> updates = new ArrayList<>();
        tags.forEach(tag -> {
            int[] users = random.ints(countPerTag, 0, USER_COUNT).distinct().toArray();
            updates.add(Update.add(tag, toIds(users)));
            next.merge(
                    tag,
                    users,
                    (left, right) -> IntStream.concat(Arrays.stream(left), Arrays.stream(right))
                            .distinct()
                            .toArray());
        });
        applyWrite(next, () -> client.update(updates));
    }

    private void applyWrite(Map<String, int[]> next, Runnable write) {
        states.add(new State(next));
        write.run();
        acknowledgedIndex = states.size() - 1;
    }

    private void checkReads(SplittableRandom random) {
        for (int readCount = 0; isWriting || readCount < MIN_READ_COUNT; readCount++) {
            Query query = drawQuery(random);
            // The user with the ID 1 is in no tag that a query reads.
            int userCount = random.nextBoolean() ? USER_COUNT : random.nextInt(1, USER_COUNT / 5);
            QueryOptions options = QueryOptions.DEFAULT
                    .withInterval(0, userCount == USER_COUNT ? null : (Long) (userCount * ID_STEP))
                    .withTimeout(Duration.ofSeconds(60));
            int firstIndex = acknowledgedIndex;
            long count = switch (random.nextInt(8)) {
                case 0 ->
                    client.getBreakdown(query.expression, new TagSelection("campaign-", null, 3), options)
                            .count();
                case 1 ->
                    client.listUsers(query.expression, USER_COUNT, options).userIds().length;
                default -> client.count(query.expression, options).count();
            };
            List<Long> expected = IntStream.range(firstIndex, states.size())
                    .mapToObj(index -> (long) query.model
                            .apply(states.get(index))
                            .get(0, userCount)
                            .cardinality())
                    .toList();
            assertThat(count)
                    .as("%s in the first %d users, from write %d on", query.expression, userCount, firstIndex)
                    .isIn(expected);
        }
    }

    /** Half of the windows repeat, so that sets are stored and counts are maintained. The others are resolved anew. */
    private static Query drawQuery(SplittableRandom random) {
        String campaign = "campaign-" + random.nextInt(CAMPAIGN_COUNT);
        int firstDay = random.nextBoolean() ? 100 * random.nextInt(3) : random.nextInt(DAY_COUNT - 390);
        String window = "day:" + firstDay + " TO day:" + (firstDay + 389);
        Function<State, BitSet> days = state -> state.uniteTags(listTags("day:", firstDay, firstDay + 390));
        return switch (random.nextInt(6)) {
            case 0 ->
                new Query("ANY(city:*) AND ANY(brand:*) AND " + campaign, state -> {
                    BitSet users = state.uniteTags(Stream.of(campaign));
                    users.and(state.uniteTags(listTags("city:", 0, WIDE_TAG_COUNT)));
                    users.and(state.uniteTags(listTags("brand:", 0, WIDE_TAG_COUNT)));
                    return users;
                });
            case 1 -> new Query("SUM(" + window + ", " + window + ") >= 2", days);
            case 2 ->
                new Query("ANY(" + window + ") AND NOT " + campaign, state -> {
                    BitSet users = days.apply(state);
                    users.andNot(state.uniteTags(Stream.of(campaign)));
                    return users;
                });
            default -> new Query("ANY(" + window + ")", days);
        };
    }

    private static Stream<String> listTags(String prefix, int fromNumber, int toNumber) {
        return IntStream.range(fromNumber, toNumber).mapToObj(number -> prefix + number);
    }

    private static long[] toIds(int[] users) {
        return Arrays.stream(users).mapToLong(user -> user * ID_STEP).toArray();
    }
}
