package io.orthant.testkit.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.orthant.client.api.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Plain HTTP calls to one node, as {@code curl -d} makes them, with each JSON response checked against the OpenAPI file.
 * In JSON literals, a single quote stands for a double quote.
 */
record ApiClient(HttpClient http, String url, @Nullable String token) {
    record Reply(int status, byte[] body) {
        String getText() {
            return new String(body, StandardCharsets.UTF_8);
        }

        JsonNode getJson() {
            try {
                return Json.MAPPER.readTree(body);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        Reply expectSuccess() {
            assertThat(status).as(getText()).isEqualTo(200);
            return this;
        }

        void expectJson(String expected) {
            assertThat(expectSuccess().getJson()).isEqualTo(new Reply(200, encodeJson(expected)).getJson());
        }

        Reply expectProblem(int expectedStatus, String expectedCode, String expectedDetail) {
            assertThat(status).as(getText()).isEqualTo(expectedStatus);
            assertThat(getJson().get("code").asText()).isEqualTo(expectedCode);
            assertThat(getJson().get("detail").asText()).contains(expectedDetail);
            return this;
        }
    }

    ApiClient withToken(@Nullable String newToken) {
        return new ApiClient(http, url, newToken);
    }

    Reply get(String target) {
        return send("GET", target, new byte[0]);
    }

    Reply post(String target, String json) {
        return send("POST", target, encodeJson(json));
    }

    Reply send(String method, String target, byte[] body) {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(url + target))
                .version(HttpClient.Version.HTTP_1_1)
                .timeout(Duration.ofSeconds(90))
                .header("Content-Type", "application/x-www-form-urlencoded")
                .method(method, BodyPublishers.ofByteArray(body));
        if (token != null) {
            request.header("Authorization", "Bearer " + token);
        }
        HttpResponse<byte[]> response =
                http.sendAsync(request.build(), BodyHandlers.ofByteArray()).join();
        Reply reply = new Reply(response.statusCode(), response.body());
        String contentType = response.headers().firstValue("Content-Type").orElseThrow();
        assertThat(contentType.equals("application/problem+json")).isEqualTo(reply.status() != 200);
        if (contentType.endsWith("json")) {
            assertThat(OpenApi.findViolations(method, response.uri().getPath(), reply.status(), reply.getJson()))
                    .as("%s %s: %s", method, target, reply.getText())
                    .isEmpty();
        }
        return reply;
    }

    private static byte[] encodeJson(String literal) {
        return literal.replace('\'', '"').getBytes(StandardCharsets.UTF_8);
    }
}
