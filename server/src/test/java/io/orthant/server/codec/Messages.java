package io.orthant.server.codec;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The earlier version of the messages of {@link ExtensibleCodecTest}. */
interface Messages {
    enum Mode {
        SHARED
    }

    record Item(long id, @OptionalField(2) @Nullable Long weight) {}

    record Batch(List<Item> items, Mode mode) {}
}
