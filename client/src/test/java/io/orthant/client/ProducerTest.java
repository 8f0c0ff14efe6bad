package io.orthant.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.client.api.Overflow;
import io.orthant.client.api.Update;
import io.orthant.client.api.UpdateResponse;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ProducerTest {
    @Test
    void keepsTheOrderOfNamesThatDifferInANoBreakSpace() {
        Set<String> applied = ConcurrentHashMap.newKeySet();
        CompletableFuture<Void> firstResponse = new CompletableFuture<>();
        try (Producer producer = new Producer(
                (laneIndex, updates, cancellation) -> firstResponse.thenRun(() -> apply(updates, applied)), 1, 50)) {
            producer.add("first", 1);
            producer.add("a b", 1);
            producer.remove("a\u00a0b", 1);
            firstResponse.complete(null);
        }
        assertThat(applied).containsExactly("first 1");
    }

    @Test
    void refusedUpdateQueuesNoUser() {
        List<Update> sent = new CopyOnWriteArrayList<>();
        try (Producer producer = new Producer(
                (laneIndex, updates, cancellation) -> CompletableFuture.completedFuture(sent.addAll(updates)), 1, 50)) {
            Update update = Update.increment("n", List.of("first", " second"), List.of(BigDecimal.ONE, BigDecimal.ONE));
            assertThatThrownBy(() -> producer.send(update)).isInstanceOf(IllegalArgumentException.class);
        }
        assertThat(sent).isEmpty();
    }

    @Test
    void keepsTheOrderOfEachUsersUpdates() {
        Set<String> applied = ConcurrentHashMap.newKeySet();
        Set<String> expected = new HashSet<>();
        // Two spellings of one name, which the server treats as the same tag.
        List<String> spellings = List.of("caf\u00e9", "cafe\u0301", "b");
        SplittableRandom random = new SplittableRandom(1);

        try (Producer producer = new Producer(
                (laneIndex, updates, cancellation) -> CompletableFuture.runAsync(() -> apply(updates, applied)),
                3,
                50)) {
            for (int index = 0; index < 20_000; index++) {
                String tag = spellings.get(random.nextInt(spellings.size()));
                long userId = random.nextLong(20) << 15;
                String pair = (tag.equals("b") ? tag : spellings.get(0)) + " " + userId;
                if (random.nextBoolean()) {
                    producer.add(tag, userId);
                    expected.add(pair);
                } else {
                    producer.remove(tag, userId);
                    expected.remove(pair);
                }
                if (index % 500 == 0) {
                    producer.flush();
                    assertThat(applied).isEqualTo(expected);
                }
            }
        }

        assertThat(applied).isEqualTo(expected);
    }

    @Test
    void keepsValuesAndAssignmentsInOrderWithOtherUpdates() {
        List<String> sent = new ArrayList<>();
        CompletableFuture<Void> firstResponse = new CompletableFuture<>();
        Producer.Sender sender = (laneIndex, updates, cancellation) -> firstResponse.thenRun(() -> updates.forEach(
                update -> sent.add(update.op() + " " + update.tag() + " " + update.getUserCount() + update.values())));
        try (Producer producer = new Producer(sender, 1, 50)) {
            producer.add("first", 1);
            producer.add("c:a", 1);
            producer.assign("c:", "c:b", 1);
            producer.add("c:a", 1);
            producer.increment("n", 1, BigDecimal.ONE);
            producer.increment("n", 2, BigDecimal.TEN);
            producer.increment("n", 1, BigDecimal.TEN);
            assertThatThrownBy(() -> producer.put("n", 1, new BigDecimal("0.1234567")))
                    .hasMessageContaining("6 decimal places");
            firstResponse.complete(null);
        }
        assertThat(sent)
                .containsExactly(
                        "ADD first 1[]",
                        "ADD c:a 1[]",
                        "ASSIGN c:b 1[]",
                        "ADD c:a 1[]",
                        "INCREMENT n 2[1, 10]",
                        "INCREMENT n 1[10]");
    }

    @Test
    void flushReportsAnOverflowOnce() {
        UpdateResponse response = new UpdateResponse(1, null, null, List.of(new Overflow("n", "7", "10")));
        try (Producer producer = new Producer(
                (laneIndex, updates, cancellation) -> CompletableFuture.completedFuture(response), 1, 50)) {
            producer.increment("n", 7, BigDecimal.TEN);

            assertThatThrownBy(producer::flush)
                    .isInstanceOf(OverflowException.class)
                    .hasMessageContaining("user 7");
        }
    }

    @Test
    void blocksWhileTheBufferIsFullAndSendsNothingAfterAFailure() throws InterruptedException {
        CompletableFuture<Void> response = new CompletableFuture<>();
        AtomicInteger requestCount = new AtomicInteger();
        Producer producer = new Producer(
                (laneIndex, updates, cancellation) -> {
                    requestCount.incrementAndGet();
                    return response;
                },
                1,
                2);
        producer.send(Update.add("a", 1, 2, 3));
        CompletableFuture<Void> blocked = new CompletableFuture<>();
        Thread thread = new Thread(() -> blocked.completeAsync(
                () -> {
                    producer.add("a", 4);
                    return null;
                },
                Runnable::run));
        thread.start();
        while (thread.getState() != Thread.State.WAITING) {
            assertThat(blocked).isNotDone();
            Thread.sleep(1);
        }

        response.completeExceptionally(new OrthantException(ErrorCode.RANGE_UNAVAILABLE, "no majority"));

        assertThatThrownBy(blocked::join).hasMessageContaining("no majority");
        assertThatThrownBy(producer::flush).hasMessageContaining("no majority");
        assertThat(requestCount).hasValue(1);
    }

    @Test
    void refusesAnInvalidPairAndKeepsTheOthers() {
        Set<String> applied = ConcurrentHashMap.newKeySet();
        try (Producer producer = new Producer(
                (laneIndex, updates, cancellation) -> CompletableFuture.runAsync(() -> apply(updates, applied)),
                1,
                10)) {
            producer.add("a", 1);
            assertThatThrownBy(() -> producer.add("a", -1)).isInstanceOf(IllegalArgumentException.class);
            assertThatThrownBy(() -> producer.add("", 1)).isInstanceOf(IllegalArgumentException.class);
            assertThatThrownBy(() -> producer.add("a ", 1)).isInstanceOf(IllegalArgumentException.class);
            producer.add("a", 2);
        }
        assertThat(applied).containsExactlyInAnyOrder("a 1", "a 2");
    }

    private static void apply(List<Update> updates, Set<String> pairs) {
        for (Update update : updates) {
            for (long userId : update.userIds()) {
                if (update.op() == Update.Op.ADD) {
                    pairs.add(update.tag() + " " + userId);
                } else {
                    pairs.remove(update.tag() + " " + userId);
                }
            }
        }
    }
}
