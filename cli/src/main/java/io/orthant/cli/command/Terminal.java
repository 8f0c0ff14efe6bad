package io.orthant.cli.command;

import java.io.BufferedWriter;
import java.io.Console;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.util.Locale;

/** Standard output for results. Unlike {@code System.out}, it reports a full disk or a closed pipe. */
final class Terminal {
    private Terminal() {}

    @SuppressWarnings("SystemConsoleNull") // JDK 25 returns null again if a stream is redirected.
    static boolean isInteractive() {
        Console console = System.console();
        return console != null && console.isTerminal();
    }

    static OutputStream openOutput() {
        return new FileOutputStream(FileDescriptor.out);
    }

    static Writer openWriter() {
        return new BufferedWriter(new OutputStreamWriter(openOutput(), StandardCharsets.UTF_8));
    }

    /** Prints only digits unless a person reads them. */
    static void printCount(long count) throws IOException {
        openWriter()
                .append(isInteractive() ? formatNumber(count) : Long.toString(count))
                .append('\n')
                .flush();
    }

    static String formatNumber(long value) {
        return String.format(Locale.ROOT, "%,d", value);
    }
}
