package io.orthant.client.api;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;

/**
 * Adds users to a tag, removes them from it, or deletes them. The users are those of {@code userIds} and {@code stringIds}.
 *
 * @param tag empty for a deletion
 */
public record Update(
        Op op,
        String tag,
        long[] userIds,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> stringIds) {
    /** The kind of an update. */
    public enum Op {
        @JsonProperty("add")
        ADD,
        @JsonProperty("remove")
        REMOVE,
        /** Removes the users from every tag and from {@code ALL}. */
        DELETE,
        /** Like {@link #DELETE}, and makes the cluster ignore every later add of the users. */
        SUPPRESS;

        public boolean deletesUsers() {
            return this == DELETE || this == SUPPRESS;
        }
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
