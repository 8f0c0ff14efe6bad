package io.orthant.server.placement.cluster;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What orders an admin command against later ones.
 *
 * @param fencingToken the caller's result of {@link ClusterAdmin#issueFencingToken}; if null, the node obtains tokens
 *     itself until {@code isAbandoned}
 * @param isAbandoned whether the caller has stopped waiting; any thread may call it
 */
public record CommandOptions(Duration timeout, @Nullable Long fencingToken, BooleanSupplier isAbandoned) {
    /** For a caller in this process, which waits until the command ends. */
    public static CommandOptions ofTimeout(Duration timeout) {
        return new CommandOptions(timeout, null, () -> false);
    }
}
