package io.orthant.cli.command.bench;

import io.orthant.benchmarks.result.BenchmarkResult;
import io.orthant.benchmarks.result.BenchmarkResult.Event;
import io.orthant.benchmarks.result.TextReport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import picocli.CommandLine.TypeConversionException;

@Command(name = "report", description = "Print a result file, also for the requests that started during given events.")
final class BenchReportCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec = CommandSpec.create();

    @Parameters(paramLabel = "FILE", description = "A file from 'bench run --output'.")
    Path file = Path.of("");

    @Option(
            names = "--event",
            paramLabel = "NAME,FROM,TO",
            converter = EventConverter.class,
            description = "A fault or another event, with its Unix times in seconds. Repeatable.")
    List<Event> events = new ArrayList<>();

    @Option(names = "--timeline", description = "Also prints the latency in each second.")
    boolean includesTimeline;

    @Option(names = "--output", paramLabel = "FILE", description = "Writes the result with the events, for a plot.")
    @Nullable
    Path outputFile;

    @Override
    public Integer call() throws IOException {
        BenchmarkResult result = BenchmarkResult.readFile(file);
        result = result.withEvents(
                Stream.concat(result.events().stream(), events.stream()).toList());
        new TextReport(spec.commandLine().getOut()).printResult(result, includesTimeline);
        if (outputFile != null) {
            result.writeFile(outputFile);
        }
        return result.check().wrongCount() == 0 ? 0 : 1;
    }

    static final class EventConverter implements ITypeConverter<Event> {
        @Override
        public Event convert(String text) {
            String[] fields = text.split(",", -1);
            if (fields.length != 3) {
                throw new TypeConversionException("expected NAME,FROM,TO, but got '" + text + "'");
            }
            return new Event(fields[0], Double.parseDouble(fields[1]), Double.parseDouble(fields[2]));
        }
    }
}
