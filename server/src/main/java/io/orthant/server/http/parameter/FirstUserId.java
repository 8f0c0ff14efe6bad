package io.orthant.server.http.parameter;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.netty.buffer.ByteBuf;
import io.orthant.server.ingest.batch.IdScheme;
import java.io.IOException;
import java.util.OptionalLong;

/** Finds one range that an update affects, at a thousandth of the cost of parsing it. */
public final class FirstUserId {
    /** The longest tag name and ID fit several times. */
    private static final int MAX_SCANNED_BYTES = 2048;

    private FirstUserId() {}

    /** Returns the position of the first user in the heap buffer {@code body}, unless its start has none or is malformed. */
    public static OptionalLong findPosition(ByteBuf body, IdScheme scheme) {
        try (JsonParser parser =
                Parameters.FACTORY.createParser(body.array(), 0, Math.min(body.readableBytes(), MAX_SCANNED_BYTES))) {
            for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
                if (token == JsonToken.START_ARRAY
                        && "user_ids".equals(parser.currentName())
                        && parser.nextToken() != JsonToken.END_ARRAY) {
                    return OptionalLong.of(
                            scheme.hasStrings()
                                    ? scheme.readStringId(parser).getPosition()
                                    : JsonValues.readId(parser));
                }
            }
            return OptionalLong.empty();
        } catch (IOException | IllegalArgumentException _) {
            // The full parse reports the error.
            return OptionalLong.empty();
        }
    }
}
