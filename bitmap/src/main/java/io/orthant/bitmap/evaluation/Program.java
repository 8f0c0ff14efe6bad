package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.kernel.BitsetUnion;
import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.kernel.FusedPass;
import io.orthant.bitmap.kernel.Memory;
import io.orthant.bitmap.storage.MappedContainer;
import java.util.Arrays;

/** A recorded sequence of operations on bitsets. It holds only addresses, which must stay valid until it runs. */
final class Program {
    // An instruction is two longs: its first argument, then its second argument above the opcode.
    private static final int INSTRUCTION_LENGTH = 2;
    private static final int OPCODE_BITS = Byte.SIZE;

    private static final byte CLEAR_BITSET = 0;
    private static final byte ADD_CONTAINER = 1;
    private static final byte ADD_SOURCE = 2;
    private static final byte UNITE_SOURCES = 3;
    private static final byte ADD_OPERAND = 4;
    private static final byte END_CLAUSE = 5;
    private static final byte COUNT_PASS = 6;

    /** The instructions of about six plans, whose lists fit the L1 cache. */
    private static final int PREFETCH_LENGTH = 128 * INSTRUCTION_LENGTH;

    /** Enough for one chunk of a shared pass of typical queries. */
    private static final int MAX_POOLED_LENGTH = 1 << 13;

    private static final int INITIAL_LENGTH = 64;
    private static final long[] NO_COUNTS = {};

    private final BitsetUnion union = new BitsetUnion();
    private final FusedPass pass = new FusedPass();
    private long[] instructions = new long[INITIAL_LENGTH];
    private int length;

    @SuppressWarnings("unused") // Keeps the JIT from removing the loads.
    private int prefetchSink;

    void clearBitset(long bitset) {
        append(CLEAR_BITSET, bitset, 0);
    }

    /** Adds the members of a {@link MappedContainer} to {@code bitset}. */
    void addContainer(long container, long bitset) {
        append(ADD_CONTAINER, container, bitset);
    }

    /** See {@link BitsetUnion#add}. */
    void addSource(long bitset) {
        append(ADD_SOURCE, bitset, 0);
    }

    /** See {@link BitsetUnion#writeTo}. */
    void uniteSources(long target, int chunkCount) {
        append(UNITE_SOURCES, target, chunkCount);
    }

    /** See {@link FusedPass#addOperand}. */
    void addOperand(long bitset) {
        append(ADD_OPERAND, bitset, 0);
    }

    /** See {@link FusedPass#endClause}. */
    void endClause(boolean isNegated) {
        append(END_CLAUSE, isNegated ? 1 : 0, 0);
    }

    /** Executes the pass, and adds its cardinality to the count at {@code countIndex}. */
    void countPass(int countIndex, int chunkCount) {
        append(COUNT_PASS, countIndex, chunkCount);
    }

    /** Runs the instructions now, and then {@link FusedPass#execute}. */
    int runPass(long target, int chunkCount) {
        run(NO_COUNTS);
        return pass.execute(target, chunkCount);
    }

    /** Runs and removes all instructions. */
    void run(long[] counts) {
        for (int position = 0; position < length; position += INSTRUCTION_LENGTH) {
            if (position % PREFETCH_LENGTH == 0) {
                prefetchContainers(position, Math.min(length, position + PREFETCH_LENGTH));
            }
            long first = instructions[position];
            long second = instructions[position + 1] >>> OPCODE_BITS;
            switch ((byte) instructions[position + 1]) {
                case CLEAR_BITSET -> Bitsets.clear(first);
                case ADD_CONTAINER -> MappedContainer.addTo(first, second);
                case ADD_SOURCE -> union.add(first);
                case UNITE_SOURCES -> union.writeTo(first, (int) second);
                case ADD_OPERAND -> pass.addOperand(first);
                case END_CLAUSE -> pass.endClause(first != 0);
                default -> counts[(int) first] += pass.execute(0, (int) second);
            }
        }
        length = 0;
    }

    /** Discards what a failed evaluation has left. */
    void reset() {
        length = 0;
        union.reset();
        pass.reset();
        if (instructions.length > MAX_POOLED_LENGTH) {
            instructions = new long[INITIAL_LENGTH];
        }
    }

    /** One by one, the cache misses of these lists would add up. */
    private void prefetchContainers(int from, int to) {
        for (int position = from; position < to; position += INSTRUCTION_LENGTH) {
            if ((byte) instructions[position + 1] == ADD_CONTAINER) {
                long container = instructions[position];
                prefetchSink += Memory.touch(
                        MappedContainer.getAddress(container), MappedContainer.getLength(container) * Character.BYTES);
            }
        }
    }

    private void append(byte opcode, long first, long second) {
        if (length == instructions.length) {
            instructions = Arrays.copyOf(instructions, 2 * length);
        }
        instructions[length] = first;
        instructions[length + 1] = second << OPCODE_BITS | opcode;
        length += INSTRUCTION_LENGTH;
    }
}
