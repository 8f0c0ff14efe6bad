package io.orthant.client;

import io.orthant.client.api.NodeInfo;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Chooses the node for each attempt: the configured URLs in turn, and discovered nodes when those fail. Thread-safe. */
final class EndpointPool {
    private static final Logger LOGGER = LoggerFactory.getLogger(EndpointPool.class);

    /** Hedges go to this many discovered nodes, so that their connections stay open in a cluster of any size. */
    private static final int FALLBACK_SPREAD = 3;

    /** Unrelated failures of this many nodes are unlikely without an answer from their zone in between. */
    private static final int ZONE_FAILURE_NODE_COUNT = 3;

    /**
     * A probe is a count, so one per suspected node and second could exceed the client's own load in a large cluster, and keep it
     * overloaded. See journal/zone-loss.md.
     */
    private static final double PROBE_TOKENS_PER_REQUEST = 0.05;

    private static final double MAX_PROBE_TOKENS = 3;

    /** While no node is healthy, callers may all be blocked and earn no tokens, so a token is granted this often. */
    private static final long FREE_PROBE_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** From the strictest to the weakest. */
    private enum Requirement {
        HEALTHY_IN_OTHER_ZONE,
        HEALTHY,
        NONE
    }

    private final List<Endpoint> configured;
    private final Consumer<Endpoint> prober;
    private final AtomicInteger turn;
    private final TokenBucket probeTokens = new TokenBucket(MAX_PROBE_TOKENS);
    private long nextFreeProbeNanos = System.nanoTime();
    private volatile List<Endpoint> discovered = List.of();

    /** Calls {@code prober} with a suspected endpoint when its next health check is due. */
    EndpointPool(List<URI> urls, Consumer<Endpoint> prober) {
        this.prober = prober;
        configured = urls.stream().map(Endpoint::new).toList();
        turn = new AtomicInteger(new SplittableRandom().nextInt(urls.size()));
    }

    /**
     * Returns an endpoint that is not in {@code excluded}, or null if there is none. If possible it is healthy and in
     * another zone than those, since the nodes of a zone fail together.
     */
    @Nullable
    Endpoint choose(Collection<Endpoint> excluded) {
        int index = turn.getAndIncrement() & Integer.MAX_VALUE;
        List<Endpoint> others = discovered;
        if (excluded.isEmpty()) {
            probeTokens.addTokens(PROBE_TOKENS_PER_REQUEST);
        }
        for (Requirement requirement : Requirement.values()) {
            if (requirement == Requirement.NONE) {
                grantFreeProbe();
            }
            Endpoint chosen = scan(configured, index, excluded, requirement);
            if (chosen == null) {
                chosen = scan(
                        others,
                        requirement == Requirement.NONE ? index : index % FALLBACK_SPREAD,
                        excluded,
                        requirement);
            }
            if (chosen != null) {
                return chosen;
            }
        }
        return null;
    }

    /** Returns all known nodes in turn, healthy ones if possible, to spread bulk transfers. */
    Endpoint chooseAny() {
        List<Endpoint> all = new ArrayList<>(configured);
        // An import is not hedged, so a hung node would stall it for minutes.
        discovered.stream().filter(endpoint -> !endpoint.isListedDown).forEach(all::add);
        int index = turn.getAndIncrement() & Integer.MAX_VALUE;
        return Objects.requireNonNullElse(
                scan(all, index, List.of(), Requirement.HEALTHY), all.get(index % all.size()));
    }

    int getEndpointCount() {
        return configured.size() + discovered.size();
    }

    /** Returns the known endpoints among {@code urls}, in that order. */
    List<Endpoint> find(List<String> urls) {
        return urls.stream()
                .flatMap(url -> Stream.concat(configured.stream(), discovered.stream())
                        .filter(endpoint -> endpoint.url.toString().equals(url)))
                .toList();
    }

    /**
     * Suspects the whole zone of {@code suspected} if several of its nodes have failed since its last answer. Otherwise
     * each node of a lost zone would delay one more request.
     */
    void suspectZoneIfSilent(Endpoint suspected) {
        List<Endpoint> origin = List.of(suspected);
        List<Endpoint> members = Stream.concat(configured.stream(), discovered.stream())
                .filter(endpoint -> endpoint.sharesZoneWithAny(origin))
                .toList();
        long lastSuccessNanos = members.stream()
                .mapToLong(Endpoint::getLastSuccessNanos)
                .reduce(suspected.getLastSuccessNanos(), (first, second) -> first - second > 0 ? first : second);
        if (members.stream()
                        .filter(endpoint -> endpoint.becameSuspectedAfter(lastSuccessNanos))
                        .count()
                >= ZONE_FAILURE_NODE_COUNT) {
            members.forEach(Endpoint::suspect);
        }
    }

    synchronized void setMembers(List<NodeInfo> nodes) {
        Map<URI, NodeInfo> nodesByUrl = new HashMap<>();
        for (NodeInfo node : nodes) {
            try {
                nodesByUrl.put(ClientBuilder.parseUrl(node.httpUrl()), node);
            } catch (IllegalArgumentException e) {
                LOGGER.debug("discovery skips node {}", node.nodeId(), e);
            }
        }
        // A URL with another scheme could send the token in clear text.
        Set<URI> remaining = new HashSet<>(nodesByUrl.keySet());
        remaining.removeIf(url -> !url.getScheme().equals(configured.get(0).url.getScheme()));
        configured.forEach(endpoint -> remaining.remove(endpoint.url));
        List<Endpoint> members = new ArrayList<>();
        for (Endpoint known : discovered) {
            if (remaining.remove(known.url)) {
                members.add(known);
            }
        }
        List<Endpoint> added = remaining.stream().map(Endpoint::new).collect(Collectors.toCollection(ArrayList::new));
        Collections.shuffle(added);
        members.addAll(added);
        Stream.concat(configured.stream(), members.stream()).forEach(endpoint -> {
            NodeInfo node = nodesByUrl.get(endpoint.url);
            endpoint.zone = node == null || "".equals(node.zone()) ? null : node.zone();
            endpoint.isListedDown = node != null && ("down".equals(node.state()) || "dead".equals(node.state()));
        });
        discovered = List.copyOf(members);
    }

    private @Nullable Endpoint scan(
            List<Endpoint> endpoints, int startIndex, Collection<Endpoint> excluded, Requirement requirement) {
        for (int offset = 0; offset < endpoints.size(); offset++) {
            Endpoint endpoint = endpoints.get((startIndex % endpoints.size() + offset) % endpoints.size());
            if (requirement != Requirement.NONE && endpoint.isSuspected()) {
                if (endpoint.getProbeDelayNanos(System.nanoTime()) <= 0 && probeTokens.tryAcquireToken()) {
                    probeLongestWaiting();
                }
            } else if (!excluded.contains(endpoint)
                    && !(requirement == Requirement.HEALTHY_IN_OTHER_ZONE && endpoint.sharesZoneWithAny(excluded))) {
                // Otherwise the node behind a lost zone would get the turns of that whole zone.
                turn.addAndGet(excluded.isEmpty() ? offset : 0);
                return endpoint;
            }
        }
        return null;
    }

    private synchronized void grantFreeProbe() {
        long now = System.nanoTime();
        if (now - nextFreeProbeNanos >= 0) {
            nextFreeProbeNanos = now + FREE_PROBE_GAP_NANOS;
            probeTokens.addTokens(1);
        }
    }

    private void probeLongestWaiting() {
        long now = System.nanoTime();
        Stream.concat(configured.stream(), discovered.stream())
                .filter(Endpoint::isSuspected)
                .min(Comparator.comparingLong(endpoint -> endpoint.getProbeDelayNanos(now)))
                .filter(Endpoint::tryStartProbe)
                .ifPresent(prober);
    }
}
