package io.orthant.testkit.history;

import com.fasterxml.jackson.databind.SequenceWriter;
import io.orthant.client.api.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;

/** The events of one test. Any thread may add to it. */
public final class History {
    private final Queue<Event> events = new ConcurrentLinkedQueue<>();

    public void addEvent(Event event) {
        events.add(event);
    }

    public void addViolation(String description) {
        addEvent(new Event.Violation(System.nanoTime(), description));
    }

    public <E extends Event> List<E> listEvents(Class<E> type) {
        return events.stream().filter(type::isInstance).map(type::cast).toList();
    }

    /** Returns the number of events of each type. */
    public Map<String, Long> countEvents() {
        return events.stream()
                .collect(Collectors.groupingBy(
                        event -> event.getClass().getSimpleName(), TreeMap::new, Collectors.counting()));
    }

    /** Writes one JSON object per line. */
    public void writeFile(Path file) throws IOException {
        try (SequenceWriter writer =
                Json.MAPPER.writerFor(Event.class).withRootValueSeparator("\n").writeValues(file.toFile())) {
            writer.writeAll(events);
        }
    }
}
