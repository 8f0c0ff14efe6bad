package io.orthant.server.security;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import io.orthant.bitmap.expression.TagNames;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.client.api.Json;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.text.ParseException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** The HTTP calls to an OpenID Connect provider. They block, and throw {@link IOException} for any failure of the provider. */
final class ProviderClient {
    /**
     * What a provider publishes. It is part of a stored format.
     *
     * @param keys a JWK set of the public keys, without their certificate chains
     */
    record Discovery(String authorizationEndpoint, String tokenEndpoint, String keys) {}

    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final int MAX_RESPONSE_BYTES = 1 << 20;

    private ProviderClient() {}

    static Discovery fetchDiscovery(String issuer) throws IOException {
        JsonNode document =
                sendRequest(createRequest(issuer.replaceFirst("/$", "") + "/.well-known/openid-configuration"));
        if (!issuer.equals(document.path("issuer").asText())) {
            throw new IOException("the provider names itself "
                    + TagNames.describe(document.path("issuer").asText()));
        }
        JsonNode published = sendRequest(createRequest(document.path("jwks_uri").asText()));
        // The chains would exceed the size limit of a metadata value.
        published.findParents("x5c").forEach(key -> ((ObjectNode) key).remove("x5c"));
        try {
            List<JWK> keys = JWKSet.parse(published.toString()).toPublicJWKSet().getKeys().stream()
                    .sorted(Comparator.comparing(JWK::toJSONString))
                    .toList();
            if (keys.isEmpty()) {
                throw new IOException("the provider publishes no key");
            }
            return new Discovery(
                    parseUrl(document.path("authorization_endpoint").asText()).toString(),
                    parseUrl(document.path("token_endpoint").asText()).toString(),
                    new JWKSet(keys).toString());
        } catch (ParseException e) {
            throw new IOException("the provider's keys are malformed: " + e.getMessage(), e);
        }
    }

    /** Returns the ID token for an authorization code, or throws {@code unauthenticated} if the provider refuses the code. */
    static String redeemCode(String tokenEndpoint, Map<String, String> form) throws IOException {
        String body = form.entrySet().stream()
                .map(field -> field.getKey() + "=" + URLEncoder.encode(field.getValue(), StandardCharsets.UTF_8))
                .collect(Collectors.joining("&"));
        JsonNode response = sendRequest(createRequest(tokenEndpoint)
                .header("content-type", "application/x-www-form-urlencoded")
                .POST(HttpRequest.BodyPublishers.ofString(body)));
        if (!response.path("id_token").isTextual()) {
            throw new OrthantException(
                    ErrorCode.UNAUTHENTICATED,
                    "the identity provider returned no ID token: "
                            + TagNames.describe(response.path("error").asText() + ": "
                                    + response.path("error_description").asText()));
        }
        return response.path("id_token").asText();
    }

    private static HttpRequest.Builder createRequest(String url) throws IOException {
        return HttpRequest.newBuilder(parseUrl(url)).header("accept", "application/json");
    }

    /** Whoever could change the keys on their way could sign any token, so only loopback may go without TLS. */
    private static URI parseUrl(String text) throws IOException {
        try {
            URI url = new URI(text);
            if (url.getHost() != null
                    && ("https".equals(url.getScheme())
                            || ("http".equals(url.getScheme())
                                    && Set.of("127.0.0.1", "[::1]", "localhost").contains(url.getHost())))) {
                return url;
            }
        } catch (URISyntaxException _) {
            // Reported below.
        }
        throw new IOException(TagNames.describe(text) + " is not an https URL");
    }

    /** The token endpoint describes a refusal in a body with status 400 or 401, which is returned too. */
    private static JsonNode sendRequest(HttpRequest.Builder builder) throws IOException {
        HttpRequest request = builder.build();
        HttpClient http =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
        try {
            HttpResponse<byte[]> response = http.sendAsync(
                            request,
                            HttpResponse.BodyHandlers.limiting(
                                    HttpResponse.BodyHandlers.ofByteArray(), MAX_RESPONSE_BYTES))
                    .orTimeout(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                    .join();
            int status = response.statusCode();
            if (status != 200 && !(request.method().equals("POST") && (status == 400 || status == 401))) {
                throw new IOException(request.uri() + " returned the status " + status);
            }
            return Json.MAPPER.readTree(response.body());
        } catch (CompletionException e) {
            throw new IOException("cannot read " + request.uri() + ": " + e.getCause(), e);
        } finally {
            http.shutdownNow();
        }
    }
}
