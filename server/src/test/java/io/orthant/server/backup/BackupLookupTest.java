package io.orthant.server.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.server.backup.BackupMessages.State;
import io.orthant.server.backup.BackupMessages.TaskRequest;
import io.orthant.server.backup.BackupMessages.TaskStatus;
import io.orthant.server.backup.Manifest.FileEntry;
import io.orthant.server.codec.RecordCodec;
import io.orthant.server.placement.cluster.ClusterView;
import io.orthant.server.placement.cluster.NodeInfo;
import io.orthant.server.placement.cluster.NodeState;
import io.orthant.server.placement.cluster.Release;
import io.orthant.server.replica.range.LocalReplicas;
import io.orthant.server.simulated.SimulatedProcess;
import io.orthant.server.simulated.Simulation;
import io.orthant.server.transport.Transport;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class BackupLookupTest {
    /** The timeout of 8 s is in real time, since the coordinator blocks a thread of its own. */
    @Test
    void lookupEndsAlthoughANodeOnAStalledMountKeepsAnswering() throws Exception {
        Simulation simulation = new Simulation(1, RecordCodec.createExtensible(BackupMessages.TYPES));
        SimulatedProcess process = simulation.addMachine("n1").startProcess();
        Transport stalled = simulation.addMachine("n2").startProcess().getTransport();
        AtomicInteger pollCount = new AtomicInteger();
        stalled.register(TaskRequest.class, (senderNodeId, request) -> {
            pollCount.incrementAndGet();
            stalled.send(
                    senderNodeId,
                    Transport.Lane.INTERACTIVE,
                    new TaskStatus(request.taskId(), State.RUNNING, null, ""));
        });
        List<NodeInfo> nodes =
                List.of(new NodeInfo("n2", "n2:7701", "http://n2", "", NodeState.UP, 1, Release.CURRENT));
        ClusterView view = (ClusterView) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ClusterView.class}, (_, _, _) -> nodes);
        LocalReplicas replicas = (LocalReplicas) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {LocalReplicas.class}, (_, _, _) -> List.of());
        BackupCoordinator coordinator = new BackupCoordinator(
                process.getEnvironment(), process.getTransport(), view, null, null, null, null, replicas, null);
        coordinator.start();
        Method check =
                BackupCoordinator.class.getDeclaredMethod("checkDirectoryIsShared", String.class, FileEntry.class);
        check.setAccessible(true);
        FileEntry file = new FileEntry("range-0.data", 0, null, 1, "", new ContentCounts(0, 0, 0), 0);
        FutureTask<Object> lookup = new FutureTask<>(() -> check.invoke(coordinator, "first", file));

        Thread thread = Thread.ofPlatform().daemon().start(lookup);
        // The simulation is single-threaded, so it runs only once the coordinator has blocked.
        while (thread.isAlive() && thread.getState() != Thread.State.WAITING) {
            Thread.sleep(1);
        }
        simulation.runFor(Duration.ofSeconds(60));

        assertThat(lookup)
                .failsWithin(Duration.ofSeconds(40))
                .withThrowableOfType(ExecutionException.class)
                .havingRootCause()
                .withMessageContaining("no other node has confirmed");
        assertThat(pollCount).hasPositiveValue();
    }
}
