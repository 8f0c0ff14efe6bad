package io.orthant.server.http.exchange;

import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.orthant.bitmap.expression.TagNames;
import io.orthant.client.ErrorCode;
import io.orthant.client.FailedRange;
import io.orthant.client.OrthantException;
import io.orthant.client.api.ClusterHeader;
import java.util.List;
import java.util.function.LongSupplier;

/** Names this node's cluster in responses, and refuses a request that names another. */
final class ClusterGuard {
    private final LongSupplier clusterId;

    /** @param clusterId returns 0 until the node has joined */
    ClusterGuard(LongSupplier clusterId) {
        this.clusterId = clusterId;
    }

    void checkRequest(HttpRequest head) {
        for (String expectedId : head.headers().getAll(ClusterHeader.NAME)) {
            long actualId = clusterId.getAsLong();
            // The node might join any cluster while the body arrives.
            if (actualId == 0 && head.uri().startsWith("/v1/")) {
                throw new OrthantException(
                        ErrorCode.RANGE_UNAVAILABLE,
                        "this node is not ready: it has not joined a cluster, and the request names cluster "
                                + TagNames.describe(expectedId),
                        List.of(new FailedRange(0, null, FailedRange.Outcome.REJECTED)));
            }
            if (actualId != 0 && !Long.toHexString(actualId).equalsIgnoreCase(expectedId)) {
                throw new OrthantException(
                        ErrorCode.WRONG_CLUSTER,
                        "this node belongs to cluster " + Long.toHexString(actualId)
                                + ", but the header Orthant-Cluster is " + TagNames.describe(expectedId));
            }
        }
    }

    void addHeader(HttpHeaders responseHeaders) {
        long actualId = clusterId.getAsLong();
        if (actualId != 0) {
            responseHeaders.set(ClusterHeader.NAME, Long.toHexString(actualId));
        }
    }
}
