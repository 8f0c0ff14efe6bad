package io.orthant.cli;

import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;

/** Refuses arguments with which a command would exit with 0 without having done what they say. */
final class ArgumentChecks {
    private static final char REPLACEMENT_CHARACTER = '\uFFFD';

    private ArgumentChecks() {}

    static void checkArguments(ParseResult root) {
        List<CommandLine> commands = root.asCommandLineList();
        List<String> arguments = root.originalArgs();
        // The JVM substitutes it for undecodable bytes, and it is valid in tags and IDs. The launcher counts the valid
        // ones.
        long replacementCount = String.join("", arguments)
                .chars()
                .filter(character -> character == REPLACEMENT_CHARACTER)
                .count();
        boolean hasSubstitutions = replacementCount != Long.getLong("orthant.replacementCharacterCount", 0)
                || !"UTF-8".equals(System.getProperty("sun.jnu.encoding"));
        for (String argument : arguments) {
            if (hasSubstitutions && argument.indexOf(REPLACEMENT_CHARACTER) >= 0) {
                throw new ParameterException(
                        commands.getLast(),
                        "argument '" + argument + "' is not valid " + System.getProperty("sun.jnu.encoding")
                                + " text; set LC_ALL to an installed locale with the terminal's encoding");
            }
        }
        if (arguments.contains("--help") || arguments.contains("--version")) {
            return;
        }
        for (CommandLine command : commands) {
            ParseResult result = command.getParseResult();
            // An ID or tag such as -Vx9Qa parses as -V, and the parser then ignores every other argument.
            if ((result.isUsageHelpRequested() || result.isVersionHelpRequested())
                    && !(result.unmatched().isEmpty()
                            && result.matchedPositionals().isEmpty())) {
                throw new ParameterException(
                        command, "-h and -V take no other arguments; put -- before values that start with a hyphen");
            }
        }
    }
}
