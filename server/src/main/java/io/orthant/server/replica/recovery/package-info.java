/** The replicas' part of a recovery from the loss of a majority, and of a format conversion. */
package io.orthant.server.replica.recovery;
