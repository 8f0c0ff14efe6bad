package io.orthant.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.server.codec.RecordCodec;
import io.orthant.server.replica.range.Command;
import io.orthant.server.replica.range.LogRecords;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;

/**
 * Pins each format's schema to its version. The encoding holds no names, so a node would misread a changed record
 * without noticing.
 */
class FormatVersionTest {
    private static final Path SCHEMA_DIRECTORY = Path.of("src/test/resources/schemas");

    @Test
    void wireSchemaMatchesItsVersion() throws IOException {
        assertSchemaIsPinned("wire", WireFormat.VERSION, WireFormat.CODEC);
    }

    @Test
    void logSchemaMatchesItsVersion() throws Exception {
        int version = (int) readConstant("wal.LogFormat", "VERSION");
        assertSchemaIsPinned("log", version, new RecordCodec(LogRecords.TYPES));
        assertSchemaIsPinned("log-command", version, new RecordCodec(Command.TYPES));
        assertSchemaIsPinned("log-tags", version, (RecordCodec) readConstant("replica.range.TagImage", "CODEC"));
        assertSchemaIsPinned(
                "log-definitions", version, (RecordCodec) readConstant("replica.definitions.CatalogUpdate", "CODEC"));
    }

    @Test
    void directorySchemaMatchesItsVersion() throws Exception {
        assertSchemaIsPinned(
                "directory", (int) readConstant("placement.directory.DirectoryStore", "FORMAT_VERSION"), (RecordCodec)
                        readConstant("placement.directory.DirectoryStore", "CODEC"));
    }

    /** Images and the files of a backup both hold an erasure log. */
    @Test
    void erasureSchemasMatchTheirVersions() throws Exception {
        assertSchemaIsPinned("log-erasures", (int) readConstant("wal.LogFormat", "VERSION"), (RecordCodec)
                readConstant("replica.erasures.ErasureLog", "CODEC"));
        assertSchemaIsPinned("erasure-file", (char) (long) readConstant("backup.ErasureFile", "MAGIC"), (RecordCodec)
                readConstant("backup.ErasureFile", "CODEC"));
    }

    @Test
    void recoverySchemaMatchesItsVersion() throws Exception {
        assertSchemaIsPinned("recovery", (int) readConstant("recovery.RecoveryFile", "FORMAT_VERSION"), (RecordCodec)
                readConstant("recovery.RecoveryFile", "CODEC"));
    }

    /** A failure means that a changed record needs a predecessor in {@code Format3} or {@code DirectoryFormat1}. These two files never change. */
    @Test
    void decodersOfEarlierReleasesMatchTheirSchemas() throws Exception {
        assertThat(((RecordCodec) readConstant("replica.store.Format3", "LOG_DECODER")).describeSchema())
                .isEqualTo(Files.readString(SCHEMA_DIRECTORY.resolve("log-3.txt")));
        assertThat(((RecordCodec) readConstant("placement.directory.DirectoryFormat1", "DECODER")).describeSchema())
                .isEqualTo(Files.readString(SCHEMA_DIRECTORY.resolve("directory-1.txt")));
    }

    /** The conversion copies commands and tag images unchanged, so their decoders may only gain alternatives at the end of a union. */
    @Test
    void commandsAndTagImagesOfFormat3KeepTheirEncoding() throws Exception {
        String commandSchema =
                ((RecordCodec) readConstant("replica.state.RangeState", "FORMAT_3_DECODER")).describeSchema();
        assertThat(removeAlternatives(
                        commandSchema, Set.of("LoadStreams", "MeasureTargets", "FindUnknownUsers", "Define")))
                .isEqualTo(Files.readString(SCHEMA_DIRECTORY.resolve("log-command-3.txt")));
        String imageSchema =
                ((RecordCodec) readConstant("replica.range.TagImage", "FORMAT_3_DECODER")).describeSchema();
        assertThat(removeAlternatives(imageSchema, Set.of("Define")))
                .isEqualTo(Files.readString(SCHEMA_DIRECTORY.resolve("log-tags-3.txt")));
    }

    /** Cuts each union of {@code schema} before the alternative that is in {@code firstRemovedTypes}. */
    private static String removeAlternatives(String schema, Set<String> firstRemovedTypes) {
        String remainder = schema;
        for (String type : firstRemovedTypes) {
            remainder = remainder.replaceAll(" \\| " + type + "\\b[^{}]*}", "}");
        }
        return remainder;
    }

    private static void assertSchemaIsPinned(String format, int version, RecordCodec codec) throws IOException {
        String fileName = format + "-" + version + ".txt";
        Path actualFile = Files.createDirectories(Path.of("target/schemas")).resolve(fileName);
        Files.writeString(actualFile, codec.describeSchema());
        assertThat(actualFile)
                .as(
                        "the %s schema; raise its version unless docs/architecture.md lists the change as compatible, and copy %s to %s",
                        format, actualFile, SCHEMA_DIRECTORY)
                .hasSameTextualContentAs(SCHEMA_DIRECTORY.resolve(fileName));
    }

    private static Object readConstant(String className, String fieldName) throws ReflectiveOperationException {
        Field field = Class.forName("io.orthant.server." + className).getDeclaredField(fieldName);
        field.setAccessible(true);
        return field.get(null);
    }
}
