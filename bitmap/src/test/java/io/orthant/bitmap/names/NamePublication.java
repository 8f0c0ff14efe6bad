package io.orthant.bitmap.names;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.reflect.Field;

/** Stages the state that readers see while a writer is between the last two statements of {@link NameTable#addName}. */
public final class NamePublication {
    private NamePublication() {}

    /** Adds {@code name}, and runs {@code reader} while the dictionary counts that name but cannot find it. */
    public static void addNameAround(TagDictionary dictionary, String name, Runnable reader)
            throws ReflectiveOperationException {
        Object table = getField(TagDictionary.class, "table").get(dictionary);
        Field buckets = getField(NameTable.class, "buckets");
        long[] earlierBuckets = ((long[]) buckets.get(table)).clone();
        try (TagDictionary.Pin pin = dictionary.pinIds()) {
            pin.provideId(name.getBytes(UTF_8));
            Object laterBuckets = buckets.get(table);
            buckets.set(table, earlierBuckets);
            reader.run();
            buckets.set(table, laterBuckets);
        }
    }

    private static Field getField(Class<?> type, String fieldName) throws NoSuchFieldException {
        Field field = type.getDeclaredField(fieldName);
        field.setAccessible(true);
        return field;
    }
}
