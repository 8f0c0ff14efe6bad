package io.orthant.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelOption;
import io.netty.channel.DefaultChannelConfig;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ConnectionTest {
    @Test
    void exchangeFailsAfterAResetEvenIfTheSocketRefusesOptions() {
        EmbeddedChannel channel = new EmbeddedChannel() {
            @Override
            public ChannelConfig config() {
                return new DefaultChannelConfig(this) {
                    @Override
                    public <T> boolean setOption(ChannelOption<T> option, T value) {
                        throw new ChannelException("Invalid argument");
                    }
                };
            }
        };
        Connection connection = new Connection(URI.create("http://node"), channel, idle -> {});
        channel.pipeline().addLast(connection);
        CompletableFuture<byte[]> result = new CompletableFuture<>();
        connection.start(new Connection.Exchange(
                new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/"),
                new ClusterPin(List.of()),
                null,
                null,
                null,
                result));
        channel.runPendingTasks();

        channel.pipeline().fireExceptionCaught(new IOException("Connection reset"));

        assertThat(result).isCompletedExceptionally();
        assertThat(channel.isOpen()).isFalse();
    }
}
