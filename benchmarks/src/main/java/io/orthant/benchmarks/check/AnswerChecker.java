package io.orthant.benchmarks.check;

import io.orthant.benchmarks.workload.DataGenerator;
import io.orthant.benchmarks.workload.Dataset;
import io.orthant.benchmarks.workload.UpdateGenerator;
import io.orthant.benchmarks.workload.UpdatePairs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Checks that each answer lies between what was acknowledged before its query and what was sent before its reply. It
 * generates the data and the updates again, chunk by chunk on all cores, so its memory does not grow with the users.
 */
public final class AnswerChecker {
    /** A packed pair, and the unused capacity of its list. */
    private static final int HEAP_BYTES_PER_PAIR = 12;

    private final DataGenerator data;
    private final UpdateGenerator updates;
    /** In order of acknowledgement. */
    private final List<RequestTimes> requests;

    /** The positions in {@link #requests}, in order of sending. */
    private final int[] sendOrder;

    private final long maxPairBytes;
    private final int threadCount = Runtime.getRuntime().availableProcessors();

    /** {@code requests} lists every request ever sent to the cluster since the data was loaded. */
    public AnswerChecker(DataGenerator data, List<RequestTimes> requests) {
        this(data, requests, Runtime.getRuntime().maxMemory() / 3);
    }

    /** Updates above {@code maxPairBytes} are replayed in several passes. */
    AnswerChecker(DataGenerator data, List<RequestTimes> requests, long maxPairBytes) {
        this.maxPairBytes = maxPairBytes;
        if (requests.size() >= PairList.MAX_REQUEST_COUNT) {
            throw new IllegalArgumentException(
                    "expected fewer than " + PairList.MAX_REQUEST_COUNT + " requests, but got " + requests.size());
        }
        this.data = data;
        updates = new UpdateGenerator(data);
        this.requests = requests.stream()
                .sorted(Comparator.comparingLong(RequestTimes::acknowledgedNanos))
                .toList();
        sendOrder = IntStream.range(0, requests.size())
                .boxed()
                .sorted(Comparator.comparingLong(
                        position -> this.requests.get(position).sentNanos()))
                .mapToInt(Integer::intValue)
                .toArray();
    }

    /** {@code finalTagSizes} holds, by rank, the sizes that the cluster reported after all requests had succeeded. */
    public CheckResult checkAnswers(List<Answer> answers, Map<Integer, Long> finalTagSizes) {
        List<PendingAnswer> pending = prepareAnswers(answers);
        List<ChunkReplayer> replayers = Stream.generate(() -> new ChunkReplayer(data, pending, sendOrder))
                .limit(threadCount)
                .toList();
        long requestLimit =
                requests.stream().mapToLong(RequestTimes::requestIndex).max().orElse(-1) + 1;
        int chunkCount = (int) Math.ceilDiv(updates.getUserCountAfter(requestLimit), Dataset.CHUNK_SIZE);
        long pairBytes = (long) requests.size() * UpdateGenerator.PAIRS_PER_REQUEST * HEAP_BYTES_PER_PAIR;
        int passCount = (int) (1 + pairBytes / maxPairBytes);
        for (int pass = 0; pass < passCount; pass++) {
            replayPass(replayers, chunkCount, pass, passCount);
        }
        return compareResults(pending, replayers, finalTagSizes);
    }

    List<PendingAnswer> prepareAnswers(List<Answer> answers) {

        List<PendingAnswer> pending = new ArrayList<>();
        int acknowledgedCount = 0;
        int fromSendIndex = 0;
        for (Answer answer : answers.stream()
                .sorted(Comparator.comparingLong(Answer::sentNanos))
                .toList()) {
            while (acknowledgedCount < requests.size()
                    && requests.get(acknowledgedCount).acknowledgedNanos() < answer.sentNanos()) {
                acknowledgedCount++;
            }
            while (fromSendIndex < sendOrder.length && sendOrder[fromSendIndex] < acknowledgedCount) {
                fromSendIndex++;
            }
            int toSendIndex = fromSendIndex;
            while (toSendIndex < sendOrder.length
                    && requests.get(sendOrder[toSendIndex]).sentNanos() <= answer.repliedNanos()) {
                toSendIndex++;
            }
            pending.add(PendingAnswer.create(answer, acknowledgedCount, fromSendIndex, toSendIndex));
        }
        return pending;
    }

    /** Replays the chunks whose index is {@code pass} modulo {@code passCount}. */
    private void replayPass(List<ChunkReplayer> replayers, int chunkCount, int pass, int passCount) {
        PairList[][] pairsByThread = new PairList[threadCount][chunkCount];
        runOnEachThread(thread -> {
            PairList[] pairsByChunk = pairsByThread[thread];
            Arrays.setAll(pairsByChunk, chunk -> new PairList());
            int toPosition = (int) ((thread + 1L) * requests.size() / threadCount);
            for (int position = (int) ((long) thread * requests.size() / threadCount);
                    position < toPosition;
                    position++) {
                UpdatePairs pairs =
                        updates.generateRequest(requests.get(position).requestIndex());
                for (int index = 0; index < pairs.getPairCount(); index++) {
                    long userId = pairs.userIds()[index];
                    int chunk = (int) (userId >> Dataset.CHUNK_BITS);
                    if (chunk % passCount == pass) {
                        pairsByChunk[chunk].addPair(PairList.packPair(
                                (char) userId, position, pairs.ranks()[index], pairs.isRemove()[index]));
                    }
                }
            }
        });
        // The newest chunks take longest, so they go first.
        AtomicInteger nextChunk = new AtomicInteger(chunkCount);
        runOnEachThread(thread -> {
            PairList pairs = new PairList();
            for (int chunk = nextChunk.decrementAndGet(); chunk >= 0; chunk = nextChunk.decrementAndGet()) {
                if (chunk % passCount == pass) {
                    pairs.clear();
                    for (PairList[] pairsByChunk : pairsByThread) {
                        pairs.addAll(pairsByChunk[chunk]);
                    }
                    replayers.get(thread).replayChunk(chunk, pairs);
                }
            }
        });
    }

    private void runOnEachThread(IntConsumer task) {
        CompletableFuture.allOf(IntStream.range(0, threadCount)
                        .mapToObj(thread -> CompletableFuture.runAsync(
                                () -> task.accept(thread), Thread.ofPlatform().name("checker-" + thread)::start))
                        .toArray(CompletableFuture[]::new))
                .join();
    }

    private static CheckResult compareResults(
            List<PendingAnswer> pending, List<ChunkReplayer> replayers, Map<Integer, Long> finalTagSizes) {
        List<String> violations = new ArrayList<>();
        long exactCount = 0;
        long widthSum = 0;
        for (int index = 0; index < pending.size(); index++) {
            long lower = 0;
            long upper = 0;
            for (ChunkReplayer replayer : replayers) {
                lower += replayer.lowerBounds[index];
                upper += replayer.upperBounds[index];
            }
            exactCount += lower == upper ? 1 : 0;
            widthSum += upper - lower;
            Answer answer = pending.get(index).answer();
            if (answer.count() < lower || answer.count() > upper) {
                violations.add("count %d is outside [%d, %d] at %.3f s: %s"
                        .formatted(
                                answer.count(),
                                lower,
                                upper,
                                answer.sentNanos() / 1e9,
                                answer.query().toExpression()));
            }
        }
        finalTagSizes.forEach((rank, size) -> {
            long expected = replayers.stream()
                    .mapToLong(replayer -> replayer.tagSizes[rank])
                    .sum();
            if (size != expected) {
                violations.add(
                        "tag %s ends with %d users, expected %d".formatted(Dataset.getTagName(rank), size, expected));
            }
        });
        return new CheckResult(
                pending.size(),
                exactCount,
                widthSum,
                finalTagSizes.size(),
                violations.size(),
                violations.stream().limit(CheckResult.MAX_EXAMPLES).toList());
    }
}
