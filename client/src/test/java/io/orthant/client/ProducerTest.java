package io.orthant.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.client.api.Update;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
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
