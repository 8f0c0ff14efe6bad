package io.orthant.server.replica.state;

import io.orthant.server.replica.range.ImageMetadata;
import io.orthant.server.replica.range.Operation;
import io.orthant.server.replica.range.Outcome;
import io.orthant.server.replica.range.ProducerTable;
import io.orthant.server.replica.range.RangeAttributes;
import io.orthant.server.replica.range.RangeImage;
import io.orthant.server.replica.range.ReadView;
import io.orthant.server.replica.range.Write;
import io.orthant.server.replica.tags.TagStep;
import org.jspecify.annotations.Nullable;

/**
 * The clock of a range at its first write after the conversion from release 0.1.0, kept in its attributes. A producer's record from
 * before it may stand for a save or drop that the range has applied, although the first range has no commit of it.
 */
public final class ConversionClock {
    private ConversionClock() {}

    /** Returns {@code image}, which release 0.1.0 wrote, with a pending clock. The system range has no saves or drops. */
    public static RangeImage markPending(RangeImage image) {
        ImageMetadata metadata = ImageMetadata.copyOf(image.metadata());
        if (image.descriptor().interval().isEmpty() || metadata.getAttributes().conversionClockMillis() != 0) {
            return image;
        }
        return new RangeImage(
                image.index(),
                image.term(),
                image.descriptor(),
                image.clockMillis(),
                image.producers(),
                metadata.withAttributes(metadata.getAttributes().withPendingConversion()),
                image.files());
    }

    /** Returns the outcome with which the leader refuses {@code write}, or null unless it may repeat a request to release 0.1.0. */
    public static @Nullable Outcome findRefusal(Write write, ReadView view, ProducerTable producers) {
        long conversionMillis = view.attributes().conversionClockMillis();
        if (!(write.operation() instanceof Operation.ChangeTags(TagStep.Stage _)) || conversionMillis == 0) {
            return null;
        }
        boolean isPending = conversionMillis == RangeAttributes.PENDING_CONVERSION;
        if (isPending && view.leaderTerm() == 0) {
            return Outcome.BUSY;
        }
        long clockMillis = isPending ? view.clockMillis() + 1 : conversionMillis;
        return producers.hasSequenceBefore(write.producerId(), write.sequence(), clockMillis)
                ? Outcome.STALE_SEQUENCE
                : null;
    }
}
