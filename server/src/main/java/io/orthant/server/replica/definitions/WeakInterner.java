package io.orthant.server.replica.definitions;

import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.WeakHashMap;

/** Maps equal immutable values to one object, for as long as something else refers to it. Thread-safe. */
final class WeakInterner<T> {
    private final Map<T, WeakReference<T>> references = new WeakHashMap<>();

    synchronized T intern(T value) {
        WeakReference<T> reference = references.get(value);
        T interned = reference == null ? null : reference.get();
        if (interned != null) {
            return interned;
        }
        references.put(value, new WeakReference<>(value));
        return value;
    }
}
