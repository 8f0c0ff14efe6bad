/** The commands that read. */
package io.orthant.cli.command.query;
