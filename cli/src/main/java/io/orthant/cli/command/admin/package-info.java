/** The commands that start and administer nodes and clusters. */
package io.orthant.cli.command.admin;
