package io.orthant.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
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
        ThreadPriority.deferOptimizingCompiler();

        Process listing = new ProcessBuilder(
                        "ps",
                        "-L",
                        "-o",
                        "ni=,comm=",
                        "-p",
                        Long.toString(ProcessHandle.current().pid()))
                .start();
        assertThat(listing.inputReader().lines().map(String::strip).filter(line -> line.contains("C2 Compiler")))
                .isNotEmpty()
                .noneMatch(line -> line.startsWith("0 "));
    }
}
