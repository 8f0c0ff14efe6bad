package io.orthant.server.storage;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.utils.BinaryUtils;
import software.amazon.awssdk.utils.Md5Utils;

/** Sends an object in parts from a buffer, so that the SDK can repeat an interrupted one. A small object takes one request. */
final class S3Upload implements Storage.Upload {
    /** S3 requires 5 MiB, and takes 10,000 parts. */
    private static final int PART_BYTES = 8 << 20;

    private static final String CONTENT_TYPE = "application/octet-stream";

    private final S3Storage storage;
    private final String path;
    private final List<CompletedPart> parts = new ArrayList<>();
    private byte[] buffer = new byte[0];
    private int bufferedCount;
    private long sentCount;
    private volatile @Nullable String uploadId;

    S3Upload(S3Storage storage, String path) {
        this.storage = storage;
        this.path = path;
    }

    /** @param ifNoneMatch {@code *} refuses to replace an object */
    static void putObject(S3Storage storage, String path, byte[] bytes, int length, @Nullable String ifNoneMatch)
            throws IOException {
        String md5 = computeMd5(bytes, length);
        var _ = storage.sendRequest(
                path,
                s3 -> s3.putObject(
                        request -> request.bucket(storage.getBucket())
                                .key(storage.toKey(path))
                                .contentMD5(md5)
                                .ifNoneMatch(ifNoneMatch),
                        createBody(bytes, length)));
    }

    /** All parts but the last have the same size, which some servers require. */
    @Override
    public void writeBytes(byte[] bytes) throws IOException {
        for (int offset = 0; offset < bytes.length; ) {
            int length = Math.min(bytes.length - offset, PART_BYTES - bufferedCount);
            if (bufferedCount + length > buffer.length) {
                buffer = Arrays.copyOf(buffer, Math.min(PART_BYTES, 2 * (bufferedCount + length)));
            }
            System.arraycopy(bytes, offset, buffer, bufferedCount, length);
            offset += length;
            bufferedCount += length;
            if (bufferedCount == PART_BYTES) {
                sendPart();
            }
        }
    }

    @Override
    public void commit() throws IOException {
        if (parts.isEmpty()) {
            putObject(storage, path, buffer, bufferedCount, null);
            return;
        }
        if (bufferedCount > 0) {
            sendPart();
        }
        try {
            var _ = storage.sendRequest(
                    path,
                    s3 -> s3.completeMultipartUpload(request -> request.bucket(storage.getBucket())
                            .key(storage.toKey(path))
                            .uploadId(uploadId)
                            .multipartUpload(upload -> upload.parts(parts))));
        } catch (NoSuchFileException e) {
            // The SDK repeats a request whose response was lost, and the upload has ended by then.
            if (storage.getFileSize(path) != sentCount) {
                throw e;
            }
        }
        uploadId = null;
    }

    @Override
    public void close() throws IOException {
        String openId = uploadId;
        uploadId = null;
        if (openId != null) {
            storage.abortUpload(path, openId);
        }
    }

    private void sendPart() throws IOException {
        if (uploadId == null) {
            uploadId = storage.sendRequest(
                    path,
                    s3 -> s3.createMultipartUpload(request ->
                                    request.bucket(storage.getBucket()).key(storage.toKey(path)))
                            .uploadId());
        }
        int partNumber = parts.size() + 1;
        String md5 = computeMd5(buffer, bufferedCount);
        String entityTag = storage.sendRequest(
                path,
                s3 -> s3.uploadPart(
                                request -> request.bucket(storage.getBucket())
                                        .key(storage.toKey(path))
                                        .uploadId(uploadId)
                                        .partNumber(partNumber)
                                        .contentMD5(md5),
                                createBody(buffer, bufferedCount))
                        .eTag());
        parts.add(CompletedPart.builder().partNumber(partNumber).eTag(entityTag).build());
        sentCount += bufferedCount;
        bufferedCount = 0;
    }

    private static RequestBody createBody(byte[] bytes, int length) {
        return RequestBody.fromContentProvider(() -> new ByteArrayInputStream(bytes, 0, length), length, CONTENT_TYPE);
    }

    private static String computeMd5(byte[] bytes, int length) throws IOException {
        return BinaryUtils.toBase64(Md5Utils.computeMD5Hash(new ByteArrayInputStream(bytes, 0, length)));
    }
}
