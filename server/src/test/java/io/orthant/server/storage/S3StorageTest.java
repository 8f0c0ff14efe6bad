package io.orthant.server.storage;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/** Gives the client a fixed sequence of responses, each on its own connection. */
class S3StorageTest {
    private static final String CUT_HEADERS = "HTTP/1.1 200 OK\r\nx-amz-requ";
    private static final String ENTITY_TAG = "ETag: \"1\"\r\n";
    private static final String OBJECT = formatResponse(200, ENTITY_TAG, "0123456789");
    private static final String CUT_OBJECT = OBJECT.substring(0, OBJECT.length() - 6);
    private static final String CHUNKED_OBJECT = "HTTP/1.1 200 OK\r\nConnection: close\r\n" + ENTITY_TAG
            + "Transfer-Encoding: chunked\r\n\r\n4\r\n0123\r\n6\r\n456789\r\n0\r\n\r\n";
    private static final String LISTING = formatListing(false);

    private final Queue<String> responses = new ConcurrentLinkedQueue<>();

    @AutoClose
    private ServerSocket server;

    @AutoClose
    private Storage storage;

    @BeforeEach
    void startServer() throws IOException {
        server = new ServerSocket(0, 0, InetAddress.ofLiteral("127.0.0.1"));
        Thread.ofPlatform().daemon().start(this::serveRequests);
        storage = new S3Storage(
                "s3://bucket",
                () -> S3Client.builder()
                        .endpointOverride(URI.create("http://127.0.0.1:" + server.getLocalPort()))
                        .forcePathStyle(true)
                        .region(Region.US_EAST_1)
                        .credentialsProvider(StaticCredentialsProvider.create(AwsBasicCredentials.create("a", "b"))));
    }

    static List<String> listIncompleteListings() {
        return List.of(
                CUT_HEADERS,
                LISTING.substring(0, LISTING.length() - 20),
                formatListing(true).replace("<Key>a", "<Key>b"),
                formatResponse(200, "", ""),
                formatResponse(200, "", "<html><body>Please wait</body></html>"));
    }

    @ParameterizedTest
    @MethodSource("listIncompleteListings")
    void incompleteListingIsRepeated(String response) throws IOException {
        responses.addAll(List.of(response, LISTING));

        assertThat(storage.listDirectory("")).containsExactly(new Storage.Entry("a", false, 1));
    }

    @Test
    void responseThatEndsInsideItsHeadersIsRepeated() throws IOException {
        responses.addAll(List.of(CUT_HEADERS, OBJECT, CUT_HEADERS, OBJECT));

        assertThat(readObject()).isEqualTo("0123456789");
        assertThat(storage.getFileSize("a")).isEqualTo(10);
    }

    @Test
    void downloadContinuesIfTheServerIgnoresTheRange() throws IOException {
        responses.addAll(List.of(CUT_OBJECT, CUT_OBJECT, OBJECT));

        assertThat(readObject()).isEqualTo("0123456789");
    }

    @Test
    void downloadRefusesOtherBytesThanItHasRequested() {
        for (String response : List.of(
                formatResponse(206, ENTITY_TAG + "Content-Range: bytes 2-9/10\r\n", "23456789"),
                formatResponse(200, "ETag: \"2\"\r\n", "abcdefghij"))) {
            responses.addAll(List.of(CUT_OBJECT, response));

            assertThatIOException().isThrownBy(this::readObject).withMessageContaining("the bytes from 4");
        }
    }

    @Test
    void chunkedObjectIsReadToItsLastChunk() throws IOException {
        responses.addAll(List.of(CHUNKED_OBJECT.substring(0, CHUNKED_OBJECT.indexOf("6\r\n")), CHUNKED_OBJECT));

        assertThat(readObject()).isEqualTo("0123456789");
    }

    @Test
    void conflictIsRepeatedAndAMissingObjectCountsAsDeleted() throws IOException {
        responses.addAll(List.of(
                OBJECT,
                formatResponse(409, "", "<Error><Code>ConditionalRequestConflict</Code></Error>"),
                formatResponse(200, "", ""),
                formatResponse(404, "", "<Error><Code>NoSuchKey</Code></Error>")));

        storage.publishFile("draft", "a", new byte[0]);

        assertThat(responses).isEmpty();
    }

    private String readObject() throws IOException {
        try (InputStream input = storage.openFile("a")) {
            return new String(input.readNBytes(100), US_ASCII);
        }
    }

    private void serveRequests() {
        while (!server.isClosed()) {
            try (Socket socket = server.accept()) {
                BufferedReader request = new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII));
                if (request.lines().anyMatch(String::isEmpty)) {
                    String response = responses.isEmpty() ? formatResponse(400, "", "") : responses.remove();
                    socket.getOutputStream().write(response.getBytes(US_ASCII));
                }
            } catch (IOException _) {
                // The client has aborted its request, or the test has ended.
            }
        }
    }

    private static String formatListing(boolean isTruncated) {
        return formatResponse(
                200,
                "",
                "<ListBucketResult><IsTruncated>" + isTruncated
                        + "</IsTruncated><Contents><Key>a</Key><Size>1</Size></Contents></ListBucketResult>");
    }

    private static String formatResponse(int status, String headers, String body) {
        return "HTTP/1.1 " + status + " Status\r\nConnection: close\r\n" + headers + "Content-Length: " + body.length()
                + "\r\n\r\n" + body;
    }
}
