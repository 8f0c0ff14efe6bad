package io.orthant.benchmarks.peers;

import java.util.List;
import org.roaringbitmap.FastAggregation;
import org.roaringbitmap.RoaringBitmap;

/** The RoaringBitmap library. */
final class JavaRoaring implements LibraryEngine.Library<RoaringBitmap> {
    /** The fastest bucket size for this library. */
    static final int BUCKET_BITS = 20;

    @Override
    public RoaringBitmap convert(RoaringBitmap bitmap) {
        return bitmap;
    }

    @Override
    public long getByteCount(RoaringBitmap bitmap) {
        return bitmap.serializedSizeInBytes();
    }

    @Override
    public RoaringBitmap or(RoaringBitmap left, RoaringBitmap right) {
        return RoaringBitmap.or(left, right);
    }

    @Override
    public RoaringBitmap orMany(List<RoaringBitmap> bitmaps) {
        return FastAggregation.or(bitmaps.iterator());
    }

    @Override
    public RoaringBitmap and(RoaringBitmap left, RoaringBitmap right) {
        return RoaringBitmap.and(left, right);
    }

    @Override
    public void orInPlace(RoaringBitmap left, RoaringBitmap right) {
        left.or(right);
    }

    @Override
    public void andInPlace(RoaringBitmap left, RoaringBitmap right) {
        left.and(right);
    }

    @Override
    public void andNotInPlace(RoaringBitmap left, RoaringBitmap right) {
        left.andNot(right);
    }

    @Override
    public long count(RoaringBitmap bitmap) {
        return bitmap.getLongCardinality();
    }

    @Override
    public long countOr(RoaringBitmap left, RoaringBitmap right) {
        return RoaringBitmap.orCardinality(left, right);
    }

    @Override
    public long countAnd(RoaringBitmap left, RoaringBitmap right) {
        return RoaringBitmap.andCardinality(left, right);
    }

    @Override
    public long countAndNot(RoaringBitmap left, RoaringBitmap right) {
        return RoaringBitmap.andNotCardinality(left, right);
    }

    @Override
    public void free(RoaringBitmap bitmap) {}
}
