package io.orthant.server.coordinator.read.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.orthant.bitmap.storage.UnreadableTagException;
import io.orthant.server.runtime.MemoryPool;
import io.orthant.server.runtime.TaskMemory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class EvaluationTaskTest {
    private final List<String> events = new ArrayList<>();
    private boolean isCancelled;
    private Runnable secondStep = () -> events.add("second");
    private final TaskMemory memory = new TaskMemory(MemoryPool.ofFixedLimit(16 << 20));

    private final EvaluationTask task = new EvaluationTask(new SimpleMeterRegistry(), memory.createReservation(1)) {
        @Override
        void startTask() {
            addCleanup(() -> events.add("release version"));
        }

        @Override
        void addFirstSteps() {
            addCleanup(() -> events.add("close tags"));
            addStep(() -> {
                events.add("first");
                addStep(secondStep);
            });
        }

        @Override
        boolean isAbandoned() {
            return isCancelled;
        }

        @Override
        void finishTask(boolean isComplete) {
            events.add("complete=" + isComplete);
        }
    };

    @Test
    void runsOneStepPerSlice() {
        assertThat(List.of(task.runSlice(), task.runSlice())).containsExactly(false, true);
        assertThat(events).containsExactly("first", "second", "close tags", "release version", "complete=true");
    }

    @Test
    void endsInTheFirstSliceAfterCancellation() {
        assertThat(task.runSlice()).isFalse();
        isCancelled = true;
        assertThat(task.runSlice()).isTrue();
        assertThat(events).containsExactly("first", "close tags", "release version", "complete=false");
    }

    @Test
    void unreadableTagLeavesTheTaskIncomplete() {
        secondStep = () -> {
            throw new UnreadableTagException("injected", new IOException());
        };
        assertThat(List.of(task.runSlice(), task.runSlice())).containsExactly(false, true);
        assertThat(events).endsWith("release version", "complete=false");
    }

    @Test
    void anExceptionEndsTheTaskAndReleasesWhatItHolds() {
        secondStep = () -> {
            task.getMemory().reserveBytes(8 << 20);
            throw new IllegalStateException("injected");
        };
        assertThat(List.of(task.runSlice(), task.runSlice())).containsExactly(false, true);
        assertThat(events).endsWith("close tags", "release version", "complete=false");
        assertThat(task.findFailure().detail()).contains("IllegalStateException");
        assertThat(memory.getGrantedBytes()).isZero();
    }

    @Test
    void restartsItsStepsOnceMemoryIsGranted() {
        TaskMemory.Reservation other = memory.createReservation(2);
        other.reserveBytes(12 << 20);
        secondStep = () -> task.getMemory().reserveBytes(8 << 20);
        assertThat(List.of(task.runSlice(), task.runSlice())).containsExactly(false, false);
        Objects.requireNonNull(task.findAwaitedMemory()).awaitGrant(() -> events.add("granted"));
        assertThat(events).containsExactly("first", "close tags");

        other.releaseAll();

        assertThat(List.of(task.runSlice(), task.runSlice())).containsExactly(false, true);
        assertThat(events).endsWith("granted", "first", "close tags", "release version", "complete=true");
        assertThat(memory.getGrantedBytes()).isZero();
    }
}
