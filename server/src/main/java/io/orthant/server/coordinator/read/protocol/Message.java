package io.orthant.server.coordinator.read.protocol;

/** What the read protocol passes to the transport. */
public sealed interface Message {
    /** The receiver ignores a repeated {@code callId} while it works on the first. */
    record Call(long callId, long timeoutNanos, Request request) implements Message {}

    record Reply(long callId, Response response) implements Message {}

    /** Says that the sender cannot reach the nodes that a call needs, but keeps trying. Probes cannot show that. */
    record StallNotice(long callId) implements Message {}

    record Cancel(long callId) implements Message {}

    /** Restarts the expiry period of the versions that are pinned under {@code pinId}. */
    record RenewPin(long pinId) implements Message {}

    record ReleasePin(long pinId) implements Message {}
}
