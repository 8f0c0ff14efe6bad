package io.orthant.client.api;

/** The response to an update: the number of (tag, user) pairs submitted. */
public record UpdateResponse(@Required long updateCount) {}
