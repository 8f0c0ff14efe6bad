package io.orthant.server.http.endpoint;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import java.util.AbstractList;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One element per pair of some batches. Its iterator creates them chunk by chunk, so a response can be written without holding them all. */
final class PairList<T> extends AbstractList<T> {
    interface ElementFactory<T> {
        /** @param rank the index of {@code userId} among the IDs of {@code update} */
        T createElement(UpdateBatch.Cursor update, int rank, String userId);
    }

    private final List<UpdateBatch> batches;
    private final ElementFactory<T> factory;

    PairList(List<UpdateBatch> batches, ElementFactory<T> factory) {
        this.batches = batches;
        this.factory = factory;
    }

    @Override
    public int size() {
        return Math.toIntExact(
                batches.stream().mapToLong(UpdateBatch::getPairCount).sum());
    }

    /** Takes time in proportion to {@code index}. */
    @Override
    public T get(int index) {
        Iterator<T> elements = iterator();
        for (int skipped = Objects.checkIndex(index, size()); skipped > 0; skipped--) {
            elements.next();
        }
        return elements.next();
    }

    @Override
    public Iterator<T> iterator() {
        return new Elements();
    }

    private final class Elements implements Iterator<T> {
        private final Iterator<UpdateBatch> remainingBatches = batches.iterator();

        /** The rest of the current chunk. */
        private final ArrayDeque<String> userIds = new ArrayDeque<>();

        private UpdateBatch.@Nullable Cursor update;
        private IdSet.Cursor chunk = IdSet.EMPTY.openCursor();
        private int rank;

        @Override
        public boolean hasNext() {
            while (userIds.isEmpty()) {
                if (chunk.next()) {
                    readChunk();
                } else if (update != null && update.next()) {
                    chunk = update.getIds();
                    rank = 0;
                } else if (remainingBatches.hasNext()) {
                    update = remainingBatches.next().openCursor();
                } else {
                    return false;
                }
            }
            return true;
        }

        @Override
        public T next() {
            if (!hasNext()) {
                throw new NoSuchElementException();
            }
            return factory.createElement(Objects.requireNonNull(update), rank++, userIds.remove());
        }

        private void readChunk() {
            if (chunk.hasStrings()) {
                chunk.readStrings().forEach(userId -> userIds.add(userId.toString()));
            } else {
                chunk.forEachId(userId -> userIds.add(Long.toString(userId)));
            }
        }
    }
}
