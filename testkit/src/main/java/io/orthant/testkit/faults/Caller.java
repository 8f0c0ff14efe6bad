package io.orthant.testkit.faults;

import io.orthant.client.ClientBuilder;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantClient;
import io.orthant.client.OrthantException;
import io.orthant.testkit.history.Event;
import io.orthant.testkit.history.History;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Makes single attempts at single nodes, without hedging or retries, and records the failures. */
final class Caller implements AutoCloseable {
    /** The result of an attempt: either {@code value} or {@code error}. */
    record Attempt<T>(
            Event.Call call, @Nullable T value, @Nullable OrthantException error) {}

    private final History history;
    private final List<String> urls;
    private final Map<String, OrthantClient> clients = new HashMap<>();

    Caller(History history, ClientBuilder builder, List<String> urls, Duration timeout) {
        this.history = history;
        this.urls = urls;
        for (String url : urls) {
            clients.put(
                    url,
                    builder.urls(url)
                            .hedging(false)
                            .retries(false)
                            .discovery(false)
                            .queryTimeout(timeout)
                            .writeTimeout(timeout)
                            .build());
        }
    }

    String chooseUrl() {
        return urls.get(ThreadLocalRandom.current().nextInt(urls.size()));
    }

    /** Calls a random node. An error that a fault cannot explain, such as {@code internal}, is a violation. */
    <T> Attempt<T> callAnyNode(String operation, Function<OrthantClient, T> request) {
        Attempt<T> attempt = callNode(chooseUrl(), request);
        OrthantException error = attempt.error();
        if (error != null) {
            history.addEvent(new Event.Failure(attempt.call(), operation, String.valueOf(error.getMessage())));
            if (!error.getCode().isRetryable()) {
                history.addViolation(
                        "unexpected error of " + operation + ": " + error.getMessage() + "; " + attempt.call());
            }
        }
        return attempt;
    }

    /** Calls a random node, and records the event that {@code toEvent} makes of a response. Returns whether it succeeded. */
    <T> boolean recordRead(
            String operation, Function<OrthantClient, T> request, BiFunction<Event.Call, T, Event> toEvent) {
        Attempt<T> attempt = callAnyNode(operation, request);
        if (attempt.value() != null) {
            history.addEvent(toEvent.apply(attempt.call(), attempt.value()));
        }
        return attempt.value() != null;
    }

    boolean recordInvariant(String description, long expected, Function<OrthantClient, Long> request) {
        return recordRead(
                description, request, (call, actual) -> new Event.InvariantRead(call, description, expected, actual));
    }

    /** Records nothing. */
    <T> Attempt<T> callNode(String url, Function<OrthantClient, T> request) {
        long sentNanos = System.nanoTime();
        try {
            T value = request.apply(Objects.requireNonNull(clients.get(url)));
            return new Attempt<>(new Event.Call(url, sentNanos, System.nanoTime()), value, null);
        } catch (OrthantException exception) {
            return new Attempt<>(new Event.Call(url, sentNanos, System.nanoTime()), null, exception);
        } catch (UncheckedIOException exception) {
            OrthantException error = new OrthantException(ErrorCode.TRANSPORT, exception.toString(), exception);
            return new Attempt<>(new Event.Call(url, sentNanos, System.nanoTime()), null, error);
        }
    }

    @Override
    public void close() {
        clients.values().forEach(OrthantClient::close);
    }
}
