package io.orthant.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ThreadPriorityTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDescendantOfAMinimizedThreadStartsNoVirtualThread(boolean isMinimized) {
        CompletableFuture<Boolean> isVirtual = new CompletableFuture<>();
        Runnable task = () -> isVirtual.complete(Thread.currentThread().isVirtual());

        Thread.ofPlatform().start(() -> {
            if (isMinimized) {
                ThreadPriority.minimizePriority();
            }
            Thread.ofPlatform().start(() -> ThreadPriority.startBlockingTask(task));
        });

        assertThat(isVirtual.join()).isEqualTo(!isMinimized);
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void defersTheOptimizingCompiler() throws IOException {
        // The JVM starts and ends compiler threads at any time, and the call can reach only those that exist.
        Set<String> threadIds = readCompilerNiceness().keySet();

        ThreadPriority.deferOptimizingCompiler();

        Map<String, String> nicenessByThreadId = new HashMap<>(readCompilerNiceness());
        nicenessByThreadId.keySet().retainAll(threadIds);
        assertThat(nicenessByThreadId).isNotEmpty().doesNotContainValue("0");
    }

    private static Map<String, String> readCompilerNiceness() throws IOException {
        String processId = Long.toString(ProcessHandle.current().pid());
        Process listing = new ProcessBuilder("ps", "-L", "-o", "tid=,ni=,comm=", "-p", processId).start();
        return listing.inputReader()
                .lines()
                .filter(line -> line.contains("C2 Compiler"))
                .map(line -> line.strip().split(" +", 3))
                .collect(Collectors.toMap(fields -> fields[0], fields -> fields[1]));
    }
}
