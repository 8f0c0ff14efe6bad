package io.orthant.server.transport;

import io.netty.handler.ssl.SslContext;
import io.orthant.server.codec.RecordCodec;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a {@link NettyTransport}.
 *
 * @param advertisedAddress the {@code host:port} at which other nodes reach this one
 * @param protocolVersion the version of the schema of {@code codec}; nodes with different versions do not connect
 * @param maxQueuedBytes the unsent bytes of all connections above which only small messages are accepted
 * @param serverSslContext for incoming connections; null for plain text, as {@code clientSslContext} then is
 */
public record TransportOptions(
        String nodeId,
        String advertisedAddress,
        RecordCodec codec,
        int protocolVersion,
        long maxQueuedBytes,
        @Nullable SslContext serverSslContext,
        @Nullable SslContext clientSslContext) {}
