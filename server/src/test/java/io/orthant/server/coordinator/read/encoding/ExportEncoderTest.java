package io.orthant.server.coordinator.read.encoding;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.server.coordinator.read.protocol.Request;
import io.orthant.server.coordinator.read.service.SelectService;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

class ExportEncoderTest {
    static Stream<IdSet> listAudiences() {
        SplittableRandom random = new SplittableRandom(1);
        return Stream.of(
                IdSet.EMPTY,
                IdSet.of(0, 9, 10, 99, 100, 999, 1000, 9999, 10_000, 10_001, (1L << 32) - 1, 1L << 32, Long.MAX_VALUE),
                IdSet.of(LongStream.range(0, 200_000).toArray()),
                IdSet.of(LongStream.concat(LongStream.range(0, 4096), LongStream.range(65_536, 65_536 + 4097))
                        .toArray()),
                IdSet.of(random.longs(300_000, 0, 1 << 21).toArray()),
                IdSet.of(random.longs(50_000, Long.MAX_VALUE - 100_000, Long.MAX_VALUE)
                        .toArray()),
                // Too many chunks to retain the summary: in a few buckets, and each in its own.
                IdSet.of(random.longs(60_000, 0, 3L << 32).toArray()),
                IdSet.of(random.longs(20_000, 0, Long.MAX_VALUE).toArray()));
    }

    @ParameterizedTest(name = "audience {index}")
    @MethodSource("listAudiences")
    void textHasOneIdPerLine(IdSet audience) {
        String expected =
                Arrays.stream(audience.toArray()).mapToObj(id -> id + "\n").collect(Collectors.joining());
        assertThat(encode(new TextEncoder(false), audience, audience)).isEqualTo(expected.getBytes(US_ASCII));
        TextEncoder measuring = new TextEncoder(true);
        assertThat(encode(measuring, audience, audience)).isEqualTo(expected.getBytes(US_ASCII));
        assertThat(measuring.findByteCount()).isEqualTo(expected.length());
    }

    @ParameterizedTest(name = "audience {index}")
    @MethodSource("listAudiences")
    void roaringEqualsTheLibrarysEncoding(IdSet audience) throws IOException {
        ByteArrayOutputStream expected = new ByteArrayOutputStream();
        Roaring64NavigableMap.bitmapOf(audience.toArray()).serializePortable(new DataOutputStream(expected));
        RoaringEncoder encoder = new RoaringEncoder();
        assertThat(encode(encoder, audience, audience)).isEqualTo(expected.toByteArray());
        assertThat(encoder.findByteCount()).isEqualTo(expected.size());
    }

    @Test
    void roaringFailsIfIdsContradictSummary() {
        IdSet summarized = IdSet.of(1, 2, 70_000);
        assertThat(encode(new RoaringEncoder(), summarized, IdSet.of(1, 70_000)))
                .isNull();
        assertThat(encode(new RoaringEncoder(), summarized, IdSet.of(1, 2))).isNull();
        assertThat(encode(new RoaringEncoder(), summarized, IdSet.of(1, 2, 70_000, 1L << 40)))
                .isNull();
    }

    private static byte @Nullable [] encode(ExportEncoder encoder, IdSet summarized, IdSet audience) {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        Iterator<IdSet> blocks = splitBlocks(audience).iterator();
        Iterator<IdSet> summaries = splitBlocks(summarized).iterator();
        while (true) {
            switch (encoder.encodeNext()) {
                case ExportEncoder.Output piece -> {
                    assertThat(piece.bytes().remaining()).isPositive();
                    output.write(
                            piece.bytes().array(),
                            piece.bytes().position(),
                            piece.bytes().remaining());
                }
                case ExportEncoder.Signal.NEEDS_IDS -> encoder.addIds(blocks.hasNext() ? blocks.next() : null);
                case ExportEncoder.Signal.NEEDS_SUMMARY -> {
                    if (summaries.hasNext()) {
                        encoder.addSummary(SelectService.summarizeIds(
                                summaries.next(),
                                encoder instanceof TextEncoder ? Request.Content.TEXT_LENGTH : Request.Content.CHUNKS));
                    } else {
                        encoder.addSummary(null);
                        summaries = splitBlocks(summarized).iterator();
                    }
                }
                case ExportEncoder.Signal.END -> {
                    return output.toByteArray();
                }
                case ExportEncoder.Signal.INCONSISTENT -> {
                    return null;
                }
            }
        }
    }

    private static List<IdSet> splitBlocks(IdSet ids) {
        List<IdSet> blocks = new ArrayList<>();
        IdSet.Builder builder = new IdSet.Builder();
        for (IdSet.Cursor cursor = ids.openCursor(); cursor.next(); ) {
            if (builder.addChunk(cursor).getByteCount() > 20_000) {
                blocks.add(builder.build());
            }
        }
        blocks.add(builder.build());
        return blocks;
    }
}
