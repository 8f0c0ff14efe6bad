package io.orthant.cli.command.support;

import io.orthant.client.api.CountResponse;
import io.orthant.client.api.Disclosure;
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
public final class Terminal {
    private Terminal() {}

    @SuppressWarnings("SystemConsoleNull")
    public // JDK 25 returns null again if a stream is redirected.
    static boolean isInteractive() {
        Console console = System.console();
        return console != null && console.isTerminal();
    }

    public static OutputStream openOutput() {
        return new FileOutputStream(FileDescriptor.out);
    }

    public static Writer openWriter() {
        return new BufferedWriter(new OutputStreamWriter(openOutput(), StandardCharsets.UTF_8));
    }

    /** Prints only digits unless a person reads them. */
    public static void printCount(long count) throws IOException {
        openWriter()
                .append(isInteractive() ? formatNumber(count) : Long.toString(count))
                .append('\n')
                .flush();
    }

    public static void printCount(CountResponse response) throws IOException {
        if (response.disclosedCount() == null) {
            openWriter()
                    .append(Disclosure.describeWithheld(response.minAudienceSize()))
                    .append('\n')
                    .flush();
        } else {
            printCount(response.count());
        }
    }

    public static String formatNumber(long value) {
        return String.format(Locale.ROOT, "%,d", value);
    }

    /** Returns text such as "1 pair" or "2,000 pairs". The plural of {@code noun} must be regular. */
    public static String formatQuantity(long count, String noun) {
        return formatNumber(count) + " " + noun + (count == 1 ? "" : "s");
    }
}
