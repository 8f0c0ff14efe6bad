package io.orthant.client.api;

import java.util.Locale;

/** The encoding of an import's body. */
public enum ImportFormat {
    /** Rows with a header that names {@code user_id}, {@code tag} and optionally {@code op}. */
    CSV,
    /** A zip stream of CSV files that form one input. Its last entry is named {@code _SUCCESS}. */
    PARTS,
    /** One ID per line, for one tag. */
    IDS,
    ROARING32,
    ROARING64,
    /** Many tags at once, as {@code BundleWriter} encodes them. */
    BUNDLE;

    public String getWireName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
