package io.orthant.server.backup;

import io.orthant.server.backup.BackupMessages.State;
import io.orthant.server.backup.BackupMessages.Task;
import io.orthant.server.backup.BackupMessages.TaskRequest;
import io.orthant.server.backup.BackupMessages.TaskStatus;
import io.orthant.server.rpc.Backoff;
import io.orthant.server.rpc.RpcCaller;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.EventLoop;
import io.orthant.server.transport.Transport;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Runs tasks on other nodes, and polls them so that a lost message or node is noticed. */
final class TaskClient {
    /** After this long without a message, each side treats the other as failed; well above a pause of the JVM. */
    static final long PEER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(8);

    private static final Backoff POLL_BACKOFF = Backoff.ofPeriod(TimeUnit.SECONDS.toNanos(1));

    private final EventLoop loop;
    private final RpcCaller<TaskStatus> caller;

    TaskClient(Environment environment, Transport transport) {
        loop = environment.loop();
        caller = new RpcCaller<>(environment, transport, TaskStatus.class, TaskStatus::taskId);
    }

    void start() {
        caller.start();
    }

    /** Returns the final status of the task; cancelling the future abandons it. Any thread may call it. */
    CompletableFuture<TaskStatus> runTask(String nodeId, String backupName, Task task) {
        CompletableFuture<TaskStatus> result = new CompletableFuture<>();
        loop.execute(() -> {
            if (result.isDone()) {
                return;
            }
            RpcCaller<TaskStatus>.Call call = caller.startCall(PEER_TIMEOUT_NANOS);
            call.setInterimReplies(status -> status.state() == State.RUNNING);
            call.skipUnreachableNodes(_ -> {});
            call.getResult().thenRun(() -> {
                String error = call.getPendingNodeIds().isEmpty() ? "the connection broke" : "it does not respond";
                result.complete(call.getReplies()
                        .getOrDefault(nodeId, new TaskStatus(call.getRequestId(), State.INTERRUPTED, null, error)));
            });
            result.whenCompleteAsync((_, _) -> call.finish(), loop);
            call.askNodes(List.of(nodeId), POLL_BACKOFF, (_, taskId) -> new TaskRequest(taskId, backupName, task));
        });
        return result;
    }
}
