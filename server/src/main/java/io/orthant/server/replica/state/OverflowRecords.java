package io.orthant.server.replica.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import java.net.URLEncoder;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The {@link OverflowRanks} of the last write with an overflow of each producer and stream, so that a duplicate gets the same reply.
 * The records are lines of one of the range's attributes, the newest first.
 */
final class OverflowRecords {
    /** The oldest records are dropped beyond this many characters, but never the newest. That is about 2,000 sources. */
    private static final int MAX_LENGTH = 256 << 10;

    private OverflowRecords() {}

    /** @param source the write's producer or stream, and {@code number} its sequence or offset */
    static String addRecord(String records, String source, long number, byte[] ranks) {
        String line = formatSource(source) + number + " " + Base64.getEncoder().encodeToString(ranks) + "\n";
        String others = removeSources(records, List.of(source));
        return line + others.substring(0, others.lastIndexOf('\n', MAX_LENGTH - line.length()) + 1);
    }

    static String removeRecord(String records, String source, long number) {
        return findRanks(records, source, number) == null ? records : removeSources(records, List.of(source));
    }

    static String removeSources(String records, List<String> sources) {
        if (sources.isEmpty()) {
            return records;
        }
        Set<String> keys = sources.stream().map(OverflowRecords::formatSource).collect(toSet());
        return records.lines()
                .filter(line -> !keys.contains(line.substring(0, line.indexOf(' ') + 1)))
                .map(line -> line + "\n")
                .collect(joining());
    }

    static byte @Nullable [] findRanks(String records, String source, long number) {
        if (records.isEmpty()) {
            return null;
        }
        String key = formatSource(source) + number + " ";
        // Every write with increments asks, so the usual case creates no lines.
        if (!records.contains(key)) {
            return null;
        }
        return records.lines()
                .filter(line -> line.startsWith(key))
                .findFirst()
                .map(line -> Base64.getDecoder().decode(line.substring(key.length())))
                .orElse(null);
    }

    private static String formatSource(String source) {
        return URLEncoder.encode(source, UTF_8) + " ";
    }
}
