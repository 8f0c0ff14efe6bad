package io.orthant.server.trace;

import java.util.List;

/** The time from the arrival of a request to its reply, in microseconds by {@link Stage#ordinal}.  Another version may have more or fewer stages. */
public record StageTimes(List<Integer> micros) {}
