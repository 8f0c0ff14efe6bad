package io.orthant.client.api;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;

/** Adds users to a tag or removes them from it. The users are those of {@code userIds} and {@code stringIds}. */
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
        REMOVE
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
}
