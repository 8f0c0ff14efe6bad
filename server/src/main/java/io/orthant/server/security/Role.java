package io.orthant.server.security;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** What a token may do. Every role includes {@link #COUNT}, and {@link #ADMIN} includes all. */
public enum Role {
    /** Aggregates, tag names and the cluster's state, but no user IDs. */
    COUNT,
    /** Reads user IDs. */
    EXPORT,
    /** Changes and deletes data. */
    WRITE,
    /** Manages the cluster and its tokens. */
    ADMIN;

    @JsonValue
    public String getWireName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
