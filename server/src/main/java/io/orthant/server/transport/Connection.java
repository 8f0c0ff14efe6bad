package io.orthant.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import io.orthant.server.codec.UnknownVariantException;
import io.orthant.server.transport.Transport.Lane;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One TCP connection: connecting, then established once both {@link Hello} frames have passed, then closed. Only the
 * event loop may call it.
 *
 * <p>Timeouts count ticks instead of time, so that a pause of this process does not expire them. Each end answers
 * received messages within {@link #KEEPALIVE_TICKS}, if need be with an empty frame, so silence means a broken path.
 */
final class Connection extends ByteToMessageDecoder {
    static final long TICK_NANOS = 250_000_000;

    private static final int KEEPALIVE_TICKS = 3;

    /** Outlasts a pause of 2 s, which should not lose queued messages, and ends before TCP's backoff grows long. */
    private static final int SILENCE_TIMEOUT_TICKS = 14;

    /** A slow machine with a cold JVM takes many seconds for the handshakes of all its peers, and a retry repeats the work. */
    private static final int TLS_HANDSHAKE_TIMEOUT_TICKS = 120;

    /** Two minutes: keeps the connections of an occasional coordinator open, yet lets unused ones go. */
    private static final int IDLE_TIMEOUT_TICKS = 480;

    private static final int MAX_HELLO_BYTES = 4096;

    /** Ends a frame early, so that the receiver can start on it and buffers stay pooled. */
    private static final int TARGET_FRAME_BYTES = 128 << 10;

    /** Over a second of one peer's replication traffic. A single larger message still passes. */
    private static final long MAX_QUEUED_BYTES = 32L << 20;

    /** Keeps the socket's buffer filled. Further frames stay in {@link #unsentFrames}, where they can expire. */
    private static final long MAX_WRITING_BYTES = 1L << 20;

    /** @param deadlineNanos the latest of its messages */
    private record Frame(ByteBuf bytes, long deadlineNanos) {}

    private final NettyTransport transport;
    private final boolean isOutgoing;
    private final ArrayDeque<Frame> unsentFrames = new ArrayDeque<>();
    private Lane lane;
    private @Nullable String peerNodeId;
    private @Nullable Hello peerHello;
    private @Nullable Consumer<@Nullable Hello> probeCallback;
    private @Nullable Channel channel;
    private @Nullable ByteBuf openFrame;
    private long openFrameDeadlineNanos;
    private long queuedBytes;
    private long writingBytes;
    private boolean isEstablished;
    private boolean isClosed;
    private boolean isFlushScheduled;
    private boolean isAwaitingReply = true;
    private boolean owesReply;
    private int ageTicks;
    private int silentTicks;
    private int owedTicks;
    private int idleTicks;

    /** {@code peerNodeId} is null for a seed and for an incoming connection, whose {@link Hello} also tells the lane. */
    Connection(NettyTransport transport, boolean isOutgoing, @Nullable String peerNodeId, Lane lane) {
        this.transport = transport;
        this.isOutgoing = isOutgoing;
        this.peerNodeId = peerNodeId;
        this.lane = lane;
        setCumulator(Frames::cumulate);
    }

    /** Makes this outgoing connection end after the peer's {@link Hello}. {@code callback} receives that, or null. */
    void setProbeCallback(Consumer<@Nullable Hello> callback) {
        probeCallback = callback;
    }

    Lane getLane() {
        return lane;
    }

    @Nullable
    String getPeerNodeId() {
        return peerNodeId;
    }

    boolean isOutgoing() {
        return isOutgoing;
    }

    boolean isEstablished() {
        return isEstablished;
    }

    boolean isClosed() {
        return isClosed;
    }

    boolean isCongested() {
        return isEstablished && !isClosed && (queuedBytes > 0 || transport.isQueueFull());
    }

    int getAgeTicks() {
        return ageTicks;
    }

    /** Returns whether the peer may close this connection just because it is unused. */
    boolean isIdle() {
        return idleTicks > IDLE_TIMEOUT_TICKS / 2;
    }

    void attachChannel(Channel channel) {
        this.channel = channel;
        if (isClosed) {
            channel.close();
        }
    }

    /** Encodes {@code message} into the open frame, or returns false if a queue is full. */
    boolean enqueueMessage(Record message, long deadlineNanos) {
        if (isClosed || queuedBytes > MAX_QUEUED_BYTES) {
            return false;
        }
        openFrameDeadlineNanos = openFrame == null ? deadlineNanos : Math.max(openFrameDeadlineNanos, deadlineNanos);
        ByteBuf frame = ensureOpenFrame();
        int start = frame.writerIndex();
        transport.getOptions().codec().encode(message, frame);
        int byteCount = frame.writerIndex() - start;
        if (frame.writerIndex() > Frames.MAX_BODY_BYTES
                || (queuedBytes + byteCount > TARGET_FRAME_BYTES && transport.isQueueFull())) {
            frame.writerIndex(start).capacity(start);
            return false;
        }
        addQueuedBytes(byteCount);
        if (frame.writerIndex() >= TARGET_FRAME_BYTES) {
            finishOpenFrame();
        }
        idleTicks = 0;
        scheduleFlush();
        return true;
    }

    private void scheduleFlush() {
        if (isEstablished && !isFlushScheduled) {
            isFlushScheduled = true;
            transport.scheduleFlush(this);
        }
    }

    void flushFrames() {
        isFlushScheduled = false;
        finishOpenFrame();
        if (channel != null && !isClosed) {
            while (writingBytes < MAX_WRITING_BYTES && !unsentFrames.isEmpty()) {
                Frame frame = unsentFrames.remove();
                if (frame.deadlineNanos != Transport.NO_DEADLINE && System.nanoTime() - frame.deadlineNanos > 0) {
                    discardFrame(frame);
                } else {
                    writeFrame(channel, frame.bytes);
                }
            }
            channel.flush();
        }
    }

    private void writeFrame(Channel target, ByteBuf frame) {
        int byteCount = frame.readableBytes();
        transport.getMetrics(lane).sentFrameCount++;
        transport.getMetrics(lane).sentBytes += byteCount;
        writingBytes += byteCount;
        // An empty frame gets no reply.
        isAwaitingReply |= byteCount > Frames.EMPTY_FRAME_BYTES;
        owesReply = false;
        owedTicks = 0;
        target.write(frame).addListener(_ -> {
            writingBytes -= byteCount;
            addQueuedBytes(-byteCount);
            if (!unsentFrames.isEmpty()) {
                scheduleFlush();
            }
        });
    }

    private void discardFrame(Frame frame) {
        addQueuedBytes(-frame.bytes.readableBytes());
        frame.bytes.release();
    }

    void sendHello() {
        sendHello(false);
    }

    private void sendHello(boolean isSuperseding) {
        if (channel != null && channel.isActive()) {
            ByteBuf frame = Frames.beginFrame(NettyTransport.ALLOCATOR, Frames.HELLO);
            TransportOptions options = transport.getOptions();
            String nodeId = probeCallback == null ? options.nodeId() : transport.getProbeId();
            long clusterId = probeCallback == null ? transport.getClusterId() : 0;
            new Hello(nodeId, options.advertisedAddress(), clusterId, peerNodeId, lane, isSuperseding)
                    .writeTo(frame, options.protocolVersion());
            channel.writeAndFlush(Frames.finishFrame(frame));
        }
    }

    /** Overtakes the queued frames, and is exempt from the limits of the queue. */
    void sendGreeting() {
        Record greeting = transport.getGreeting();
        if (greeting != null && channel != null && isEstablished && !isClosed) {
            ByteBuf frame = Frames.beginFrame(NettyTransport.ALLOCATOR, Frames.MESSAGES);
            transport.getOptions().codec().encode(greeting, frame);
            channel.writeAndFlush(Frames.finishFrame(frame));
            // As on the receiving end, which would otherwise take an idle close for a disconnect.
            idleTicks = 0;
        }
    }

    void handleTick() {
        ageTicks++;
        boolean isInTlsHandshake = !isEstablished
                && channel != null
                && channel.isActive()
                && transport.getOptions().clientSslContext() != null;
        if ((isAwaitingReply || !unsentFrames.isEmpty())
                && ++silentTicks >= (isInTlsHandshake ? TLS_HANDSHAKE_TIMEOUT_TICKS : SILENCE_TIMEOUT_TICKS)) {
            if (channel != null && channel.isActive()) {
                // Resets the connection; the kernel would otherwise retransmit its buffer for minutes.
                channel.config().setOption(ChannelOption.SO_LINGER, 0);
            }
            close("no reply for " + silentTicks * TICK_NANOS / 1_000_000 + " ms");
        } else if (++idleTicks >= IDLE_TIMEOUT_TICKS) {
            close("idle");
        } else if (owesReply && ++owedTicks >= KEEPALIVE_TICKS && unsentFrames.isEmpty()) {
            openFrameDeadlineNanos = Transport.NO_DEADLINE;
            ensureOpenFrame();
            flushFrames();
        }
    }

    void close(String reason) {
        if (isClosed) {
            return;
        }
        isClosed = true;
        finishOpenFrame();
        unsentFrames.forEach(this::discardFrame);
        unsentFrames.clear();
        if (channel != null) {
            channel.close();
        }
        transport.handleClosed(this, reason);
        if (probeCallback != null) {
            probeCallback.accept(peerHello);
        }
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        if (isOutgoing) {
            sendHello();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) throws Exception {
        super.channelInactive(context);
        close("closed by the peer");
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (!isClosed && !(cause instanceof IOException)) {
            transport.logRejection(context.channel().remoteAddress(), cause);
        }
        close(cause.toString());
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
        while (!isClosed && input.isReadable()) {
            ByteBuf body = Frames.readBody(input, isEstablished ? Frames.MAX_BODY_BYTES : MAX_HELLO_BYTES);
            if (body == null) {
                if (isEstablished) {
                    // Part of a large frame also shows that the path works.
                    recordReceipt(true);
                }
                return;
            }
            byte kind = body.readByte();
            if (kind == Frames.HELLO) {
                handleHello(Hello.readFrom(body, transport.getOptions().protocolVersion()));
            } else if (kind == Frames.MESSAGES && peerHello != null && isEstablished) {
                handleMessages(peerHello, body);
            } else {
                throw new CorruptedFrameException("unexpected frame kind " + kind);
            }
        }
        input.skipBytes(input.readableBytes());
    }

    private void handleHello(Hello hello) {
        String nodeId = transport.getOptions().nodeId();
        long clusterId = transport.getClusterId();
        if (probeCallback != null) {
            peerHello = hello;
            close("the probe is answered");
            return;
        }
        if (hello.isProbe()) {
            if (!hello.nodeId().equals(transport.getProbeId())) {
                sendHello();
            }
            close("the peer is a probe");
            return;
        }
        if (transport.isSuspended()) {
            close("this node is suspended");
            return;
        }
        if (hello.nodeId().equals(nodeId)) {
            close("the peer has this node's ID");
            return;
        }
        if (hello.expectedNodeId() != null && !hello.expectedNodeId().equals(nodeId)) {
            throw new CorruptedFrameException("the peer expects node " + hello.expectedNodeId() + " at this address");
        }
        if (peerNodeId != null && !peerNodeId.equals(hello.nodeId())) {
            throw new CorruptedFrameException("expected node " + peerNodeId + " but reached " + hello.nodeId());
        }
        if (hello.isSuperseding()) {
            transport.handleSuccessor(hello);
            close("a recovery has replaced this node's cluster");
            return;
        }
        if (!isOutgoing && transport.isPreviousCluster(hello.clusterId())) {
            sendHello(true);
            close("a recovery has replaced the peer's cluster");
            return;
        }
        if (clusterId != 0 && hello.clusterId() != 0 && clusterId != hello.clusterId()) {
            throw new CorruptedFrameException("node " + hello.nodeId() + " belongs to another cluster");
        }
        peerNodeId = hello.nodeId();
        peerHello = hello;
        recordReceipt(false);
        if (!isEstablished) {
            isEstablished = true;
            if (!isOutgoing) {
                lane = hello.lane();
                sendHello();
            }
            sendGreeting();
            transport.handleEstablished(this, hello);
            flushFrames();
        }
    }

    private void handleMessages(Hello sender, ByteBuf body) {
        recordReceipt(body.isReadable());
        TransportMetrics metrics = transport.getMetrics(lane);
        metrics.receivedBytes += body.readableBytes();
        while (body.isReadable()) {
            metrics.receivedMessageCount++;
            Record message;
            try {
                message = transport.getOptions().codec().decode(body);
            } catch (UnknownVariantException e) {
                // The sender has a later version. To it, this message is lost like any other.
                metrics.unknownMessageCount++;
                continue;
            }
            transport.handleMessage(sender, message);
        }
    }

    private void recordReceipt(boolean hasPayload) {
        isAwaitingReply = false;
        silentTicks = 0;
        if (hasPayload) {
            owesReply = true;
            idleTicks = 0;
        }
    }

    private ByteBuf ensureOpenFrame() {
        if (openFrame == null) {
            openFrame = Frames.beginFrame(NettyTransport.ALLOCATOR, Frames.MESSAGES);
            addQueuedBytes(openFrame.writerIndex());
        }
        return openFrame;
    }

    private void finishOpenFrame() {
        if (openFrame != null) {
            unsentFrames.add(new Frame(Frames.finishFrame(openFrame), openFrameDeadlineNanos));
            openFrame = null;
        }
    }

    private void addQueuedBytes(long byteCount) {
        queuedBytes += byteCount;
        transport.addQueuedBytes(byteCount);
    }
}
