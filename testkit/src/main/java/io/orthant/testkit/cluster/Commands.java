package io.orthant.testkit.cluster;

import java.io.IOException;

/** Runs short external commands. */
final class Commands {
    private Commands() {}

    static void runCommand(String... command) throws IOException {
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = process.inputReader().readAllAsString();
        int exitCode = process.onExit().join().exitValue();
        if (exitCode != 0) {
            throw new IOException(String.join(" ", command) + " exited with code " + exitCode + ": " + output);
        }
    }
}
