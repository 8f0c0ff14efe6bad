package io.orthant.server.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.server.backup.BackupMessages.LocateTask;
import io.orthant.server.backup.BackupMessages.State;
import io.orthant.server.backup.BackupMessages.TaskRequest;
import io.orthant.server.backup.BackupMessages.TaskStatus;
import io.orthant.server.backup.BackupMessages.VerifyTask;
import io.orthant.server.backup.Manifest.FileEntry;
import io.orthant.server.codec.RecordCodec;
import io.orthant.server.simulated.SimulatedProcess;
import io.orthant.server.simulated.Simulation;
import io.orthant.server.storage.DirectoryStorage;
import io.orthant.server.transport.Transport;
import java.io.RandomAccessFile;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadPoolExecutor;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupWorkerQueueTest {
    @Test
    void lookupRunsWhileOtherTasksOccupyTheThreads(@TempDir Path root) throws Exception {
        Files.writeString(Files.createDirectory(root.resolve("first")).resolve("range-0.data"), "x");
        Simulation simulation = new Simulation(1, RecordCodec.createExtensible(BackupMessages.TYPES));
        SimulatedProcess process = simulation.addMachine("n1").startProcess();
        BackupWorker worker = new BackupWorker(
                process.getEnvironment(), process.getTransport(), null, null, null, null, new DirectoryStorage(root));
        worker.start();
        CompletableFuture<Void> endOfTest = new CompletableFuture<>();
        ThreadPoolExecutor threads = getExecutor(worker, "threads");
        for (int index = 0; index < threads.getMaximumPoolSize(); index++) {
            threads.execute(endOfTest::join);
        }
        Transport coordinator = simulation.addMachine("n2").startProcess().getTransport();
        List<State> states = new ArrayList<>();
        coordinator.register(TaskStatus.class, (_, status) -> states.add(status.state()));
        FileEntry file = new FileEntry("range-0.data", 0, null, 1, "", ContentCounts.ZERO, 0);
        // The simulation is single-threaded, so the lookup may start only while it stands still.
        ThreadPoolExecutor lookups = getExecutor(worker, "lookupThread");
        CompletableFuture<Void> endOfRun = new CompletableFuture<>();
        lookups.execute(endOfRun::join);

        try {
            coordinator.send("n1", Transport.Lane.INTERACTIVE, new TaskRequest(1, "first", new LocateTask(file)));
            simulation.runFor(Duration.ofSeconds(1));
            endOfRun.complete(null);
            lookups.submit(() -> {}).get();
            simulation.runFor(Duration.ofSeconds(1));
        } finally {
            threads.getQueue().clear();
            endOfTest.complete(null);
        }

        assertThat(states).containsExactly(State.RUNNING, State.DONE);
    }

    /** Opening a FIFO without a writer blocks in the kernel, as a call on a hung mount does. */
    @Test
    void timeoutEndsTheQueuedTasksButNoLaterOne(@TempDir Path root) throws Exception {
        Path fifo = Files.createDirectory(root.resolve("first")).resolve("hung.data");
        assertThat(new ProcessBuilder("mkfifo", fifo.toString()).start().waitFor())
                .isZero();
        Simulation simulation = new Simulation(1, RecordCodec.createExtensible(BackupMessages.TYPES));
        SimulatedProcess process = simulation.addMachine("n1").startProcess();
        BackupWorker worker = new BackupWorker(
                process.getEnvironment(),
                process.getTransport(),
                null,
                null,
                null,
                null,
                new DirectoryStorage(root),
                Duration.ofSeconds(1));
        worker.start();
        Transport coordinator = simulation.addMachine("n2").startProcess().getTransport();
        Map<Long, TaskStatus> statuses = new HashMap<>();
        coordinator.register(TaskStatus.class, (_, status) -> statuses.put(status.taskId(), status));
        // The simulation is single-threaded, so one thread runs the tasks, and only while it stands still.
        ThreadPoolExecutor threads = getExecutor(worker, "threads");
        threads.setCorePoolSize(1);

        long taskId = 0;
        try {
            for (List<String> fileNames : List.of(List.of("hung.data", "missing.data"), List.of("missing.data"))) {
                CompletableFuture<Void> endOfRun = new CompletableFuture<>();
                threads.execute(endOfRun::join);
                for (String fileName : fileNames) {
                    VerifyTask task = new VerifyTask(new FileEntry(fileName, 0, null, 1, "", ContentCounts.ZERO, 0));
                    coordinator.send("n1", Transport.Lane.INTERACTIVE, new TaskRequest(++taskId, "first", task));
                    simulation.runFor(Duration.ofSeconds(1));
                }
                endOfRun.complete(null);
                assertThat(threads.submit(() -> {})).succeedsWithin(Duration.ofSeconds(20));
                simulation.runFor(Duration.ofSeconds(1));
            }
        } finally {
            new RandomAccessFile(fifo.toFile(), "rw").close();
        }

        assertThat(List.of(statuses.get(1L), statuses.get(2L))).allSatisfy(status -> {
            assertThat(status.state()).isEqualTo(State.INTERRUPTED);
            assertThat(status.error()).contains("does not respond");
        });
        assertThat(statuses.get(3L).error()).contains("missing.data is missing");
    }

    private static ThreadPoolExecutor getExecutor(BackupWorker worker, String name) throws Exception {
        Field field = BackupWorker.class.getDeclaredField(name);
        field.setAccessible(true);
        return (ThreadPoolExecutor) field.get(worker);
    }
}
