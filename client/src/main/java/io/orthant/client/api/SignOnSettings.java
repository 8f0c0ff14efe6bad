package io.orthant.client.api;

import org.jspecify.annotations.Nullable;

/**
 * The cluster's OpenID Connect provider. A null field has its default.
 *
 * @param issuer the provider's URL, exactly as in the claim {@code iss}
 * @param clientId that of the console, a public client. Its ID tokens are accepted
 * @param audience unless null, access tokens for this audience are accepted too
 * @param scope what the console requests; by default {@code openid email}
 * @param groupsClaim by default {@code groups}
 * @param nameClaim names the user in the audit log; by default {@code email}. A token without it is named by {@code sub}
 */
public record SignOnSettings(
        @Required String issuer,
        @Required String clientId,
        @Nullable String audience,
        @Nullable String scope,
        @Nullable String groupsClaim,
        @Nullable String nameClaim) {}
