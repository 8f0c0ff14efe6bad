package io.orthant.client.api;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Changes the members of a tag or their values, or deletes users. The users are those of {@code userIds} and {@code stringIds}.
 *
 * @param tag empty for a deletion, and for an assignment that only removes
 * @param values one per user, for an op that {@link Op#hasValues}
 * @param prefix empty unless the op is {@link Op#ASSIGN}
 */
public record Update(
        Op op,
        String tag,
        long[] userIds,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> stringIds,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<BigDecimal> values,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) String prefix) {
    /** The kind of an update. */
    public enum Op {
        @JsonProperty("add")
        ADD,
        @JsonProperty("remove")
        REMOVE,
        /** Removes the users from every tag and from {@code ALL}. */
        DELETE,
        /** Like {@link #DELETE}, and makes the cluster ignore every later add of the users. */
        SUPPRESS,
        /** Makes the users members with their values. */
        PUT,
        /** Adds to the users' values, from 0 for a new member. */
        INCREMENT,
        /** Adds the users to the tag, and removes them from the other tags of the prefix. */
        ASSIGN;

        public boolean hasValues() {
            return this == PUT || this == INCREMENT;
        }

        public boolean deletesUsers() {
            return this == DELETE || this == SUPPRESS;
        }
    }

    public Update {
        int expectedCount = op.hasValues() ? userIds.length + stringIds.size() : 0;
        if (values.size() != expectedCount) {
            throw new IllegalArgumentException(
                    "op " + op + " needs " + expectedCount + " values for its users, but has " + values.size());
        }
    }

    public Update(Op op, String tag, long[] userIds, List<String> stringIds) {
        this(op, tag, userIds, stringIds, List.of(), "");
    }

    public Update(Op op, String tag, long[] userIds) {
        this(op, tag, userIds, List.of());
    }

    public Update(Op op, String tag, List<String> stringIds) {
        this(op, tag, new long[0], stringIds);
    }

    @JsonIgnore
    public int getUserCount() {
        return userIds.length + stringIds.size();
    }

    /** Returns whether the users become members of the tag. */
    public boolean addsUsers() {
        return op == Op.ADD || op.hasValues() || (op == Op.ASSIGN && !tag.isEmpty());
    }

    /** Returns the user at {@code index} as text. The integer IDs come first. */
    public String formatUserId(int index) {
        return index < userIds.length ? Long.toString(userIds[index]) : stringIds.get(index - userIds.length);
    }

    /** Returns this update for the users whose index {@code filter} accepts. */
    public Update selectUsers(IntPredicate filter) {
        int[] indexes = IntStream.range(0, getUserCount()).filter(filter).toArray();
        return new Update(
                op,
                tag,
                Arrays.stream(indexes)
                        .filter(index -> index < userIds.length)
                        .mapToLong(index -> userIds[index])
                        .toArray(),
                Arrays.stream(indexes)
                        .filter(index -> index >= userIds.length)
                        .mapToObj(this::formatUserId)
                        .toList(),
                op.hasValues() ? Arrays.stream(indexes).mapToObj(values::get).toList() : values,
                prefix);
    }

    public static Update put(String tag, long[] userIds, List<BigDecimal> values) {
        return new Update(Op.PUT, tag, userIds, List.of(), values, "");
    }

    public static Update put(String tag, List<String> userIds, List<BigDecimal> values) {
        return new Update(Op.PUT, tag, new long[0], userIds, values, "");
    }

    public static Update increment(String tag, long[] userIds, List<BigDecimal> values) {
        return new Update(Op.INCREMENT, tag, userIds, List.of(), values, "");
    }

    public static Update increment(String tag, List<String> userIds, List<BigDecimal> values) {
        return new Update(Op.INCREMENT, tag, new long[0], userIds, values, "");
    }

    /** With a null {@code tag}, it removes the users from all tags of the prefix. */
    public static Update assign(String prefix, @Nullable String tag, long... userIds) {
        return new Update(Op.ASSIGN, tag == null ? "" : tag, userIds, List.of(), List.of(), prefix);
    }

    public static Update assign(String prefix, @Nullable String tag, List<String> userIds) {
        return new Update(Op.ASSIGN, tag == null ? "" : tag, new long[0], userIds, List.of(), prefix);
    }

    public static Update add(String tag, List<String> userIds) {
        return new Update(Op.ADD, tag, userIds);
    }

    public static Update add(String tag, long... userIds) {
        return new Update(Op.ADD, tag, userIds);
    }

    public static Update remove(String tag, List<String> userIds) {
        return new Update(Op.REMOVE, tag, userIds);
    }

    public static Update remove(String tag, long... userIds) {
        return new Update(Op.REMOVE, tag, userIds);
    }

    public static Update delete(List<String> userIds) {
        return new Update(Op.DELETE, "", userIds);
    }

    public static Update delete(long... userIds) {
        return new Update(Op.DELETE, "", userIds);
    }

    public static Update suppress(List<String> userIds) {
        return new Update(Op.SUPPRESS, "", userIds);
    }

    public static Update suppress(long... userIds) {
        return new Update(Op.SUPPRESS, "", userIds);
    }
}
