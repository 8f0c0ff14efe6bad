package io.orthant.server.ingest.format;

/** What a table is read for, which decides what in it is ambiguous. */
public enum TableUsage {
    /** {@code format=csv}: a lone line such as {@code 1,234} could be one ID with thousands separators. */
    CSV_IMPORT,
    /** {@code format=ids}: the caller has stated that commas separate IDs. */
    ID_IMPORT,
    /** A list of users to delete, whose rows may say so. */
    USER_DELETION,
    /** A list of users whose suppression ends. Unlike a deletion, it may hold rows that are marked as not deleted. */
    USER_UNSUPPRESSION;

    boolean isImport() {
        return this == CSV_IMPORT || this == ID_IMPORT;
    }
}
