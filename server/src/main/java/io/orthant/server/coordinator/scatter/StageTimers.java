package io.orthant.server.coordinator.scatter;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Times the stages of counts and updates on the node that runs them. Any thread may call it. */
public final class StageTimers {
    /** A wait is the time in a queue. A round lasts from sending to the answer, so it includes the stages below it. */
    public enum Stage {
        COUNT_ENTRY_WAIT,
        COUNT_ENTRY_ROUND,
        COUNT_ROOT_WAIT,
        COUNT_ROOT_ROUND,
        COUNT_ROW_WAIT,
        COUNT_ROW_ROUND,
        COUNT_REPLICA_ROUND,
        UPDATE_RELAY_WAIT,
        UPDATE_ROOT_ROUND,
        UPDATE_ROW_ROUND,
        UPDATE_LEADER_WAIT,
        UPDATE_LEADER_ROUND;

        private String getLabel() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    private final Map<Stage, Timer> timers = new EnumMap<>(Stage.class);

    /** Instances with the same {@code metrics} share their timers. */
    public StageTimers(MeterRegistry metrics) {
        for (Stage stage : Stage.values()) {
            timers.put(
                    stage,
                    Timer.builder("orthant.stage")
                            .description("Duration of one stage of a count or an update")
                            .tag("stage", stage.getLabel())
                            .register(metrics));
        }
    }

    public void recordDuration(Stage stage, long nanos) {
        Objects.requireNonNull(timers.get(stage)).record(nanos, TimeUnit.NANOSECONDS);
    }

    /** Lists the longest duration of each stage that has run on this node in the last few minutes. */
    public String describeRecentMaxima() {
        return timers.entrySet().stream()
                .filter(entry -> entry.getValue().max(TimeUnit.NANOSECONDS) > 0)
                .map(entry -> entry.getKey().getLabel() + "="
                        + Math.round(entry.getValue().max(TimeUnit.MILLISECONDS)))
                .collect(Collectors.joining(" "));
    }
}
