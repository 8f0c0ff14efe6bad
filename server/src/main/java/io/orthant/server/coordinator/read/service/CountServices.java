package io.orthant.server.coordinator.read.service;

import io.micrometer.core.instrument.MeterRegistry;
import io.orthant.bitmap.evaluation.StoredSets;
import io.orthant.server.coordinator.read.repeats.RepeatedCounts;

/** What the evaluations of all frames on a node share. Any thread may use it. */
record CountServices(
        MeterRegistry metrics,
        WorkerLoad load,
        PassPacer pacer,
        PlanCache planCache,
        RepeatedCounts repeats,
        StoredSets storedSets) {}
