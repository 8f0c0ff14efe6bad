package io.orthant.cli.importing;

import io.orthant.server.ingest.TableImportReader;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The conventions of the directories that Spark, Hive and Hadoop jobs write. */
final class JobOutput {
    /** Not every name with a leading underscore, because a file name can be a tag. */
    private static final Pattern METADATA_PATH = Pattern.compile(
            "(?s)(.*/)?(_SUCCESS|_(common_)?metadata|_(started|committed)_[^/]+|_spark_metadata/.*|[^/]*_\\$folder\\$)");

    private static final Pattern PART_PATH = Pattern.compile("(?s)(.*/)?part-[^/]*");
    private static final Pattern UNCOMMITTED_PATH = Pattern.compile("(?s)(.*/)?_temporary/.*");
    private static final Pattern PARTITION_DIRECTORY = Pattern.compile("([^/=]+)=([^/]*)/");

    private JobOutput() {}

    /**
     * Returns false for a job's metadata, and for the part file of an empty partition, which has no header.
     *
     * @throws IllegalArgumentException if importing the file would give a wrong result
     */
    static boolean isDataFile(String relativePath, long byteCount, String location) {
        if (UNCOMMITTED_PATH.matcher(relativePath).matches()) {
            throw new IllegalArgumentException(location
                    + " is in a _temporary directory, so the job that writes it has failed or is still running");
        }
        for (Matcher partition = PARTITION_DIRECTORY.matcher(relativePath); partition.find(); ) {
            if (TableImportReader.indicatesRemoval(partition.group(1), partition.group(2))) {
                throw new IllegalArgumentException(
                        location + " is in the partition " + partition.group()
                                + ", which suggests removals, but a directory name is not read as a column; write the files with an op column instead");
            }
        }
        return !METADATA_PATH.matcher(relativePath).matches()
                && !(byteCount == 0 && PART_PATH.matcher(relativePath).matches());
    }
}
