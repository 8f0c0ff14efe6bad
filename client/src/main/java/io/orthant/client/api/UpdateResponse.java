package io.orthant.client.api;

/** The response to an update or an import: the number of (tag, user) pairs submitted. */
public record UpdateResponse(long updateCount) {}
