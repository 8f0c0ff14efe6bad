package io.orthant.client.api;

import org.jspecify.annotations.Nullable;

/** The code has asked for a number that the cluster withholds, since it concerns fewer users than the group's minimum audience size. */
public final class SmallAudienceException extends RuntimeException {
    private static final long serialVersionUID = 1;

    SmallAudienceException(@Nullable Long minAudienceSize) {
        super("the number of users is " + Disclosure.describeWithheld(minAudienceSize)
                + ", so the cluster withholds it");
    }
}
