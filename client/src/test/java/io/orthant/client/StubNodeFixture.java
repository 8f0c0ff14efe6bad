package io.orthant.client;

import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;

/** Starts stub nodes and clients, and closes them after each test. */
abstract class StubNodeFixture {
    private final List<AutoCloseable> resources = new ArrayList<>();

    @AfterEach
    void closeResources() throws Exception {
        for (AutoCloseable resource : resources) {
            resource.close();
        }
    }

    StubNode startNode(StubNode.Handler handler) throws IOException {
        StubNode node = new StubNode(handler);
        resources.add(node);
        return node;
    }

    OrthantClient connect(StubNode... nodes) {
        return connect(OrthantClient.builder().queryTimeout(Duration.ofSeconds(20)), nodes);
    }

    OrthantClient connect(ClientBuilder builder, StubNode... nodes) {
        OrthantClient client =
                builder.urls(Stream.of(nodes).map(StubNode::getUrl).toList()).build();
        resources.add(client);
        return client;
    }

    static OrthantException catchFailure(Runnable action) {
        return catchThrowableOfType(OrthantException.class, action::run);
    }
}
