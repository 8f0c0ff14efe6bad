package io.orthant.benchmarks.check;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.orthant.benchmarks.workload.DataGenerator;
import io.orthant.benchmarks.workload.Dataset;
import io.orthant.benchmarks.workload.Query;
import io.orthant.benchmarks.workload.QueryGenerator;
import io.orthant.benchmarks.workload.UpdateGenerator;
import io.orthant.benchmarks.workload.UpdatePairs;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;

/** Compares the checker with RoaringBitmap. Request {@code i} is sent at time {@code 10 i} and acknowledged 25 later. */
class AnswerCheckerTest {
    private static final int REQUEST_COUNT = 12;
    private static final int TAG_COUNT = 1_000;

    /** Makes the replay take three passes. */
    private static final long MAX_PAIR_BYTES = 300_000;

    private final DataGenerator data = new DataGenerator(new Dataset(11, 3L << 16, TAG_COUNT, 2));
    private final QueryGenerator queries = new QueryGenerator(5, TAG_COUNT);
    private final RoaringBitmap[] tags = new RoaringBitmap[TAG_COUNT + 1];
    private final AnswerChecker checker = new AnswerChecker(
            data,
            LongStream.range(0, REQUEST_COUNT)
                    .mapToObj(index -> new RequestTimes(index, 10 * index, 10 * index + 25))
                    .toList(),
            MAX_PAIR_BYTES);

    AnswerCheckerTest() {
        char[] scratch = new char[Dataset.CHUNK_SIZE];
        for (int rank = 1; rank <= TAG_COUNT; rank++) {
            tags[rank] = data.generateBitmap(rank, 0, 3, scratch);
        }
    }

    @Test
    void acceptsEveryStateBetweenAcknowledgedAndSent() {
        List<Answer> answers = new ArrayList<>();
        for (int request = 0; request < REQUEST_COUNT; request++) {
            for (int fromPair = 0; fromPair < UpdateGenerator.PAIRS_PER_REQUEST; fromPair += 1_000) {
                applyPairs(request, fromPair, fromPair + 1_000);
                for (int repeat = 0; repeat < 5; repeat++) {
                    Query query = queries.generateQuery(answers.size());
                    answers.add(new Answer(query, 10L * request + 1, 10L * request + 2, countQuery(query)));
                }
            }
        }
        Map<Integer, Long> tagSizes = new HashMap<>();
        for (int rank = 1; rank <= TAG_COUNT; rank++) {
            tagSizes.put(rank, tags[rank].getLongCardinality());
        }

        CheckResult result = checker.checkAnswers(answers, tagSizes);

        assertThat(result.examples()).isEmpty();
        assertThat(result.answerCount()).isEqualTo(300);
        assertThat(result.boundWidthSum()).isPositive();
    }

    @Test
    void rejectsAnErrorOfOneWhenNoRequestIsInFlight() {
        applyRequests(0, REQUEST_COUNT);
        List<Answer> answers = new ArrayList<>();
        for (int index = 0; index < 90; index++) {
            Query query = queries.generateQuery(index);
            answers.add(new Answer(query, 1_000, 1_001, countQuery(query) + index % 3 - 1));
        }

        CheckResult result = checker.checkAnswers(answers, Map.of(7, tags[7].getLongCardinality() - 1));

        assertThat(result.exactAnswerCount()).isEqualTo(90);
        assertThat(result.wrongCount()).isEqualTo(61);
    }

    @Test
    void rejectsStaleAndFutureCounts() {
        Query query = new Query(new int[][] {{21, 22, 23, 24, 25, 26}}, new int[0]);
        long stale = countQuery(query);
        applyRequests(0, REQUEST_COUNT);

        CheckResult result = checker.checkAnswers(
                List.of(new Answer(query, 100, 101, stale), new Answer(query, 11, 12, countQuery(query))), Map.of());

        assertThat(result.wrongCount()).isEqualTo(2);
    }

    @Test
    void memoryPerAnswerDoesNotGrowWithTheRequestsInFlight() {
        int inFlightCount = 500;
        AnswerChecker stalledChecker = new AnswerChecker(
                data,
                LongStream.range(0, inFlightCount)
                        .mapToObj(index -> new RequestTimes(index, 0, 1_000))
                        .toList());
        List<Answer> answers = Collections.nCopies(10_000, new Answer(Query.ofTag(1), 1, 2, 0));
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getCurrentThreadAllocatedBytes();

        List<PendingAnswer> pending = stalledChecker.prepareAnswers(answers);

        assertThat((threads.getCurrentThreadAllocatedBytes() - startBytes) / answers.size())
                .isLessThan((long) inFlightCount * Integer.BYTES);
        assertThat(pending).allMatch(answer -> answer.fromSendIndex() == 0 && answer.toSendIndex() == inFlightCount);
    }

    private void applyRequests(int fromRequest, int toRequest) {
        for (int request = fromRequest; request < toRequest; request++) {
            applyPairs(request, 0, UpdateGenerator.PAIRS_PER_REQUEST);
        }
    }

    private void applyPairs(int request, int fromPair, int toPair) {
        UpdatePairs pairs = new UpdateGenerator(data).generateRequest(request);
        for (int index = fromPair; index < toPair; index++) {
            if (pairs.isRemove()[index]) {
                tags[pairs.ranks()[index]].remove((int) pairs.userIds()[index]);
            } else {
                tags[pairs.ranks()[index]].add((int) pairs.userIds()[index]);
            }
        }
    }

    private long countQuery(Query query) {
        RoaringBitmap result = computeUnion(query.groups()[0]);
        for (int[] group : query.groups()) {
            result.and(computeUnion(group));
        }
        result.andNot(computeUnion(query.excluded()));
        return result.getLongCardinality();
    }

    private RoaringBitmap computeUnion(int[] ranks) {
        return RoaringBitmap.or(
                Arrays.stream(ranks).mapToObj(rank -> tags[rank]).iterator());
    }
}
