package io.orthant.client;

import io.orthant.client.ProducerIdPool.Lease;
import io.orthant.client.api.ImportFormat;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Lends producer IDs to imports. The repetition of a failed import gets that import's producer and a higher sequence, so once
 * it has succeeded, no delayed part of the failed one can apply and undo a later write.
 */
final class ImportProducers {
    /** A stream can be recognized only by what is read before it is sent. */
    static final int IDENTIFYING_BYTES = 64 << 10;

    /** Failures that are never repeated must not accumulate; a loader has far fewer imports in flight. */
    private static final int MAX_FAILURE_COUNT = 1024;

    /** What a repetition has in common with the original. */
    record Identity(ImportFormat format, @Nullable String tag, boolean replace, long startChecksum) {
        static Identity of(ImportFormat format, @Nullable String tag, boolean replace, byte[] bodyStart) {
            CRC32C checksum = new CRC32C();
            checksum.update(bodyStart, 0, Math.min(bodyStart.length, IDENTIFYING_BYTES));
            return new Identity(format, tag, replace, checksum.getValue());
        }
    }

    private record Failure(Identity identity, Lease producer) {}

    private final ProducerIdPool pool = new ProducerIdPool();
    private final Deque<Failure> failures = new ArrayDeque<>();

    synchronized Lease acquireProducer(Identity identity) {
        for (Iterator<Failure> iterator = failures.iterator(); iterator.hasNext(); ) {
            Failure failure = iterator.next();
            if (failure.identity.equals(identity)) {
                iterator.remove();
                return new Lease(failure.producer.producerId(), failure.producer.sequence() + 1);
            }
        }
        return pool.acquire();
    }

    synchronized void releaseProducer(Identity identity, Lease producer, boolean hasSucceeded) {
        if (hasSucceeded) {
            pool.release(producer);
            return;
        }
        failures.add(new Failure(identity, producer));
        if (failures.size() > MAX_FAILURE_COUNT) {
            pool.release(failures.remove().producer);
        }
    }
}
