package io.orthant.client.api;

import com.fasterxml.jackson.annotation.JsonInclude;

/**
 * The number of tags that a drop has deleted.
 *
 * @param repeated whether another attempt of the request has committed the drop; {@code droppedCount} is then 0
 */
public record DropResponse(
        @Required int droppedCount,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean repeated) {
    /** The tags are dropped, but only the attempt that committed the drop knew their number. */
    public static final int UNKNOWN_COUNT = -1;

    public static DropResponse ofCount(int count) {
        return new DropResponse(Math.max(0, count), count == UNKNOWN_COUNT);
    }
}
