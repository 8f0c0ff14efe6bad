package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.storage.RangeVersion;
import io.orthant.bitmap.storage.TagCursor;
import io.orthant.bitmap.storage.TagKey;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * A prefix pattern with too many tags to keep a cursor on each. One cursor visits the tags in turn, so its memory does not
 * depend on their number. As a node it is their union.
 */
final class WidePattern implements Node {
    /** A union is computed for this many chunks per visit, since finding a tag costs more than reading one chunk of it. */
    static final int WINDOW_CHUNKS = TagCursor.WINDOW_CHUNKS;

    private final RangeVersion version;
    private final String prefix;
    private final TagCursor cursor;
    /** Tells which chunks are worth a visit. */
    private final TagCursor knownUsers;
    /** One bitset per chunk of the window; empty if the workspace had none left. */
    private final long[] window;

    private long windowStart = -WINDOW_CHUNKS;
    private long chunkIndex;

    WidePattern(Workspace workspace, RangeVersion version, String prefix, long[] window) {
        this.version = version;
        this.prefix = prefix;
        this.window = window;
        cursor = workspace.acquireCursor();
        knownUsers = workspace.acquireCursor();
        knownUsers.open(version, TagKey.KNOWN_USERS);
    }

    @Override
    public boolean load(long chunkIndex) {
        this.chunkIndex = chunkIndex;
        return knownUsers.load(chunkIndex) > 0;
    }

    @Override
    public int evaluate(long target) {
        if (window.length == 0) {
            Bitsets.clear(target);
            forEachTag(tag -> tag.addTo(target));
        } else {
            if (chunkIndex >= windowStart + WINDOW_CHUNKS) {
                computeWindow();
            }
            Bitsets.copy(target, window[(int) (chunkIndex - windowStart)]);
        }
        return Bitsets.count(target);
    }

    @Override
    public long findNextChunk(long from) {
        return knownUsers.findNextChunk(from);
    }

    /** Passes each tag that may have members in the loaded chunk to {@code action}. */
    void forEachTag(Consumer<TagCursor> action) {
        version.streamTags(prefix, null).forEach(key -> {
            cursor.open(version, key);
            if (cursor.load(chunkIndex) > 0) {
                action.accept(cursor);
            }
        });
    }

    private void computeWindow() {
        windowStart = chunkIndex;
        Arrays.stream(window).forEach(Bitsets::clear);
        version.streamTags(prefix, null).forEach(key -> {
            cursor.open(version, key);
            for (long chunk = cursor.findNextChunk(windowStart);
                    chunk < windowStart + WINDOW_CHUNKS;
                    chunk = cursor.findNextChunk(chunk + 1)) {
                cursor.load(chunk);
                cursor.addTo(window[(int) (chunk - windowStart)]);
            }
        });
    }
}
