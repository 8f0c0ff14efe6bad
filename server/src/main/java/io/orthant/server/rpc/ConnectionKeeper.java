package io.orthant.server.rpc;

import io.orthant.server.runtime.Environment;
import io.orthant.server.transport.Transport.Lane;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Keeps this node connected to the delegates that its next request would need. A TLS handshake takes about 10 ms of each end's event
 * loop, so a delegate to which 1,000 nodes connect at a sudden start or a failover is silent for seconds. See journal/thousand-nodes.md.
 */
public final class ConnectionKeeper {
    /** Identifies a connection of this node. */
    public record Link(String nodeId, Lane lane) {}

    /** Spreads the first handshakes of a large cluster over half a minute. */
    private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

    /** 30 s, a quarter of the idle timeout of a connection. */
    private static final int MIN_CYCLE_STEP_COUNT = 75;

    private final Environment environment;
    private final FailureDetector detector;
    private final List<Supplier<List<Link>>> linkSuppliers = new ArrayList<>();
    private final Deque<Link> dueLinks = new ArrayDeque<>();
    private int remainingStepCount;

    ConnectionKeeper(Environment environment, FailureDetector detector) {
        this.environment = environment;
        this.detector = detector;
    }

    /** Precedes the start of the {@link FailureDetector}. The event loop calls {@code linkSupplier} once per cycle. */
    public void addLinks(Supplier<List<Link>> linkSupplier) {
        linkSuppliers.add(linkSupplier);
    }

    void start() {
        environment.loop().repeat(STEP_NANOS, this::contactNextNode);
    }

    private void contactNextNode() {
        remainingStepCount = Math.max(0, remainingStepCount - 1);
        if (remainingStepCount == 0 && dueLinks.isEmpty()) {
            List<Link> links = new ArrayList<>();
            linkSuppliers.forEach(supplier -> links.addAll(supplier.get()));
            // Nodes that start together would otherwise all connect to the same delegate at once.
            Collections.shuffle(links, new Random(environment.nodeId().hashCode()));
            dueLinks.addAll(links);
            remainingStepCount = links.isEmpty() ? 0 : MIN_CYCLE_STEP_COUNT;
        }
        Link link = dueLinks.poll();
        if (link != null) {
            detector.sendKeepalive(link.nodeId(), link.lane());
        }
    }
}
