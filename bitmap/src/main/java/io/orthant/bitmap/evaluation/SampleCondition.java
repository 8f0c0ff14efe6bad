package io.orthant.bitmap.evaluation;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.orthant.bitmap.expression.Expression;
import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.kernel.Memory;
import io.orthant.bitmap.kernel.RowLists;
import io.orthant.bitmap.kernel.SampleFilter;
import io.orthant.bitmap.kernel.ValueArrays;
import io.orthant.bitmap.rows.RowDictionary;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.List;

/** The rows whose ID hashes into a sample. */
record SampleCondition(SampleFilter filter, boolean isEmpty) implements Condition {
    /** Their IDs then fit the L1 cache. */
    private static final int BATCH_ROWS = 4096;

    static SampleCondition of(Expression.Sample sample) {
        try {
            ByteBuffer keys = ByteBuffer.wrap(
                    MessageDigest.getInstance("SHA-256").digest(sample.salt().getBytes(UTF_8)));
            return new SampleCondition(
                    new SampleFilter(
                            keys.getInt(),
                            keys.getInt(),
                            computeFirstHash(sample.fromBucket()),
                            computeFirstHash(sample.toBucket()) - 1),
                    sample.fromBucket() == sample.toBucket());
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("the JDK lacks SHA-256", e);
        }
    }

    @Override
    public List<Expression.TagTerm> listTagTerms() {
        return List.of();
    }

    @Override
    public boolean acceptsUntaggedRows() {
        return true;
    }

    @Override
    public Filter openFilter(Context context) {
        Workspace workspace = context.getWorkspace();
        RowDictionary dictionary = context.getVersion().getDictionary();
        return new Filter() {
            @Override
            public long getTileCost() {
                return Costs.SAMPLE_TILE;
            }

            @Override
            public void filterTile(long bitset, int tile) {
                if (isEmpty) {
                    Bitsets.fill(bitset, 0);
                }
                for (int offset = 0; offset < Bitsets.BITS && !isEmpty; offset += BATCH_ROWS) {
                    filterBatch(workspace, dictionary, bitset + offset / Byte.SIZE, tile * Bitsets.BITS + offset);
                }
                workspace.cost += Costs.VALUE_TILE;
            }

            @Override
            public boolean testRow(int row) {
                return !isEmpty && filter.selectsId(dictionary.getId(row));
            }
        };
    }

    /** Lists the IDs of the set bits, hashes only those, and moves the results back to their bits. */
    private void filterBatch(Workspace workspace, RowDictionary dictionary, long words, int firstRow) {
        long position = workspace.scratch.getPosition();
        long lowHalves = workspace.allocateRows(BATCH_ROWS);
        long bits = workspace.scratch.allocate(BATCH_ROWS / Byte.SIZE);
        boolean isConsecutive = dictionary.hasConsecutiveIds(firstRow / Bitsets.BITS);
        long firstId = isConsecutive ? dictionary.getId(firstRow) : firstRow;
        int count = RowLists.expandWords(lowHalves, words, words, BATCH_ROWS / Long.SIZE, (int) firstId);
        long highHalves = isConsecutive ? 0 : workspace.allocateRows(count);
        for (int index = 0; index < count && !isConsecutive; index++) {
            long id = dictionary.getId(Memory.getInt(lowHalves, index));
            Memory.putInt(lowHalves, index, (int) id);
            Memory.putInt(highHalves, index, (int) (id >>> Integer.SIZE));
        }
        filter.selectIds(bits, lowHalves, highHalves, (int) (firstId >>> Integer.SIZE), count);
        if (count > 0) {
            ValueArrays.selectBits(words, BATCH_ROWS / Long.SIZE, bits);
        }
        workspace.cost += isConsecutive ? count * Costs.SAMPLE_TILE / Bitsets.BITS : count * Costs.SAMPLE_ROW;
        workspace.scratch.releaseTo(position);
    }

    private static int computeFirstHash(int bucket) {
        return (int) Math.ceilDiv((long) bucket << Integer.SIZE, Expression.Sample.BUCKET_COUNT);
    }
}
