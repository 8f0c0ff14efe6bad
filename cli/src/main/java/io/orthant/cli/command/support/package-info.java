/** Options, input and output that the commands share. */
package io.orthant.cli.command.support;
