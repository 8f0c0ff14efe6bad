package io.orthant.testkit.faults;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.server.codec.OptionalField;
import java.io.IOException;
import java.lang.reflect.RecordComponent;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.spi.ToolProvider;
import java.util.stream.Stream;

/** Edits the server's sources as a later release might, and compiles the edited files into a JAR that overrides them. */
final class NextVersionBuilder {
    private static final Path SOURCE_ROOT = Path.of("../server/src/main/java");

    private final Map<Class<?>, String> sourcesByClass = new HashMap<>();

    /** Adds a field that every instance of {@code type} sets. */
    void addOptionalField(Class<? extends Record> type) throws IOException {
        String arguments = Stream.of(type.getRecordComponents())
                .map(RecordComponent::getName)
                .collect(joining(", "));
        String parameters = Stream.of(type.getRecordComponents())
                .map(component ->
                        component.getGenericType().getTypeName().replace('$', '.') + " " + component.getName())
                .collect(joining(", "));
        long fieldNumber = 1
                + Stream.of(type.getRecordComponents())
                        .filter(component -> component.isAnnotationPresent(OptionalField.class))
                        .count();
        replaceText(
                type.getNestHost(),
                "record (" + type.getSimpleName() + ")\\(((?:[^()]|\\([^()]*\\))+)\\)([^{]*)\\{",
                "record $1($2, @io.orthant.server.codec.OptionalField(" + fieldNumber
                        + ") @org.jspecify.annotations.Nullable Long addedField)$3{"
                        + " public $1(" + parameters + ") { this(" + arguments + ", -1L); }");
    }

    /** Replaces the first match of {@code regex} in the source file of {@code type}. */
    void replaceText(Class<?> type, String regex, String replacement) throws IOException {
        String source = sourcesByClass.getOrDefault(
                type, Files.readString(SOURCE_ROOT.resolve(type.getName().replace('.', '/') + ".java")));
        Matcher matcher = Pattern.compile(regex).matcher(source);
        assertThat(matcher.find()).as("%s matches %s", type, regex).isTrue();
        sourcesByClass.put(type, matcher.replaceFirst(replacement));
    }

    void buildJar(Path buildDirectory, Path jarFile) throws IOException {
        String classDirectory =
                Files.createDirectories(buildDirectory.resolve("classes")).toString();
        List<String> arguments = new ArrayList<>(
                List.of("-proc:none", "-cp", System.getProperty("java.class.path"), "-d", classDirectory));
        for (Map.Entry<Class<?>, String> entry : sourcesByClass.entrySet()) {
            arguments.add(Files.writeString(
                            buildDirectory.resolve(entry.getKey().getSimpleName() + ".java"), entry.getValue())
                    .toString());
        }
        runTool("javac", arguments);
        runTool("jar", List.of("--create", "--file", jarFile.toString(), "-C", classDirectory, "."));
    }

    private static void runTool(String name, List<String> arguments) {
        assertThat(ToolProvider.findFirst(name)
                        .orElseThrow()
                        .run(System.out, System.err, arguments.toArray(String[]::new)))
                .as("the exit code of %s", name)
                .isZero();
    }
}
