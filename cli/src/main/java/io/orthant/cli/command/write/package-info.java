/** The commands that change tags or users. */
package io.orthant.cli.command.write;
