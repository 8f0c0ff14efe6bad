package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.expression.Expression;
import io.orthant.bitmap.storage.RangeVersion;
import io.orthant.bitmap.storage.TagView;
import java.util.List;

/**
 * A leaf of a plan that is decided for each row by something other than membership, such as a sample. It is immutable, and equal
 * conditions select equal rows. The planner evaluates it after the cheaper factors of an intersection, and only on their result.
 */
interface Condition {
    /** The resources of a pass. The pass releases all that a filter takes from it. */
    interface Context {
        RangeVersion getVersion();

        /** Opens a tag, which reads as empty if the version lacks it. */
        TagView openView(int tagId);

        /** Returns the address of memory with undefined content, aligned to a cache line. */
        long allocateScratch(long byteCount);

        /** Adds estimated CPU time, which ends slices. */
        void addCost(long nanos);

        /** Returns the buffers that all filters share during a call. */
        Workspace getWorkspace();
    }

    /** A condition on one version. */
    interface Filter {
        /** Does under 1 ms of preparation, such as opening tags, and returns whether more remains. Precedes all other calls. */
        default boolean prepare() {
            return false;
        }

        /** Returns the estimated nanoseconds of {@link #filterTile} for a full bitset. */
        long getTileCost();

        /** Clears the bits of the rows of {@code tile} that fail the condition. Tiles come in any order. */
        void filterTile(long bitset, int tile);

        boolean testRow(int row);
    }

    /** Returns the tags that the condition reads. */
    List<Expression.TagTerm> listTagTerms();

    /** Returns whether a row without any of those tags can pass. The planner then intersects the result with the known users. */
    boolean acceptsUntaggedRows();

    Filter openFilter(Context context);
}
