/** What a node has on disk, and how it is loaded at a start. */
package io.orthant.server.replica.store;
