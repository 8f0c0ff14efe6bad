package io.orthant.bitmap.storage;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.kernel.Memory;
import io.orthant.bitmap.kernel.Scratch;
import io.orthant.bitmap.kernel.ValueLists;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Applies updates to the top delta of a range. Lives for one call into the store, on one thread. */
final class DeltaWriter implements AutoCloseable {
    /** New users are recorded in bulk, since each change copies the entry list of the known users. */
    private static final int MAX_PENDING_USERS = 4096;

    /** Up to this many IDs, probing the known users beats expanding their chunk. */
    private static final int MAX_PROBED_USERS = 64;

    private static final ThreadLocal<Workspace> WORKSPACES = ThreadLocal.withInitial(Workspace::new);

    private static final class Workspace {
        final Scratch scratch = new Scratch();
        final TagCursor tag = new TagCursor(scratch);
        final TagCursor knownUsers = new TagCursor(scratch);
        final long[] words = new long[Bitsets.WORDS];
        final long[] pendingUsers = new long[MAX_PENDING_USERS + Bitsets.BITS];
    }

    private final Workspace workspace = WORKSPACES.get();
    private final Scratch scratch = workspace.scratch;
    private final Object owner = new Object();
    /** A private copy whose last element follows {@link #delta}. */
    private final Layer[] layers;

    private final RangeVersion current;
    private Delta delta;
    private int pendingUserCount;

    /** The last layer of {@code version} is the delta to change; the version itself stays as it is. */
    DeltaWriter(RangeVersion version) {
        layers = version.layers.clone();
        current = new RangeVersion(version.getInterval(), layers);
        delta = (Delta) layers[layers.length - 1];
    }

    /** Returns the changed version. The writer must not be used afterwards. */
    RangeVersion finish() {
        recordPendingUsers();
        return current;
    }

    @Override
    public void close() {
        workspace.tag.close();
        workspace.knownUsers.close();
        scratch.popTo(0);
    }

    void apply(UpdateBatch batch) {
        workspace.knownUsers.open(current, TagKey.KNOWN_USERS);
        for (UpdateBatch.Cursor update = batch.openCursor(); update.next(); ) {
            int offset = update.getTagOffset();
            TagKey key = new TagKey(Arrays.copyOfRange(batch.getBytes(), offset, offset + update.getTagLength()));
            switch (update.getKind()) {
                case ADD -> {
                    changeMembers(key, update.getIds(), true);
                    addKnownUsers(update.getIds());
                }
                case REMOVE -> changeMembers(key, update.getIds(), false);
                case CLEAR -> put(new TagDelta(key, TagState.REPLACED), true);
                case DROP -> dropTag(key);
                case DELETE_USERS -> deleteUsers(update.getIds());
                case ADD_KNOWN_USERS -> addKnownUsers(update.getIds());
            }
        }
    }

    /** Replaces the members of a tag with {@code ids}, which are known users. */
    void replaceTag(TagKey key, IdSet ids) {
        put(new TagDelta(key, TagState.REPLACED), true);
        changeMembers(key, ids.openCursor(), true);
    }

    /** Applies the changes of {@code newer}, which was stacked on this writer's delta. */
    void absorb(Delta newer) {
        TagDelta deleted = newer.find(TagKey.DELETED_USERS);
        if (deleted != null) {
            deleteUsers(deleted);
        }
        for (TagDelta tag : newer.listTags()) {
            if (tag.state != TagState.EDITED) {
                put(tag, tag.state == TagState.REPLACED);
            } else if (!tag.key.equals(TagKey.DELETED_USERS)) {
                TagDelta older = delta.find(tag.key);
                TagDelta.Builder builder =
                        new TagDelta.Builder(older == null ? new TagDelta(tag.key, tag.state) : older);
                for (int index = 0; index < tag.entryCount; index++) {
                    builder.seek(tag.chunkIndexes[index]);
                    if (tag.getContainer(index) != null) {
                        builder.put(tag.getContainer(index), tag.edits[index]);
                    } else {
                        addEdits(builder, tag.chunkIndexes[index], tag.edits[index]);
                    }
                }
                put(builder.build(), false);
            }
        }
    }

    private void changeMembers(TagKey key, IdSet.Cursor ids, boolean isAdd) {
        TagDelta tag = delta.find(key);
        boolean exists = tag == null ? RangeVersion.hasTag(layers, key) : tag.state != TagState.DROPPED;
        if (!exists && !isAdd) {
            return;
        }
        if (!exists || tag == null) {
            tag = new TagDelta(key, exists ? TagState.EDITED : TagState.REPLACED);
        }
        TagDelta.Builder builder = new TagDelta.Builder(tag);
        while (ids.next()) {
            builder.seek(ids.getChunkIndex());
            if (ids.getCardinality() <= Edits.MAX_COUNT) {
                addEdits(builder, ids.getChunkIndex(), Edits.create(ids, isAdd));
                continue;
            }
            long members = pushMembers(key, ids.getChunkIndex());
            if (isAdd) {
                Bitsets.addAll(members, pushIds(ids));
            } else {
                Bitsets.removeAll(members, pushIds(ids));
            }
            builder.put(Containers.encodeBitset(members), Edits.NONE);
            scratch.popTo(0);
        }
        put(builder.build(), !exists);
    }

    private void addEdits(TagDelta.Builder builder, long chunkIndex, char[] edits) {
        char[] merged = Edits.merge(builder.getEdits(), edits);
        if (Edits.getCount(merged) <= Edits.MAX_COUNT) {
            builder.put(builder.getContainer(), merged);
            return;
        }
        long members = pushMembers(builder.getKey(), chunkIndex);
        Edits.applyToBitset(members, edits);
        builder.put(Containers.encodeBitset(members), Edits.NONE);
        scratch.pop();
    }

    private void dropTag(TagKey key) {
        if (RangeVersion.hasTag(layers, key)) {
            put(new TagDelta(key, TagState.DROPPED), false);
        }
    }

    private void addKnownUsers(IdSet.Cursor ids) {
        TagCursor known = workspace.knownUsers;
        long[] pendingUsers = workspace.pendingUsers;
        while (ids.next()) {
            known.load(ids.getChunkIndex());
            if (known.isFull()) {
                continue;
            }
            long members = scratch.push();
            if (ids.getCardinality() <= MAX_PROBED_USERS) {
                long candidates = scratch.push();
                for (int index = 0; index < ids.getCardinality(); index++) {
                    ValueLists.putValue(candidates, index, ids.getValue(index));
                }
                ValueLists.clearBits(members, candidates, ids.getCardinality());
                known.addCandidatesTo(members, candidates, ids.getCardinality());
            } else {
                Bitsets.clear(members);
                known.addTo(members);
            }
            if (ids.isArray()) {
                for (int index = 0; index < ids.getCardinality(); index++) {
                    pendingUsers[pendingUserCount] = ids.getBaseId() + ids.getValue(index);
                    pendingUserCount += Bitsets.getBit(members, ids.getValue(index)) ^ 1;
                }
            } else {
                for (int index = 0; index < Bitsets.WORDS; index++) {
                    long word = ids.getWord(index) & ~Memory.getLong(members + (long) index * Long.BYTES);
                    for (; word != 0; word &= word - 1) {
                        pendingUsers[pendingUserCount++] =
                                ids.getBaseId() + (long) index * Long.SIZE + Long.numberOfTrailingZeros(word);
                    }
                }
            }
            scratch.popTo(0);
            if (pendingUserCount >= MAX_PENDING_USERS) {
                recordPendingUsers();
            }
        }
    }

    private void recordPendingUsers() {
        if (pendingUserCount > 0) {
            IdSet users = IdSet.of(Arrays.copyOf(workspace.pendingUsers, pendingUserCount));
            pendingUserCount = 0;
            changeMembers(TagKey.KNOWN_USERS, users.openCursor(), true);
            workspace.knownUsers.open(current, TagKey.KNOWN_USERS);
        }
    }

    private void deleteUsers(IdSet.Cursor ids) {
        recordPendingUsers();
        TagDelta.Builder deleted = new TagDelta.Builder(new TagDelta(TagKey.DELETED_USERS, TagState.EDITED));
        while (ids.next()) {
            long users = pushIds(ids);
            if (Bitsets.countIntersection(users, pushMembers(TagKey.KNOWN_USERS, ids.getChunkIndex())) > 0) {
                deleted.seek(ids.getChunkIndex());
                deleted.put(Containers.encodeBitset(users), Edits.NONE);
            }
            scratch.popTo(0);
        }
        deleteUsers(deleted.build());
        workspace.knownUsers.open(current, TagKey.KNOWN_USERS);
    }

    /** Removes the users from this delta's entries, and records them as a mask over the layers below. */
    private void deleteUsers(TagDelta deleted) {
        if (deleted.entryCount == 0) {
            return;
        }
        for (TagDelta tag : delta.listTags()) {
            if (!tag.key.equals(TagKey.DELETED_USERS)) {
                subtractUsers(tag, deleted);
            }
        }
        TagDelta earlier = delta.find(TagKey.DELETED_USERS);
        TagDelta.Builder mask = new TagDelta.Builder(earlier == null ? deleted : earlier);
        for (int index = 0; earlier != null && index < deleted.entryCount; index++) {
            mask.seek(deleted.chunkIndexes[index]);
            long users = pushContainer(deleted.getContainer(index));
            Bitsets.addAll(users, pushContainer(mask.getContainer()));
            mask.put(Containers.encodeBitset(users), Edits.NONE);
            scratch.popTo(0);
        }
        put(mask.build(), false);
    }

    private void subtractUsers(TagDelta tag, TagDelta deleted) {
        TagDelta.Builder builder = new TagDelta.Builder(tag);
        int position = 0;
        for (int index = 0; index < tag.entryCount; index++) {
            position = deleted.findPosition(tag.chunkIndexes[index], position);
            if (position == deleted.entryCount || deleted.chunkIndexes[position] != tag.chunkIndexes[index]) {
                continue;
            }
            long users = pushContainer(deleted.getContainer(position));
            char[] container = tag.getContainer(index);
            char[] keptContainer = container == null ? null : Containers.subtract(container, users, scratch);
            char[] keptEdits = Edits.subtract(tag.edits[index], users);
            scratch.pop();
            if (!Arrays.equals(keptContainer, container) || keptEdits.length != tag.edits[index].length) {
                builder.seek(tag.chunkIndexes[index]);
                builder.put(keptContainer, keptEdits);
            }
        }
        if (builder.hasChanges()) {
            put(builder.build(), false);
        }
    }

    private long pushMembers(TagKey key, long chunkIndex) {
        long members = scratch.pushCleared();
        workspace.tag.open(current, key);
        workspace.tag.load(chunkIndex);
        workspace.tag.addTo(members);
        return members;
    }

    private long pushIds(IdSet.Cursor ids) {
        long bitset = scratch.push();
        ids.copyWords(workspace.words);
        Memory.write(bitset, workspace.words);
        return bitset;
    }

    private long pushContainer(char @Nullable [] container) {
        long bitset = scratch.pushCleared();
        if (container != null) {
            Containers.addTo(bitset, container, scratch);
        }
        return bitset;
    }

    private void put(TagDelta tag, boolean isCreated) {
        delta = delta.put(tag, isCreated, owner);
        layers[layers.length - 1] = delta;
    }
}
