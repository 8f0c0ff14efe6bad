package io.orthant.server.ingest.batch;

import io.orthant.bitmap.expression.TagNames;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Numbers the tags of an import; spellings with the same normal form get the same number. It looks up the parser's
 * characters in flat arrays, because a {@code HashMap} of strings spent a third of the import on cache misses
 * (journal/import.md).
 */
final class TagTable {
    /** A spelling is stored as its length, the two halves of its tag's number, and its characters. */
    private static final int HEADER_CHARS = 3;

    /** Random, so that no input makes its names collide. */
    private final long multiplier = ThreadLocalRandom.current().nextLong() | 1;

    private final List<byte[]> utf8Names = new ArrayList<>();

    /** Open addressing, at most half full: an offset in {@code spellings}, or 0 for none. */
    private int[] slots = new int[256];

    private char[] spellings = new char[1024];
    private int spellingsEnd = 1;
    private int spellingCount;

    int getTagCount() {
        return utf8Names.size();
    }

    byte[] getUtf8Name(int tagNumber) {
        return utf8Names.get(tagNumber);
    }

    /** Estimates the heap use. */
    long getByteCount() {
        return 4L * spellingsEnd + 48L * spellingCount;
    }

    /** @throws IllegalArgumentException if the characters are not a valid tag name */
    int internTag(char[] buffer, int start, int end) {
        int slot = findSlot(buffer, start, end);
        int offset = slots[slot];
        if (offset != 0) {
            return spellings[offset + 1] << Character.SIZE | spellings[offset + 2];
        }
        String spelling = new String(buffer, start, end - start);
        String name = TagNames.normalize(spelling);
        int tagNumber;
        if (name.equals(spelling)) {
            tagNumber = utf8Names.size();
            utf8Names.add(name.getBytes(StandardCharsets.UTF_8));
        } else {
            tagNumber = internTag(name.toCharArray(), 0, name.length());
        }
        addSpelling(spelling, tagNumber);
        return tagNumber;
    }

    private void addSpelling(String spelling, int tagNumber) {
        int offset = spellingsEnd;
        spellingsEnd += HEADER_CHARS + spelling.length();
        if (spellingsEnd > spellings.length) {
            spellings = Arrays.copyOf(spellings, spellingsEnd * 3 / 2);
        }
        spellings[offset] = (char) spelling.length();
        spellings[offset + 1] = (char) (tagNumber >>> Character.SIZE);
        spellings[offset + 2] = (char) tagNumber;
        spelling.getChars(0, spelling.length(), spellings, offset + HEADER_CHARS);
        insertOffset(offset);
        if (++spellingCount * 2 > slots.length) {
            int[] oldSlots = slots;
            slots = new int[oldSlots.length * 2];
            Arrays.stream(oldSlots).filter(oldOffset -> oldOffset != 0).forEach(this::insertOffset);
        }
    }

    private void insertOffset(int offset) {
        slots[findSlot(spellings, offset + HEADER_CHARS, offset + HEADER_CHARS + spellings[offset])] = offset;
    }

    /** Returns the slot that holds the spelling, or the empty slot where it belongs. */
    private int findSlot(char[] buffer, int start, int end) {
        long hash = 0;
        for (int index = start; index < end; index++) {
            hash = (Long.rotateLeft(hash, 5) ^ buffer[index]) * multiplier;
        }
        int mask = slots.length - 1;
        for (int slot = (int) (hash >>> Long.numberOfLeadingZeros(mask)); ; slot = (slot + 1) & mask) {
            int from = slots[slot] + HEADER_CHARS;
            if (slots[slot] == 0 || Arrays.equals(buffer, start, end, spellings, from, from + spellings[slots[slot]])) {
                return slot;
            }
        }
    }
}
