package io.orthant.server.placement.controller;

import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.server.placement.admin.AdminClient;
import io.orthant.server.placement.cluster.PlacementMessages.AdminReply;
import io.orthant.server.placement.cluster.PlacementMessages.AdminRequest;
import io.orthant.server.placement.cluster.PlacementMessages.DirectoryDelta;
import io.orthant.server.placement.directory.Directory;
import io.orthant.server.replica.range.RangeDescriptor;
import io.orthant.server.runtime.Environment;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The admin commands that the controller is carrying out, and the replies to those that have ended. */
final class CommandQueue {
    /** Further commands are ignored, and enter when their callers repeat them. */
    private static final int MAX_PENDING_COMMANDS = 4096;

    /** A repeated request gets the same reply and does not run again. It is repeated within a second, if at all. */
    private static final int MAX_REMEMBERED_REPLIES = 1024;

    private static final long ABANDONED_NANOS = 20 * AdminClient.RESEND_NANOS;

    /** A command, and how far it has come. */
    static final class PendingCommand {
        final String originNodeId;
        final AdminRequest request;
        final long startNanos;
        long lastRequestNanos;
        int completedWriteCount;

        /** For a move, the voters that it results in, fixed when it starts. */
        @Nullable
        List<String> targetVoters;

        PendingCommand(String originNodeId, AdminRequest request, long startNanos) {
            this.startNanos = startNanos;
            this.originNodeId = originNodeId;
            this.request = request;
        }
    }

    /** Advances a command by whatever is possible now. */
    interface Step {
        /**
         * Returns the routes and members that the caller must learn if the command has ended, and otherwise null.
         *
         * @throws OrthantException if the command has failed
         */
        @Nullable
        DirectoryDelta advanceCommand(PendingCommand command);
    }

    private final Environment environment;
    private final ControllerRelay relay;
    private final Directory directory;
    private final CommandFence fence;
    private final Map<Long, PendingCommand> pendingByRequestId = new LinkedHashMap<>();
    private final LinkedHashMap<Long, AdminReply> repliesByRequestId = new LinkedHashMap<>();

    CommandQueue(Environment environment, ControllerRelay relay, Directory directory, CommandFence fence) {
        this.environment = environment;
        this.relay = relay;
        this.directory = directory;
        this.fence = fence;
    }

    boolean isEmpty() {
        return pendingByRequestId.isEmpty();
    }

    /** Returns whether the request is a new command. */
    boolean addRequest(String originNodeId, AdminRequest request) {
        AdminReply reply = repliesByRequestId.get(request.requestId());
        if (reply != null) {
            relay.sendMessage(originNodeId, reply);
            return false;
        }
        boolean isNew = !pendingByRequestId.containsKey(request.requestId());
        if (isNew && pendingByRequestId.size() >= MAX_PENDING_COMMANDS) {
            return false;
        }
        long now = environment.loop().getNanoTime();
        pendingByRequestId.computeIfAbsent(request.requestId(), id -> new PendingCommand(originNodeId, request, now))
                .lastRequestNanos = now;
        return isNew;
    }

    /** Applies {@code step} to each command, oldest first. */
    void advanceCommands(Step step) {
        long now = environment.loop().getNanoTime();
        pendingByRequestId.values().removeIf(command -> now - command.lastRequestNanos > ABANDONED_NANOS);
        for (PendingCommand command : List.copyOf(pendingByRequestId.values())) {
            long requestId = command.request.requestId();
            try {
                DirectoryDelta delta = step.advanceCommand(command);
                if (delta != null) {
                    sendReply(command, new AdminReply(requestId, null, "", delta, fence.issueToken()));
                }
            } catch (OrthantException e) {
                ErrorCode code = e.getCode();
                DirectoryDelta delta = directory.createPartialDelta(RangeDescriptor.SYSTEM_INTERVAL, Long.MAX_VALUE);
                sendReply(command, new AdminReply(requestId, code, e.getDetail(), delta, null));
            }
        }
    }

    private void sendReply(PendingCommand command, AdminReply reply) {
        pendingByRequestId.remove(reply.requestId());
        repliesByRequestId.put(reply.requestId(), reply);
        if (repliesByRequestId.size() > MAX_REMEMBERED_REPLIES) {
            repliesByRequestId.pollFirstEntry();
        }
        relay.sendMessage(command.originNodeId, reply);
    }
}
