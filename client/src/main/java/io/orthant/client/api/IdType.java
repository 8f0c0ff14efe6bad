package io.orthant.client.api;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** What a cluster's user IDs are. It is chosen when the cluster is founded, and never changes. */
public enum IdType {
    /** From 0 to 2^63 - 1. */
    INTEGER,
    /** 1 to 256 bytes of UTF-8. ID intervals and the order of users refer to a hash, the ID's position. */
    STRING;

    @JsonValue
    public String getWireName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
