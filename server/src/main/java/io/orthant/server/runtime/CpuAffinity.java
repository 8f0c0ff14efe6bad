package io.orthant.server.runtime;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.orthant.bitmap.kernel.Libc;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.BitSet;

/** The CPUs on which the calling thread may run. */
final class CpuAffinity {
    /** The kernel's limit of 8,192 CPUs. */
    private static final int MASK_WORDS = 128;

    private static final int MAX_FEW_CPUS = 4;

    private static final class Functions {
        static final FunctionDescriptor SIGNATURE = FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS);
        static final MethodHandle GET_AFFINITY = Libc.linkFunction("sched_getaffinity", SIGNATURE);
    }

    private CpuAffinity() {}

    static boolean hasManyCpus() {
        return getCpus().cardinality() > MAX_FEW_CPUS;
    }

    /** Returns no CPU if the kernel is not Linux or refuses the call. */
    private static BitSet getCpus() {
        if (!Libc.IS_LINUX) {
            return new BitSet();
        }
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment mask = arena.allocate(JAVA_LONG, MASK_WORDS);
            callFunction(Functions.GET_AFFINITY, mask);
            return BitSet.valueOf(mask.toArray(JAVA_LONG));
        }
    }

    private static void callFunction(MethodHandle function, MemorySegment mask) {
        try {
            int _ = (int) function.invokeExact(0, mask.byteSize(), mask);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call sched_getaffinity", e);
        }
    }
}
