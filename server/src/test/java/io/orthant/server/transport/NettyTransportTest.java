package io.orthant.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.orthant.server.codec.RecordCodec;
import io.orthant.server.runtime.NettyEventLoop;
import io.orthant.server.security.NodeSecurity;
import io.orthant.server.security.SecurityDirectory;
import io.orthant.server.security.SecurityOptions;
import io.orthant.server.transport.Transport.Lane;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class NettyTransportTest {
    record Data(int number, byte[] payload) {}

    record Join(int number) implements Transport.JoinMessage {}

    private static final RecordCodec CODEC = new RecordCodec(List.of(Data.class, Join.class));
    private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

    private final List<Endpoint> endpoints = new ArrayList<>();
    private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();

    private final class Endpoint {
        final NettyEventLoop loop = new NettyEventLoop(fatalErrors::add);
        final SimpleMeterRegistry metrics = new SimpleMeterRegistry();
        final BlockingQueue<Record> messages = new LinkedBlockingQueue<>();
        final BlockingQueue<String> disconnects = new LinkedBlockingQueue<>();
        final NettyTransport transport;
        final String nodeId;
        final int port;

        Endpoint(String nodeId, long clusterId) throws IOException {
            this(nodeId, clusterId, findFreePort(), 1, SecurityOptions.LOOPBACK_ONLY);
        }

        Endpoint(String nodeId, long clusterId, int port, int version, SecurityOptions options) throws IOException {
            this.nodeId = nodeId;
            this.port = port;
            endpoints.add(this);
            NodeSecurity security = NodeSecurity.load(options);
            transport = new NettyTransport(
                    loop,
                    new TransportOptions(
                            nodeId,
                            getAddress(),
                            CODEC,
                            version,
                            256 << 20,
                            security.getNodeServerContext(),
                            security.getNodeClientContext()),
                    metrics);
            runOnLoop(() -> {
                transport.setClusterId(clusterId);
                transport.register(Data.class, (_, message) -> messages.add(message));
                transport.register(Join.class, (_, message) -> messages.add(message));
                transport.addDisconnectListener(disconnects::add);
            });
            transport.listen(new InetSocketAddress(LOOPBACK, port));
        }

        String getAddress() {
            return "127.0.0.1:" + port;
        }

        void runOnLoop(Runnable task) {
            CompletableFuture.runAsync(task, loop).join();
        }

        boolean sendMessage(String peerNodeId, Record message) {
            return CompletableFuture.supplyAsync(() -> transport.send(peerNodeId, Lane.BULK, message), loop)
                    .join();
        }

        void sendFirstMessage(Endpoint peer, Record message) {
            runOnLoop(() -> transport.setAddress(peer.nodeId, peer.getAddress()));
            assertThat(sendMessage(peer.nodeId, message)).isTrue();
        }

        Data takeData() throws InterruptedException {
            return (Data) messages.take();
        }
    }

    @AfterEach
    void closeEndpoints() {
        endpoints.forEach(endpoint -> endpoint.loop.close());
        assertThat(fatalErrors).isEmpty();
    }

    @Test
    void coalescesMessagesAndRepliesOnTheSameConnection() throws Exception {
        Endpoint first = new Endpoint("n1", 7);
        Endpoint second = new Endpoint("n2", 7);
        first.runOnLoop(() -> {
            first.transport.setAddress("n2", second.getAddress());
            IntStream.range(0, 1000).forEach(i -> first.transport.send("n2", Lane.BULK, createData(i)));
        });
        for (int i = 0; i < 1000; i++) {
            assertThat(second.takeData().number()).isEqualTo(i);
        }
        assertThat(first.metrics
                        .get("orthant.transport.sent.frames")
                        .tag("lane", "bulk")
                        .functionCounter()
                        .count())
                .isEqualTo(1);
        assertThat(second.sendMessage("n1", createData(-1))).isTrue();
        assertThat(first.takeData().number()).isEqualTo(-1);
        assertThat(first.metrics.get("orthant.transport.connections").gauge().value())
                .isEqualTo(1);
    }

    @Test
    void deliversTheGreetingBeforeLaterMessages() throws Exception {
        Endpoint first = new Endpoint("n1", 7);
        Endpoint second = new Endpoint("n2", 7);
        // Once before the connection exists, and once on the open connection.
        for (int number = 0; number < 2; number++) {
            Join greeting = new Join(number);
            first.runOnLoop(() -> first.transport.setGreeting(greeting));
            first.sendFirstMessage(second, createData(number));
            assertThat(second.messages.take()).isEqualTo(greeting);
            assertThat(second.takeData().number()).isEqualTo(number);
        }
    }

    @Test
    void carriesTheLargestEntry() throws Exception {
        byte[] payload = new byte[65 << 20];
        new SplittableRandom(1).nextBytes(payload);
        Endpoint first = new Endpoint("n1", 7);
        Endpoint second = new Endpoint("n2", 7);
        first.sendFirstMessage(second, new Data(1, payload));
        assertThat(Arrays.mismatch(second.takeData().payload(), payload)).isEqualTo(-1);
        first.sendFirstMessage(second, createData(2));
        assertThat(second.takeData().number()).isEqualTo(2);
    }

    @Test
    void admitsOnlyJoinMessagesUntilTheClusterIdIsSet() throws Exception {
        Endpoint joiner = new Endpoint("n1", 0);
        Endpoint member = new Endpoint("n2", 7);
        joiner.sendFirstMessage(member, createData(1));
        joiner.sendFirstMessage(member, new Join(2));
        assertThat(member.messages.take()).isEqualTo(new Join(2));
        joiner.runOnLoop(() -> joiner.transport.setClusterId(7));
        joiner.sendFirstMessage(member, createData(3));
        assertThat(member.takeData().number()).isEqualTo(3);
    }

    @Test
    void tellsOnlyANodeOfAPreviousClusterThatItIsSuperseded() throws Exception {
        Endpoint recovered = new Endpoint("n1", 8);
        Endpoint excluded = new Endpoint("n2", 7);
        Endpoint foreign = new Endpoint("n3", 6);
        BlockingQueue<String> notices = new LinkedBlockingQueue<>();
        for (Endpoint endpoint : List.of(recovered, excluded, foreign)) {
            endpoint.runOnLoop(() -> endpoint.transport.setSuccession(new Transport.Succession() {
                @Override
                public boolean isPreviousCluster(long clusterId) {
                    return endpoint.equals(recovered) && clusterId == 7;
                }

                @Override
                public void onSuperseded(String nodeId, long newClusterId) {
                    notices.add(nodeId + " tells " + endpoint.nodeId + " of " + newClusterId);
                }
            }));
        }
        foreign.sendFirstMessage(recovered, createData(1));
        foreign.disconnects.take();
        excluded.sendFirstMessage(recovered, createData(2));

        assertThat(notices.take()).isEqualTo("n1 tells n2 of 8");
        assertThat(recovered.messages).isEmpty();
    }

    @Test
    void reachesASeedByAddress() throws Exception {
        Endpoint joiner = new Endpoint("n1", 0);
        Endpoint seed = new Endpoint("n2", 7);
        joiner.runOnLoop(() -> joiner.transport.sendToAddress(seed.getAddress(), new Join(1)));
        assertThat(seed.messages.take()).isEqualTo(new Join(1));
        assertThat(seed.sendMessage("n1", new Join(2))).isTrue();
        assertThat(joiner.messages.take()).isEqualTo(new Join(2));
    }

    @Test
    void refusesAnotherClusterVersionOrNode() throws Exception {
        Endpoint sender = new Endpoint("n1", 7);
        assertRefused(sender, "n2", new Endpoint("n2", 8));
        assertRefused(sender, "n3", new Endpoint("n3", 7, findFreePort(), 2, SecurityOptions.LOOPBACK_ONLY));
        assertRefused(sender, "n4", new Endpoint("n5", 7));
    }

    @Test
    void requiresACertificateOfTheSameAuthority(@TempDir Path directory) throws Exception {
        SecurityOptions trusted = createCertificates(directory.resolve("trusted"));
        Endpoint server = new Endpoint("n1", 7, findFreePort(), 1, trusted);
        assertRefused(new Endpoint("n2", 7), "n1", server);
        assertRefused(
                new Endpoint("n3", 7, findFreePort(), 1, createCertificates(directory.resolve("other"))), "n1", server);
        new Endpoint("n4", 7, findFreePort(), 1, trusted).sendFirstMessage(server, new Data(1, new byte[3 << 20]));
        assertThat(server.takeData().payload()).hasSize(3 << 20);
    }

    @Test
    void completesATlsHandshakeThatOutlastsTheSilenceTimeout(@TempDir Path directory) throws Exception {
        SecurityOptions security = createCertificates(directory.resolve("security"));
        Endpoint sender = new Endpoint("n1", 7, findFreePort(), 1, security);
        Endpoint receiver = new Endpoint("n2", 7, findFreePort(), 1, security);
        CompletableFuture<String> resumption = new CompletableFuture<>();
        receiver.loop.execute(resumption::join);
        try {
            sender.sendFirstMessage(receiver, createData(1));
            assertThat(sender.disconnects.poll(4500, TimeUnit.MILLISECONDS)).isNull();
        } finally {
            resumption.complete("resume");
        }
        assertThat(receiver.takeData().number()).isEqualTo(1);
    }

    @Test
    void reconnectsAfterThePeerRestarts() throws Exception {
        Endpoint sender = new Endpoint("n1", 7);
        Endpoint receiver = new Endpoint("n2", 7);
        sender.sendFirstMessage(receiver, createData(1));
        receiver.takeData();
        receiver.loop.close();
        assertThat(sender.disconnects.take()).isEqualTo("n2");
        Endpoint restarted = new Endpoint("n2", 7, receiver.port, 1, SecurityOptions.LOOPBACK_ONLY);
        sender.sendFirstMessage(restarted, createData(2));
        assertThat(restarted.takeData().number()).isEqualTo(2);
    }

    @Test
    void secondProcessTakesOverANodeIdOnlyOnceTheFirstHasStopped() throws Exception {
        Endpoint peer = new Endpoint("n1", 7);
        Endpoint original = new Endpoint("n2", 7);
        original.sendFirstMessage(peer, createData(1));
        peer.takeData();

        Endpoint copy = new Endpoint("n2", 7);
        copy.sendFirstMessage(peer, createData(2));
        copy.sendMessage("n1", new Join(3));
        assertThat(peer.messages.take()).isEqualTo(new Join(3));
        peer.sendMessage("n2", createData(4));
        assertThat(original.takeData().number()).isEqualTo(4);

        original.loop.close();
        while (peer.messages.poll(50, TimeUnit.MILLISECONDS) == null) {
            copy.sendMessage("n1", createData(5));
        }
        peer.sendMessage("n2", createData(6));
        assertThat(copy.takeData().number()).isEqualTo(6);
    }

    @Test
    void nodeOfAnotherClusterDoesNotMoveAnAddressBeforeTheJoin() throws Exception {
        Endpoint joiner = new Endpoint("n2", 0);
        Endpoint seed = new Endpoint("n1", 7);
        joiner.runOnLoop(() -> joiner.transport.setAddress("n1", seed.getAddress()));
        new Endpoint("n1", 8).sendFirstMessage(joiner, new Join(1));
        joiner.messages.take();

        joiner.sendMessage("n1", new Join(2));

        assertThat(seed.messages.poll(20, TimeUnit.SECONDS)).isEqualTo(new Join(2));
    }

    @Test
    void boundsTheQueueOfASilentPeerAndThenDisconnects() throws Exception {
        Endpoint sender = new Endpoint("n1", 7);
        Endpoint receiver = new Endpoint("n2", 7);
        sender.sendFirstMessage(receiver, createData(1));
        receiver.takeData();
        CompletableFuture<String> resumption = new CompletableFuture<>();
        receiver.loop.execute(resumption::join);
        try {
            Data megabyte = new Data(2, new byte[1 << 20]);
            sender.runOnLoop(() -> assertThat(IntStream.range(0, 100)
                            .filter(_ -> sender.transport.send("n2", Lane.BULK, megabyte))
                            .count())
                    .isEqualTo(32));
            assertThat(sender.disconnects.take()).isEqualTo("n2");
            sender.runOnLoop(() -> assertThat(sender.metrics
                            .get("orthant.transport.queued.bytes")
                            .gauge()
                            .value())
                    .isZero());
        } finally {
            resumption.complete("resume");
        }
    }

    @Test
    void dropsQueuedMessagesAtTheirDeadline() throws Exception {
        Endpoint sender = new Endpoint("n1", 7);
        Endpoint receiver = new Endpoint("n2", 7);
        sender.sendFirstMessage(receiver, createData(1));
        receiver.takeData();

        sender.runOnLoop(() -> {
            long now = sender.loop.getNanoTime();
            for (int number = 2; number < 10; number++) {
                long deadlineNanos = number % 2 == 0 ? now : now + TimeUnit.MINUTES.toNanos(1);
                sender.transport.send("n2", Lane.BULK, new Data(number, new byte[1 << 20]), deadlineNanos);
            }
        });

        for (int number = 3; number < 10; number += 2) {
            assertThat(receiver.takeData().number()).isEqualTo(number);
        }
    }

    @Test
    void keepsAConnectionOnWhichOnlyOneEndSends() throws Exception {
        Endpoint sender = new Endpoint("n1", 7);
        sender.sendFirstMessage(new Endpoint("n2", 7), createData(1));
        assertThat(sender.disconnects.poll(4500, TimeUnit.MILLISECONDS)).isNull();
    }

    @Test
    void closesOnDamagedFramesAndKeepsServing() throws Exception {
        Endpoint receiver = new Endpoint("n2", 7);
        ByteBuf hello = Frames.beginFrame(NettyTransport.ALLOCATOR, Frames.HELLO);
        new Hello("n1", "127.0.0.1:" + findFreePort(), 7, "n2", Lane.BULK, false).writeTo(hello, 1);
        ByteBuf data = Frames.beginFrame(NettyTransport.ALLOCATOR, Frames.MESSAGES);
        CODEC.encode(createData(1), data);
        byte[] stream = ByteBufUtil.getBytes(Frames.finishFrame(hello).writeBytes(Frames.finishFrame(data)));
        hello.release();
        data.release();
        for (int bitIndex = 0; bitIndex < stream.length * 8; bitIndex++) {
            byte[] damaged = stream.clone();
            damaged[bitIndex / 8] ^= (byte) (1 << (bitIndex % 8));
            sendBytes(receiver, damaged);
        }
        assertThat(receiver.messages).isEmpty();
        sendBytes(receiver, stream);
        assertThat(receiver.takeData().number()).isEqualTo(1);
    }

    private static void sendBytes(Endpoint receiver, byte[] bytes) throws IOException {
        try (Socket socket = new Socket(LOOPBACK, receiver.port)) {
            socket.getOutputStream().write(bytes);
            socket.shutdownOutput();
            socket.getInputStream().readAllBytes();
        }
    }

    private static void assertRefused(Endpoint sender, String nodeId, Endpoint receiver) throws InterruptedException {
        sender.runOnLoop(() -> sender.transport.setAddress(nodeId, receiver.getAddress()));
        sender.sendMessage(nodeId, new Join(1));
        assertThat(sender.disconnects.take()).isEqualTo(nodeId);
        assertThat(receiver.messages).isEmpty();
    }

    private static SecurityOptions createCertificates(Path directory) throws IOException {
        SecurityDirectory.create(directory, List.of("127.0.0.1"));
        return new SecurityOptions(directory.resolve("127.0.0.1"), false);
    }

    private static Data createData(int number) {
        return new Data(number, new byte[3]);
    }

    private static int findFreePort() throws IOException {
        try (ServerSocket socket = new ServerSocket(0, 1, LOOPBACK)) {
            return socket.getLocalPort();
        }
    }
}
