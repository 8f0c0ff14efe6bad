package io.orthant.server.http.endpoint;

import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.server.codec.Checksums;
import io.orthant.server.coordinator.definitions.Expansion;
import io.orthant.server.coordinator.read.context.ReadVersion;
import io.orthant.server.http.parameter.Parameters;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * The {@code version} of an export plan, which makes all parts read the same audience: the same versions of its tags, the same
 * date, and the same definitions.
 *
 * @param expansionHash empty if the expression has no definition and no relative date
 */
record PlanVersion(
        ReadVersion tags, String expansionHash, @Nullable LocalDate today) {
    private static final String SEPARATOR = "~";

    static PlanVersion of(ReadVersion tags, String text, Expansion expansion) {
        return expansion.getExpression().equals(text)
                ? new PlanVersion(tags, "", null)
                : new PlanVersion(tags, computeHash(expansion), expansion.today());
    }

    /** Parses the result of {@link #toText}. */
    static PlanVersion parseText(String text) {
        String[] parts = text.split(SEPARATOR, 3);
        try {
            return new PlanVersion(
                    ReadVersion.parseText(parts[0]),
                    parts.length > 1 ? parts[1] : "",
                    parts.length > 2 ? LocalDate.parse(parts[2]) : null);
        } catch (DateTimeException e) {
            throw Parameters.createError("\"version\" is not a value that /v1/export/plan returns");
        }
    }

    String toText() {
        return tags.toText()
                + (expansionHash.isEmpty() ? "" : SEPARATOR + expansionHash)
                + (today == null ? "" : SEPARATOR + today);
    }

    /** Throws {@code conflict} unless a part's {@code expansion} is that of the plan. */
    void requireExpansion(Expansion expansion) {
        if (!expansionHash.isEmpty() && !expansionHash.equals(computeHash(expansion))) {
            throw new OrthantException(
                    ErrorCode.CONFLICT,
                    "a definition was changed after the plan, or the expression or today differs from the plan's; start again");
        }
    }

    private static String computeHash(Expansion expansion) {
        byte[] hash = Checksums.createSha256().digest(expansion.getExpression().getBytes(StandardCharsets.UTF_8));
        return HexFormat.of().formatHex(hash, 0, Long.BYTES);
    }
}
