package io.orthant.bitmap.storage;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.IdSets;
import io.orthant.bitmap.rows.RowSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The edits of one tag, oldest first; {@code row} adds a row and {@code ~row} removes it. A long sequence is read in slices and
 * resolved for one part of a {@link RowSet} at a time, so it takes about 2 MiB of Java heap whatever its length.
 */
public final class EditSequence {
    public static final int MAX_SLICE_EDIT_COUNT = 8192;

    public static final EditSequence EMPTY = new EditSequence(List.of());

    /** Up to this many edits are sorted at once, which takes 28 bytes for each. */
    private static final int MAX_SORTED_EDIT_COUNT = 1 << 16;

    private static final int PART_ROWS = RowSet.PART_TILES * IdSet.CHUNK_SIZE;

    /** Consecutive edits, and the bounds of their rows. */
    public static final class Slice {
        private final Supplier<int[]> reader;
        private final int editCount;
        private final int firstPart;
        private final int lastPart;
        private final int maxAddedRow;

        /** @param reader returns the content of {@code edits}, which the slice does not keep */
        public Slice(int[] edits, Supplier<int[]> reader) {
            this.reader = reader;
            editCount = edits.length;
            int minRow = Integer.MAX_VALUE;
            int maxRow = 0;
            int maxEdit = -1;
            for (int edit : edits) {
                minRow = Math.min(minRow, toRow(edit));
                maxRow = Math.max(maxRow, toRow(edit));
                maxEdit = Math.max(maxEdit, edit);
            }
            firstPart = Math.min(minRow, maxRow) / PART_ROWS;
            lastPart = maxRow / PART_ROWS;
            maxAddedRow = maxEdit;
        }
    }

    private final List<Slice> slices;

    public EditSequence(List<Slice> slices) {
        this.slices = slices;
    }

    /** The caller must not change {@code edits} afterwards. */
    public static EditSequence of(int[] edits) {
        if (edits.length <= MAX_SLICE_EDIT_COUNT) {
            return edits.length == 0 ? EMPTY : new EditSequence(List.of(new Slice(edits, () -> edits)));
        }
        Slice[] slices = new Slice[Math.ceilDiv(edits.length, MAX_SLICE_EDIT_COUNT)];
        Arrays.setAll(slices, index -> {
            int fromIndex = index * MAX_SLICE_EDIT_COUNT;
            Supplier<int[]> reader = () ->
                    Arrays.copyOfRange(edits, fromIndex, Math.min(edits.length, fromIndex + MAX_SLICE_EDIT_COUNT));
            return new Slice(reader.get(), reader);
        });
        return new EditSequence(List.of(slices));
    }

    /** Returns these edits followed by {@code later}. */
    public EditSequence concat(EditSequence later) {
        if (slices.isEmpty()) {
            return later;
        }
        List<Slice> joined = new ArrayList<>(slices.size() + later.slices.size());
        joined.addAll(slices);
        joined.addAll(later.slices);
        return new EditSequence(joined);
    }

    /** Returns the last edit of each row, sorted by row, or null if there are too many for the heap. The caller must not change it. */
    public int @Nullable [] findLastEdits() {
        return countEdits() <= MAX_SORTED_EDIT_COUNT ? sortLastEdits() : null;
    }

    /** Passes the same edits to {@code action} for a sequence of any length, which it reads again for each part. */
    public void forEachLastEdit(IntConsumer action) {
        BitSet parts = new BitSet();
        slices.forEach(slice -> parts.set(slice.firstPart, slice.lastPart + 1));
        parts.stream().forEach(part -> forEachLastEdit(part, action));
    }

    /** Returns {@code rows} after these edits. */
    RowSet applyTo(RowSet rows) {
        if (slices.isEmpty()) {
            return rows;
        }
        int[] lastEdits = findLastEdits();
        if (lastEdits != null) {
            Changes changes = Changes.collect(action -> {
                for (int edit : lastEdits) {
                    action.accept(edit);
                }
            });
            return rows.subtract(RowSet.of(changes.removed)).unite(RowSet.of(changes.added));
        }
        int maxAddedRow =
                slices.stream().mapToInt(slice -> slice.maxAddedRow).max().orElseThrow();
        return new RowSet(Math.max(rows.getPartCount(), Math.floorDiv(maxAddedRow, PART_ROWS) + 1), part -> {
            Changes changes = Changes.collect(action -> forEachLastEdit(part, action));
            return IdSets.unite(IdSets.subtract(rows.readPart(part), changes.removed), changes.added);
        });
    }

    private record Changes(IdSet added, IdSet removed) {
        static Changes collect(Consumer<IntConsumer> sortedEdits) {
            IdSet.Builder added = new IdSet.Builder();
            IdSet.Builder removed = new IdSet.Builder();
            sortedEdits.accept(edit -> (edit < 0 ? removed : added).add(toRow(edit)));
            return new Changes(added.build(), removed.build());
        }
    }

    private long countEdits() {
        long editCount = 0;
        for (int index = 0; index < slices.size(); index++) {
            editCount += slices.get(index).editCount;
        }
        return editCount;
    }

    private int[] sortLastEdits() {
        int[] edits = slices.size() == 1 ? slices.getFirst().reader.get() : joinSlices();
        int ascendingCount = 1;
        while (ascendingCount < edits.length && toRow(edits[ascendingCount - 1]) < toRow(edits[ascendingCount])) {
            ascendingCount++;
        }
        if (ascendingCount >= edits.length) {
            return edits;
        }
        long[] order = EditOrder.sortEdits(edits.length, index -> toRow(edits[index]));
        int[] result = new int[edits.length];
        int count = 0;
        for (int index = 0; index < order.length; index++) {
            if (index + 1 == order.length || EditOrder.getKey(order[index]) != EditOrder.getKey(order[index + 1])) {
                result[count++] = edits[EditOrder.getIndex(order[index])];
            }
        }
        return count == result.length ? result : Arrays.copyOf(result, count);
    }

    private int[] joinSlices() {
        int[] edits = new int[(int) countEdits()];
        int offset = 0;
        for (Slice slice : slices) {
            System.arraycopy(slice.reader.get(), 0, edits, offset, slice.editCount);
            offset += slice.editCount;
        }
        return edits;
    }

    private void forEachLastEdit(int part, IntConsumer action) {
        int firstRow = part * PART_ROWS;
        BitSet editedOffsets = new BitSet();
        long[] removedWords = new long[PART_ROWS / Long.SIZE];
        for (Slice slice : slices) {
            if (slice.firstPart <= part && part <= slice.lastPart) {
                for (int edit : slice.reader.get()) {
                    if (toRow(edit) / PART_ROWS == part) {
                        int offset = toRow(edit) - firstRow;
                        editedOffsets.set(offset);
                        long word = removedWords[offset >>> 6];
                        removedWords[offset >>> 6] = edit < 0 ? word | 1L << offset : word & ~(1L << offset);
                    }
                }
            }
        }
        editedOffsets.stream()
                .forEach(offset -> action.accept(
                        (removedWords[offset >>> 6] >>> offset & 1) == 0 ? firstRow + offset : ~(firstRow + offset)));
    }

    private static int toRow(int edit) {
        return Math.max(edit, ~edit);
    }
}
