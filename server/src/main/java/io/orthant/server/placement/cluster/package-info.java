/** The interfaces, values and messages through which other packages see and administer the cluster. */
package io.orthant.server.placement.cluster;
