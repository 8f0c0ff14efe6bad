package io.orthant.client.api;

import java.util.Locale;

/** The encoding of an export. */
public enum ExportFormat {
    /** One ID per line, ascending. */
    TEXT,
    /** The 64-bit portable format of RoaringFormatSpec. */
    ROARING64;

    public String getWireName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
