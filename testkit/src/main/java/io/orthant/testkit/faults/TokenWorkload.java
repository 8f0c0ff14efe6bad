package io.orthant.testkit.faults;

import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantClient;
import io.orthant.client.OrthantException;
import io.orthant.client.api.Dimension;
import io.orthant.client.api.QueryOptions;
import io.orthant.client.api.Update;
import io.orthant.testkit.cluster.Waits;
import io.orthant.testkit.history.Event;
import io.orthant.testkit.history.History;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * One producer, which moves a token in every chunk of two tags with each request, and reads of those tags. A lost,
 * repeated or reordered request leaves two tokens or none, and a torn version makes the two tags differ. Each request also increments
 * a counter, puts its negation and assigns a phase, so a lost or repeated increment leaves a sum other than 0. A report
 * of the counter shows how many versions it includes, as the size of the log tag does.
 */
final class TokenWorkload {
    private static final Duration RETRY_DELAY = Duration.ofMillis(20);
    private static final int DUPLICATE_PERIOD = 20;
    private static final int PHASE_COUNT = 3;
    private static final BigDecimal INCREMENT = new BigDecimal("19.99");

    private final Caller caller;
    private final History history;
    private final int writer;
    private final int chunkCount;
    private final String tokenTag;
    private final String twinTag;
    private final String logTag;
    private final String counterTag;
    private final String negationTag;
    private final String phasePrefix;
    private int nextVersion;

    TokenWorkload(Caller caller, History history, IdLayout layout, int writer) {
        this.caller = caller;
        this.history = history;
        this.writer = writer;
        chunkCount = layout.tokenChunkCount();
        tokenTag = "token:" + writer;
        twinTag = "twin:" + writer;
        logTag = "log:" + writer;
        counterTag = "counter:" + writer;
        negationTag = "negation:" + writer;
        phasePrefix = "phase:" + writer + ":";
    }

    /** Retries the next version through random nodes until it is acknowledged. For one thread at a time. */
    void writeNextVersion(BooleanSupplier isAborted) {
        int version = nextVersion;
        long sentNanos = System.nanoTime();
        while (caller.callAnyNode("token write", client -> sendVersion(client, version))
                        .error()
                != null) {
            if (isAborted.getAsBoolean()) {
                history.addEvent(new Event.TokenWrite(writer, version, sentNanos, Event.NEVER));
                history.addViolation("version " + version + " of writer " + writer + " was never acknowledged");
                return;
            }
            Waits.sleep(RETRY_DELAY);
        }
        history.addEvent(new Event.TokenWrite(writer, version, sentNanos, System.nanoTime()));
        nextVersion++;
        if (nextVersion % DUPLICATE_PERIOD == 0) {
            sendLateDuplicate(version - 2);
        }
    }

    void readOnce() {
        RandomGenerator random = ThreadLocalRandom.current();
        switch (random.nextInt(21)) {
            case 0 -> saveAndReadCopy();
            case 1, 2 -> readTokens(0, chunkCount);
            case 3, 4 ->
                caller.recordInvariant(
                        "the difference of " + tokenTag + " and its twin",
                        0,
                        client -> client.count(tokenTag + " XOR " + twinTag));
            case 5, 6 ->
                caller.recordInvariant("the size of " + tokenTag, chunkCount, client -> client.count(tokenTag));
            case 7, 8, 9, 10 -> countLog();
            case 16, 17 -> checkValues();
            case 18 -> readAggregate();
            case 19 -> readCrosstab();
            case 20 -> lookUpUser(random.nextInt(chunkCount));
            default -> {
                // A read of one range can succeed, and be stale, while other ranges are unavailable.
                int chunk = random.nextInt(chunkCount);
                readTokens(chunk, chunk + 1);
            }
        }
    }

    boolean readFinalState() {
        return countLog()
                && readTokens(0, chunkCount)
                && checkValues()
                && readAggregate()
                && readCrosstab()
                && lookUpUser(0);
    }

    private boolean checkValues() {
        String expression = "%s > 0 AND SUM(%s, %s) == 0 AND SUM(%s*) == 1"
                .formatted(counterTag, counterTag, negationTag, phasePrefix);
        return caller.recordInvariant("the size of " + expression, chunkCount, client -> client.count(expression));
    }

    private boolean readAggregate() {
        return caller.recordRead(
                "aggregate",
                client -> client.getAggregate(counterTag, counterTag, List.of(INCREMENT), QueryOptions.DEFAULT),
                (call, result) -> createReportEvent(
                        call,
                        result,
                        Arrays.equals(result.histogram(), new long[] {0, chunkCount}),
                        chunkCount,
                        new BigDecimal(result.sum())));
    }

    /** Each user is in one phase, and in the first column. */
    private boolean readCrosstab() {
        List<Dimension> dimensions = List.of(
                Dimension.parse(IntStream.range(0, PHASE_COUNT)
                        .mapToObj(phase -> phasePrefix + phase)
                        .collect(Collectors.joining(";"))),
                Dimension.parse("SUM(%s, %s) == 0; %s <= 0".formatted(counterTag, negationTag, counterTag)));
        return caller.recordRead(
                "crosstab",
                client -> client.getCrosstab(counterTag, dimensions, counterTag, new QueryOptions(0, null, true, null)),
                (call, result) -> createReportEvent(
                        call,
                        result,
                        LongStream.of(result.counts()).sum() == chunkCount,
                        chunkCount,
                        Objects.requireNonNull(result.sums()).stream()
                                .map(BigDecimal::new)
                                .reduce(BigDecimal.ZERO, BigDecimal::add)));
    }

    private boolean lookUpUser(int chunk) {
        String userId = Long.toString(IdLayout.getUserId(chunk, 0));
        String expression = "SUM(%s, %s) == 0 AND SUM(%s*) == 1".formatted(counterTag, negationTag, phasePrefix);
        return caller.recordRead(
                "user lookup",
                client -> client.lookUpUser(userId, counterTag, expression, QueryOptions.DEFAULT),
                (call, user) -> createReportEvent(
                        call,
                        user,
                        Boolean.TRUE.equals(user.matches()),
                        1,
                        user.tags().stream()
                                .map(tag -> new BigDecimal(tag.value()))
                                .reduce(BigDecimal.ZERO, BigDecimal::add)));
    }

    /** @param counterSum the sum of the counters in {@code readChunkCount} chunks */
    private Event createReportEvent(
            Event.Call call, Object report, boolean isConsistent, int readChunkCount, BigDecimal counterSum) {
        BigDecimal[] division = counterSum.divideAndRemainder(INCREMENT);
        return isConsistent && division[1].signum() == 0
                ? new Event.LogCount(call, writer, readChunkCount, division[0].longValueExact())
                : new Event.InvariantRead(call, "the consistency of " + report + " for writer " + writer, 1, 0);
    }

    private boolean countLog() {
        return caller.recordRead(
                "log count",
                client -> client.count(logTag),
                (call, count) -> new Event.LogCount(call, writer, chunkCount, count));
    }

    private boolean readTokens(int fromChunk, int toChunk) {
        QueryOptions options =
                QueryOptions.DEFAULT.withInterval(IdLayout.getUserId(fromChunk, 0), IdLayout.getUserId(toChunk, 0));
        return caller.recordRead(
                "token read",
                client -> IdReads.readUserIds(client, tokenTag, options),
                (call, userIds) -> new Event.TokenRead(call, writer, fromChunk, toChunk, userIds));
    }

    /** A saved copy is a read that began when the save was sent. */
    private void saveAndReadCopy() {
        String copyTag = "saved:" + writer;
        long sentNanos = System.nanoTime();
        if (caller.recordInvariant("the size of " + copyTag, chunkCount, client -> client.saveTag(copyTag, tokenTag))) {
            caller.recordRead(
                    "saved token read",
                    client -> IdReads.readUserIds(client, copyTag, QueryOptions.DEFAULT),
                    (call, userIds) -> new Event.TokenRead(
                            new Event.Call(call.url(), sentNanos, call.repliedNanos()),
                            writer,
                            0,
                            chunkCount,
                            userIds));
        }
    }

    private void sendLateDuplicate(int version) {
        Caller.Attempt<Long> attempt = caller.callNode(caller.chooseUrl(), client -> sendVersion(client, version));
        if (attempt.error() == null
                || (attempt.error().getCode() != ErrorCode.CONFLICT
                        && !attempt.error().getCode().isRetryable())) {
            history.addViolation("a late duplicate of writer " + writer + " did not get 409: " + attempt);
        }
    }

    private long sendVersion(OrthantClient client, int version) {
        List<Update> updates = new ArrayList<>();
        for (String tag : List.of(tokenTag, twinTag)) {
            if (version > 0) {
                updates.add(Update.remove(tag, getUserIds(version - 1)));
            }
            updates.add(Update.add(tag, getUserIds(version)));
        }
        updates.add(Update.add(logTag, getUserIds(version)));
        BigDecimal negation = INCREMENT.multiply(BigDecimal.valueOf(-1L - version));
        updates.add(Update.increment(counterTag, getUserIds(0), Collections.nCopies(chunkCount, INCREMENT)));
        updates.add(Update.put(negationTag, getUserIds(0), Collections.nCopies(chunkCount, negation)));
        updates.add(Update.assign(phasePrefix, phasePrefix + version % PHASE_COUNT, getUserIds(0)));
        try {
            return client.updateAsync(updates, "writer-" + writer, version + 1L).join();
        } catch (CompletionException exception) {
            throw OrthantException.from(exception);
        }
    }

    private long[] getUserIds(int version) {
        return LongStream.range(0, chunkCount)
                .map(chunk -> IdLayout.getUserId(chunk, version))
                .toArray();
    }
}
