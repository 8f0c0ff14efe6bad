package io.orthant.bitmap.storage;

import io.orthant.bitmap.IdInterval;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An immutable version of all tags of one range. Any thread may read it. */
public final class RangeVersion {
    public IdInterval getInterval() {
        throw new UnsupportedOperationException();
    }

    public boolean hasTag(String tag) {
        throw new UnsupportedOperationException();
    }

    public boolean hasTagWithPrefix(String prefix) {
        throw new UnsupportedOperationException();
    }
    /** Returns up to {@code limit} names from {@code fromTag} on (inclusive; null for the first), in code point order. */
    public List<String> listTags(String prefix, @Nullable String fromTag, int limit) {
        throw new UnsupportedOperationException();
    }

    public long computeDigest() {
        throw new UnsupportedOperationException();
    }
}
