package io.orthant.client.api;

/** A new API token, which cannot be shown again. */
public record CreatedToken(@Required String token) {}
