package io.orthant.cli.importing.source;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Finds the files that describe an export, such as those of Athena and Redshift. A name alone is no evidence, since it can be a tag. */
final class Manifests {
    private static final int SAMPLE_BYTES = 4096;

    private static final Pattern DESCRIPTIVE_NAME = Pattern.compile("(?is).*(manifest|metadata)(\\.[a-z]+)?");

    /** A line that is only a URL, or a JSON object. */
    private static final Pattern FILE_LIST_START = Pattern.compile("[a-z0-9]+://[^\\s,;|]+(\\R|$)|\\{\\s*\"");

    private static final Pattern URL_FILE_NAME = Pattern.compile("://[^\\s\"]*/([^\\s\"/]+)");

    /** Athena's metadata is a protocol buffer that starts with a string in field 1. */
    private static final Pattern PROTOCOL_BUFFER = Pattern.compile("(?s)\\n.*[\\x00-\\x08\\x0E-\\x1F]");

    private Manifests() {}

    /**
     * Returns whether {@code source} holds no rows, and either is named as a description or lists another file of the command.
     *
     * @param fileNames of all sources
     */
    static boolean isManifest(Source source, Set<String> fileNames) {
        String start;
        try (InputStream stored = source.opener().open()) {
            start = new String(stored.readNBytes(SAMPLE_BYTES), ISO_8859_1);
        } catch (IOException e) {
            throw Source.createReadError(source.location(), e);
        }
        boolean hasDescriptiveName = DESCRIPTIVE_NAME.matcher(source.fileName()).matches();
        if (FILE_LIST_START.matcher(start).lookingAt()) {
            Matcher url = URL_FILE_NAME.matcher(start);
            return hasDescriptiveName || (url.find() && fileNames.contains(url.group(1)));
        }
        return source.fileName().endsWith(".metadata")
                && PROTOCOL_BUFFER.matcher(start).lookingAt();
    }
}
