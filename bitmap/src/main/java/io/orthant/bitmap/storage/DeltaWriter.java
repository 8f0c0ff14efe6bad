package io.orthant.bitmap.storage;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.expression.TagSet;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.kernel.Memory;
import io.orthant.bitmap.kernel.Scratch;
import io.orthant.bitmap.kernel.ValueLists;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Appends one batch of changes to the top delta of a range. It lives for one call into the store, on one thread. Small
 * updates are blind: they read no file, so they cause no page fault and few cache misses.
 */
final class DeltaWriter implements AutoCloseable {
    /** From this many IDs on, an update becomes a container if its chunk is empty, which is smaller than as edits. */
    private static final int MIN_CONTAINER_CARDINALITY = 6;

    /** The updates whose cache misses overlap. */
    private static final int PREFETCH_COUNT = 16;

    /** Known users are looked up per chunk for this many deferred IDs, instead of per tag and chunk (journal/memory-budget.md). */
    private static final int MAX_DEFERRED_COUNT = 1 << 15;

    /** Sorting more IDs than this costs as much as the lookup of their chunk. */
    private static final int MAX_DEFERRED_CARDINALITY = 32;

    private static final ThreadLocal<Workspace> WORKSPACES = ThreadLocal.withInitial(Workspace::new);

    private static final class Workspace {
        final Scratch scratch = new Scratch();
        final TagCursor members = new TagCursor(scratch);
        final TagCursor knownUsers = new TagCursor(scratch);
        final long[] words = new long[Bitsets.WORDS];
        final TagKey[] keys = new TagKey[PREFETCH_COUNT];
        final long[] chunkIndexes = new long[PREFETCH_COUNT];
        final long[] deferredUserIds = new long[MAX_DEFERRED_COUNT];

        @SuppressWarnings("unused") // Keeps the JIT from removing the loads.
        int prefetchSink;
    }

    private final Workspace workspace = WORKSPACES.get();
    private final Scratch scratch = workspace.scratch;
    private final DeltaTags tags;
    private final DeltaMemory memory;
    private final int sequence;
    /** Sees each change at once. */
    private final RangeVersion current;

    private boolean hasDeletedUsers;
    private boolean hasDroppedTags;
    private boolean isKnownUsersOpen;
    private int deferredCount;

    /** The last layer of {@code version} must be the newest state of its delta; the version itself stays as it is. */
    DeltaWriter(RangeVersion version) {
        Delta delta = version.getTopDelta();
        tags = delta.tags;
        memory = tags.memory;
        sequence = delta.sequence + 1;
        hasDeletedUsers = delta.hasDeletedUsers();
        hasDroppedTags = delta.hasDroppedTags;
        current = new RangeVersion(version.getInterval(), version.layers.clone(), version.cachedTags);
        refreshDelta();
    }

    /** Returns the changed version. The writer must not be used afterwards. */
    RangeVersion finish() {
        refreshDelta();
        return current;
    }

    @Override
    public void close() {
        workspace.members.close();
        workspace.knownUsers.close();
        scratch.popTo(0);
    }

    void apply(UpdateBatch batch, List<TagSet> stagedTargets) {
        TagKey[] keys = workspace.keys;
        Arrays.fill(keys, TagKey.KNOWN_USERS);
        UpdateBatch.Cursor ahead = batch.openCursor();
        UpdateBatch.Cursor update = batch.openCursor();
        for (int count = keys.length; count == keys.length; ) {
            for (count = 0; count < keys.length && ahead.next(); count++) {
                int offset = ahead.getTagOffset();
                keys[count] = new TagKey(Arrays.copyOfRange(batch.getBytes(), offset, offset + ahead.getTagLength()));
                IdSet.Cursor ids = ahead.getIds();
                workspace.chunkIndexes[count] = ids.next() ? ids.getChunkIndex() : 0;
            }
            workspace.prefetchSink += tags.prefetchLogs(keys, workspace.chunkIndexes);
            for (int index = 0; index < count && update.next(); index++) {
                applyUpdate(keys[index], update);
                if (!stagedTargets.isEmpty() && isInAny(update.getTag(), stagedTargets)) {
                    stageUpdate(keys[index], update);
                }
            }
        }
        addDeferredUsers();
    }

    /** Applies an update of the tag {@code key} to its staged copy only. */
    void stageUpdate(TagKey key, UpdateBatch.Cursor update) {
        switch (update.getKind()) {
            case ADD -> changeMembers(key.toStagedKey(), update.getIds(), true);
            case REMOVE, CLEAR, DROP -> applyUpdate(key.toStagedKey(), update);
            case DELETE_USERS, ADD_KNOWN_USERS -> {}
        }
    }

    /** Adds those of {@code ids} to a staged copy that are in none of the tags {@code maskKeys}. */
    void addUnmaskedMembers(TagKey stagedKey, IdSet.Cursor ids, List<TagKey> maskKeys) {
        if (maskKeys.isEmpty()) {
            changeMembers(stagedKey, ids, true);
            return;
        }
        IdSet.Builder unmasked = new IdSet.Builder();
        while (ids.next()) {
            long users = pushIds(ids);
            for (TagKey maskKey : maskKeys) {
                Bitsets.removeAll(users, pushMembers(maskKey, ids.getChunkIndex()));
            }
            Memory.read(users, workspace.words);
            scratch.popTo(0);
            unmasked.addChunk(ids.getChunkIndex(), workspace.words);
        }
        changeMembers(stagedKey, unmasked.build().openCursor(), true);
    }

    IdSet readMembers(TagKey key) {
        IdSet.Builder ids = new IdSet.Builder();
        TagCursor cursor = workspace.members;
        cursor.open(current, key);
        for (long chunk = cursor.loadNextChunk(0);
                chunk != TagCursor.NO_CHUNK;
                chunk = cursor.loadNextChunk(chunk + 1)) {
            long members = scratch.pushCleared();
            cursor.addTo(members);
            Memory.read(members, workspace.words);
            scratch.popTo(0);
            ids.addChunk(chunk, workspace.words);
        }
        return ids.build();
    }

    /** Replaces the members of a tag with {@code ids}, and leaves the known users as they are. */
    void replaceTag(TagKey key, IdSet ids) {
        tags.addGeneration(key, TagState.REPLACED, sequence);
        changeMembers(key, ids.openCursor(), true);
    }

    /** Applies the changes that {@code source} has inside the range, as if it were stacked on this writer's delta. */
    void absorb(Delta source) {
        DeltaCursor entries = new DeltaCursor();
        Map<Long, char[]> deleted = new LinkedHashMap<>();
        entries.open(source, TagKey.DELETED_USERS);
        forEachChunk(entries, chunkIndex -> deleted.put(chunkIndex, entries.readContainer()));
        deleteUsers(deleted);
        for (TagKey key : source.listKeys()) {
            TagState state = Objects.requireNonNull(entries.open(source, key));
            if (state == TagState.DROPPED) {
                dropTag(key);
            } else if (!key.equals(TagKey.DELETED_USERS)) {
                int generation = state == TagState.REPLACED
                        ? tags.addGeneration(key, state, sequence)
                        : provideGeneration(key, state == TagState.EDITED);
                if (generation != 0) {
                    forEachChunk(entries, chunkIndex -> absorbEntry(key, generation, chunkIndex, entries));
                }
            }
        }
    }

    private static boolean isInAny(String tag, List<TagSet> tagSets) {
        return tagSets.stream().anyMatch(tagSet -> tagSet.contains(tag));
    }

    private void applyUpdate(TagKey key, UpdateBatch.Cursor update) {
        switch (update.getKind()) {
            case ADD -> {
                changeMembers(key, update.getIds(), true);
                addKnownUsers(update.getIds(), true);
            }
            case REMOVE -> changeMembers(key, update.getIds(), false);
            case CLEAR -> tags.addGeneration(key, TagState.REPLACED, sequence);
            case DROP -> dropTag(key);
            case DELETE_USERS -> {
                addDeferredUsers();
                deleteUsers(update.getIds());
            }
            case ADD_KNOWN_USERS -> addKnownUsers(update.getIds(), false);
        }
    }

    /** Returns the generation that takes a change, or 0 for a remove from a dropped tag. */
    private int provideGeneration(TagKey key, boolean isAdd) {
        int generation = tags.findGeneration(key, sequence);
        TagState state = tags.getState(generation, sequence);
        if (state == null) {
            return tags.addGeneration(key, isAdd ? TagState.EDITED : TagState.REDUCED, sequence);
        }
        if (state == TagState.DROPPED) {
            return isAdd ? tags.addGeneration(key, TagState.REPLACED, sequence) : 0;
        }
        if (isAdd && state == TagState.REDUCED) {
            tags.markAdded(generation, sequence);
        }
        return generation;
    }

    private void changeMembers(TagKey key, IdSet.Cursor ids, boolean isAdd) {
        int generation = provideGeneration(key, isAdd);
        boolean isOpen = false;
        while (generation != 0 && ids.next()) {
            long chunkIndex = ids.getChunkIndex();
            int cardinality = ids.getCardinality();
            int slot = locateLog(generation, chunkIndex);
            boolean fits = fitsLog(slot, cardinality);
            boolean isEmpty = false;
            if (!fits || cardinality >= MIN_CONTAINER_CARDINALITY) {
                // The cursor need not see this update's earlier chunks.
                if (!isOpen) {
                    workspace.members.open(current, key);
                    isOpen = true;
                }
                isEmpty = workspace.members.load(chunkIndex) == 0;
            }
            if (isEmpty && isAdd && ids.isArray()) {
                char[] values = new char[1 + cardinality];
                for (int index = 0; index < cardinality; index++) {
                    values[1 + index] = ids.getValue(index);
                }
                EditLog.replace(memory, slot, chunkIndex, Containers.encodeValues(values, scratch), sequence);
            } else if (fits) {
                for (int index = 0; index < cardinality; index++) {
                    EditLog.append(memory, slot, chunkIndex, ids.getValue(index), isAdd, sequence);
                }
            } else {
                long members = scratch.pushCleared();
                workspace.members.addTo(members);
                if (isAdd) {
                    Bitsets.addAll(members, pushIds(ids));
                } else {
                    Bitsets.removeAll(members, pushIds(ids));
                }
                replaceLog(generation, chunkIndex, members);
                scratch.popTo(0);
            }
        }
    }

    private void absorbEntry(TagKey key, int generation, long chunkIndex, DeltaCursor entry) {
        int slot = locateLog(generation, chunkIndex);
        if (entry.encoding != LayerCursor.NO_CONTAINER) {
            EditLog.replace(memory, slot, chunkIndex, entry.readContainer(), sequence);
        }
        char[] edits = entry.readEdits();
        if (fitsLog(slot, Edits.getCount(edits))) {
            for (int index = 1; index < edits.length; index++) {
                EditLog.append(
                        memory, slot, chunkIndex, edits[index], index >= Edits.getFirstAddIndex(edits), sequence);
            }
        } else {
            long members = pushMembers(key, chunkIndex);
            entry.applyEdits(members);
            replaceLog(generation, chunkIndex, members);
        }
    }

    void dropTag(TagKey key) {
        if (current.hasTag(key)) {
            tags.addGeneration(key, TagState.DROPPED, sequence);
            // Every save drops its staged copy, which must not make a compaction due.
            hasDroppedTags |= !key.isInternal();
            refreshDelta();
        }
    }

    void addKnownUsers(IdSet.Cursor ids, boolean mayDefer) {
        TagCursor known = workspace.knownUsers;
        while (ids.next()) {
            if (!isKnownUsersOpen) {
                known.open(current, TagKey.KNOWN_USERS);
                isKnownUsersOpen = true;
            }
            known.load(ids.getChunkIndex());
            if (known.isFull()) {
                continue;
            }
            if (mayDefer && ids.getCardinality() <= MAX_DEFERRED_CARDINALITY) {
                deferUsers(ids);
                continue;
            }
            IdSet unknown = findUnknownUsers(ids);
            scratch.popTo(0);
            if (!unknown.isEmpty()) {
                changeMembers(TagKey.KNOWN_USERS, unknown.openCursor(), true);
                isKnownUsersOpen = false;
            }
        }
    }

    private void deferUsers(IdSet.Cursor ids) {
        if (deferredCount + ids.getCardinality() > MAX_DEFERRED_COUNT) {
            addDeferredUsers();
        }
        for (int index = 0; index < ids.getCardinality(); index++) {
            workspace.deferredUserIds[deferredCount++] = ids.getBaseId() + ids.getValue(index);
        }
    }

    private void addDeferredUsers() {
        if (deferredCount > 0) {
            IdSet users = IdSet.of(Arrays.copyOf(workspace.deferredUserIds, deferredCount));
            deferredCount = 0;
            addKnownUsers(users.openCursor(), false);
        }
    }

    /** Returns the IDs of the current chunk of {@code ids} that are not in the loaded chunk of the known users. */
    private IdSet findUnknownUsers(IdSet.Cursor ids) {
        long known = scratch.push();
        if (!ids.isArray()) {
            Bitsets.clear(known);
            workspace.knownUsers.addTo(known);
            long users = pushIds(ids);
            Bitsets.removeAll(users, known);
            Memory.read(users, workspace.words);
            return new IdSet.Builder()
                    .addChunk(ids.getChunkIndex(), workspace.words)
                    .build();
        }
        long candidates = scratch.push();
        for (int index = 0; index < ids.getCardinality(); index++) {
            ValueLists.putValue(candidates, index, ids.getValue(index));
        }
        ValueLists.clearBits(known, candidates, ids.getCardinality());
        workspace.knownUsers.addCandidatesTo(known, candidates, ids.getCardinality());
        int count = ValueLists.retain(candidates, ids.getCardinality(), known, 0);
        if (count == 0) {
            return IdSet.EMPTY;
        }
        char[] values = new char[count];
        Memory.read(candidates, values, 0, count);
        return new IdSet.Builder().addChunk(ids.getChunkIndex(), values, count).build();
    }

    private void deleteUsers(IdSet.Cursor ids) {
        Map<Long, char[]> deleted = new LinkedHashMap<>();
        // A staged copy may hold users who are not known yet.
        boolean hasStagedTags = current.streamStagedKeys().findAny().isPresent();
        while (ids.next()) {
            long users = pushIds(ids);
            if (hasStagedTags
                    || Bitsets.countIntersection(users, pushMembers(TagKey.KNOWN_USERS, ids.getChunkIndex())) > 0) {
                deleted.put(ids.getChunkIndex(), Containers.encodeBitset(users));
            }
            scratch.popTo(0);
        }
        deleteUsers(deleted);
    }

    /** Records the users, given as containers by chunk, as a mask over the layers below, and removes them from this one. */
    private void deleteUsers(Map<Long, char[]> deleted) {
        if (deleted.isEmpty()) {
            return;
        }
        hasDeletedUsers = true;
        isKnownUsersOpen = false;
        Delta delta = refreshDelta();
        DeltaCursor entries = new DeltaCursor();
        for (TagKey key : delta.listKeys()) {
            if (!key.equals(TagKey.DELETED_USERS)) {
                entries.open(delta, key);
                forEachChunk(entries, chunkIndex -> subtractUsers(key, chunkIndex, entries, deleted.get(chunkIndex)));
            }
        }
        int generation = provideGeneration(TagKey.DELETED_USERS, true);
        entries.open(delta, TagKey.DELETED_USERS);
        deleted.forEach((chunkIndex, container) -> {
            long users = pushContainer(container);
            if (entries.seek(chunkIndex)) {
                entries.addContainerTo(users, scratch);
            }
            replaceLog(generation, chunkIndex, users);
            scratch.pop();
        });
    }

    private void subtractUsers(TagKey key, long chunkIndex, DeltaCursor entry, char @Nullable [] deleted) {
        if (deleted == null) {
            return;
        }
        long users = pushContainer(deleted);
        long added = scratch.pushCleared();
        if (entry.encoding != LayerCursor.NO_CONTAINER) {
            entry.addContainerTo(added, scratch);
        }
        entry.applyEdits(added);
        if (Bitsets.countIntersection(added, users) > 0) {
            long members = pushMembers(key, chunkIndex);
            Bitsets.removeAll(members, users);
            replaceLog(tags.findGeneration(key, sequence), chunkIndex, members);
        }
    }

    private long pushContainer(char[] container) {
        long bitset = scratch.pushCleared();
        Containers.addTo(bitset, container, scratch);
        return bitset;
    }

    private void forEachChunk(DeltaCursor entries, LongConsumer action) {
        IdInterval interval = current.getInterval();
        for (long chunkIndex = entries.findNextChunk(interval.firstId() >>> IdInterval.CHUNK_BITS);
                chunkIndex <= interval.lastId() >>> IdInterval.CHUNK_BITS;
                chunkIndex = entries.findNextChunk(chunkIndex + 1)) {
            if (entries.seek(chunkIndex)) {
                int depth = scratch.getDepth();
                action.accept(chunkIndex);
                scratch.popTo(depth);
            }
        }
    }

    /** Precedes every change of a log. */
    private int locateLog(int generation, long chunkIndex) {
        memory.set(generation + DeltaTags.LAST_SEQUENCE, sequence);
        return ChunkTree.provideSlot(memory, generation + DeltaTags.ROOT, chunkIndex);
    }

    private boolean fitsLog(int slot, int addedCount) {
        return EditLog.getCount(memory, memory.get(slot)) + addedCount <= EditLog.MAX_COUNT;
    }

    private void replaceLog(int generation, long chunkIndex, long members) {
        EditLog.replace(
                memory, locateLog(generation, chunkIndex), chunkIndex, Containers.encodeBitset(members), sequence);
    }

    private long pushMembers(TagKey key, long chunkIndex) {
        long members = scratch.pushCleared();
        workspace.members.open(current, key);
        workspace.members.load(chunkIndex);
        workspace.members.addTo(members);
        return members;
    }

    private long pushIds(IdSet.Cursor ids) {
        long bitset = scratch.push();
        ids.copyWords(workspace.words);
        Memory.write(bitset, workspace.words);
        return bitset;
    }

    private Delta refreshDelta() {
        Delta delta = new Delta(tags, sequence, hasDeletedUsers, hasDroppedTags);
        current.layers[current.layers.length - 1] = delta;
        return delta;
    }
}
