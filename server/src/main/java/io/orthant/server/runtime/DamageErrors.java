package io.orthant.server.runtime;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.orthant.bitmap.kernel.Libc;
import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.nio.charset.Charset;
import java.nio.file.FileSystemException;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Tells the I/O errors that mean a damaged file from those of its environment, such as a lack of descriptors, memory or space.
 * The latter hit all replicas at once and go away, so they must not discard any data.
 */
final class DamageErrors {
    private static final int EIO = 5;
    private static final int EISDIR = 21;

    /** Linux file systems report a wrong checksum and an inconsistent structure with these two. */
    private static final int EBADMSG = 74;

    private static final int EUCLEAN = 117;

    /** Java reports an error number only as its text, in the language of the process. */
    private static final List<String> MESSAGES = IntStream.of(EIO, EISDIR, EBADMSG, EUCLEAN)
            .mapToObj(DamageErrors::describeError)
            .toList();

    private DamageErrors() {}

    static boolean isDamage(IOException error) {
        String message = error instanceof FileSystemException named ? named.getReason() : error.getMessage();
        return error instanceof EOFException || (message != null && MESSAGES.contains(message));
    }

    static String describeError(int errorNumber) {
        try {
            MemorySegment text = (MemorySegment) Libc.linkFunction("strerror", FunctionDescriptor.of(ADDRESS, JAVA_INT))
                    .invokeExact(errorNumber);
            return text.reinterpret(Long.MAX_VALUE)
                    .getString(0, Charset.forName(System.getProperty("native.encoding")));
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call strerror", e);
        }
    }
}
