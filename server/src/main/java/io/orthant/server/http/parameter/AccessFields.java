package io.orthant.server.http.parameter;

import java.time.Duration;
import java.util.List;

/** The parameters of groups, of their tokens, and of the identity provider. */
public final class AccessFields {
    /** A value that no log may show. */
    public record Secret(String value) {
        @Override
        public String toString() {
            return "(secret)";
        }
    }

    /** A hundred years, which an instant can hold. */
    private static final long MAX_LIFETIME_SECONDS = Duration.ofDays(36_500).toSeconds();

    private static final int MAX_SHARE = 1000;

    public static final Field<List<String>> GROUPS = Field.ofList("groups", JsonValues::readText);
    public static final Field<Long> EXPIRES_IN_SECONDS = new Field<>(
            "expires_in_seconds", false, parser -> JsonValues.readPositiveInteger(parser, MAX_LIFETIME_SECONDS));
    public static final Field<List<String>> READ_PREFIXES = Field.ofList("read_prefixes", JsonValues::readPrefix);
    public static final Field<List<String>> WRITE_PREFIXES = Field.ofList("write_prefixes", JsonValues::readPrefix);
    public static final Field<Long> MIN_AUDIENCE_SIZE = new Field<>(
            "min_audience_size", false, parser -> JsonValues.readPositiveInteger(parser, Integer.MAX_VALUE));
    public static final Field<Integer> SHARE = Field.ofPositiveInteger("share", MAX_SHARE);
    public static final Field<List<String>> PROVIDER_GROUPS = Field.ofList("provider_groups", JsonValues::readText);
    public static final Field<String> ISSUER = Field.ofText("issuer");
    public static final Field<String> CLIENT_ID = Field.ofText("client_id");
    public static final Field<String> AUDIENCE = Field.ofText("audience");
    public static final Field<String> SCOPE = Field.ofText("scope");
    public static final Field<String> GROUPS_CLAIM = Field.ofText("groups_claim");
    public static final Field<String> NAME_CLAIM = Field.ofText("name_claim");
    public static final Field<Secret> CODE = createSecret("code");
    public static final Field<Secret> CODE_VERIFIER = createSecret("code_verifier");
    public static final Field<String> REDIRECT_URI = Field.ofText("redirect_uri");

    private AccessFields() {}

    private static Field<Secret> createSecret(String name) {
        return new Field<>(name, true, parser -> new Secret(JsonValues.readText(parser)));
    }
}
