package io.orthant.cli.importing;

import io.orthant.bitmap.expression.TagNames;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantClient;
import io.orthant.client.OrthantException;
import io.orthant.client.api.QueryOptions;
import io.orthant.client.api.TableColumns;
import java.time.Duration;
import java.util.List;

/**
 * Refuses to add to a tag column in which no user has two tags yet. A row for such a user may be a change or a further value, and the
 * file does not say which.
 */
public final class AttributeCheck {
    private static final QueryOptions QUERY = new QueryOptions(0, null, true, Duration.ofMinutes(1), null);

    private AttributeCheck() {}

    /** A token without the role {@code count} cannot check, and adds. */
    public static void checkPlainAdd(OrthantClient client, TableColumns columns) {
        for (String prefix : columns.listTagPrefixes()) {
            String pattern = TagNames.quote(TagNames.normalizePrefix(prefix)) + "*";
            long[] counts;
            try {
                counts = client.countAll(List.of("ANY(" + pattern + ")", "AT_LEAST(2, " + pattern + ")"), QUERY)
                        .counts();
            } catch (OrthantException e) {
                if (e.getCode() == ErrorCode.FORBIDDEN) {
                    return;
                }
                throw e;
            }
            if (counts[0] > 0 && counts[1] == 0) {
                throw new IllegalArgumentException(counts[0] + " users have one tag of " + TagNames.describe(prefix)
                        + ", and a changed row would give its user a second. Pass --upsert for new and changed rows, --replace"
                        + " for the whole table, or --append to keep the earlier tags too; nothing was imported");
            }
        }
    }
}
