package io.orthant.bitmap.storage;

import java.util.OptionalLong;

/** The size that a staged copy had at some entry, once its {@link DeferredSelection} has ended. Its receiver must run it to its end. */
public final class DeferredCount {
    private final DeferredSelection selection;
    private final RangeContent content;
    private final int copyId;
    private OptionalLong count = OptionalLong.empty();

    /** Takes over {@code content}. */
    DeferredCount(DeferredSelection selection, RangeContent content, int copyId) {
        this.selection = selection;
        this.content = content;
        this.copyId = copyId;
    }

    /** Works for about 1 ms, and returns whether it has ended. Any thread may run the next slice, one at a time. */
    public boolean runSlice() {
        if (!selection.runSlice()) {
            return false;
        }
        try {
            count = OptionalLong.of(
                    content.createRowFilter().apply(content.readRows(copyId)).countRows());
        } catch (UnreadableTagException _) {
            // The range's source has reported the damage.
        } finally {
            content.release();
        }
        return true;
    }

    /** Is empty if the evaluation has met a damaged file. */
    public OptionalLong getCount() {
        return count;
    }
}
