package io.orthant.server.storage;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileAlreadyExistsException;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;

/** Reads one version of an object. If the connection breaks, it requests the rest. */
final class S3Download extends InputStream {
    private final S3Storage storage;
    private final String path;
    private final long byteCount;
    private final String entityTag;
    private volatile ResponseInputStream<GetObjectResponse> body;
    private long position;

    S3Download(S3Storage storage, String path) throws IOException {
        this.storage = storage;
        this.path = path;
        body = storage.sendRequest(
                path,
                s3 -> s3.getObject(
                        request -> request.bucket(storage.getBucket()).key(storage.toKey(path))));
        byteCount = body.response().contentLength();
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
                int count = body.read(buffer, offset, length);
                if (count < 0) {
                    throw new EOFException("the response has ended");
                }
                position += count;
                return count;
            } catch (IOException | SdkException e) {
                if (attemptCount == S3Storage.MAX_ATTEMPT_COUNT) {
                    throw new IOException(
                            storage.toUrl(path) + ": " + attemptCount + " transfers broke at byte " + position + " of "
                                    + byteCount + ": " + e.getMessage(),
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

    private void requestRest() throws IOException {
        body.abort();
        try {
            body = storage.sendRequest(
                    path,
                    s3 -> s3.getObject(request -> request.bucket(storage.getBucket())
                            .key(storage.toKey(path))
                            .ifMatch(entityTag)
                            .range("bytes=" + position + "-")));
        } catch (FileAlreadyExistsException e) {
            throw new IOException(storage.toUrl(path) + " was replaced while it was read", e);
        }
    }
}
