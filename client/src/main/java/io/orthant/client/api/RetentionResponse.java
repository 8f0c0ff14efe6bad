package io.orthant.client.api;

import java.util.List;

/** The retention rules, sorted by prefix. */
public record RetentionResponse(@Required List<RetentionRule> rules) {}
