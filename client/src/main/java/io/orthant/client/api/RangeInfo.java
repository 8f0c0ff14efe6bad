package io.orthant.client.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A range and its replica group. {@code replicas} are the node IDs of the voters. The load is the leader's, and null without one. */
public record RangeInfo(
        String rangeId,
        long fromId,
        @JsonInclude(JsonInclude.Include.ALWAYS) @Nullable Long toId,
        List<String> replicas,
        @JsonInclude(JsonInclude.Include.ALWAYS) @Nullable String leader,
        List<String> inSyncReplicas,
        @JsonInclude(JsonInclude.Include.ALWAYS) @Nullable Long storedBytes,
        @JsonInclude(JsonInclude.Include.ALWAYS) @Nullable Double updatesPerSecond,
        @JsonInclude(JsonInclude.Include.ALWAYS) @Nullable Double evaluationCores) {}
