package io.orthant.cli.command.support;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads the small files that users write in an editor. */
public final class TextFiles {
    private TextFiles() {}

    /** Returns the content without a byte order mark, which would become part of a token or of a property's name. */
    public static String readText(Path file) throws IOException {
        try {
            return Files.readString(file).replaceFirst("^\uFEFF", "");
        } catch (CharacterCodingException e) {
            throw new IllegalArgumentException(file + " is not valid UTF-8; save the file as UTF-8", e);
        }
    }
}
