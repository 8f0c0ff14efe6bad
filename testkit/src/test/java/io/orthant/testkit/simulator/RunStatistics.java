package io.orthant.testkit.simulator;

import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;

/** Counts what the runs exercised, so that a pass cannot hide an idle workload. Any thread may call it. */
final class RunStatistics {
    private final Map<String, LongAdder> countsByName = new ConcurrentSkipListMap<>();

    void incrementCounter(String name) {
        addToCounter(name, 1);
    }

    void addToCounter(String name, long count) {
        countsByName.computeIfAbsent(name, _ -> new LongAdder()).add(count);
    }

    long getCount(String name) {
        return countsByName.getOrDefault(name, new LongAdder()).sum();
    }

    @Override
    public String toString() {
        return countsByName.entrySet().stream()
                .map(entry -> String.format(
                        Locale.ROOT, "%,16d %s%n", entry.getValue().sum(), entry.getKey()))
                .collect(Collectors.joining());
    }
}
