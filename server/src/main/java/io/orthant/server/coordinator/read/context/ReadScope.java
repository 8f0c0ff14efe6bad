package io.orthant.server.coordinator.read.context;

import io.orthant.bitmap.expression.Expression;
import io.orthant.bitmap.expression.ExpressionParser;
import io.orthant.bitmap.expression.TagNames;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.client.api.Disclosure;
import io.orthant.server.coordinator.read.protocol.Operand;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What a caller may learn from reads. Every query has it in its {@link ReadOptions}, and only the entry node applies it. An expression
 * that could match another tag is refused, never narrowed, so a text has one result for all callers, and replicas may reuse results
 * and plans by text. See journal/groups.md.
 *
 * @param prefixes of the readable tags and definitions, as {@link #removeCoveredPrefixes} returns them
 * @param minAudienceSize numbers about fewer users are withheld; 0 for none
 */
public record ReadScope(List<String> prefixes, long minAudienceSize) {
    public static final ReadScope UNLIMITED = new ReadScope(List.of(""), 0);

    /** Returns those of {@code prefixes} that start with no other one, in the order of tag names. */
    public static List<String> removeCoveredPrefixes(Collection<String> prefixes) {
        List<String> remaining = new ArrayList<>();
        for (String prefix : prefixes.stream().sorted(TagNames.ORDER).toList()) {
            if (remaining.isEmpty() || !prefix.startsWith(remaining.getLast())) {
                remaining.add(prefix);
            }
        }
        return List.copyOf(remaining);
    }

    public boolean readsAllTags() {
        return prefixes.size() == 1 && prefixes.getFirst().isEmpty();
    }

    /** Returns whether the tags and definitions that start with {@code name} are all readable. */
    public boolean canRead(String name) {
        int index = Collections.binarySearch(prefixes, name, TagNames.ORDER);
        return index >= 0 || (index < -1 && name.startsWith(prefixes.get(-index - 2)));
    }

    /** Returns ascending, disjoint prefixes that select the readable ones among the tags of {@code prefix}. */
    public List<String> narrowPrefix(String prefix) {
        return canRead(prefix)
                ? List.of(prefix)
                : prefixes.stream()
                        .filter(readable -> readable.startsWith(prefix))
                        .toList();
    }

    /** Returns an operand of the expanded {@code expression} that could match an unreadable tag, or null. */
    public @Nullable Operand findUnreadableOperand(String expression) {
        return readsAllTags() ? null : findUnreadableOperand(ExpressionParser.parse(expression));
    }

    public @Nullable Operand findUnreadableOperand(Expression expression) {
        for (Operand operand : Operand.listAll(List.of(expression))) {
            if (!canRead(
                    operand.term() instanceof Expression.TagMatcher matcher ? matcher.prefix() : operand.getName())) {
                return operand;
            }
        }
        return null;
    }

    /** Throws {@code forbidden} if the expanded {@code expression} could read another tag, whether or not one exists. */
    public void checkExpression(String expression) {
        Operand operand = findUnreadableOperand(expression);
        if (operand != null) {
            throw new OrthantException(
                    ErrorCode.FORBIDDEN,
                    "your groups read only the tag prefixes "
                            + prefixes.stream().map(TagNames::describe).collect(Collectors.joining(", "))
                            + ", so they cannot read " + operand.describe()
                            + (operand.term() instanceof Expression.TagRange
                                    ? "; the common text of its bounds, up to the first digit, must start with one of them"
                                    : ""));
        }
    }

    /** Returns {@code count}, or null if it must be withheld. */
    public @Nullable Long discloseCount(long count) {
        return count < minAudienceSize ? null : count;
    }

    /** Returns {@code count} as text for an error, or the minimum size if it must be withheld. */
    public String describeCount(long count) {
        return discloseCount(count) == null ? Disclosure.describeWithheld(minAudienceSize) : Long.toString(count);
    }

    public List<@Nullable Long> discloseCounts(long[] counts) {
        return Arrays.stream(counts)
                .<@Nullable Long>mapToObj(this::discloseCount)
                .toList();
    }

    /** Returns the value of the responses' field {@code min_audience_size}. */
    public @Nullable Long findMinAudienceSize() {
        return minAudienceSize == 0 ? null : minAudienceSize;
    }

    /** Throws {@code forbidden} unless the caller may single out an audience of {@code userCount} users. */
    public void checkAudienceSize(long userCount) {
        if (userCount < minAudienceSize) {
            throw new OrthantException(
                    ErrorCode.FORBIDDEN,
                    "the audience has fewer than " + minAudienceSize
                            + " users, the minimum audience size of your groups");
        }
    }

    /** These errors name all targets of a concurrent operation, which may include unreadable ones. */
    public OrthantException redactError(OrthantException error) {
        return readsAllTags() || (error.getCode() != ErrorCode.TAG_INCOMPLETE && error.getCode() != ErrorCode.CONFLICT)
                ? error
                : new OrthantException(
                        error.getCode(), "a tag was saved, replaced or dropped while it was read; start again");
    }
}
