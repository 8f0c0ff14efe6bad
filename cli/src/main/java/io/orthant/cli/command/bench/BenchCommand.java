package io.orthant.cli.command.bench;

import picocli.CommandLine.Command;

/** {@code orthant bench}. */
@Command(
        name = "bench",
        description = "Measure a cluster with the reference or the analyst workload, and check the answers.",
        subcommands = {
            BenchLocalCommand.class,
            BenchLoadCommand.class,
            BenchRunCommand.class,
            BenchCheckCommand.class,
            BenchRefreshInputCommand.class,
            BenchReportCommand.class
        })
public final class BenchCommand {}
