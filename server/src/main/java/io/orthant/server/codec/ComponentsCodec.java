package io.orthant.server.codec;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.RecordComponent;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Encodes one record class as its components in declaration order. */
final class ComponentsCodec implements ValueCodec {
    /** Far above the nesting of any real message, and far below the stack limit. */
    private static final int MAX_DEPTH = 32;

    private final Class<?> type;
    private final RecordComponent[] components;
    private final MethodHandle[] accessors;
    private final MethodHandle constructor;
    private final ValueCodec[] codecs;

    ComponentsCodec(Class<?> type) {
        this.type = type;
        components = type.getRecordComponents();
        accessors = new MethodHandle[components.length];
        codecs = new ValueCodec[components.length];
        try {
            MethodHandles.Lookup lookup = MethodHandles.privateLookupIn(type, MethodHandles.lookup());
            Class<?>[] parameterTypes = new Class<?>[components.length];
            for (int i = 0; i < components.length; i++) {
                parameterTypes[i] = components[i].getType();
                accessors[i] = lookup.unreflect(components[i].getAccessor()).asType(MethodType.genericMethodType(1));
            }
            constructor = lookup.findConstructor(type, MethodType.methodType(void.class, parameterTypes))
                    .asType(MethodType.genericMethodType(components.length))
                    .asSpreader(Object[].class, components.length);
        } catch (ReflectiveOperationException e) {
            throw new IllegalArgumentException("record " + type.getName() + " is not accessible", e);
        }
    }

    /** Separate from the constructor, so that a record can contain its own type. */
    void resolveComponents(Function<AnnotatedType, ValueCodec> resolver) {
        for (int i = 0; i < components.length; i++) {
            codecs[i] = resolver.apply(components[i].getAnnotatedType());
        }
    }

    @Override
    public void write(ByteBuf output, @Nullable Object value) {
        requireNonNull(value);
        if (codecs.length == 0) {
            output.writeByte(0);
        }
        for (int i = 0; i < codecs.length; i++) {
            try {
                codecs[i].write(output, (Object) accessors[i].invokeExact(value));
            } catch (Error e) {
                throw e;
            } catch (Throwable e) {
                throw new IllegalArgumentException(
                        "cannot encode " + type.getSimpleName() + "." + components[i].getName()
                                + " (null requires @Nullable): " + e,
                        e);
            }
        }
    }

    @Override
    public Object read(ByteBuf input, int depth) {
        if (depth > MAX_DEPTH) {
            throw new MalformedRecordException("records are nested deeper than " + MAX_DEPTH + " levels");
        }
        if (codecs.length == 0) {
            input.skipBytes(1);
        }
        @Nullable Object[] arguments = new Object[codecs.length];
        for (int i = 0; i < codecs.length; i++) {
            arguments[i] = codecs[i].read(input, depth + 1);
        }
        try {
            return (Object) constructor.invokeExact(arguments);
        } catch (Error e) {
            throw e;
        } catch (Throwable e) {
            throw new MalformedRecordException("invalid " + type.getSimpleName() + ": " + e, e);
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
