package io.orthant.client.api;

import java.util.List;

/** All ranges, in ID order. */
public record RangesResponse(@Required List<RangeInfo> ranges) {}
