package io.orthant.cli.importing;

import io.orthant.bitmap.expression.TagNames;
import io.orthant.bitmap.ids.RoaringLayout;
import io.orthant.client.PipeInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;
import org.jspecify.annotations.Nullable;

/** Expands files, directories, zip archives and {@code -} into sources, and keeps the archives open. */
final class SourceList implements Closeable {
    private static final byte[] ZIP_MAGIC = {'P', 'K', 3, 4};

    private interface EntryAdder<T> {
        void addEntry(T entry) throws IOException;
    }

    private final List<Source> sources = new ArrayList<>();
    private final List<ZipFile> archives = new ArrayList<>();
    private final CommitLogs commitLogs = new CommitLogs();
    private final Consumer<String> warnings;
    private final ImportSettings settings;
    private @Nullable Source firstEmptyPart;

    SourceList(ImportSettings settings, Consumer<String> warnings) {
        this.settings = settings;
        this.warnings = warnings;
    }

    /** An input that has only empty parts is one empty table. */
    List<Source> getSources() {
        return sources.isEmpty() && firstEmptyPart != null ? List.of(firstEmptyPart) : sources;
    }

    /** Adds the arguments of a command. Several may be the entries of a directory, which a shell pattern expands to. */
    void addPaths(List<Path> paths) throws IOException {
        for (Path path : paths) {
            if (paths.size() == 1 || !Files.exists(path) || !isMetadata(path)) {
                add(path);
            }
        }
        commitLogs.checkAllCommitted();
        String textOrder = FileOrder.findTextOrder(paths);
        if (textOrder != null && !sources.stream().filter(Source::isRepeatable).allMatch(settings::isAddOnly)) {
            throw new IllegalArgumentException(textOrder
                    + ", as a shell pattern sorts them, so the rows of an op column would not apply in the order of these"
                    + " numbers; pass the directory, list the files in ascending order, or import them one at a time;"
                    + " if the names are dates with the year last, import them one at a time");
        }
    }

    private static boolean isMetadata(Path path) {
        return JobOutput.isMetadata(path.getFileName() + (Files.isDirectory(path) ? "/" : ""));
    }

    private void add(Path path) throws IOException {
        if (path.toString().equals("-")) {
            sources.add(new Source(
                    "standard input", "", 0, false, false, null, null, () -> new PipeInputStream(System.in)));
        } else if (Files.isDirectory(path)) {
            try (Stream<Path> files = Files.walk(path, FileVisitOption.FOLLOW_LINKS)) {
                addByName(
                        files.filter(file -> !Files.isDirectory(file))
                                .sorted()
                                .filter(file -> isDataFile(path.relativize(file).toString(), file.toString()))
                                .toList(),
                        Path::toString,
                        this::add);
            }
        } else if (!Files.exists(path)) {
            throw new NoSuchFileException(path.toString());
        } else if (!Files.isRegularFile(path)) {
            sources.add(Source.ofPipe(path));
        } else if (isZip(path)) {
            addArchive(path);
        } else {
            Set<Path> absolutePaths = SymbolicLinks.listPaths(path);
            for (Path absolutePath : absolutePaths) {
                JobOutput.checkNotInTable(absolutePath, describeLocation(path.toString(), absolutePath.toString()));
                commitLogs.inspectFile(absolutePath, path.toString());
            }
            addFile(
                    absolutePaths.stream().map(Path::toString).toList(),
                    new Source(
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

    /** Adds the files of a directory or an archive, unless their names leave an order open that can change the result. */
    private <T> void addByName(List<T> entries, Function<T, String> nameGetter, EntryAdder<T> adder)
            throws IOException {
        List<FileOrder.Ambiguity<T>> ambiguities = new ArrayList<>();
        Map<T, List<Source>> sourcesByEntry = new HashMap<>();
        for (T entry : FileOrder.sortByName(entries, nameGetter, ambiguities::add)) {
            int startIndex = sources.size();
            adder.addEntry(entry);
            sourcesByEntry.put(entry, List.copyOf(sources.subList(startIndex, sources.size())));
        }
        for (FileOrder.Ambiguity<T> ambiguity : ambiguities) {
            if (dependsOnOrder(ambiguity.files().stream()
                    .flatMap(entry -> Objects.requireNonNull(sourcesByEntry.get(entry)).stream())
                    .toList())) {
                throw new IllegalArgumentException("the names " + nameGetter.apply(ambiguity.first()) + " and "
                        + nameGetter.apply(ambiguity.second())
                        + " do not determine an order, and the rows of an op column depend on the order of the files;"
                        + " pass the files as arguments in their order, start their names with numbers of one width,"
                        + " or import them one at a time; nothing was imported");
            }
        }
    }

    private boolean dependsOnOrder(List<Source> inputs) {
        boolean hasSeparateTags = !settings.tagPrefix().isEmpty()
                && inputs.stream()
                                .map(source -> TagNames.normalizePrefix(source.getStem()))
                                .distinct()
                                .count()
                        == inputs.size();
        return inputs.size() > 1
                && !hasSeparateTags
                && ReaderBudget.streamSources(inputs, settings.columns()).anyMatch(settings::mayRemoveUsers);
    }

    /** Checks {@code absolutePaths}, because the argument may name a partition, a file in it or a link to these, instead of the table. */
    private void addFile(List<String> absolutePaths, Source source) {
        absolutePaths.forEach(path -> JobOutput.checkCommitted(path, describeLocation(source.location(), path)));
        if (JobOutput.isPartName(source.fileName()) && settings.isEmptyPart(source)) {
            firstEmptyPart = firstEmptyPart == null ? source : firstEmptyPart;
            return;
        }
        for (String path : absolutePaths) {
            String partition = JobOutput.findRemovalPartition(path);
            if (partition != null && settings.isAddOnly(source)) {
                throw new IllegalArgumentException(describeLocation(source.location(), path) + " is in the partition "
                        + partition
                        + ", which suggests removals, but a directory name is not read as a column; write the files with an"
                        + " op column instead or, to add their users, move them to another directory");
            }
        }
        settings.checkFileName(source);
        sources.add(source);
    }

    private static String describeLocation(String location, String absolutePath) {
        return absolutePath.endsWith(location) ? location : location + " (" + absolutePath + ")";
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
        Set<Path> absolutePaths = SymbolicLinks.listPaths(path);
        List<? extends ZipEntry> entries = archive.stream()
                .filter(entry -> !entry.isDirectory() && isDataFile(entry.getName(), path + ":" + entry.getName()))
                .toList();
        commitLogs.inspectArchive(path, archive, entries);
        // In the order of a directory's files. The archive's own is that of the file system that it was made on.
        addByName(
                entries,
                ZipEntry::getName,
                entry -> addFile(
                        absolutePaths.stream()
                                .map(absolutePath -> absolutePath + "/" + entry.getName())
                                .toList(),
                        new Source(
                                path + ":" + entry.getName(),
                                entry.getName().substring(entry.getName().lastIndexOf('/') + 1),
                                entry.getSize(),
                                true,
                                true,
                                null,
                                null,
                                () -> openEntry(archive, entry))));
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

    private boolean isDataFile(String relativePath, String location) {
        JobOutput.checkCommitted(relativePath, location);
        boolean isHidden = relativePath.matches("(?s)(.*/)?\\.[^./].*");
        // Hadoop writes a hidden checksum file beside each part file.
        if (isHidden && !relativePath.endsWith(".crc")) {
            warnings.accept("skipping hidden file " + location);
        }
        return !isHidden && !JobOutput.isMetadata(relativePath);
    }

    private static boolean isZip(Path path) throws IOException {
        try (InputStream input = Files.newInputStream(path)) {
            byte[] header = input.readNBytes(RoaringLayout.HEADER_BYTES);
            // The bucket count of a bitmap can equal the magic number.
            return Arrays.equals(Arrays.copyOf(header, ZIP_MAGIC.length), ZIP_MAGIC)
                    && RoaringLayout.detectLayout(header) == null;
        }
    }
}
