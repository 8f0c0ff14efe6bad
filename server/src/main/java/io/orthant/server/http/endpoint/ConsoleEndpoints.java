package io.orthant.server.http.endpoint;

import io.netty.handler.codec.http.QueryStringDecoder;
import io.orthant.bitmap.expression.TagNames;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.server.http.exchange.Endpoint;
import io.orthant.server.http.exchange.Endpoint.Execution;
import io.orthant.server.http.exchange.Response;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;

/** Serves the web console's files and the OpenAPI file from the class path. They hold no data, so they need no token. */
public final class ConsoleEndpoints {
    private static final String RESOURCE_DIRECTORY = "/io/orthant/console/";
    private static final String FILE_PATH_PREFIX = "/console/";
    private static final Pattern FILE_NAME = Pattern.compile("[a-z-]+\\.[a-z]+");

    private static final Map<String, String> CONTENT_TYPES = Map.of(
            "html", "text/html; charset=utf-8",
            "js", "text/javascript; charset=utf-8",
            "css", "text/css; charset=utf-8",
            "svg", "image/svg+xml",
            "yaml", "application/yaml");

    /** The browser itself then refuses outside requests, inline scripts, strings as markup, and framing. */
    private static final Map<String, String> HEADERS = Map.of(
            "content-security-policy",
            "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
                    + " require-trusted-types-for 'script'");

    private ConsoleEndpoints() {}

    public static List<Endpoint> listEndpoints() {
        return List.of(
                Endpoint.ofResource("/", null, Execution.BLOCKING, _ -> readFile("index.html")),
                Endpoint.ofResource("/openapi.yaml", null, Execution.BLOCKING, _ -> readFile("openapi.yaml")),
                Endpoint.ofResource(FILE_PATH_PREFIX + "*", null, Execution.BLOCKING, request -> {
                    String path = new QueryStringDecoder(request.getHead().uri()).rawPath();
                    return readFile(path.substring(FILE_PATH_PREFIX.length()));
                }));
    }

    private static CompletableFuture<Response> readFile(String name) throws IOException {
        String contentType = CONTENT_TYPES.get(name.substring(name.indexOf('.') + 1));
        try (InputStream file = FILE_NAME.matcher(name).matches()
                ? ConsoleEndpoints.class.getResourceAsStream(RESOURCE_DIRECTORY + name)
                : null) {
            if (file == null || contentType == null) {
                throw new OrthantException(
                        ErrorCode.NOT_FOUND, "the console has no file " + TagNames.describe(name) + "; its page is /");
            }
            return CompletableFuture.completedFuture(
                    Response.Buffered.ofContent(contentType, file.readAllBytes(), HEADERS));
        }
    }
}
