/** Runs on the leader of the system range: tracks nodes and ranges, and issues directives. */
package io.orthant.server.placement.controller;
