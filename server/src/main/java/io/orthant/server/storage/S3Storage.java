package io.orthant.server.storage;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.xml.stream.XMLStreamException;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.retries.api.RetryStrategy;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.MultipartUpload;
import software.amazon.awssdk.services.s3.model.NoSuchBucketException;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** The objects below a prefix of a bucket. A directory exists while it has an object. */
public final class S3Storage implements Storage {
    /** With the SDK's backoff, the attempts span about 6 s, and at most 13 s. */
    static final int MAX_ATTEMPT_COUNT = 8;

    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration SOCKET_TIMEOUT = Duration.ofSeconds(30);

    private final String bucket;

    /** Empty, or ends with a slash. */
    private final String prefix;

    private final Supplier<S3ClientBuilder> builders;
    private @Nullable S3Client client;

    /** @param builders supplies the endpoint, the region and the credentials, at the first request */
    public S3Storage(String location, Supplier<S3ClientBuilder> builders) {
        String[] parts = location.substring(S3_SCHEME.length()).split("/", 2);
        if (!parts[0].matches("[A-Za-z0-9][A-Za-z0-9._-]{2,254}")) {
            throw new IllegalArgumentException("'" + location + "' must have the form s3://BUCKET/PREFIX");
        }
        bucket = parts[0];
        prefix = parts.length == 1 ? "" : toDirectoryPrefix(parts[1]);
        this.builders = builders;
    }

    /** Takes the endpoint, the region and the credentials from the SDK's usual sources. */
    static Storage open(String location) {
        // Other servers than Amazon's rarely have a host name for each bucket.
        boolean hasOwnEndpoint = Stream.of(
                        System.getenv("AWS_ENDPOINT_URL"),
                        System.getenv("AWS_ENDPOINT_URL_S3"),
                        System.getProperty("aws.endpointUrl"),
                        System.getProperty("aws.endpointUrlS3"))
                .anyMatch(url -> url != null && !url.isEmpty());
        return new S3Storage(location, () -> S3Client.builder().forcePathStyle(hasOwnEndpoint));
    }

    @Override
    public void createDirectory(String path) {}

    @Override
    public Upload createFile(String path) {
        return new S3Upload(this, path);
    }

    @Override
    public void writeFile(String path, byte[] bytes) throws IOException {
        S3Upload.putObject(this, path, bytes, bytes.length, null);
    }

    @Override
    public void publishFile(String draftPath, String path, byte[] bytes) throws IOException {
        var _ = getFileSize(draftPath);
        try {
            S3Upload.putObject(this, path, bytes, bytes.length, "*");
        } catch (FileAlreadyExistsException e) {
            // The SDK repeats a request whose response was lost.
            try (InputStream stored = openFile(path)) {
                if (!Arrays.equals(stored.readNBytes(bytes.length + 1), bytes)) {
                    throw e;
                }
            }
        }
        deleteFile(draftPath);
    }

    @Override
    public InputStream openFile(String path) throws IOException {
        return new S3Download(this, path);
    }

    @Override
    public long getFileSize(String path) throws IOException {
        return sendRequest(
                path,
                s3 -> s3.headObject(request -> request.bucket(bucket).key(toKey(path)))
                        .contentLength());
    }

    @Override
    public List<Entry> listDirectory(String path) throws IOException {
        String start = toDirectoryPrefix(toKey(path));
        return sendRequest(path, s3 -> {
            List<Entry> entries = new ArrayList<>();
            for (ListObjectsV2Response page : s3.listObjectsV2Paginator(
                    request -> request.bucket(bucket).prefix(start).delimiter("/"))) {
                page.commonPrefixes().stream()
                        .map(common -> common.prefix()
                                .substring(start.length(), common.prefix().length() - 1))
                        .forEach(name -> entries.add(new Entry(name, true, 0)));
                // Some tools mark a directory with an empty object of its name.
                page.contents().stream()
                        .filter(object -> !object.key().equals(start))
                        .forEach(object ->
                                entries.add(new Entry(object.key().substring(start.length()), false, object.size())));
            }
            return entries;
        });
    }

    @Override
    public void deleteFile(String path) throws IOException {
        try {
            var _ = sendRequest(
                    path,
                    s3 -> s3.deleteObject(request -> request.bucket(bucket).key(toKey(path))));
        } catch (NoSuchFileException _) {
            // Google Cloud Storage answers 404 where Amazon S3 answers 204.
        }
    }

    @Override
    public void discardUploads(String path) throws IOException {
        List<MultipartUpload> uploads = sendRequest(
                path,
                s3 -> s3
                        .listMultipartUploadsPaginator(
                                request -> request.bucket(bucket).prefix(toDirectoryPrefix(toKey(path))))
                        .uploads()
                        .stream()
                        .toList());
        for (MultipartUpload upload : uploads) {
            abortUpload(upload.key().substring(prefix.length()), upload.uploadId());
        }
    }

    @Override
    public void deleteDirectory(String path) {}

    @Override
    public synchronized void close() {
        if (client != null) {
            client.close();
            client = null;
        }
    }

    @Override
    public String toString() {
        return S3_SCHEME + bucket + (prefix.isEmpty() ? "" : "/" + prefix.substring(0, prefix.length() - 1));
    }

    String getBucket() {
        return bucket;
    }

    String toKey(String path) {
        return prefix + path;
    }

    String toUrl(String path) {
        return S3_SCHEME + bucket + "/" + toKey(path);
    }

    void abortUpload(String path, String uploadId) throws IOException {
        try {
            var _ = sendRequest(
                    path,
                    s3 -> s3.abortMultipartUpload(
                            request -> request.bucket(bucket).key(toKey(path)).uploadId(uploadId)));
        } catch (NoSuchFileException _) {
            // It has ended meanwhile.
        }
    }

    /** Turns the SDK's exceptions into those of a file system, with the URL of {@code path}. */
    <T> T sendRequest(String path, Function<S3Client, T> request) throws IOException {
        try {
            return request.apply(provideClient());
        } catch (NoSuchBucketException e) {
            throw new IOException(toUrl(path) + ": the bucket does not exist", e);
        } catch (S3Exception e) {
            throw switch (e.statusCode()) {
                case HttpURLConnection.HTTP_NOT_FOUND -> new NoSuchFileException(toUrl(path));
                case HttpURLConnection.HTTP_FORBIDDEN -> new AccessDeniedException(toUrl(path), null, e.getMessage());
                case HttpURLConnection.HTTP_PRECON_FAILED -> new FileAlreadyExistsException(toUrl(path));
                default -> new IOException(toUrl(path) + ": " + e.getMessage(), e);
            };
        } catch (SdkException | UncheckedIOException e) {
            throw new IOException(toUrl(path) + ": " + e.getMessage(), e);
        }
    }

    /** Uploads carry a Content-MD5 instead of the SDK's default checksums, which many other servers refuse. */
    private synchronized S3Client provideClient() {
        if (client == null) {
            client = builders.get()
                    .httpClientBuilder(UrlConnectionHttpClient.builder()
                            .connectionTimeout(CONNECT_TIMEOUT)
                            .socketTimeout(SOCKET_TIMEOUT))
                    .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                    .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                    .serviceConfiguration(configuration -> configuration.chunkedEncodingEnabled(false))
                    .overrideConfiguration(configuration -> configuration
                            .addExecutionInterceptor(new S3ResponseCheck())
                            .retryStrategy(createRetryStrategy()))
                    .build();
        }
        return client;
    }

    /** The circuit breaker would leave the requests after an outage without repetitions. */
    private static RetryStrategy createRetryStrategy() {
        return AwsRetryStrategy.standardRetryStrategy().toBuilder()
                .maxAttempts(MAX_ATTEMPT_COUNT)
                .circuitBreakerEnabled(false)
                .retryOnExceptionOrCauseInstanceOf(XMLStreamException.class)
                .retryOnException(failure ->
                        failure instanceof S3Exception error && error.statusCode() == HttpURLConnection.HTTP_CONFLICT)
                .build();
    }

    private static String toDirectoryPrefix(String key) {
        return key.isEmpty() || key.endsWith("/") ? key : key + "/";
    }
}
