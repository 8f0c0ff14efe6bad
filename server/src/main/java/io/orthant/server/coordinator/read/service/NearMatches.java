package io.orthant.server.coordinator.read.service;

import io.orthant.bitmap.expression.TagNames;
import io.orthant.bitmap.storage.RangeVersion;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import org.apache.commons.text.similarity.LevenshteinDistance;

/** Finds the known tags that a misspelled one may have meant. */
public final class NearMatches {
    private static final int MAX_MATCH_COUNT = 3;

    /**
     * Most tags occur in most ranges, so one range compares many names (about 20 ms), and the others only their first few
     * and those that start alike.
     */
    private static final int FIRST_RANGE_SCAN_LIMIT = 100_000;

    private static final int SCAN_LIMIT = 500;

    private record Match(String tag, int distance) {}

    private NearMatches() {}

    static List<String> findInVersion(String name, RangeVersion version) {
        int limit = version.getInterval().firstId() == 0 ? FIRST_RANGE_SCAN_LIMIT : SCAN_LIMIT;
        List<String> candidates = new ArrayList<>(version.listTags("", null, limit));
        if (candidates.size() == limit) {
            int length = name.codePointCount(0, name.length());
            for (int prefixLength : new int[] {length / 2, Math.max(0, length - 2)}) {
                candidates.addAll(version.listTags(
                        name.substring(0, name.offsetByCodePoints(0, prefixLength)), null, SCAN_LIMIT));
            }
        }
        return selectNearest(name, candidates);
    }

    /** Returns the few {@code candidates} with the smallest edit distance to {@code name}, ignoring case. */
    public static List<String> selectNearest(String name, List<String> candidates) {
        String lowerName = name.toLowerCase(Locale.ROOT);
        // Two edits cover swapped letters.
        LevenshteinDistance metric = new LevenshteinDistance(name.length() < 4 ? 1 : name.length() < 12 ? 2 : 3);
        return candidates.stream()
                .map(tag -> new Match(tag, metric.apply(lowerName, tag.toLowerCase(Locale.ROOT))))
                .filter(match -> match.distance() >= 0)
                .distinct()
                .sorted(Comparator.comparingInt(Match::distance).thenComparing(Match::tag, TagNames.ORDER))
                .limit(MAX_MATCH_COUNT)
                .map(Match::tag)
                .toList();
    }
}
