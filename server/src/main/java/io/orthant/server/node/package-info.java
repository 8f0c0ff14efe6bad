/** Assembles the components into a node. */
package io.orthant.server.node;
