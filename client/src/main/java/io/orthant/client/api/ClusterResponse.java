package io.orthant.client.api;

/** The identity of a cluster, which is new after each founding, and so also after a restore. */
public record ClusterResponse(@Required String clusterId, IdType idType) {}
