package io.orthant.cli.command.support;

import io.orthant.client.api.QueryResponse;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Warns on standard error of what a query has read as empty. */
public final class QueryWarnings {
    private static final Pattern DATE = Pattern.compile("[0-9]{4}-(0[1-9]|1[0-2])-[0-3][0-9]");

    private QueryWarnings() {}

    public static void printWarnings(QueryResponse response) {
        printWarnings(findEmptyTags(response), response.missingDays());
    }

    public static void printWarnings(@Nullable List<String> emptyTags, @Nullable List<String> missingDays) {
        listWarnings(emptyTags, missingDays).forEach(warning -> System.err.println("orthant: warning: " + warning));
    }

    public static List<String> listWarnings(QueryResponse response) {
        return listWarnings(findEmptyTags(response), response.missingDays());
    }

    /** A response has at most one of the two lists. */
    private static @Nullable List<String> findEmptyTags(QueryResponse response) {
        return response.unknownTags() == null ? response.unverifiedTags() : response.unknownTags();
    }

    private static List<String> listWarnings(@Nullable List<String> tags, @Nullable List<String> days) {
        List<String> warnings = new ArrayList<>();
        if (tags != null && !tags.isEmpty()) {
            warnings.add("no reachable range knows these tags, so they were read as empty: " + String.join(", ", tags));
        }
        if (days != null) {
            warnings.add(days.size() + (days.size() == 1 ? " day has" : " days have") + " no tag: " + formatDays(days));
        }
        return warnings;
    }

    /** Writes each run of consecutive days as a tag range. */
    private static String formatDays(List<String> days) {
        List<String> runs = new ArrayList<>();
        int runStart = 0;
        for (int index = 0; index < days.size(); index++) {
            if (index + 1 == days.size() || !isNextDay(days.get(index), days.get(index + 1))) {
                runs.add(index == runStart ? days.get(index) : days.get(runStart) + " TO " + days.get(index));
                runStart = index + 1;
            }
        }
        return String.join(", ", runs);
    }

    private static boolean isNextDay(String tag, String nextTag) {
        for (Matcher date = DATE.matcher(tag); date.find(); ) {
            // The rest of a name may hold a day that its month lacks.
            LocalDate nextDay = LocalDate.parse(date.group().substring(0, 8) + "01")
                    .plusDays(Integer.parseInt(date.group().substring(8)));
            if (nextTag.equals(tag.substring(0, date.start()) + nextDay + tag.substring(date.end()))) {
                return true;
            }
        }
        return false;
    }
}
