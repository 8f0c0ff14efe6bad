package io.orthant.client;

import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.orthant.client.api.ClusterHeader;
import java.net.ConnectException;
import java.net.URI;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Binds a client to the cluster that answers first at a configured URL. Thread-safe. */
final class ClusterPin {
    private final List<URI> configuredUrls;
    private final AtomicReference<@Nullable String> clusterId = new AtomicReference<>();

    ClusterPin(List<URI> configuredUrls) {
        this.configuredUrls = configuredUrls;
    }

    /** Returns whether {@code url} is an advertised one whose responses can be compared with a known cluster ID. */
    boolean isVerifiableMember(URI url) {
        return clusterId.get() != null && !configuredUrls.contains(url);
    }

    void addHeader(HttpRequest request) {
        String expectedId = clusterId.get();
        if (expectedId != null) {
            request.headers().add(ClusterHeader.NAME, expectedId);
        }
    }

    /**
     * Returns the failure for a response of another cluster, or null. An advertised URL can lead elsewhere from the client's
     * network, so its node counts as unreachable, and the call continues on another.
     */
    @Nullable
    OrthantException findMismatch(URI url, HttpResponse response) {
        String actualId = response.headers().get(ClusterHeader.NAME);
        if (actualId == null) {
            return null;
        }
        String expectedId = clusterId.get();
        if (expectedId == null && configuredUrls.contains(url)) {
            expectedId = clusterId.compareAndExchange(null, actualId);
        }
        if (expectedId == null || expectedId.equals(actualId)) {
            return null;
        }
        String detail = url + " belongs to cluster " + actualId + ", but this client uses cluster " + expectedId;
        return configuredUrls.contains(url)
                ? new OrthantException(
                        ErrorCode.WRONG_CLUSTER, detail + "; correct the URLs, or create a new client for that cluster")
                : new OrthantException(ErrorCode.TRANSPORT, detail, new ConnectException(detail));
    }
}
