/** The entry point of the {@code orthant} command. */
package io.orthant.cli;
