package io.orthant.server.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.orthant.server.codec.next.Messages.Batch;
import io.orthant.server.codec.next.Messages.Item;
import io.orthant.server.codec.next.Messages.Mode;
import io.orthant.server.codec.next.Messages.Notice;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

class ExtensibleCodecTest {
    private static final RecordCodec EARLIER = RecordCodec.createExtensible(List.of(Messages.Batch.class));
    private static final RecordCodec LATER = RecordCodec.createExtensible(List.of(Notice.class, Batch.class));
    private static final Messages.Batch EARLIER_BATCH =
            new Messages.Batch(List.of(new Messages.Item(1, 7L), new Messages.Item(2, null)), Messages.Mode.SHARED);

    @Test
    void skipsUnknownFieldsOfAnyLength() {
        for (int length = 0; length < 2 * RecordOutput.WINDOW_BYTES; length++) {
            Batch batch = createBatch("x".repeat(length), Mode.SHARED);
            byte[] bytes = LATER.encode(batch);
            assertThat(EARLIER.decode(ByteBuffer.wrap(bytes))).isEqualTo(EARLIER_BATCH);
            assertThat(LATER.decode(ByteBuffer.wrap(bytes))).isEqualTo(batch);
        }
    }

    @Test
    void readsAMissingFieldAsNull() {
        assertThat(LATER.decode(ByteBuffer.wrap(EARLIER.encode(EARLIER_BATCH))))
                .isEqualTo(createBatch(null, Mode.SHARED));
    }

    @Test
    void continuesAfterAnUnknownTypeOrConstant() {
        for (Record unknown : List.<Record>of(new Notice("text"), createBatch("label", Mode.BULK))) {
            ByteBuf buffer = Unpooled.buffer();
            LATER.encode(unknown, buffer);
            LATER.encode(createBatch("label", Mode.SHARED), buffer);
            assertThatThrownBy(() -> EARLIER.decode(buffer)).isInstanceOf(UnknownVariantException.class);
            assertThat(EARLIER.decode(buffer)).isEqualTo(EARLIER_BATCH);
        }
    }

    @Test
    void rejectsOptionalFieldsInAFixedFormat() {
        assertThatThrownBy(() -> new RecordCodec(List.of(Batch.class))).hasMessageContaining("Item.label");
    }

    private static Batch createBatch(String label, Mode mode) {
        return new Batch(List.of(new Item(1, label, 7L), new Item(2, label, null)), mode);
    }
}
