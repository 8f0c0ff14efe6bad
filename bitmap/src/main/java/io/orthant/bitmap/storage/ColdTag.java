package io.orthant.bitmap.storage;

import static io.orthant.bitmap.Decimals.NO_VALUE;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.IdSets;
import io.orthant.bitmap.rows.RowSet;
import io.orthant.bitmap.values.ValueSequence;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Reads a cold tag from its files and its unsaved edits, without loading it. For one thread at a time. */
final class ColdTag {
    private static final StoredTag NO_CONTENT = new StoredTag(RowSet.EMPTY, EditSequence.EMPTY, null);

    private final RangeContent content;
    private final ColdEditLog.Chain chain;

    /** The name of the tag in the files, or null if they do not count. */
    private @Nullable TagKey savedKey;

    private @Nullable StoredTag saved;

    /** The rows that any edit has removed, so that neither their saved membership nor their saved value counts. */
    private IdSet removedRows = IdSet.EMPTY;

    /** The rows whose last edit is an add. */
    private IdSet addedRows = IdSet.EMPTY;

    private boolean isResolved;

    ColdTag(RangeContent content, int tagId, long coldHandle) {
        this.content = content;
        chain = content.coldLog.readChain(coldHandle);
        savedKey = TagKey.of(content.names, tagId);
    }

    /** Returns the selection from which a tag has its first members, if it is cold and no checkpoint has saved those. */
    static @Nullable DeferredSelection findSelection(RangeContent content, int tagId) {
        long handle = content.directory.getHandle(tagId);
        return Blocks.isCold(handle)
                        && content.coldLog.readChain(handle).bulkEditsByIndex().get(0)
                                instanceof BulkEdit.Select(DeferredSelection selection)
                ? selection
                : null;
    }

    /** Returns whether reading a tag would first have to finish its selection. */
    static boolean awaitsSelection(RangeContent content, int tagId) {
        DeferredSelection selection = findSelection(content, tagId);
        return selection != null && !selection.hasEnded();
    }

    /** Returns whether a writer may leave or make the tag cold, depending on all its edits. */
    static boolean isColdOrRuns(long handle) {
        return Blocks.isCold(handle) || Blocks.getEncoding(handle) == Blocks.RUNS;
    }

    /** Returns the members, including hidden ones. */
    RowSet readRows() {
        if (chain.bulkEditsByIndex().isEmpty()) {
            return EditSequence.of(chain.edits()).applyTo(readSaved().computeMembers());
        }
        resolveEdits();
        return readKeptRows().unite(RowSet.of(addedRows));
    }

    /** Returns the values of {@code members}, which must all be in {@link #readRows}. Reads no file if each has an unsaved value. */
    ValueSequence readValues(RowSet members) {
        if (chain.edits().length == 0) {
            return readSavedValues().selectRows(members);
        }
        resolveEdits();
        long[] entries = findLastValues();
        IdSet.Builder builder = new IdSet.Builder();
        Arrays.stream(entries).forEach(entry -> builder.add(EditOrder.getKey(entry)));
        RowSet writtenRows = RowSet.of(builder.build());
        ValueSequence written = ValueSequence.of(writtenRows, () -> {
            int[] position = {0};
            return _ -> Objects.requireNonNull(chain.values())[EditOrder.getIndex(entries[position[0]++])];
        });
        if (members.subtract(writtenRows).countRows(0) == 0) {
            return written.selectRows(members);
        }
        // The files may hold the value of a former member, which an add must not bring back.
        RowSet newRows = RowSet.of(addedRows).subtract(readKeptRows());
        return readSavedValues()
                .overwriteWith(written.selectRows(writtenRows.unite(newRows)))
                .selectRows(members);
    }

    private RowSet readKeptRows() {
        return readSaved().computeMembers().subtract(RowSet.of(removedRows));
    }

    private ValueSequence readSavedValues() {
        return Objects.requireNonNullElse(readSaved().values(), ValueSequence.EMPTY);
    }

    private StoredTag readSaved() {
        if (saved == null) {
            saved = savedKey == null
                    ? NO_CONTENT
                    : Objects.requireNonNull(content.source).readTag(savedKey);
        }
        return saved;
    }

    /** Goes from the newest edit to the oldest, so that {@link #removedRows} always has the rows that later edits remove. */
    private void resolveEdits() {
        if (isResolved) {
            return;
        }
        isResolved = true;
        int[] toIndex = {chain.edits().length};
        chain.bulkEditsByIndex().reversed().forEach((index, edit) -> {
            resolveSingleEdits(index + 1, toIndex[0]);
            toIndex[0] = index;
            switch (edit) {
                case BulkEdit.Add(IdSet rows) -> addRows(rows);
                case BulkEdit.Remove(IdSet rows) -> removedRows = IdSets.unite(removedRows, rows);
                case BulkEdit.Create(IdSet rows) -> {
                    addRows(rows);
                    savedKey = null;
                }
                case BulkEdit.Select(DeferredSelection selection) -> {
                    addRows(selection.computeRows());
                    savedKey = null;
                }
                case BulkEdit.Rename(TagKey key) -> savedKey = key;
            }
        });
        resolveSingleEdits(0, toIndex[0]);
    }

    private void addRows(IdSet rows) {
        addedRows = IdSets.unite(addedRows, IdSets.subtract(rows, removedRows));
    }

    /** Also erases those of the edits' values whose rows a later edit removes. */
    private void resolveSingleEdits(int fromIndex, int toIndex) {
        int[] edits = Arrays.copyOfRange(chain.edits(), fromIndex, toIndex);
        IdSet added = EditSequence.of(edits).applyTo(RowSet.EMPTY).collectRows();
        long[] values = chain.values();
        if (values != null && !removedRows.isEmpty()) {
            long[] staleRows = IdSets.intersect(added, removedRows).toArray();
            for (int index = fromIndex; index < toIndex; index++) {
                if (Arrays.binarySearch(staleRows, chain.edits()[index]) >= 0) {
                    values[index] = NO_VALUE;
                }
            }
        }
        addRows(added);
        removedRows = IdSets.unite(
                removedRows,
                IdSet.of(Arrays.stream(edits)
                        .filter(edit -> edit < 0)
                        .mapToLong(edit -> ~edit)
                        .toArray()));
    }

    /** Returns an {@link EditOrder} entry for each row's last edit with a value, unless a removal follows that. */
    private long[] findLastValues() {
        long[] values = chain.values();
        if (values == null) {
            return new long[0];
        }
        int[] edits = chain.edits();
        long[] order = EditOrder.sortEdits(edits.length, index -> Math.max(edits[index], ~edits[index]));
        LongStream.Builder entries = LongStream.builder();
        long lastEntry = -1;
        for (int position = 0; position < order.length; position++) {
            int index = EditOrder.getIndex(order[position]);
            lastEntry = values[index] != NO_VALUE ? order[position] : edits[index] < 0 ? -1 : lastEntry;
            boolean endsRow = position + 1 == order.length
                    || EditOrder.getKey(order[position + 1]) != EditOrder.getKey(order[position]);
            if (endsRow && lastEntry >= 0) {
                entries.add(lastEntry);
                lastEntry = -1;
            }
        }
        return entries.build().toArray();
    }
}
