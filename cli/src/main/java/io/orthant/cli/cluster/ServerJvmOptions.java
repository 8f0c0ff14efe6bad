package io.orthant.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Selects the lines of {@code server-jvm.options} for a node. {@code bin/orthant} runs it as a program. */
public final class ServerJvmOptions {
    static final String JAVA_PROGRAM =
            Path.of(System.getProperty("java.home"), "bin", "java").toString();

    private static final String SMALL_HEAP_PREFIX = "small-heap ";
    private static final long MIN_LARGE_HEAP_BYTES = 1L << 30;
    private static final String MINIMAL_HEAP_PREFIX = "minimal-heap ";
    private static final long MIN_SMALL_HEAP_BYTES = 256L << 20;
    private static final String SINGLE_CORE_PREFIX = "single-core ";
    private static final Pattern CORE_COUNT_OPTION = Pattern.compile("-XX:ActiveProcessorCount=(\\d{1,9})");

    /**
     * ZGC starts a collection just in time for the recent allocation rate. With the whole heap as its target, the start of
     * a checkpoint or an import stalls every thread for up to 350 ms (journal/one-scheduler.md).
     */
    private static final double SOFT_HEAP_SHARE = 0.65;

    /** Tags lie outside the heap, so a larger machine needs no quarter of its memory for it (journal/sparse-storage-format.md). */
    private static final long USUAL_HEAP_BYTES = 2L << 30;

    /** The JVM's default is a quarter of the memory, so this leaves a sixteenth. */
    private static final int DEFAULT_HEAP_DIVISOR = 4;

    private static final Pattern HEAP_SIZE_OPTION = Pattern.compile("-Xm[xs]|-XX:(Max|Min|Initial)(HeapSize|RAM\\w+)=");

    /** Other options, such as an agent or a log file, must not take effect twice. */
    private static final Pattern HEAP_OPTION =
            Pattern.compile("-Xm[xs].*|-XX:(Max|Min|Initial)(HeapSize|RAM\\w*)=.*|-XX:[+-]UseContainerSupport");

    /** A JVM refuses to start with two collectors. {@code bin/orthant} has the same rule for other commands. */
    private static final Pattern COLLECTOR_OPTION =
            Pattern.compile("-XX:\\+Use(Serial|Parallel|G1|Z|Shenandoah|Epsilon)GC");

    /** A node inherits these variables, from which its JVM reads further options. */
    private static final List<String> OPTION_VARIABLES =
            List.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS");

    private static final Pattern MAX_HEAP_FLAG = Pattern.compile(" MaxHeapSize +:?= (\\d+)");

    /** The nodes of a cluster have the same heap options, so one JVM answers for all of them. */
    private static final Map<List<String>, Long> HEAP_BYTES_BY_OPTIONS = new HashMap<>();

    private ServerJvmOptions() {}

    /** Prints, one per line, the options that precede {@code userOptions}. */
    public static void main(String[] userOptions) throws IOException {
        selectOptions(List.of(userOptions)).forEach(System.out::println);
    }

    /** Returns the options that precede {@code userOptions}. */
    static List<String> selectOptions(List<String> userOptions) throws IOException {
        List<String> allOptions = Stream.concat(
                        userOptions.stream(),
                        OPTION_VARIABLES.stream().map(System::getenv).filter(Objects::nonNull))
                .toList();
        long jvmHeapBytes = getHeapBytes(userOptions);
        long heapBytes = allOptions.stream().anyMatch(HEAP_SIZE_OPTION.asPredicate())
                ? jvmHeapBytes
                : Math.min(jvmHeapBytes, Math.max(USUAL_HEAP_BYTES, jvmHeapBytes / DEFAULT_HEAP_DIVISOR));
        Stream<String> hardLimit =
                heapBytes < jvmHeapBytes ? Stream.of("-Xmx" + (heapBytes >> 20) + "m") : Stream.empty();
        List<String> userCollectors = allOptions.stream()
                .flatMap(options -> COLLECTOR_OPTION.matcher(options).results())
                .map(match -> match.group(1))
                .toList();
        boolean usesG1 = userCollectors.stream().allMatch("G1"::equals) && heapBytes < MIN_LARGE_HEAP_BYTES;
        Stream<String> softLimit = usesG1
                ? Stream.empty()
                : Stream.of("-XX:SoftMaxHeapSize=" + (long) (SOFT_HEAP_SHARE * (double) heapBytes));
        boolean hasSingleCore = findCoreCount(userOptions) == 1;
        try (InputStream file =
                Objects.requireNonNull(ServerJvmOptions.class.getResourceAsStream("/server-jvm.options"))) {
            Stream<String> fileOptions = new String(file.readAllBytes(), UTF_8)
                    .lines()
                    .map(line -> usesG1 ? line.replaceFirst("^" + SMALL_HEAP_PREFIX, "") : line)
                    .map(line -> usesG1 && heapBytes < MIN_SMALL_HEAP_BYTES
                            ? line.replaceFirst("^" + MINIMAL_HEAP_PREFIX, "")
                            : line)
                    .map(line -> hasSingleCore ? line.replaceFirst("^" + SINGLE_CORE_PREFIX, "") : line)
                    .filter(line -> line.startsWith("-"))
                    .filter(line -> userCollectors.isEmpty()
                            || !COLLECTOR_OPTION.matcher(line).matches());
            return Stream.concat(Stream.concat(softLimit, hardLimit), fileOptions)
                    .toList();
        }
    }

    private static int findCoreCount(List<String> userOptions) {
        return userOptions.reversed().stream()
                .map(CORE_COUNT_OPTION::matcher)
                .filter(Matcher::matches)
                .map(option -> Integer.parseInt(option.group(1)))
                .findFirst()
                .orElse(Runtime.getRuntime().availableProcessors());
    }

    private static synchronized long getHeapBytes(List<String> userOptions) throws IOException {
        List<String> heapOptions =
                userOptions.stream().filter(HEAP_OPTION.asMatchPredicate()).toList();
        Long heapBytes = HEAP_BYTES_BY_OPTIONS.get(heapOptions);
        if (heapBytes == null) {
            heapBytes = probeHeapBytes(heapOptions);
            HEAP_BYTES_BY_OPTIONS.put(heapOptions, heapBytes);
        }
        return heapBytes;
    }

    /** Asks a JVM, which knows the units, the precedence and the default. The node itself reports an invalid option. */
    private static long probeHeapBytes(List<String> heapOptions) throws IOException {
        List<String> command = new ArrayList<>(List.of(JAVA_PROGRAM));
        command.addAll(heapOptions);
        command.addAll(List.of("-XX:+PrintFlagsFinal", "-version"));
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        try (InputStream output = process.getInputStream()) {
            Matcher flag = MAX_HEAP_FLAG.matcher(new String(output.readAllBytes(), UTF_8));
            return flag.find() ? Long.parseLong(flag.group(1)) : 0;
        }
    }
}
