package io.orthant.server.coordinator.read;

import io.orthant.server.coordinator.read.protocol.Message;
import io.orthant.server.rpc.FailureDetector;
import java.util.List;

/** The messages of the read protocol. */
public final class ReadMessages {
    public static final List<Class<? extends Record>> TYPES = List.of(
            Message.Call.class,
            Message.Reply.class,
            Message.StallNotice.class,
            Message.Cancel.class,
            FailureDetector.Ping.class,
            FailureDetector.Pong.class,
            Message.RenewPin.class,
            Message.ReleasePin.class,
            Message.KeepVersions.class,
            Message.ReleaseVersions.class,
            Message.ShareCounts.class);

    private ReadMessages() {}
}
