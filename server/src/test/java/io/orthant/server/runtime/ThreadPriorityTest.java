package io.orthant.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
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
}
