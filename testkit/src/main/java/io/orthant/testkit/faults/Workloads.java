package io.orthant.testkit.faults;

import io.orthant.testkit.cluster.Waits;
import io.orthant.testkit.history.History;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** The client threads of a fault test, from loading the data to the final reads. */
final class Workloads {
    private static final int WRITER_COUNT = 3;
    private static final int SET_WRITER_COUNT = 2;
    /** Most readers wait for a faulty node at any time, so it takes many to keep observing the healthy ones. */
    private static final int TOKEN_READERS_PER_WRITER = 2;

    private static final Duration MIN_STEP_DELAY = Duration.ofMillis(10);
    private static final Duration FINAL_TIMEOUT = Duration.ofSeconds(90);

    private final ConstantWorkload constants;
    private final SetWorkload sets;
    private final List<TokenWorkload> tokens;
    private final ClientThreads threads;

    Workloads(Caller caller, History history, IdLayout layout, ClientThreads threads) {
        this.threads = threads;
        constants = new ConstantWorkload(caller);
        sets = new SetWorkload(caller, history);
        tokens = IntStream.range(0, WRITER_COUNT)
                .mapToObj(writer -> new TokenWorkload(caller, history, layout, writer))
                .toList();
    }

    /** Writes are paced so that their versions, which are offsets in a chunk, last for {@code maxDuration}. */
    void startThreads(Duration maxDuration) {
        Duration writeDelay = Collections.max(List.of(MIN_STEP_DELAY, maxDuration.dividedBy(IdLayout.CHUNK_SIZE / 2)));
        for (TokenWorkload token : tokens) {
            long deadline = System.nanoTime() + FINAL_TIMEOUT.toNanos();
            token.writeNextVersion(() -> System.nanoTime() > deadline);
            threads.startThreads(1, writeDelay, () -> token.writeNextVersion(threads::isAborted));
            threads.startThreads(TOKEN_READERS_PER_WRITER, MIN_STEP_DELAY, token::readOnce);
        }
        threads.startThreads(SET_WRITER_COUNT, writeDelay.multipliedBy(SET_WRITER_COUNT), sets::writeRound);
        threads.startThreads(2, MIN_STEP_DELAY, sets::readOnce);
        threads.startThreads(2, MIN_STEP_DELAY, constants::readOnce);
    }

    /** Lets each request in flight finish, and reads everything once more. */
    void finishAndReadAll() throws InterruptedException {
        threads.stopThreads(FINAL_TIMEOUT);
        Waits.waitUntil(
                "the final reads succeed",
                FINAL_TIMEOUT,
                () -> constants.countUnion()
                        && sets.readFinalState()
                        && tokens.stream().allMatch(TokenWorkload::readFinalState));
    }
}
