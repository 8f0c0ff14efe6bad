/**
 * Both sides of the read protocol. {@code QueryCoordinator} is the entry point; the sub-packages, each depending only on
 * later ones, are {@code breakdown}, {@code export}, {@code admission}, {@code context}, {@code fanout},
 * {@code quorum}, {@code service}, {@code encoding}, {@code rpc} and {@code protocol}.
 */
package io.orthant.server.coordinator.read;
