package io.orthant.cli.command;

import picocli.CommandLine.Command;

/** {@code orthant bench}. */
@Command(
        name = "bench",
        description = "Measure a cluster with the reference workload, and check every answer.",
        subcommands = {
            BenchLocalCommand.class,
            BenchLoadCommand.class,
            BenchRunCommand.class,
            BenchCheckCommand.class,
            BenchReportCommand.class
        })
public final class BenchCommand {}
