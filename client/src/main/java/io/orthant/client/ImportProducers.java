package io.orthant.client;

import io.orthant.client.ProducerIdPool.Lease;
import io.orthant.client.api.ImportFormat;
import io.orthant.client.api.ImportParameters;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.zip.CRC32C;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipInputStream;
import org.jspecify.annotations.Nullable;

/**
 * Lends producer IDs to imports. The repetition of a failed import gets that import's producer and a higher sequence, so once
 * it has succeeded, no delayed part of the failed one can apply and undo a later write.
 *
 * <p>Different imports can share an identity, so a success does not show that the failed one was repeated. Hence the imports of
 * one identity run one at a time, and after a failure they all keep its producer.
 */
final class ImportProducers {
    /** A stream can be recognized only by what is read before it is sent. */
    static final int IDENTIFYING_BYTES = 64 << 10;

    /** What those bytes hold at any level of compression, after the headers. */
    private static final int IDENTIFYING_CONTENT_BYTES = IDENTIFYING_BYTES / 2;

    /** Failures must not accumulate; a loader has far fewer imports in flight. */
    private static final int MAX_FAILURE_COUNT = 1024;

    /** What a repetition has in common with the original. */
    record Identity(ImportFormat format, @Nullable String tag, boolean replace, long startChecksum) {
        static Identity of(ImportParameters parameters, byte[] bodyStart) {
            CRC32C checksum = new CRC32C();
            checksum.update(readContentStart(
                    parameters.format(), Arrays.copyOf(bodyStart, Math.min(bodyStart.length, IDENTIFYING_BYTES))));
            return new Identity(parameters.format(), parameters.tag(), parameters.replace(), checksum.getValue());
        }

        /** Gzip and zip headers hold the current time, so a repetition that compresses its content again has other bytes. */
        private static byte[] readContentStart(ImportFormat format, byte[] bodyStart) {
            InputStream body = new ByteArrayInputStream(bodyStart);
            try (InputStream content = openGzip(body)) {
                if (format != ImportFormat.PARTS) {
                    return content instanceof GZIPInputStream
                            ? content.readNBytes(IDENTIFYING_CONTENT_BYTES)
                            : bodyStart;
                }
                try (ZipInputStream parts = new ZipInputStream(content)) {
                    parts.getNextEntry();
                    try (InputStream firstPart = openGzip(new BufferedInputStream(parts))) {
                        return firstPart.readNBytes(IDENTIFYING_CONTENT_BYTES);
                    }
                }
            } catch (IOException | IllegalArgumentException e) {
                return bodyStart; // It is a bitmap that starts like gzip, or the node reports the damage.
            }
        }

        private static InputStream openGzip(InputStream input) throws IOException {
            input.mark(2);
            int magic = input.read() | input.read() << Byte.SIZE;
            input.reset();
            return magic == GZIPInputStream.GZIP_MAGIC ? new GZIPInputStream(input) : input;
        }
    }

    /**
     * An import's exclusive use of its identity and of a producer.
     *
     * @param followsFailure whether an earlier import of this identity has failed
     * @param release completes when the next import of this identity may start
     */
    record Permit(Identity identity, Lease producer, boolean followsFailure, CompletableFuture<Boolean> release) {}

    private final ProducerIdPool pool = new ProducerIdPool();
    private final Map<Identity, CompletableFuture<Boolean>> lastReleases = new HashMap<>();

    /** The next lease of each identity that has failed, least recently used first. */
    private final Map<Identity, Lease> reservedLeases = new LinkedHashMap<>();

    /** Completes once all earlier imports of {@code identity} have released their permits. */
    synchronized CompletableFuture<Permit> acquirePermit(Identity identity) {
        CompletableFuture<Boolean> release = new CompletableFuture<>();
        CompletableFuture<Boolean> previous = lastReleases.put(identity, release);
        // On the releasing thread, a long queue of imports that fail at once would overflow the stack.
        return previous == null
                ? CompletableFuture.completedFuture(createPermit(identity, release))
                : previous.thenApplyAsync(isReleased -> createPermit(identity, release), Futures.EXECUTOR);
    }

    synchronized void releasePermit(Permit permit, boolean hasSucceeded) {
        if (hasSucceeded && !permit.followsFailure) {
            pool.release(permit.producer);
        } else {
            reservedLeases.put(
                    permit.identity, new Lease(permit.producer.producerId(), permit.producer.sequence() + 1));
        }
        if (reservedLeases.size() > MAX_FAILURE_COUNT) {
            Iterator<Lease> oldest = reservedLeases.values().iterator();
            pool.release(oldest.next());
            oldest.remove();
        }
        lastReleases.remove(permit.identity, permit.release);
        permit.release.complete(true);
    }

    private synchronized Permit createPermit(Identity identity, CompletableFuture<Boolean> release) {
        Lease reserved = reservedLeases.remove(identity);
        return new Permit(identity, reserved != null ? reserved : pool.acquire(), reserved != null, release);
    }
}
