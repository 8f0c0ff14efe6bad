package io.orthant.bitmap.kernel;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/** Links functions of the C library. */
public final class Libc {
    public static final boolean IS_LINUX = "Linux".equals(System.getProperty("os.name"));

    private Libc() {}

    /** Returns a handle of the function {@code name}, which must exist. */
    public static MethodHandle linkFunction(String name, FunctionDescriptor descriptor) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
    }
}
