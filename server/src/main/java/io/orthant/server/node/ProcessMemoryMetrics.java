package io.orthant.server.node;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reports the resident set size, which the JVM's own metrics lack. */
final class ProcessMemoryMetrics implements MeterBinder {
    private static final Pattern RESIDENT_KIB = Pattern.compile("VmRSS:\\s*(\\d+) kB");

    @Override
    public void bindTo(MeterRegistry metrics) {
        Gauge.builder("process.resident.memory.bytes", ProcessMemoryMetrics::readResidentBytes)
                .register(metrics);
    }

    /** Returns NaN on a system without {@code /proc}. */
    private static double readResidentBytes() {
        try {
            Matcher field = RESIDENT_KIB.matcher(Files.readString(Path.of("/proc/self/status")));
            return field.find() ? Long.parseLong(field.group(1)) * 1024.0 : Double.NaN;
        } catch (IOException e) {
            return Double.NaN;
        }
    }
}
