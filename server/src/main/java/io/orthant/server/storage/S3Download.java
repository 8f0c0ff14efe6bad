package io.orthant.server.storage;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.nio.file.FileAlreadyExistsException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;

/** Reads one version of an object. If the connection breaks, it requests the rest. */
final class S3Download extends InputStream {
    private static final long UNKNOWN_BYTE_COUNT = Long.MAX_VALUE;

    private final S3Storage storage;
    private final String path;
    private final @Nullable String entityTag;
    private volatile ResponseInputStream<GetObjectResponse> body;

    /** Unknown until the last chunk of a chunked response. */
    private long byteCount;

    private long position;

    /** The bytes before {@link #position} with which {@link #body} starts, since a server may ignore {@code Range}. */
    private long repeatedByteCount;

    S3Download(S3Storage storage, String path) throws IOException {
        this.storage = storage;
        this.path = path;
        body = storage.sendRequest(
                path,
                s3 -> s3.getObject(
                        request -> request.bucket(storage.getBucket()).key(storage.toKey(path))));
        byteCount = getByteCount(body.response());
        entityTag = body.response().eTag();
    }

    @Override
    public int read() throws IOException {
        byte[] buffer = new byte[1];
        return read(buffer, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(buffer[0]);
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
        if (length == 0 || position == byteCount) {
            return length == 0 ? 0 : -1;
        }
        for (int attemptCount = 1; ; attemptCount++) {
            try {
                return readBody(buffer, offset, (int) Math.min(length, byteCount - position));
            } catch (IOException | SdkException e) {
                if (attemptCount == S3Storage.MAX_ATTEMPT_COUNT || entityTag == null) {
                    throw new IOException(
                            storage.toUrl(path) + ": " + attemptCount + " transfers broke at byte " + position + ": "
                                    + e.getMessage(),
                            e);
                }
            }
            requestRest();
        }
    }

    /** Closing a response would read it to its end. */
    @Override
    public void close() throws IOException {
        if (position < byteCount) {
            body.abort();
        } else {
            body.close();
        }
    }

    private int readBody(byte[] buffer, int offset, int length) throws IOException {
        body.skipNBytes(repeatedByteCount);
        repeatedByteCount = 0;
        int count = body.read(buffer, offset, length);
        if (count >= 0) {
            position += count;
        } else if (byteCount == UNKNOWN_BYTE_COUNT) {
            byteCount = position;
        } else {
            throw new EOFException("the response has ended before byte " + byteCount);
        }
        return count;
    }

    private void requestRest() throws IOException {
        body.abort();
        try {
            // A response of unknown length may be transcoded, and a range would then refer to the stored bytes.
            body = storage.sendRequest(
                    path,
                    s3 -> s3.getObject(request -> request.bucket(storage.getBucket())
                            .key(storage.toKey(path))
                            .ifMatch(entityTag)
                            .range(byteCount == UNKNOWN_BYTE_COUNT ? null : "bytes=" + position + "-")));
        } catch (FileAlreadyExistsException e) {
            throw new IOException(storage.toUrl(path) + " was replaced while it was read", e);
        }
        GetObjectResponse response = body.response();
        boolean isPartial = response.sdkHttpResponse().statusCode() == HttpURLConnection.HTTP_PARTIAL;
        boolean hasExpectedBytes = isPartial
                ? ("bytes " + position + "-" + (byteCount - 1) + "/" + byteCount).equals(response.contentRange())
                : getByteCount(response) == byteCount;
        if (!hasExpectedBytes || !Objects.equals(response.eTag(), entityTag)) {
            body.abort();
            throw new IOException(storage.toUrl(path) + ": the response for the bytes from " + position + " of ETag "
                    + entityTag + " has ETag " + response.eTag() + ", Content-Range " + response.contentRange()
                    + " and Content-Length " + response.contentLength());
        }
        repeatedByteCount = isPartial ? 0 : position;
    }

    private static long getByteCount(GetObjectResponse response) {
        return Objects.requireNonNullElse(response.contentLength(), UNKNOWN_BYTE_COUNT);
    }
}
