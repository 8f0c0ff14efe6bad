package io.orthant.server.codec.next;

import io.orthant.server.codec.OptionalField;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A later version of the test messages in the parent package. */
public interface Messages {
    enum Mode {
        SHARED,
        BULK
    }

    record Item(
            long id,
            @OptionalField(1) @Nullable String label,
            @OptionalField(2) @Nullable Long weight) {}

    record Batch(List<Item> items, Mode mode) {}

    record Notice(String text) {}
}
