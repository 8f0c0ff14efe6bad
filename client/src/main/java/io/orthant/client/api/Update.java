package io.orthant.client.api;

import com.fasterxml.jackson.annotation.JsonProperty;

/** Adds users to a tag or removes them from it. */
public record Update(Op op, String tag, long[] userIds) {
    /** The kind of an update. */
    public enum Op {
        @JsonProperty("add")
        ADD,
        @JsonProperty("remove")
        REMOVE
    }

    public static Update add(String tag, long... userIds) {
        return new Update(Op.ADD, tag, userIds);
    }

    public static Update remove(String tag, long... userIds) {
        return new Update(Op.REMOVE, tag, userIds);
    }
}
