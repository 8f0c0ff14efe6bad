package io.orthant.server.placement.cluster;

/**
 * The program that a node runs.
 *
 * <p>The cluster's <em>feature version</em> lets two releases run side by side. A release that adds a message, a log entry or a rule that
 * its predecessor cannot handle raises {@link #CURRENT}'s feature version, and uses the addition only once {@link
 * ClusterView#getFeatureVersion} has reached that number. The controller raises the cluster's when every member supports it, and never
 * lowers it. A node that supports less exits.
 *
 * @param version empty for a node that has not run since the upgrade from 0.3.0 or earlier
 * @param featureVersion the highest one that the node supports
 */
public record Release(String version, int featureVersion) {
    public static final String CURRENT_VERSION = "0.5.0";

    /** That of a cluster whose metadata names none. */
    public static final int FIRST_FEATURE_VERSION = 1;

    /** Gates the entries, messages and formats that release 0.4.0 cannot handle. */
    public static final int SECOND_FEATURE_VERSION = 2;

    public static final Release CURRENT = new Release(CURRENT_VERSION, SECOND_FEATURE_VERSION);
}
