/** Runs on every node: reports to the controller, updates the directory and executes directives. */
package io.orthant.server.placement.agent;
