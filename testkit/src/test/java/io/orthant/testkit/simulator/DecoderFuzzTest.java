package io.orthant.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.orthant.server.codec.MalformedRecordException;
import io.orthant.server.node.WireFormat;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Mutates the messages of real runs. The decoder must return a record or reject the bytes, in bounded memory. */
class DecoderFuzzTest {
    private static final int MUTATION_COUNT = 300_000;
    private static final int SAMPLES_PER_TYPE = 64;

    /** Covers an exception's stack trace and the objects that one input byte can stand for. */
    private static final long MAX_ALLOCATED_BYTES = 1 << 20;

    @Test
    @Timeout(120)
    void mutatedMessagesAreDecodedOrRejected() {
        List<byte[]> corpus = collectCorpus();
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        RandomGenerator random = new SplittableRandom(1);
        int rejectedCount = 0;
        for (int i = 0; i < MUTATION_COUNT; i++) {
            byte[] input = mutateBytes(corpus.get(random.nextInt(corpus.size())), random);
            long allocatedBefore = threads.getCurrentThreadAllocatedBytes();
            try {
                WireFormat.CODEC.decode(ByteBuffer.wrap(input));
            } catch (MalformedRecordException e) {
                rejectedCount++;
            }
            assertThat(threads.getCurrentThreadAllocatedBytes() - allocatedBefore)
                    .isLessThan(MAX_ALLOCATED_BYTES);
        }
        assertThat(rejectedCount).isBetween(MUTATION_COUNT / 10, MUTATION_COUNT * 9 / 10);
    }

    private static List<byte[]> collectCorpus() {
        Map<String, List<byte[]>> samplesByType = new TreeMap<>();
        for (long seed = 1; seed <= 5; seed++) {
            SeedRun run = new SeedRun(seed, new RunStatistics());
            run.getSimulation().getNetwork().setObserver((_, _, _, message, byteCount) -> {
                List<byte[]> samples =
                        samplesByType.computeIfAbsent(message.getClass().getName(), _ -> new ArrayList<>());
                // Distinct lengths favour distinct structures.
                if (samples.size() < SAMPLES_PER_TYPE
                        && samples.stream().noneMatch(sample -> sample.length == byteCount)) {
                    samples.add(WireFormat.CODEC.encode(message));
                }
            });
            run.run();
        }
        return samplesByType.values().stream().flatMap(List::stream).toList();
    }

    private static byte[] mutateBytes(byte[] original, RandomGenerator random) {
        byte[] bytes = Arrays.copyOf(
                original, random.nextInt(8) == 0 ? 1 + random.nextInt(2 * original.length) : original.length);
        for (int remaining = 1 + random.nextInt(3); remaining > 0; remaining--) {
            int index = random.nextInt(bytes.length);
            switch (random.nextInt(3)) {
                case 0 -> bytes[index] ^= (byte) (1 << random.nextInt(8));
                case 1 -> bytes[index] = (byte) random.nextInt();
                // A long varint: a huge count or index.
                default -> Arrays.fill(bytes, index, Math.min(bytes.length, index + random.nextInt(12)), (byte) 0xFF);
            }
        }
        return bytes;
    }
}
