package io.orthant.bitmap.values;

import io.orthant.bitmap.Decimals;

/** What some values need: {@code scale} decimal places, and {@code magnitude} as a bound of their absolute values in those units. */
public record ValueFormat(int scale, long magnitude) {
    public static final ValueFormat EMPTY = new ValueFormat(0, 0);

    /** The format of a tag without values. */
    public static final ValueFormat ONES = new ValueFormat(0, 1);

    public int getWidth() {
        return Decimals.findWidth(0, magnitude);
    }

    /** Returns the narrowest format that also holds {@code millionths}. */
    public ValueFormat includeValue(long millionths) {
        int newScale = Decimals.findScale(millionths, scale);
        long oldBound = magnitude * Decimals.getUnit(scale);
        if (newScale == scale && Math.abs(millionths) <= oldBound) {
            return this;
        }
        return new ValueFormat(newScale, Math.max(oldBound, Math.abs(millionths)) / Decimals.getUnit(newScale));
    }
}
