package io.orthant.bitmap.memory;

/** The memory of one read, on and outside the Java heap. The read reserves bytes before it allocates them. One thread at a time may call it. */
public interface MemoryAccount {
    MemoryAccount UNLIMITED = new MemoryAccount() {
        @Override
        public void reserveBytes(long byteCount) {}

        @Override
        public void releaseBytes(long byteCount) {}
    };

    /** @throws MemoryUnavailableException if the read must give up its memory; nothing is reserved then */
    void reserveBytes(long byteCount);

    void releaseBytes(long byteCount);

    /** Returns the most Java heap that the open operands of one evaluation may take, also if no other read waits. */
    default long getMaxHeapBytes() {
        return Long.MAX_VALUE;
    }
}
