package io.orthant.server.backup;

import io.orthant.server.backup.BackupMessages.State;
import io.orthant.server.backup.BackupMessages.Task;
import io.orthant.server.backup.BackupMessages.TaskRequest;
import io.orthant.server.backup.BackupMessages.TaskStatus;
import io.orthant.server.runtime.Environment;
import io.orthant.server.transport.Transport;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Runs tasks on other nodes, and polls them so that a lost message or node is noticed. */
final class TaskClient {
    /** After this long without a message, each side takes the other for lost; well above a pause of the JVM. */
    static final long SILENCE_NANOS = TimeUnit.SECONDS.toNanos(8);

    private static final long POLL_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final class Call {
        private final String nodeId;
        private final CompletableFuture<TaskStatus> result;
        private int unansweredPollCount;

        Call(String nodeId, CompletableFuture<TaskStatus> result) {
            this.nodeId = nodeId;
            this.result = result;
        }
    }

    private final Environment environment;
    private final Transport transport;
    private final Map<Long, Call> calls = new HashMap<>();

    TaskClient(Environment environment, Transport transport) {
        this.environment = environment;
        this.transport = transport;
    }

    void start() {
        transport.addDisconnectListener(nodeId -> calls.forEach((taskId, call) -> {
            if (call.nodeId.equals(nodeId)) {
                call.result.complete(new TaskStatus(taskId, State.INTERRUPTED, null, "the connection broke"));
            }
        }));
        transport.register(TaskStatus.class, (_, status) -> {
            Call call = calls.get(status.taskId());
            if (call != null) {
                call.unansweredPollCount = 0;
                if (status.state() != State.RUNNING) {
                    call.result.complete(status);
                }
            }
        });
    }

    /** Returns the final status of the task; cancelling the future abandons it. Any thread may call it. */
    CompletableFuture<TaskStatus> runTask(String nodeId, String backupName, Task task) {
        CompletableFuture<TaskStatus> result = new CompletableFuture<>();
        environment.loop().execute(() -> {
            TaskRequest request = new TaskRequest(environment.random().nextLong(), backupName, task);
            Call call = new Call(nodeId, result);
            calls.put(request.taskId(), call);
            pollTask(request, call);
        });
        return result;
    }

    private void pollTask(TaskRequest request, Call call) {
        if (call.unansweredPollCount++ * POLL_PERIOD_NANOS >= SILENCE_NANOS) {
            call.result.complete(new TaskStatus(request.taskId(), State.INTERRUPTED, null, "it does not respond"));
        }
        if (call.result.isDone()) {
            calls.remove(request.taskId());
            return;
        }
        if (!transport.send(call.nodeId, Transport.Lane.INTERACTIVE, request)) {
            call.result.complete(new TaskStatus(request.taskId(), State.INTERRUPTED, null, "it is unreachable"));
        }
        environment.loop().schedule(POLL_PERIOD_NANOS, () -> pollTask(request, call));
    }
}
