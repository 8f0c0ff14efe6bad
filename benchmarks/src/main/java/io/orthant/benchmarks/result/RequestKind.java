package io.orthant.benchmarks.result;

public enum RequestKind {
    COUNT,
    BURST_COUNT,
    UPDATE,
    EXPORT
}
