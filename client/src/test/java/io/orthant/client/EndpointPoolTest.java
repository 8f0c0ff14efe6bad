package io.orthant.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.client.api.NodeInfo;
import java.net.URI;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EndpointPoolTest {
    @Test
    void secondAttemptGoesToAnotherZone() {
        List<NodeInfo> nodes = IntStream.range(0, 9)
                .mapToObj(
                        index -> new NodeInfo("n" + index, "http://127.0.0.1:" + (7700 + index), "up", "z" + index / 3))
                .toList();
        List<URI> urls = nodes.stream()
                .map(node -> ClientBuilder.parseUrl(node.httpUrl()))
                .toList();
        EndpointPool pool = new EndpointPool(urls, endpoint -> {});
        pool.setMembers(nodes);

        for (int index = 0; index < nodes.size(); index++) {
            Endpoint first = Objects.requireNonNull(pool.choose(List.of()));
            Endpoint second = Objects.requireNonNull(pool.choose(List.of(first)));

            assertThat(second.zone).isNotNull().isNotEqualTo(first.zone);
        }
    }
}
