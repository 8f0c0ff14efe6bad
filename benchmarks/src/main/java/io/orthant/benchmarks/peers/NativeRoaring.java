package io.orthant.benchmarks.peers;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.roaringbitmap.RoaringBitmap;

/** The CRoaring library, called without a thread state transition. A bitmap is its 64-bit address. */
final class NativeRoaring implements LibraryEngine.Library<Long> {
    /** The fastest bucket size for this library. */
    static final int BUCKET_BITS = 17;

    private static final int MAX_UNION_SIZE = 64;

    /** Every function that is used takes up to two integer registers and returns at most one. */
    private static final MethodHandle CALL = Linker.nativeLinker()
            .downcallHandle(FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG), Linker.Option.critical(false));

    private final SymbolLookup symbols;
    private final Map<String, MemorySegment> functions = new HashMap<>();
    private final MemorySegment unionOperands = Arena.ofAuto().allocate(JAVA_LONG, MAX_UNION_SIZE);

    NativeRoaring(Path library) {
        symbols = SymbolLookup.libraryLookup(library, Arena.global());
    }

    @Override
    public Long convert(RoaringBitmap bitmap) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment bytes = arena.allocateFrom(JAVA_BYTE, PeerData.serialize(bitmap));
            return callFunction("portable_deserialize_safe", bytes.address(), bytes.byteSize());
        }
    }

    @Override
    public long getByteCount(Long bitmap) {
        return callFunction("portable_size_in_bytes", bitmap, 0);
    }

    @Override
    public Long or(Long left, Long right) {
        return callFunction("or", left, right);
    }

    @Override
    public Long orMany(List<Long> bitmaps) {
        for (int index = 0; index < bitmaps.size(); index++) {
            unionOperands.setAtIndex(JAVA_LONG, index, bitmaps.get(index));
        }
        return callFunction("or_many", bitmaps.size(), unionOperands.address());
    }

    @Override
    public Long and(Long left, Long right) {
        return callFunction("and", left, right);
    }

    @Override
    public void orInPlace(Long left, Long right) {
        callFunction("or_inplace", left, right);
    }

    @Override
    public void andInPlace(Long left, Long right) {
        callFunction("and_inplace", left, right);
    }

    @Override
    public void andNotInPlace(Long left, Long right) {
        callFunction("andnot_inplace", left, right);
    }

    @Override
    public long count(Long bitmap) {
        return callFunction("get_cardinality", bitmap, 0);
    }

    @Override
    public long countOr(Long left, Long right) {
        return callFunction("or_cardinality", left, right);
    }

    @Override
    public long countAnd(Long left, Long right) {
        return callFunction("and_cardinality", left, right);
    }

    @Override
    public long countAndNot(Long left, Long right) {
        return callFunction("andnot_cardinality", left, right);
    }

    @Override
    public void free(Long bitmap) {
        callFunction("free", bitmap, 0);
    }

    private long callFunction(String name, long first, long second) {
        MemorySegment function = functions.get(name);
        if (function == null) {
            function = symbols.findOrThrow("roaring_bitmap_" + name);
            functions.put(name, function);
        }
        try {
            return (long) CALL.invokeExact(function, first, second);
        } catch (Throwable e) {
            throw new IllegalStateException("roaring_bitmap_" + name + " failed", e);
        }
    }
}
