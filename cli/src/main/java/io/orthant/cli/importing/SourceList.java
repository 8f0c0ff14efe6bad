package io.orthant.cli.importing;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;

/** Expands files, directories, zip archives and {@code -} into sources, and keeps the archives open. */
final class SourceList implements Closeable {
    private static final byte[] ZIP_MAGIC = {'P', 'K', 3, 4};

    private final List<Source> sources = new ArrayList<>();
    private final List<ZipFile> archives = new ArrayList<>();
    private final Consumer<String> warnings;

    SourceList(Consumer<String> warnings) {
        this.warnings = warnings;
    }

    List<Source> getSources() {
        return sources;
    }

    void add(Path path) throws IOException {
        if (path.toString().equals("-")) {
            sources.add(new Source("standard input", "", 0, false, false, null, null, () -> System.in));
        } else if (Files.isDirectory(path)) {
            try (Stream<Path> files = Files.walk(path, FileVisitOption.FOLLOW_LINKS)) {
                for (Path file : files.filter(entry -> !Files.isDirectory(entry))
                        .sorted()
                        .toList()) {
                    if (isDataFile(
                            path.relativize(file).toString(), file.toFile().length(), file.toString())) {
                        add(file);
                    }
                }
            }
        } else if (!Files.exists(path)) {
            throw new NoSuchFileException(path.toString());
        } else if (!Files.isRegularFile(path)) {
            sources.add(Source.ofPipe(path));
        } else if (isZip(path)) {
            addArchive(path);
        } else {
            sources.add(new Source(
                    path.toString(),
                    String.valueOf(path.getFileName()),
                    Files.size(path),
                    false,
                    true,
                    path,
                    null,
                    () -> Files.newInputStream(path)));
        }
    }

    @Override
    public void close() throws IOException {
        for (ZipFile archive : archives) {
            archive.close();
        }
    }

    private void addArchive(Path path) throws IOException {
        ZipFile archive;
        try {
            archive = new ZipFile(path.toFile());
        } catch (ZipException e) {
            throw new IllegalArgumentException(path + " is a damaged zip archive: " + e.getMessage(), e);
        }
        archives.add(archive);
        if (archive.getEntry("[Content_Types].xml") != null || archive.getEntry("content.xml") != null) {
            throw new IllegalArgumentException(path + " is an office document; save it as CSV in UTF-8");
        }
        for (ZipEntry entry : Collections.list(archive.entries())) {
            String location = path + ":" + entry.getName();
            if (!entry.isDirectory() && isDataFile(entry.getName(), entry.getSize(), location)) {
                String fileName = entry.getName().substring(entry.getName().lastIndexOf('/') + 1);
                sources.add(new Source(
                        location, fileName, entry.getSize(), true, true, null, null, () -> openEntry(archive, entry)));
            }
        }
    }

    /** {@link ZipFile} does not verify checksums, and a damaged digit would import a wrong ID. */
    private static InputStream openEntry(ZipFile archive, ZipEntry entry) throws IOException {
        return new CheckedInputStream(archive.getInputStream(entry), new CRC32()) {
            @Override
            public int read(byte[] buffer, int offset, int length) throws IOException {
                int readCount = super.read(buffer, offset, length);
                if (readCount < 0 && getChecksum().getValue() != entry.getCrc()) {
                    throw new ZipException("the checksum does not match");
                }
                return readCount;
            }
        };
    }

    private boolean isDataFile(String relativePath, long byteCount, String location) {
        boolean isHidden = relativePath.matches("(?s)(.*/)?\\.[^./].*");
        // Hadoop writes a hidden checksum file beside each part file.
        if (isHidden && !relativePath.endsWith(".crc")) {
            warnings.accept("skipping hidden file " + location);
        }
        return !isHidden && JobOutput.isDataFile(relativePath, byteCount, location);
    }

    private static boolean isZip(Path path) throws IOException {
        try (InputStream input = Files.newInputStream(path)) {
            return Arrays.equals(input.readNBytes(ZIP_MAGIC.length), ZIP_MAGIC);
        }
    }
}
