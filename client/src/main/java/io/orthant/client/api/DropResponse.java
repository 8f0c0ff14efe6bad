package io.orthant.client.api;

/** The number of tags that a drop has deleted. */
public record DropResponse(@Required int droppedCount) {}
