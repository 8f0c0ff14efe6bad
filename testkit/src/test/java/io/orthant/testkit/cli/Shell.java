package io.orthant.testkit.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Runs {@code bin/orthant} and other programs as a user would, in a working directory outside the checkout. */
final class Shell {
    static final Path CHECKOUT = Path.of(System.getProperty("orthant.home"));

    /** Includes a first build on two cores. */
    private static final Duration TIMEOUT = Duration.ofMinutes(10);

    record Result(int exitCode, String output, String errors) {}

    private final Path directory;
    private final Path program;
    private final Map<String, String> environment = new HashMap<>();

    Shell(Path directory, Path installation) {
        this.directory = directory;
        program = installation.resolve("bin/orthant");
        environment.put("XDG_CACHE_HOME", directory.resolve("cache").toString());
        environment.put("LC_ALL", "C");
        environment.put("ORTHANT", program.toString());
    }

    void setVariable(String name, String value) {
        environment.put(name, value);
    }

    /** Runs orthant, requires success, and returns its standard output. */
    String runOrthant(Object... arguments) throws IOException {
        return requireSuccess(tryOrthant(arguments));
    }

    Result tryOrthant(Object... arguments) throws IOException {
        return runCommand(Stream.concat(Stream.of(program), Stream.of(arguments))
                .map(Object::toString)
                .toList());
    }

    /** Runs a UTF-8 bash script, in which {@code $ORTHANT} is the program, and requires success. */
    String runScript(String script) throws IOException {
        Path file = Files.writeString(Files.createTempFile(directory, "script", ".sh"), script);
        return requireSuccess(runCommand(List.of("bash", "-euo", "pipefail", file.toString())));
    }

    private Result runCommand(List<String> command) throws IOException {
        Path errorFile = Files.createTempFile(directory, "errors", ".txt");
        ProcessBuilder builder =
                new ProcessBuilder(command).directory(directory.toFile()).redirectError(errorFile.toFile());
        builder.environment()
                .keySet()
                .removeAll(List.of("ORTHANT_URL", "ORTHANT_TOKEN", "ORTHANT_TOKEN_FILE", "ORTHANT_CA_FILE"));
        builder.environment().putAll(environment);
        Process process = builder.start();
        process.getOutputStream().close();
        process.onExit()
                .orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                .exceptionally(failure -> process.destroyForcibly());
        // Reading a pipe to its end also checks that no node inherits it.
        String output =
                process.inputReader(java.nio.charset.StandardCharsets.UTF_8).readAllAsString();
        return new Result(process.onExit().join().exitValue(), output, Files.readString(errorFile));
    }

    private static String requireSuccess(Result result) {
        assertThat(result.exitCode).as(result.errors).isZero();
        return result.output;
    }
}
