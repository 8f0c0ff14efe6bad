package io.orthant.cli.importing.source;

import io.orthant.server.ingest.format.IgnoredColumn;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The conventions of the directories that Spark, Hive and Hadoop jobs write. */
public final class JobOutput {
    /** Not every name with a leading underscore, because a file name can be a tag. */
    private static final Pattern METADATA_PATH = Pattern.compile(
            "(?s)(.*/)?(_SUCCESS|_(common_)?metadata|_(started|committed)_[^/]+|_spark_metadata/.*|[^/]*_\\$folder\\$)");

    /** The names that Spark, Hive, Trino, Redshift, Snowflake and BigQuery give to parts. Unlike a timestamp, a counter starts with zeros. */
    private static final Pattern PART_NAME = Pattern.compile(
            "(?s)part-.*|0[0-9]{5,}_[0-9].*|[0-9]{8}_[0-9]{6}_[0-9]{5}_.*|.*[0-9]{4}_part_[0-9].*|data_[0-9]+_[0-9].*"
                    + "|(.*[^0-9])?0{6}[0-9]{6}(\\..*)?");

    private static final Pattern TABLE_LOG_PATH =
            Pattern.compile("(?s)(.*/)?(_delta_log/.*|\\.hoodie/.*|metadata/[^/]*\\.metadata\\.json(\\.gz)?)");

    /** A job's directory for unfinished tasks, and the object that marks it in some stores. */
    static final List<String> TEMPORARY_NAMES = List.of("_temporary", "_temporary_$folder$");

    private static final Pattern PARTITION_DIRECTORY = Pattern.compile("([^/=]+)=([^/]*)/");

    private final Set<Path> finishedDirectories = new HashSet<>();

    JobOutput() {}

    static boolean isMetadata(String path) {
        return METADATA_PATH.matcher(path).matches();
    }

    /** The part file of an empty partition has no header. */
    public static boolean isPartName(String fileName) {
        return PART_NAME.matcher(fileName).matches();
    }

    /** @throws IllegalArgumentException if {@code path} shows that the files around it are not the rows of the table */
    static void checkCommitted(String path, String location) {
        checkNotTemporary(path, location);
        if (TABLE_LOG_PATH.matcher(path).matches()) {
            throw new IllegalArgumentException(location
                    + " belongs to a Delta, Hudi or Iceberg table, whose files also hold deleted and superseded rows;"
                    + " export the table to plain Parquet or CSV files");
        }
    }

    /** Also refuses an empty directory, since an object is invisible until its task closes it. */
    static void checkNotTemporary(String path, String location) {
        if (Stream.of(path.split("/", -1)).anyMatch(TEMPORARY_NAMES::contains)) {
            throw new IllegalArgumentException(
                    location
                            + " is, or is in, a _temporary directory, so the job that writes it has failed or is still running");
        }
    }

    /** The argument may name a part or a partition. A job has its {@code _temporary} directory above its partitions. */
    void checkJobHasFinished(Path absolutePath, boolean isPart) {
        Path directory = absolutePath.getParent();
        if (directory == null || !(isPart || isPartition(directory))) {
            return;
        }
        while (directory != null && finishedDirectories.add(directory)) {
            for (String name : TEMPORARY_NAMES) {
                if (Files.exists(directory.resolve(name))) {
                    checkNotTemporary(name, directory.resolve(name).toString());
                }
            }
            directory = isPartition(directory) ? directory.getParent() : null;
        }
    }

    private static boolean isPartition(Path directory) {
        return isPartitionName(String.valueOf(directory.getFileName()));
    }

    static boolean isPartitionName(String name) {
        return PARTITION_DIRECTORY.matcher(name + "/").matches();
    }

    /** A shell pattern or a subdirectory, such as Iceberg's {@code data}, passes the files of a table without its log. */
    static void checkNotInTable(Path absolutePath, String location) throws IOException {
        for (Path directory = absolutePath.getParent(); directory != null; directory = directory.getParent()) {
            for (String logName : List.of("_delta_log", ".hoodie")) {
                if (Files.isDirectory(directory.resolve(logName))) {
                    checkCommitted(logName + "/", location);
                }
            }
            Path metadataDirectory = directory.resolveSibling("metadata");
            if (directory.endsWith("data") && Files.isDirectory(metadataDirectory)) {
                try (Stream<Path> entries = Files.list(metadataDirectory)) {
                    entries.forEach(entry -> checkCommitted("metadata/" + entry.getFileName(), location));
                }
            }
        }
    }

    /** Returns the directory in {@code path} whose name suggests that its rows are removals, or null. */
    static @Nullable String findRemovalPartition(String path) {
        for (Matcher partition = PARTITION_DIRECTORY.matcher(path); partition.find(); ) {
            if (IgnoredColumn.marksRemoval(partition.group(1), partition.group(2))) {
                return partition.group();
            }
        }
        return null;
    }
}
