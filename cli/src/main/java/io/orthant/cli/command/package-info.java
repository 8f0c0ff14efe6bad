/** One class per subcommand, and the options and output formats that they share. */
package io.orthant.cli.command;
