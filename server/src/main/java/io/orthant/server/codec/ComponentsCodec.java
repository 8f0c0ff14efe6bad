package io.orthant.server.codec;

import static java.lang.invoke.MethodType.methodType;
import static java.util.Objects.requireNonNull;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.RecordComponent;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Encodes one record class as its components in declaration order. One method handle covers all components, so the JIT
 * compiles it like a hand-written method, without boxing or a virtual call per component.
 */
final class ComponentsCodec implements ValueCodec {
    private static final MethodHandles.Lookup LOOKUP = MethodHandles.lookup();

    /** The types that {@link RecordOutput} and {@link RecordInput} handle unboxed, with their methods' suffixes. */
    private static final Map<Class<?>, String> UNBOXED_TYPE_NAMES =
            Map.of(long.class, "Long", int.class, "Int", boolean.class, "Boolean");

    private final Class<?> type;
    private final RecordComponent[] components;
    private final ValueCodec[] codecs;
    private final boolean isExtensible;

    /** Created on first use, since a process needs few of its types soon after its start. */
    private volatile @Nullable MethodHandle writer;

    private volatile @Nullable MethodHandle reader;

    ComponentsCodec(Class<?> type, boolean isExtensible) {
        this.isExtensible = isExtensible;
        this.type = type;
        components = type.getRecordComponents();
        codecs = new ValueCodec[components.length];
    }

    /** Separate from the constructor, so that a record can contain its own type. */
    void resolveComponents(Function<AnnotatedType, ValueCodec> resolver) {
        int lastNumber = OptionalFieldCodec.END_MARKER;
        for (int i = 0; i < components.length; i++) {
            codecs[i] = resolver.apply(components[i].getAnnotatedType());
            OptionalField field = components[i].getAnnotation(OptionalField.class);
            if (field == null && lastNumber == OptionalFieldCodec.END_MARKER) {
                continue;
            }
            if (!isExtensible
                    || field == null
                    || field.value() <= lastNumber
                    || !(codecs[i] instanceof ContainerCodecs.NullableCodec nullable)) {
                throw new IllegalArgumentException(
                        type.getSimpleName() + "." + components[i].getName()
                                + ": optional fields need an extensible codec, and must be last, @Nullable and ascending from 1");
            }
            lastNumber = field.value();
            codecs[i] = new OptionalFieldCodec(lastNumber, nullable.valueCodec());
        }
    }

    @Override
    public void write(RecordOutput output, @Nullable Object value) {
        requireNonNull(value);
        try {
            MethodHandle handle = writer;
            (handle != null ? handle : createWriter()).invokeExact(output, value);
            if (hasEndMarker()) {
                output.writeUnsigned(OptionalFieldCodec.END_MARKER);
            }
        } catch (RuntimeException | Error e) {
            throw e;
        } catch (Throwable e) {
            throw new IllegalArgumentException("record " + type.getName() + " is not accessible", e);
        }
    }

    @Override
    public Object read(RecordInput input) {
        input.enterRecord();
        try {
            MethodHandle handle = reader;
            Object value = (Object) (handle != null ? handle : createReader()).invokeExact(input);
            if (isExtensible) {
                OptionalFieldCodec.skipFieldsBelow(input, Integer.MAX_VALUE);
            }
            if (hasEndMarker()) {
                input.readFixed(1);
            }
            return value;
        } catch (MalformedRecordException | Error e) {
            throw e;
        } catch (Throwable e) {
            throw new MalformedRecordException("invalid " + type.getSimpleName() + ": " + e, e);
        } finally {
            input.leaveRecord();
        }
    }

    /** A record without components has one too, since every encoding takes at least one byte. */
    private boolean hasEndMarker() {
        return isExtensible || codecs.length == 0;
    }

    private MethodHandle createWriter() throws ReflectiveOperationException {
        MethodHandles.Lookup recordLookup = MethodHandles.privateLookupIn(type, LOOKUP);
        MethodHandle handle = MethodHandles.empty(methodType(void.class, RecordOutput.class, type));
        for (int i = components.length - 1; i >= 0; i--) {
            MethodHandle accessor = recordLookup.unreflect(components[i].getAccessor());
            handle = MethodHandles.foldArguments(handle, MethodHandles.filterArguments(findWriter(i), 1, accessor));
        }
        handle = handle.asType(methodType(void.class, RecordOutput.class, Object.class));
        writer = handle;
        return handle;
    }

    /** {@link MethodHandles#filterArguments} runs its filters from left to right, which is the order of the encoding. */
    private MethodHandle createReader() throws ReflectiveOperationException {
        Class<?>[] parameterTypes = new Class<?>[components.length];
        MethodHandle[] readers = new MethodHandle[components.length];
        for (int i = 0; i < components.length; i++) {
            parameterTypes[i] = components[i].getType();
            readers[i] = findReader(i);
        }
        MethodHandle constructor = MethodHandles.privateLookupIn(type, LOOKUP)
                .findConstructor(type, methodType(void.class, parameterTypes));
        MethodHandle handle = MethodHandles.permuteArguments(
                        MethodHandles.filterArguments(constructor, 0, readers),
                        methodType(type, RecordInput.class),
                        new int[components.length])
                .asType(methodType(Object.class, RecordInput.class));
        reader = handle;
        return handle;
    }

    private MethodHandle findWriter(int index) throws ReflectiveOperationException {
        Class<?> componentType = components[index].getType();
        String typeName = UNBOXED_TYPE_NAMES.get(componentType);
        if (typeName != null) {
            return LOOKUP.findVirtual(RecordOutput.class, "write" + typeName, methodType(void.class, componentType));
        }
        String name = type.getSimpleName() + "." + components[index].getName();
        return LOOKUP.bind(
                        new ComponentWriter(name, codecs[index]),
                        "write",
                        methodType(void.class, RecordOutput.class, Object.class))
                .asType(methodType(void.class, RecordOutput.class, componentType));
    }

    private MethodHandle findReader(int index) throws ReflectiveOperationException {
        Class<?> componentType = components[index].getType();
        String typeName = UNBOXED_TYPE_NAMES.get(componentType);
        return typeName != null
                ? LOOKUP.findVirtual(RecordInput.class, "read" + typeName, methodType(componentType))
                : LOOKUP.findVirtual(ValueCodec.class, "read", methodType(Object.class, RecordInput.class))
                        .bindTo(codecs[index])
                        .asType(methodType(componentType, RecordInput.class));
    }

    /** Names the component in an error. */
    record ComponentWriter(String name, ValueCodec codec) {
        void write(RecordOutput output, @Nullable Object value) {
            try {
                codec.write(output, value);
            } catch (RuntimeException e) {
                throw new IllegalArgumentException("cannot encode " + name + " (null requires @Nullable): " + e, e);
            }
        }
    }

    @Override
    public void describe(StringBuilder schema, Set<Class<?>> described) {
        schema.append(type.getSimpleName());
        if (described.add(type)) {
            schema.append('(');
            for (int i = 0; i < components.length; i++) {
                schema.append(i == 0 ? "" : ", ")
                        .append(components[i].getName())
                        .append(": ");
                codecs[i].describe(schema, described);
            }
            schema.append(')');
        }
    }
}
