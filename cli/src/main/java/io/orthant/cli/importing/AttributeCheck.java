package io.orthant.cli.importing;

import io.orthant.bitmap.expression.TagNames;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantClient;
import io.orthant.client.OrthantException;
import io.orthant.client.api.QueryOptions;
import io.orthant.client.api.TableColumns;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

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
            List<@Nullable Long> counts;
            try {
                counts = client.countAll(List.of("ANY(" + pattern + ")", "AT_LEAST(2, " + pattern + ")"), QUERY)
                        .disclosedCounts();
            } catch (OrthantException e) {
                if (e.getCode() == ErrorCode.FORBIDDEN) {
                    return;
                }
                throw e;
            }
            // A minimum audience size withholds small counts, also 0.
            Long userCount = counts.getFirst();
            boolean hasUsers = userCount == null
                    ? !client.listTags(TagNames.normalizePrefix(prefix), null, 1)
                            .tags()
                            .isEmpty()
                    : userCount > 0;
            if (hasUsers && Objects.requireNonNullElse(counts.getLast(), 0L) == 0) {
                throw new IllegalArgumentException((userCount == null ? "some" : userCount.toString())
                        + " users have one tag of " + TagNames.describe(prefix)
                        + ", and a changed row would give its user a second. Pass --upsert for new and changed rows, --replace"
                        + " for the whole table, or --append to keep the earlier tags too; nothing was imported");
            }
        }
    }
}
