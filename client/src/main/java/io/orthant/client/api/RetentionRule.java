package io.orthant.client.api;

/** Drops each tag of {@code prefix} that has had no add, save, replace or restore for {@code maxIdleSeconds}. */
public record RetentionRule(String prefix, long maxIdleSeconds) {}
