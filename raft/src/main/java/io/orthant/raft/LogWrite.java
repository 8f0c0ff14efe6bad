package io.orthant.raft;

import java.util.List;

/** What a replica must persist: {@code entries} replace its log from {@code firstIndex} on. */
public record LogWrite(HardState hardState, long firstIndex, List<Entry> entries) {}
