package io.orthant.cli.cluster;

import io.orthant.client.OrthantException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The nodes that this process has started. Waiting for the cluster fails as soon as one of them exits. Thread-safe. */
final class ChildProcesses {
    /** Covers many JVMs that start at once on two cores, and the replay of their logs. */
    private static final Duration WAIT_TIMEOUT = Duration.ofMinutes(3);

    private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final int REPORTED_LOG_LINES = 15;

    private final Path logDirectory;
    private final Map<String, Process> processes = new ConcurrentHashMap<>();

    ChildProcesses(Path logDirectory) {
        this.logDirectory = logDirectory;
    }

    Path getLogFile(String nodeId) {
        return logDirectory.resolve(nodeId + ".log");
    }

    /** Returns the new process's ID. */
    long start(String nodeId, List<String> command, LocalClusterOptions options) throws IOException {
        Files.createDirectories(logDirectory);
        Process process = NodeProcesses.start(command, getLogFile(nodeId), options);
        processes.put(nodeId, process);
        return process.pid();
    }

    /** Stops watching a node that is about to be ended on purpose. */
    void release(String nodeId) {
        processes.remove(nodeId);
    }

    Map<String, ProcessHandle> getRunning() {
        return processes.entrySet().stream()
                .filter(entry -> entry.getValue().isAlive())
                .collect(Collectors.toMap(
                        Map.Entry::getKey, entry -> entry.getValue().toHandle()));
    }

    /** Repeats {@code check} until it returns null instead of the reason why {@code condition} does not hold. */
    void waitUntil(String condition, Supplier<@Nullable String> check) throws IOException {
        long deadlineNanos = System.nanoTime() + WAIT_TIMEOUT.toNanos();
        while (true) {
            String reason;
            try {
                reason = check.get();
            } catch (OrthantException e) {
                if (!e.getCode().isRetryable()) {
                    throw e;
                }
                reason = e.getMessage();
            }
            if (reason == null) {
                return;
            }
            requireAlive();
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new IOException("timed out after " + WAIT_TIMEOUT.toSeconds() + " s waiting until " + condition
                        + ": " + reason + "; see " + logDirectory);
            }
            LockSupport.parkNanos(POLL_NANOS);
        }
    }

    private void requireAlive() throws IOException {
        for (Map.Entry<String, Process> child : processes.entrySet()) {
            if (!child.getValue().isAlive()) {
                Path logFile = getLogFile(child.getKey());
                List<String> lines = new String(Files.readAllBytes(logFile), StandardCharsets.UTF_8)
                        .lines()
                        .filter(line -> !line.startsWith("\tat "))
                        .toList();
                throw new IOException("node " + child.getKey() + " exited with status "
                        + child.getValue().exitValue()
                        + ". The end of " + logFile + ":\n"
                        + String.join(
                                "\n", lines.subList(Math.max(0, lines.size() - REPORTED_LOG_LINES), lines.size())));
            }
        }
    }
}
