package io.orthant.cli.command.support;

import io.orthant.client.api.QueryResponse;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Warns on standard error of what a query has read as empty. */
public final class QueryWarnings {
    private static final Pattern DATE = Pattern.compile("[0-9]{4}-(0[1-9]|1[0-2])-[0-3][0-9]");

    private QueryWarnings() {}

    public static void printWarnings(QueryResponse response) {
        listWarnings(response).forEach(warning -> System.err.println("orthant: warning: " + warning));
    }

    public static List<String> listWarnings(QueryResponse response) {
        List<String> warnings = new ArrayList<>();
        // A response has at most one of these two lists.
        List<String> tags = response.unknownTags() == null ? response.unverifiedTags() : response.unknownTags();
        if (tags != null && !tags.isEmpty()) {
            warnings.add("no reachable range knows these tags, so they were read as empty: " + String.join(", ", tags));
        }
        List<String> days = response.missingDays();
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
