/** Forms or joins a cluster, and detects duplicate nodes. */
package io.orthant.server.placement.membership;
