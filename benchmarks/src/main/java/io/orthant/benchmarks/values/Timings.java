package io.orthant.benchmarks.values;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;

/** The samples of one measurement. */
final class Timings {
    private final List<Double> samples = new ArrayList<>();

    void addSample(double sample) {
        samples.add(sample);
        Collections.sort(samples);
    }

    /** Prints the median, the extremes, and the ratio to the median of {@code baseline}. */
    void printRow(String name, Timings baseline) {
        System.out.printf(
                Locale.ROOT,
                "  %-23s %9.2f (%.2f to %.2f) %8.2fx%n",
                name,
                getMedian(),
                samples.getFirst(),
                samples.getLast(),
                getMedian() / baseline.getMedian());
    }

    private double getMedian() {
        return samples.get(samples.size() / 2);
    }
}
