package io.orthant.server.ingest.format;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.orthant.server.ingest.batch.InvalidImportException;
import java.util.List;
import java.util.regex.Pattern;

/** Names the format of an input that is no text, by its magic number. */
final class BinaryFormats {
    private record Format(String magic, String name, String remedy) {}

    private static final String COMMAND = "only orthant import reads; use that command, or send CSV, plain or in gzip";
    private static final String DECOMPRESS = "Orthant does not read; decompress it first, or use gzip";
    private static final String EXTRACT = "Orthant does not read; extract its files first";
    private static final String CONVERT = "Orthant does not read; export the table as CSV or Parquet";

    /** Each magic number is a pattern for the bytes, read as ISO 8859-1. */
    private static final List<Format> FORMATS = List.of(
            new Format("PAR1\\x15", "Parquet", COMMAND),
            new Format("\\(\\xB5/\\xFD", "zstd", COMMAND),
            new Format(
                    "PK\\x03\\x04",
                    "a zip archive or a workbook",
                    "is no table; pass an archive as a file to orthant import, or save the table as CSV"),
            new Format("BZh[1-9]1AY&SY", "bzip2", DECOMPRESS),
            new Format("\\xFD7zXZ\\x00", "xz", DECOMPRESS),
            new Format("\\x04\\x22\\x4D\\x18", "LZ4", DECOMPRESS),
            new Format("\\x89LZO\\x00", "lzop", DECOMPRESS),
            new Format("\\xFF\\x06\\x00\\x00sNaPpY", "Snappy", DECOMPRESS),
            new Format("x[\\x01\\x9C\\xDA]", "zlib (deflate)", DECOMPRESS),
            new Format("7z\\xBC\\xAF", "a 7z archive", EXTRACT),
            new Format("(?s).{257}ustar", "a tar archive", EXTRACT),
            new Format("ORC", "ORC", CONVERT),
            new Format("Obj\\x01", "Avro", CONVERT),
            new Format("ARROW1", "Arrow (Feather)", CONVERT),
            new Format("SEQ\\x06", "a Hadoop SequenceFile", CONVERT),
            new Format("SQLite format 3", "an SQLite database", CONVERT),
            new Format("\\xD0\\xCF\\x11\\xE0", "an Excel 97 workbook", CONVERT));

    private static final Pattern CONTROL_CHARACTER = Pattern.compile("[\\x00-\\x08\\x0E-\\x1F]");

    private BinaryFormats() {}

    /** @param sample the start of the input */
    static void checkNotBinary(byte[] sample) throws InvalidImportException {
        String bytes = new String(sample, ISO_8859_1);
        // A string ID may start with a magic number such as ORC.
        if (!CONTROL_CHARACTER.matcher(bytes).find()) {
            return;
        }
        for (Format format : FORMATS) {
            if (Pattern.compile(format.magic()).matcher(bytes).lookingAt()) {
                throw new InvalidImportException("the input is " + format.name() + ", which " + format.remedy());
            }
        }
    }
}
