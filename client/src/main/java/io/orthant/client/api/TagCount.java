package io.orthant.client.api;

/** A tag and a number of its users. */
public record TagCount(String tag, long count) {}
