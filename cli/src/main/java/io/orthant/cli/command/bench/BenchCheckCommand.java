package io.orthant.cli.command.bench;

import io.orthant.benchmarks.check.CheckResult;
import io.orthant.benchmarks.result.BenchmarkResult;
import io.orthant.benchmarks.result.TextReport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "check", description = "Check the answers in a result file, and store the outcome in it.")
final class BenchCheckCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec = CommandSpec.create();

    @Parameters(paramLabel = "FILE", description = "A file from 'bench run --defer-check --output'.")
    Path file = Path.of("");

    @Override
    public Integer call() throws IOException {
        BenchmarkResult result = BenchmarkResult.readFile(file).checkAnswers();
        if (result.check().equals(CheckResult.EMPTY)) {
            throw new IllegalArgumentException(file + " holds no answers, because its run was interrupted");
        }
        new TextReport(spec.commandLine().getOut()).printCheck(result.check());
        result.writeFile(file);
        return result.check().wrongCount() == 0 ? 0 : 1;
    }
}
