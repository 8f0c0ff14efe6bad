package io.orthant.cli.cluster;

import com.sun.management.OperatingSystemMXBean;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds a node's command line, and starts, finds and ends its process. */
final class NodeProcesses {
    private static final String MAIN_CLASS = "io.orthant.cli.Main";

    /** The first JVM option, because {@link ProcessHandle.Info} truncates a long command line. */
    private static final String MARKER = "-Dorthant.node.directory=";

    /** A node hands over its leaderships and flushes its log in a second or two. */
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);

    private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private NodeProcesses() {}

    /** Returns the command that runs {@code serverArguments} on this JVM and this installation. */
    static List<String> createCommand(
            String dataDirectory,
            @Nullable String heap,
            int nodeCount,
            List<String> jvmOptions,
            List<String> serverArguments)
            throws IOException {
        List<String> heapOptions =
                heap != null ? List.of("-Xmx" + heap, "-Xms" + heap) : List.of("-Xmx" + computeDefaultHeap(nodeCount));
        List<String> command = new ArrayList<>(List.of(ServerJvmOptions.JAVA_PROGRAM, MARKER + dataDirectory));
        command.addAll(ServerJvmOptions.selectOptions(
                Stream.concat(heapOptions.stream(), jvmOptions.stream()).toList()));
        command.addAll(heapOptions);
        if (System.getProperty("os.name").equals("Linux")) {
            // Counts and updates read the heap deltas at random addresses. Other systems reject this option.
            command.add("-XX:+UseTransparentHugePages");
        }
        // Each node sizes its thread pools for its share of the cores. With twice that, evaluation preempted the event
        // loops under load (journal/local-profile.md).
        int coreCount = Runtime.getRuntime().availableProcessors();
        command.add("-XX:ActiveProcessorCount=" + Math.min(coreCount, Math.max(2, Math.ceilDiv(coreCount, nodeCount))));
        command.addAll(jvmOptions);
        String classPath = Stream.of(System.getProperty("java.class.path").split(File.pathSeparator, -1))
                .filter(entry -> !entry.isEmpty())
                .map(entry -> Path.of(entry).toAbsolutePath().toString())
                .collect(Collectors.joining(File.pathSeparator));
        command.addAll(List.of("-cp", classPath, MAIN_CLASS, "server"));
        command.addAll(serverArguments);
        return command;
    }

    static List<String> getServerArguments(List<String> command) {
        return command.subList(command.indexOf(MAIN_CLASS) + 2, command.size());
    }

    static Process start(List<String> command, Path logFile, LocalClusterOptions options) throws IOException {
        List<String> launch = new ArrayList<>(command);
        // In a session of its own, a node survives Ctrl-C and the end of the terminal. Both programs keep the pid.
        if (options.isDetached()) {
            launch.addFirst(Files.isExecutable(Path.of("/usr/bin/setsid")) ? "/usr/bin/setsid" : "nohup");
        }
        ProcessBuilder builder = new ProcessBuilder(launch);
        builder.environment().putAll(options.environment());
        Process process = builder.redirectInput(new File("/dev/null"))
                .redirectOutput(Redirect.appendTo(logFile.toFile()))
                .redirectErrorStream(true)
                .start();
        if (!options.isDetached()) {
            Runtime.getRuntime().addShutdownHook(new Thread(process::destroyForcibly));
        }
        return process;
    }

    /** Finds the servers on the nodes' data directories, by node ID, whoever started them. */
    static Map<String, ProcessHandle> find(List<LocalNode> nodes) {
        Map<String, ProcessHandle> processes = new HashMap<>();
        ProcessHandle.allProcesses().forEach(process -> {
            ProcessHandle.Info info = process.info();
            if (info.command().orElse("").contains("/bin/java")) {
                nodes.stream()
                        .filter(node -> isServerOf(process, info, node))
                        .forEach(node -> processes.put(node.nodeId(), process));
            }
        });
        return processes;
    }

    /** Asks processes to end, kills those that do not, and returns when all have released their ports and files. */
    static void stop(Collection<ProcessHandle> processes) {
        processes.forEach(ProcessHandle::destroy);
        if (!awaitExit(processes)) {
            kill(processes);
        }
    }

    static void kill(Collection<ProcessHandle> processes) {
        processes.forEach(ProcessHandle::destroyForcibly);
        if (!awaitExit(processes)) {
            throw new UncheckedIOException(new IOException("some of the processes " + processes + " survived SIGKILL"));
        }
    }

    private static boolean isServerOf(ProcessHandle process, ProcessHandle.Info info, LocalNode node) {
        if (info.commandLine().orElse("").contains(" " + MARKER + node.dataDirectory() + " -")) {
            return true;
        }
        List<String> arguments = List.of(info.arguments().orElse(new String[0]));
        if (!arguments.contains(MAIN_CLASS) || !arguments.contains("server")) {
            return false;
        }
        List<String> split = arguments.stream()
                .flatMap(argument -> Stream.of(argument.split("(?<=^--data-dir)=", 2)))
                .toList();
        int index = split.indexOf("--data-dir") + 1;
        try {
            return index > 0
                    && index < split.size()
                    && Files.isSameFile(
                            Path.of("/proc/" + process.pid() + "/cwd").resolve(split.get(index)),
                            Path.of(node.dataDirectory()));
        } catch (IOException e) {
            return false;
        }
    }

    private static boolean awaitExit(Collection<ProcessHandle> processes) {
        long deadlineNanos = System.nanoTime() + STOP_TIMEOUT.toNanos();
        while (!processes.stream().allMatch(NodeProcesses::hasExited)) {
            if (System.nanoTime() - deadlineNanos > 0) {
                return false;
            }
            LockSupport.parkNanos(POLL_NANOS);
        }
        return true;
    }

    private static boolean hasExited(ProcessHandle process) {
        try {
            // A zombie counts as alive until its parent reaps it, which in a container may be never.
            String status = Files.readString(Path.of("/proc/" + process.pid() + "/status"));
            return !process.isAlive() || (status.contains("State:\tZ") && status.contains("Threads:\t1\n"));
        } catch (IOException e) {
            return !process.isAlive();
        }
    }

    /** Gives all heaps a quarter of the memory, within limits. The rest caches the mapped segment files. */
    private static String computeDefaultHeap(int nodeCount) {
        long totalBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        return Math.clamp((totalBytes >> 20) / 4 / nodeCount, 512, 4096) + "m";
    }
}
