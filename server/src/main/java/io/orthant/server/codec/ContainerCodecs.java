package io.orthant.server.codec;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The codecs of values that wrap other values. */
final class ContainerCodecs {
    /** Larger collections grow as elements arrive, so nested counts cannot multiply one allocation. */
    private static final int MAX_INITIAL_CAPACITY = 1024;

    private ContainerCodecs() {}

    record NullableCodec(ValueCodec valueCodec) implements ValueCodec {
        @Override
        public void write(RecordOutput output, @Nullable Object value) {
            output.writeBoolean(value != null);
            if (value != null) {
                valueCodec.write(output, value);
            }
        }

        @Override
        public @Nullable Object read(RecordInput input) {
            return input.readBoolean() ? valueCodec.read(input) : null;
        }

        @Override
        public void describe(StringBuilder schema, Set<Class<?>> described) {
            valueCodec.describe(schema, described);
            schema.append('?');
        }
    }

    /** Sets keep their iteration order, so that decoding is deterministic. */
    record CollectionCodec(ValueCodec elementCodec, boolean isSet) implements ValueCodec {
        @Override
        public void write(RecordOutput output, @Nullable Object value) {
            // An iterator would cost two interface calls per element, since this method sees every kind of collection.
            @Nullable Object[] elements = ((Collection<?>) requireNonNull(value)).toArray();
            output.writeUnsigned(elements.length);
            for (Object element : elements) {
                elementCodec.write(output, element);
            }
        }

        @Override
        public Object read(RecordInput input) {
            int count = input.readCount(1);
            Collection<@Nullable Object> elements =
                    isSet ? new LinkedHashSet<>() : new ArrayList<>(Math.min(count, MAX_INITIAL_CAPACITY));
            for (int i = 0; i < count; i++) {
                elements.add(elementCodec.read(input));
            }
            return elements;
        }

        @Override
        public void describe(StringBuilder schema, Set<Class<?>> described) {
            elementCodec.describe(schema.append(isSet ? "set<" : "list<"), described);
            schema.append('>');
        }
    }

    record MapCodec(ValueCodec keyCodec, ValueCodec valueCodec, boolean isSorted) implements ValueCodec {
        @Override
        public void write(RecordOutput output, @Nullable Object value) {
            Map<?, ?> entries = (Map<?, ?>) requireNonNull(value);
            output.writeUnsigned(entries.size());
            for (Map.Entry<?, ?> entry : entries.entrySet()) {
                keyCodec.write(output, entry.getKey());
                valueCodec.write(output, entry.getValue());
            }
        }

        @Override
        public Object read(RecordInput input) {
            int count = input.readCount(2);
            Map<@Nullable Object, @Nullable Object> entries = isSorted ? new TreeMap<>() : new LinkedHashMap<>();
            for (int i = 0; i < count; i++) {
                entries.put(keyCodec.read(input), valueCodec.read(input));
            }
            return entries;
        }

        @Override
        public void describe(StringBuilder schema, Set<Class<?>> described) {
            keyCodec.describe(schema.append("map<"), described);
            valueCodec.describe(schema.append(", "), described);
            schema.append('>');
        }
    }

    /** Writes the index of the value's type and then the value. */
    static final class UnionCodec implements ValueCodec {
        private final List<ValueCodec> codecs = new ArrayList<>();
        private final List<Class<?>> types = new ArrayList<>();

        void addVariant(Class<?> type, ValueCodec codec) {
            if (types.contains(type)) {
                throw new IllegalArgumentException("type " + type.getName() + " is listed twice");
            }
            types.add(type);
            codecs.add(codec);
        }

        @Override
        public void write(RecordOutput output, @Nullable Object value) {
            Class<?> type = requireNonNull(value).getClass();
            int index = types.indexOf(type);
            if (index < 0) {
                throw new IllegalArgumentException("type " + type.getName() + " is not registered with the codec");
            }
            output.writeUnsigned(index);
            codecs.get(index).write(output, value);
        }

        @Override
        public @Nullable Object read(RecordInput input) {
            return codecs.get(input.readVariantIndex(codecs.size())).read(input);
        }

        @Override
        public void describe(StringBuilder schema, Set<Class<?>> described) {
            schema.append('{');
            for (int index = 0; index < codecs.size(); index++) {
                codecs.get(index).describe(schema.append(index == 0 ? "" : " | "), described);
            }
            schema.append('}');
        }
    }
}
