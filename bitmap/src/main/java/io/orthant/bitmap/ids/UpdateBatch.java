package io.orthant.bitmap.ids;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.orthant.bitmap.IdInterval;
import java.util.Arrays;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * An immutable, ordered list of updates.
 *
 * <p>The encoding is a byte with the version and flags, and the pair count, then for each update its kind, its UTF-8 tag name and its {@link
 * IdSet} blocks, the last two prefixed by their length. Names are inline instead of in a table: a range's share of a
 * scattered request rarely repeats a tag, and {@link #partition} can then copy bytes without renumbering.
 *
 * <p>Some kinds end with an <em>argument</em>, which is also prefixed by its length: {@link PackedValues} for {@code PUT} and {@code
 * INCREMENT}, and one byte with the prefix's length minus one for {@code ASSIGN}.
 *
 * <p>An {@code ADD} of the same single user as the {@code ADD} before it may have a flag in place of its IDs. So a load of string IDs that is
 * grouped by user carries and looks up each string once.
 */
public final class UpdateBatch {
    /** The ordinals are part of the encoding. */
    public enum Kind {
        /** Adds IDs to a tag and to the known users. Makes the tag known, even with no IDs. */
        ADD,
        /** Removes IDs from a tag. Never creates the tag. */
        REMOVE,
        /** Empties a tag and makes it known. Has no IDs. */
        CLEAR,
        /** Forgets a tag. Has no IDs. */
        DROP,
        /** Removes IDs from every tag and from the known users. Has no tag. */
        DELETE_USERS,
        /** Adds IDs to the known users only. Has no tag. */
        ADD_KNOWN_USERS,
        /** Like {@code DELETE_USERS}, and makes every later addition omit these IDs. Has no tag. */
        SUPPRESS_USERS,
        /** Lets later additions include these IDs again. Has no tag. */
        UNSUPPRESS_USERS,
        /** Like {@code ADD}, and sets each member's value. */
        PUT,
        /** Like {@code ADD}, and adds to each member's value, from 0 for a new one. A pair whose value would overflow stays as it is. */
        INCREMENT,
        /** Like {@code ADD}, and removes the IDs from the other tags that start with a prefix of the tag's name. */
        ASSIGN,
        /** Removes IDs from every tag with a prefix, which takes the place of the tag's name. */
        UNASSIGN;

        /** Returns whether the kind adds its IDs to its tag, and makes the tag known even with no IDs. */
        public boolean addsMembers() {
            return this == ADD || hasArgument();
        }

        public boolean addsUsers() {
            return addsMembers() || this == ADD_KNOWN_USERS;
        }

        public boolean hasValues() {
            return this == PUT || this == INCREMENT;
        }

        public boolean hasPrefix() {
            return this == ASSIGN || this == UNASSIGN;
        }

        private boolean hasArgument() {
            return hasValues() || this == ASSIGN;
        }

        public boolean deletesUsers() {
            return this == DELETE_USERS || this == SUPPRESS_USERS;
        }

        boolean affectsEveryRange() {
            return this == CLEAR || this == DROP;
        }
    }

    /** The tag name of the kinds that have no tag. */
    public static final String NO_TAG = "";

    private static final byte VERSION = 1;

    /** A flag in the version's byte; see {@link #skipsUnknownUsers}. */
    private static final int SKIPS_UNKNOWN_USERS = 0x40;

    /** Another flag; see {@link #mayHaveIncrements}. */
    private static final int HAS_INCREMENTS = 0x10;

    /** Another flag; see {@link #requiresKnownUsers}. Release 0.4.0 cannot read a batch with it. */
    private static final int REQUIRES_KNOWN_USERS = 0x20;

    /** A flag in the kind's byte; see {@link Cursor#repeatsUser}. */
    private static final int REPEATS_USER = 0x40;

    private static final int HEADER_BYTES = 1 + Long.BYTES;
    private static final Kind[] KINDS = Kind.values();

    private final byte[] bytes;

    private UpdateBatch(byte[] bytes) {
        this.bytes = bytes;
    }

    /** Wraps the result of {@link #getBytes()} without copying it, and checks only its version. */
    public static UpdateBatch wrap(byte[] bytes) {
        if (bytes.length < HEADER_BYTES
                || (bytes[0] & ~(SKIPS_UNKNOWN_USERS | HAS_INCREMENTS | REQUIRES_KNOWN_USERS)) != VERSION) {
            throw new IllegalArgumentException(
                    "not an update batch of version " + VERSION + ": length=" + bytes.length);
        }
        return new UpdateBatch(bytes);
    }

    /** Returns the encoding, not a copy; the caller must not change it. */
    public byte[] getBytes() {
        return bytes;
    }

    /** Returns the sum of the cardinalities of all updates. */
    public long getPairCount() {
        return (long) ByteSink.LONGS.get(bytes, 1);
    }

    /** Returns the sum of the cardinalities of the updates whose kind {@code filter} accepts. */
    public long countPairs(Predicate<Kind> filter) {
        long pairCount = 0;
        for (Cursor cursor = openCursor(); cursor.next(); ) {
            for (IdSet.Cursor ids = cursor.getIds(); filter.test(cursor.getKind()) && ids.next(); ) {
                pairCount += ids.getCardinality();
            }
        }
        return pairCount;
    }

    public boolean isEmpty() {
        return bytes.length == HEADER_BYTES;
    }

    /** Returns whether a range must omit from the additions every user that it does not know. */
    public boolean skipsUnknownUsers() {
        return (bytes[0] & SKIPS_UNKNOWN_USERS) != 0;
    }

    /** Returns whether this batch, or one that it is a part of, has an {@code INCREMENT}. It reads no update. */
    public boolean mayHaveIncrements() {
        return (bytes[0] & HAS_INCREMENTS) != 0;
    }

    /** Returns a copy for which {@link #skipsUnknownUsers} holds, as it does for the parts of its {@link #partition}. */
    public UpdateBatch restrictToKnownUsers() {
        return withFlag(SKIPS_UNKNOWN_USERS);
    }

    /** Returns whether a range must refuse the advance of a stream with this batch if it adds a user who is neither known nor suppressed. */
    public boolean requiresKnownUsers() {
        return (bytes[0] & REQUIRES_KNOWN_USERS) != 0;
    }

    /** Returns a copy for which {@link #requiresKnownUsers} holds, as it does for the parts of its {@link #partition}. */
    public UpdateBatch withKnownUsersRequired() {
        return withFlag(REQUIRES_KNOWN_USERS);
    }

    private UpdateBatch withFlag(int flag) {
        byte[] copy = bytes.clone();
        copy[0] |= (byte) flag;
        return new UpdateBatch(copy);
    }

    public Cursor openCursor() {
        return new Cursor(bytes);
    }

    /** Returns whether all IDs are strings, or all are integers if {@code areStrings} is false. */
    public boolean hasOnlyIds(boolean areStrings) {
        for (Cursor cursor = openCursor(); cursor.next(); ) {
            for (IdSet.Cursor ids = cursor.getIds(); ids.next(); ) {
                if (ids.hasStrings() != areStrings) {
                    return false;
                }
            }
        }
        return true;
    }

    /** Throws {@link IllegalArgumentException} unless all updates are complete and their chunks in {@code bounds}. */
    public void checkStructure(IdInterval bounds) {
        try {
            boolean mayRepeat = false;
            for (Cursor cursor = openCursor(); cursor.next(); ) {
                if (cursor.repeatsUser()) {
                    if (!mayRepeat
                            || cursor.getKind() != Kind.ADD
                            || cursor.tagLength < 0
                            || cursor.end > bytes.length) {
                        throw new IllegalArgumentException("invalid repetition of a user at offset " + cursor.offset);
                    }
                    continue;
                }
                if (cursor.tagLength < 0
                        || cursor.idsEnd < cursor.idsOffset
                        || cursor.end < cursor.argumentOffset
                        || cursor.end > bytes.length) {
                    throw new IllegalArgumentException("invalid length in the update at offset " + cursor.offset);
                }
                long idCount = cursor.getIds().checkBlocks(bounds);
                mayRepeat = idCount == 1 && cursor.getKind() == Kind.ADD;
                if (!cursor.hasValidArgument(idCount)) {
                    throw new IllegalArgumentException("invalid argument in the update at offset " + cursor.offset);
                }
            }
        } catch (IndexOutOfBoundsException e) {
            throw new IllegalArgumentException("malformed update batch of " + bytes.length + " bytes", e);
        }
    }

    /**
     * Cuts the batch in one pass, keeping the order of its updates. {@code CLEAR} and {@code DROP} go to every part, and an
     * addition without IDs goes to the first.
     *
     * @param firstIds ascending multiples of 65,536: part {@code i} ends before {@code firstIds[i + 1]}, and the first
     *     part also takes any ID below {@code firstIds[0]}
     * @return one batch per element of {@code firstIds}, or null where no update applies
     */
    public @Nullable UpdateBatch[] partition(long[] firstIds) {
        @Nullable UpdateBatch[] batches = new UpdateBatch[firstIds.length];
        if (firstIds.length == 1) {
            batches[0] = isEmpty() ? null : this;
            return batches;
        }
        @Nullable Builder[] builders = new Builder[firstIds.length];
        new BatchPartitioner(firstIds, (index, update, idsOffset, idsEnd, firstRank, idCount) -> {
                    Builder builder = builders[index];
                    if (builder == null) {
                        builder = new Builder(HEADER_BYTES + bytes.length / firstIds.length);
                        builders[index] = builder;
                    }
                    builder.copyUpdate(update, idsOffset, idsEnd, firstRank, idCount);
                })
                .distributeUpdates(openCursor());
        for (int index = 0; index < batches.length; index++) {
            Builder builder = builders[index];
            batches[index] = builder == null ? null : builder.build(bytes[0]);
        }
        return batches;
    }

    /** Returns an upper bound of the bytes of the updates in each part of {@link #partition}, without building the parts. */
    public long[] measureParts(long[] firstIds) {
        long[] byteCounts = new long[firstIds.length];
        new BatchPartitioner(
                        firstIds,
                        (index, update, idsOffset, idsEnd, _, idCount) -> byteCounts[index] += update.repeatsUser()
                                ? update.end - update.offset
                                : (long) update.idsOffset
                                        - update.offset
                                        + idsEnd
                                        - idsOffset
                                        + update.measureArgument(idCount))
                .distributeUpdates(openCursor());
        return byteCounts;
    }

    /** Iterates over the updates in order. Only the methods that return text allocate. */
    public static final class Cursor {
        private final byte[] bytes;
        private final IdSet.Cursor ids = new IdSet.Cursor();
        private int offset = HEADER_BYTES;
        private int tagOffset;
        private int tagLength;
        private int idsOffset;
        private int idsEnd;
        private int argumentOffset;
        private int end = HEADER_BYTES;

        private Cursor(byte[] bytes) {
            this.bytes = bytes;
            ids.reset(bytes, 0, 0);
        }

        /** Returns an independent cursor whose next update is this one's current update. */
        public Cursor reopen() {
            Cursor copy = new Cursor(bytes);
            copy.end = offset;
            copy.idsOffset = idsOffset;
            copy.idsEnd = idsEnd;
            return copy;
        }

        /** Advances to the next update and returns whether there is one. */
        public boolean next() {
            if (end >= bytes.length) {
                return false;
            }
            offset = end;
            tagLength = (int) ids.seek(offset + 1, bytes.length).readVarint();
            tagOffset = ids.getPosition();
            if (repeatsUser()) {
                end = tagOffset + tagLength;
                argumentOffset = end;
                return true;
            }
            int idsLength = (int) ids.seek(tagOffset + tagLength, bytes.length).readVarint();
            idsOffset = ids.getPosition();
            idsEnd = idsOffset + idsLength;
            argumentOffset = idsEnd;
            end = idsEnd;
            if (getKind().hasArgument()) {
                int argumentLength = (int) ids.seek(idsEnd, bytes.length).readVarint();
                argumentOffset = ids.getPosition();
                end = argumentOffset + argumentLength;
            }
            return true;
        }

        public Kind getKind() {
            return KINDS[bytes[offset] & ~REPEATS_USER];
        }

        /** Returns whether the encoding says that this update adds the same single user as the previous one. */
        public boolean repeatsUser() {
            return (bytes[offset] & REPEATS_USER) != 0;
        }

        public String getTag() {
            return new String(bytes, tagOffset, tagLength, UTF_8);
        }

        /** Returns the offset of the UTF-8 tag name in {@link UpdateBatch#getBytes()}. */
        public int getTagOffset() {
            return tagOffset;
        }

        public int getTagLength() {
            return tagLength;
        }

        /** Returns a shared cursor, rewound to before the update's first chunk and valid until {@link #next()}. */
        public IdSet.Cursor getIds() {
            return ids.seek(idsOffset, idsEnd);
        }

        /** Returns the millionths of the ID that has {@code rank} others before it, in a kind that {@link Kind#hasValues}. */
        public long getValue(int rank) {
            return PackedValues.getValue(bytes, argumentOffset, rank);
        }

        /** Returns the bytes of the name that are the prefix, in a kind that {@link Kind#hasPrefix}. */
        public int getPrefixLength() {
            return getKind() == Kind.ASSIGN ? Byte.toUnsignedInt(bytes[argumentOffset]) + 1 : tagLength;
        }

        public String getPrefix() {
            return new String(bytes, tagOffset, getPrefixLength(), UTF_8);
        }

        int getIdsOffset() {
            return idsOffset;
        }

        int getIdsEnd() {
            return idsEnd;
        }

        private boolean hasValidArgument(long idCount) {
            if (getKind().hasValues()) {
                return PackedValues.isValid(bytes, argumentOffset, end - argumentOffset, idCount);
            }
            return switch (getKind()) {
                case ASSIGN -> end == argumentOffset + 1 && getPrefixLength() <= tagLength;
                case UNASSIGN -> tagLength > 0;
                default -> true;
            };
        }

        /** Returns an upper bound of the bytes of the argument for {@code idCount} of the IDs. */
        private long measureArgument(long idCount) {
            return getKind().hasValues()
                    ? argumentOffset - idsEnd + PackedValues.measureValues(bytes, argumentOffset, idCount)
                    : end - idsEnd;
        }
    }

    /** Appends updates in order. Tag names must already be normalized. {@link #build()} resets it for reuse. */
    public static final class Builder {
        private final ByteSink sink;
        private IdSet.@Nullable Builder idBuilder;
        private long pairCount;
        private boolean hasIncrements;

        public Builder() {
            this(256);
        }

        public Builder(int capacityBytes) {
            sink = new ByteSink(capacityBytes);
            writeHeader();
        }

        /** Appends an update without IDs. */
        public Builder append(Kind kind, String tag) {
            return append(kind, tag, IdSet.EMPTY);
        }

        public Builder append(Kind kind, String tag, IdSet ids) {
            byte[] utf8Tag = tag.getBytes(UTF_8);
            writeKindAndTag(kind, utf8Tag, 0, utf8Tag.length);
            writeIds(ids.toBytes(), 0, ids.getByteCount(), ids.getCardinality());
            return this;
        }

        /** Appends the first {@code count} of {@code userIds}, which may contain duplicates and are sorted in place. */
        public Builder append(Kind kind, String tag, long[] userIds, int count) {
            return append(kind, tag.getBytes(UTF_8), userIds, count);
        }

        /** Like {@link #append(Kind, String, long[], int)}, for a caller that has the name in UTF-8 already. */
        public Builder append(Kind kind, byte[] utf8Tag, long[] userIds, int count) {
            return append(kind, utf8Tag, 0, utf8Tag.length, userIds, count);
        }

        /** Likewise, for a name that is a part of {@code bytes}. */
        public Builder append(Kind kind, byte[] bytes, int tagOffset, int tagLength, long[] userIds, int count) {
            writeKindAndTag(kind, bytes, tagOffset, tagLength);
            if (count == 1 && userIds[0] >= 0) {
                IdBlockEncoder.writeSingleId(sink, userIds[0]);
                pairCount++;
                return this;
            }
            if (idBuilder == null) {
                idBuilder = new IdSet.Builder();
            }
            Arrays.sort(userIds, 0, count);
            idBuilder.reset();
            for (int index = 0; index < count; index++) {
                idBuilder.add(userIds[index]);
            }
            ByteSink blocks = idBuilder.finishBlocks();
            writeIds(blocks.getArray(), 0, blocks.getSize(), idBuilder.getCardinality());
            return this;
        }

        /** Appends an {@code ADD} of the user of the previous update, which must be an {@code ADD} of one user. */
        public Builder appendForSameUser(byte[] utf8Tag) {
            writeHead(Kind.ADD.ordinal() | REPEATS_USER, utf8Tag, 0, utf8Tag.length);
            pairCount++;
            return this;
        }

        /** Appends a kind that {@link Kind#hasValues}. */
        public Builder appendValues(Kind kind, String tag, IdValues pairs) {
            if (!kind.hasValues()) {
                throw new IllegalArgumentException("kind " + kind + " has no values");
            }
            hasIncrements |= kind == Kind.INCREMENT;
            IdSet ids = pairs.getIds();
            writeHead(kind, tag.getBytes(UTF_8));
            writeIds(ids.toBytes(), 0, ids.getByteCount(), ids.getCardinality());
            PackedValues.writeValues(sink, pairs.getValues(), (int) ids.getCardinality());
            return this;
        }

        /** Appends an {@code ASSIGN}, or an {@code UNASSIGN} if {@code tag} is null. */
        public Builder appendAssignment(String prefix, @Nullable String tag, IdSet ids) {
            if (prefix.isEmpty() || (tag != null && !tag.startsWith(prefix))) {
                throw new IllegalArgumentException(
                        "prefix '" + prefix + "' is empty or does not start tag '" + tag + "'");
            }
            if (tag == null) {
                return append(Kind.UNASSIGN, prefix, ids);
            }
            writeHead(Kind.ASSIGN, tag.getBytes(UTF_8));
            writeIds(ids.toBytes(), 0, ids.getByteCount(), ids.getCardinality());
            sink.writeVarint(1);
            sink.writeByte(prefix.getBytes(UTF_8).length - 1);
            return this;
        }

        /** Appends a copy of {@code update}. */
        public Builder appendUpdate(Cursor update) {
            long idCount = 0;
            for (IdSet.Cursor chunk = update.getIds(); chunk.next(); ) {
                idCount += chunk.getCardinality();
            }
            hasIncrements |= update.getKind() == Kind.INCREMENT;
            if (update.repeatsUser()) {
                copyKindAndTag(update);
                writeIds(update.bytes, update.idsOffset, update.idsEnd - update.idsOffset, idCount);
            } else {
                copyUpdate(update, update.idsOffset, update.idsEnd, 0, idCount);
            }
            return this;
        }

        /** Appends {@code update}, which has no values, with other IDs, and resets {@code ids}. */
        public Builder appendWithIds(Cursor update, IdSet.Builder ids) {
            if (update.getKind().hasValues()) {
                throw new IllegalArgumentException("kind " + update.getKind() + " needs a value for each ID");
            }
            ByteSink blocks = ids.finishBlocks();
            copyKindAndTag(update);
            writeIds(blocks.getArray(), 0, blocks.getSize(), ids.getCardinality());
            copyArgument(update);
            ids.reset();
            return this;
        }

        public Builder appendAll(UpdateBatch batch) {
            sink.writeBytes(batch.bytes, HEADER_BYTES, batch.bytes.length - HEADER_BYTES);
            pairCount += batch.getPairCount();
            hasIncrements |= batch.mayHaveIncrements();
            return this;
        }

        public int getByteCount() {
            return sink.getSize();
        }

        /** Returns the number of pairs so far; an ID that one update repeats counts once. */
        public long getPairCount() {
            return pairCount;
        }

        public boolean isEmpty() {
            return sink.getSize() == HEADER_BYTES;
        }

        public UpdateBatch build() {
            return build(VERSION);
        }

        private UpdateBatch build(byte versionAndFlags) {
            byte[] bytes = sink.toByteArray();
            bytes[0] = (byte) (versionAndFlags | (hasIncrements ? HAS_INCREMENTS : 0));
            hasIncrements = false;
            ByteSink.LONGS.set(bytes, 1, pairCount);
            sink.clear();
            pairCount = 0;
            writeHeader();
            return new UpdateBatch(bytes);
        }

        private void copyUpdate(Cursor update, int idsOffset, int idsEnd, long firstRank, long idCount) {
            if (idsOffset == update.idsOffset && idsEnd == update.idsEnd) {
                sink.writeBytes(update.bytes, update.offset, update.end - update.offset);
                pairCount += idCount;
            } else {
                copyKindAndTag(update);
                writeIds(update.bytes, idsOffset, idsEnd - idsOffset, idCount);
                if (update.getKind().hasValues()) {
                    PackedValues.copyValues(sink, update.bytes, update.argumentOffset, (int) firstRank, (int) idCount);
                } else {
                    copyArgument(update);
                }
            }
        }

        private void copyArgument(Cursor update) {
            if (update.getKind().hasArgument()) {
                sink.writeBytes(update.bytes, update.idsEnd, update.end - update.idsEnd);
            }
        }

        private void copyKindAndTag(Cursor update) {
            writeHead(update.getKind(), update.bytes, update.tagOffset, update.tagLength);
        }

        private void writeHeader() {
            sink.writeByte(VERSION);
            sink.writeLong(0);
        }

        private void writeKindAndTag(Kind kind, byte[] bytes, int tagOffset, int tagLength) {
            if (kind.hasArgument()) {
                throw new IllegalArgumentException("kind " + kind + " needs values or a prefix");
            }
            writeHead(kind, bytes, tagOffset, tagLength);
        }

        private void writeHead(Kind kind, byte[] utf8Tag) {
            writeHead(kind, utf8Tag, 0, utf8Tag.length);
        }

        private void writeHead(Kind kind, byte[] bytes, int tagOffset, int tagLength) {
            writeHead(kind.ordinal(), bytes, tagOffset, tagLength);
        }

        private void writeHead(int kindAndFlag, byte[] bytes, int tagOffset, int tagLength) {
            sink.writeByte(kindAndFlag);
            sink.writeVarint(tagLength);
            sink.writeBytes(bytes, tagOffset, tagLength);
        }

        private void writeIds(byte[] blocks, int offset, int length, long idCount) {
            sink.writeVarint(length);
            sink.writeBytes(blocks, offset, length);
            pairCount += idCount;
        }
    }
}
