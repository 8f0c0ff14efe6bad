package io.orthant.bitmap.evaluation;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.orthant.bitmap.expression.Expression;
import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.kernel.SampleFilter;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** Writes the rows whose ID hashes into a sample to {@code register}, whether or not they belong to a known user. */
record SampleStep(SampleFilter filter, int register) implements TileStep {
    static Step create(Expression.Sample sample, int register) {
        if (sample.fromBucket() == sample.toBucket()) {
            return Step.fillRegister(register, 0);
        }
        try {
            ByteBuffer keys = ByteBuffer.wrap(
                    MessageDigest.getInstance("SHA-256").digest(sample.salt().getBytes(UTF_8)));
            return new SampleStep(
                    new SampleFilter(
                            keys.getInt(),
                            keys.getInt(),
                            computeFirstHash(sample.fromBucket()),
                            computeFirstHash(sample.toBucket()) - 1),
                    register);
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("the JDK lacks SHA-256", e);
        }
    }

    @Override
    public void processTile(Window window, int tile) {
        Workspace workspace = window.workspace;
        for (int row = 0; row < Bitsets.BITS; row += SampleFilter.BATCH_IDS) {
            window.version
                    .getDictionary()
                    .readIds(tile * Bitsets.BITS + row, SampleFilter.BATCH_IDS, workspace.sampleIds);
            filter.writeBits(window.locateTile(register, tile) + row / Byte.SIZE, workspace.sampleIds);
        }
        workspace.cost += Costs.SAMPLE_TILE;
    }

    private static int computeFirstHash(int bucket) {
        return (int) Math.ceilDiv((long) bucket << Integer.SIZE, Expression.Sample.BUCKET_COUNT);
    }
}
