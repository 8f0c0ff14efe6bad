package io.orthant.bitmap.storage;

/** Searches ascending keys, starting from the previous result. */
final class SortedKeys {
    /** Takes its source as an argument, so that a search allocates no closure. */
    interface KeyReader<T> {
        long getKey(T source, int index);
    }

    private SortedKeys() {}

    /** Returns the index of the first key that is at least {@code key}; in constant time at or just after {@code hint}. */
    static <T> int findPosition(T source, KeyReader<T> reader, int count, int hint, long key) {
        int low = 0;
        int high = count;
        if (hint < count && reader.getKey(source, hint) < key) {
            low = hint + 1;
            if (low == count || reader.getKey(source, low) >= key) {
                return low;
            }
        } else if (hint <= count && (hint == 0 || reader.getKey(source, hint - 1) < key)) {
            return hint;
        }
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (reader.getKey(source, middle) < key) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
