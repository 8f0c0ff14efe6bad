package io.orthant.server.coordinator.read;

import java.util.List;

/** The messages of the read protocol. */
public final class ReadMessages {
    public static final List<Class<? extends Record>> TYPES = List.of();

    private ReadMessages() {}
}
