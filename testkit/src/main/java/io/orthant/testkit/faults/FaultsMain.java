package io.orthant.testkit.faults;

import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The {@code testkit/faults} command. */
@Command(
        name = "testkit/faults",
        mixinStandardHelpOptions = true,
        scope = ScopeType.INHERIT,
        subcommands = {FaultTestCommand.class, FaultBenchmarkCommand.class})
public final class FaultsMain {
    private FaultsMain() {}

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new FaultsMain())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(arguments));
    }
}
