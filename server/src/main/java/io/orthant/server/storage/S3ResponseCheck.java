package io.orthant.server.storage;

import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.SdkResponse;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.services.s3.model.CreateMultipartUploadResponse;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.ListMultipartUploadsResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.UploadPartResponse;
import software.amazon.awssdk.utils.StringUtils;

/**
 * Makes the SDK repeat a request whose response is incomplete. A connection that closes inside the header section, or a gateway's own
 * page, otherwise yields status 200 with an empty result.
 */
final class S3ResponseCheck implements ExecutionInterceptor {
    @Override
    public void afterUnmarshalling(Context.AfterUnmarshalling context, ExecutionAttributes attributes) {
        String field = findMissingField(context.response(), context.httpResponse());
        if (field != null) {
            throw RetryableException.create("the response is incomplete: it has no " + field);
        }
    }

    private static @Nullable String findMissingField(SdkResponse response, SdkHttpResponse http) {
        return switch (response) {
            case ListObjectsV2Response page when page.isTruncated() == null -> "IsTruncated";
            case ListObjectsV2Response page
            when page.isTruncated() && StringUtils.isEmpty(page.nextContinuationToken()) ->
                "NextContinuationToken; the server must support ListObjectsV2";
            case ListMultipartUploadsResponse page when page.isTruncated() == null -> "IsTruncated";
            case GetObjectResponse object when object.contentLength() == null && !isChunked(http) -> "Content-Length";
            case HeadObjectResponse object when object.contentLength() == null -> "Content-Length";
            case CreateMultipartUploadResponse upload when upload.uploadId() == null -> "UploadId";
            case UploadPartResponse part when part.eTag() == null -> "ETag";
            default -> null;
        };
    }

    /** The last chunk marks the end of such a body. */
    private static boolean isChunked(SdkHttpResponse http) {
        return http.firstMatchingHeader("Transfer-Encoding").orElse("").equalsIgnoreCase("chunked");
    }
}
