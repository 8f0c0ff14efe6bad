package io.orthant.client.api;

import java.util.List;

/** All ranges, in ID order. */
public record RangesResponse(List<RangeInfo> ranges) {}
