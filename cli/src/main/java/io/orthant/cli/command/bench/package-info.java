/** The commands that run benchmarks. */
package io.orthant.cli.command.bench;
