package io.orthant.server.transport;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Locale;
import java.util.function.ToLongFunction;

/** Traffic counters of one lane. Only the event loop writes them; a scrape may read slightly stale values. */
final class TransportMetrics {
    long sentMessageCount;
    long sentFrameCount;
    long sentBytes;
    long refusedMessageCount;
    long receivedMessageCount;
    long receivedBytes;
    long unknownMessageCount;

    TransportMetrics(MeterRegistry registry, Transport.Lane lane) {
        registerCounter(registry, lane, "sent.messages", metrics -> metrics.sentMessageCount);
        registerCounter(registry, lane, "sent.frames", metrics -> metrics.sentFrameCount);
        registerCounter(registry, lane, "sent.bytes", metrics -> metrics.sentBytes);
        registerCounter(registry, lane, "refused.messages", metrics -> metrics.refusedMessageCount);
        registerCounter(registry, lane, "received.messages", metrics -> metrics.receivedMessageCount);
        registerCounter(registry, lane, "received.bytes", metrics -> metrics.receivedBytes);
        registerCounter(registry, lane, "unknown.messages", metrics -> metrics.unknownMessageCount);
    }

    private void registerCounter(
            MeterRegistry registry, Transport.Lane lane, String name, ToLongFunction<TransportMetrics> reader) {
        FunctionCounter.builder("orthant.transport." + name, this, reader::applyAsLong)
                .tag("lane", lane.name().toLowerCase(Locale.ROOT))
                .register(registry);
    }
}
