package io.orthant.server.coordinator.read.service;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.orthant.server.coordinator.read.protocol.Response.TagTotals;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Builds, merges and reads {@link TagTotals}. Names stay UTF-8, whose byte order is the order of tags. */
public final class TagTotalsBuilder {
    static final TagTotals EMPTY = new TagTotals(0, new byte[0], new long[0], 0);

    private byte[] names = new byte[256];
    private long[] counts = new long[16];
    private int byteCount;
    private int tagCount;
    private long maxError;

    TagTotalsBuilder() {}

    /** Adds tags that follow all earlier ones. */
    void addTags(List<String> tags, long[] tagCounts) {
        for (int index = 0; index < tags.size(); index++) {
            byte[] name = tags.get(index).getBytes(UTF_8);
            addTag(name, 0, name.length, tagCounts[index]);
        }
    }

    /** Records that a tag with a count of at most {@code bound} is missing. */
    void recordOmission(long bound) {
        maxError = Math.max(maxError, bound);
    }

    int getTagCount() {
        return tagCount;
    }

    TagTotals build(long audienceCount) {
        return new TagTotals(audienceCount, Arrays.copyOf(names, byteCount), Arrays.copyOf(counts, tagCount), maxError);
    }

    /** Returns the sums for the first {@code limit} tags of either side. */
    static TagTotals merge(TagTotals left, TagTotals right, int limit) {
        if (right.counts().length == 0 && left.counts().length <= limit) {
            return new TagTotals(
                    left.audienceCount() + right.audienceCount(),
                    left.names(),
                    left.counts(),
                    left.maxError() + right.maxError());
        }
        TagTotalsBuilder merged = new TagTotalsBuilder();
        Cursor leftCursor = new Cursor(left);
        Cursor rightCursor = new Cursor(right);
        while (merged.tagCount < limit && (leftCursor.isValid() || rightCursor.isValid())) {
            int order = !rightCursor.isValid() ? -1 : !leftCursor.isValid() ? 1 : leftCursor.compareName(rightCursor);
            Cursor first = order <= 0 ? leftCursor : rightCursor;
            merged.addTag(
                    first.totals.names(),
                    first.getStart(),
                    first.getLength(),
                    first.getCount() + (order == 0 ? rightCursor.getCount() : 0));
            first.advance();
            if (order == 0) {
                rightCursor.advance();
            }
        }
        merged.maxError = left.maxError() + right.maxError();
        return merged.build(left.audienceCount() + right.audienceCount());
    }

    public static List<String> decodeNames(TagTotals totals) {
        List<String> decoded = new ArrayList<>(totals.counts().length);
        for (Cursor cursor = new Cursor(totals); cursor.isValid(); cursor.advance()) {
            decoded.add(new String(totals.names(), cursor.getStart(), cursor.getLength(), UTF_8));
        }
        return decoded;
    }

    void addTag(byte[] source, int start, int length, long count) {
        if (byteCount + 1 + length > names.length) {
            names = Arrays.copyOf(names, 2 * (byteCount + 1 + length));
        }
        if (tagCount == counts.length) {
            counts = Arrays.copyOf(counts, 2 * tagCount);
        }
        names[byteCount] = (byte) (length - 1);
        System.arraycopy(source, start, names, byteCount + 1, length);
        byteCount += 1 + length;
        counts[tagCount++] = count;
    }

    private static final class Cursor {
        final TagTotals totals;
        private int index;
        private int offset;

        Cursor(TagTotals totals) {
            this.totals = totals;
        }

        boolean isValid() {
            return index < totals.counts().length;
        }

        int getStart() {
            return offset + 1;
        }

        int getLength() {
            return Byte.toUnsignedInt(totals.names()[offset]) + 1;
        }

        long getCount() {
            return totals.counts()[index];
        }

        int compareName(Cursor other) {
            return Arrays.compareUnsigned(
                    totals.names(),
                    getStart(),
                    getStart() + getLength(),
                    other.totals.names(),
                    other.getStart(),
                    other.getStart() + other.getLength());
        }

        void advance() {
            offset += 1 + getLength();
            index++;
        }
    }
}
