package io.orthant.server.ingest.batch;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.orthant.bitmap.ids.IdHash;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.StringId;
import io.orthant.client.api.IdType;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;

/**
 * How the user IDs in requests and files are read.
 *
 * @param hash gives string IDs their positions; tests inject one with collisions
 */
public record IdScheme(IdType type, IdHash hash) {
    public static final IdScheme INTEGER = of(IdType.INTEGER);

    public static IdScheme of(IdType type) {
        return new IdScheme(type, IdHash.SHA_256);
    }

    public boolean hasStrings() {
        return type == IdType.STRING;
    }

    /** Returns the IDs as the API takes them in text, which for integers is decimal. */
    public List<String> formatIds(IdSet userIds) {
        return hasStrings()
                ? userIds.listStrings().stream().map(StringId::toString).toList()
                : Arrays.stream(userIds.toArray()).mapToObj(Long::toString).toList();
    }

    /** Reads the string ID at the current token, and throws {@link IllegalArgumentException} for an invalid one. */
    public StringId readStringId(JsonParser parser) throws IOException {
        if (parser.hasToken(JsonToken.VALUE_NUMBER_INT)) {
            return StringId.parse(parser.getNumberValue().toString(), hash);
        }
        if (!parser.hasToken(JsonToken.VALUE_STRING)) {
            throw new IllegalArgumentException(
                    "a user ID must be a string or an integer, but found " + parser.getText());
        }
        return StringId.parse(parser.getText(), hash);
    }
}
