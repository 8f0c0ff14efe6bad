package io.orthant.testkit.faults;

import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantClient;
import io.orthant.client.OrthantException;
import io.orthant.client.api.QueryOptions;
import io.orthant.client.api.RangeInfo;
import io.orthant.client.api.Update;
import io.orthant.testkit.cluster.Waits;
import io.orthant.testkit.history.Event;
import io.orthant.testkit.history.History;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/** Checks, through every live node, that a range without a majority refuses requests and that the others serve. */
final class MajorityLossProbe {
    private static final String TAG = "probe";
    /** Covers the elections of the ranges that the killed nodes led, on a slow machine. */
    private static final Duration SERVICE_TIMEOUT = Duration.ofSeconds(20);
    /** More ranges add time but little coverage. */
    private static final int MAX_SERVING_RANGES = 4;

    private final Caller caller;
    private final History history;
    private final OrthantClient client;

    MajorityLossProbe(Caller caller, History history, OrthantClient client) {
        this.caller = caller;
        this.history = history;
        this.client = client;
    }

    /** {@code ranges} is the placement from just before {@code deadNodeIds} were killed. */
    void checkRanges(List<RangeInfo> ranges, RangeInfo lostRange, Set<String> deadNodeIds, List<String> liveUrls) {
        List<RangeInfo> servingRanges = ranges.stream()
                .filter(range ->
                        range.replicas().stream().filter(deadNodeIds::contains).count() * 2
                                < range.replicas().size())
                .limit(MAX_SERVING_RANGES)
                .toList();
        liveUrls.parallelStream().forEach(url -> {
            checkRefusal(url, lostRange, "a count of all users", node -> node.count("ALL"));
            checkRefusal(url, lostRange, "a count", node -> countRange(node, lostRange));
            checkRefusal(url, lostRange, "a write", node -> writeRange(node, lostRange));
            for (RangeInfo range : servingRanges) {
                checkService(url, range, "a count", node -> countRange(node, range));
                checkService(url, range, "a write", node -> writeRange(node, range));
            }
        });
    }

    private void checkRefusal(String url, RangeInfo range, String description, Function<OrthantClient, Long> request) {
        OrthantException error = caller.callNode(url, request).error();
        boolean isPrecise = error != null
                && (error.getCode() == ErrorCode.RANGE_UNAVAILABLE || error.getCode() == ErrorCode.TIMEOUT);
        if (!isPrecise) {
            addViolation(
                    range,
                    description + " through " + url + " without a majority gave " + (error == null ? "200" : error));
        }
    }

    private void checkService(String url, RangeInfo range, String description, Function<OrthantClient, Long> request) {
        try {
            Waits.waitUntil(description + " through " + url + " succeeds", SERVICE_TIMEOUT, () -> {
                OrthantException error = caller.callNode(url, request).error();
                if (error != null) {
                    throw error;
                }
                return true;
            });
        } catch (IllegalStateException | OrthantException exception) {
            addViolation(range, "with a majority alive: " + exception + ", " + exception.getCause());
        }
    }

    /** The controller may have moved the range just before the kill, and then the expectation was wrong. */
    private void addViolation(RangeInfo range, String description) {
        boolean hasMoved = client.getRanges().stream()
                .anyMatch(current -> current.rangeId().equals(range.rangeId())
                        && !Set.copyOf(current.replicas()).equals(Set.copyOf(range.replicas())));
        if (hasMoved) {
            history.addEvent(new Event.Action(System.nanoTime(), "ignored, since the range moved: " + description));
        } else {
            history.addViolation(description + "; " + range);
        }
    }

    private static long countRange(OrthantClient node, RangeInfo range) {
        return node.count("ALL", QueryOptions.DEFAULT.withInterval(range.fromId(), range.fromId() + 1))
                .count();
    }

    private static long writeRange(OrthantClient node, RangeInfo range) {
        // Removing from an unknown tag goes through the range's log but adds no known user.
        return node.update(List.of(Update.remove(TAG, range.fromId())));
    }
}
