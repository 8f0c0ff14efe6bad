package io.orthant.cli.importing.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.orthant.bitmap.expression.TagNames;
import io.orthant.bitmap.ids.RoaringLayout;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;
import org.jspecify.annotations.Nullable;

/** Expands files, directories, zip archives and {@code -} into sources, and keeps the archives open. */
public final class SourceList implements Closeable {
    /** Lies before each digit after the eighth, so that a time after a date such as {@code 20270109} does not make it a larger number. */
    private static final Pattern AFTER_DATE = Pattern.compile("(?<=[0-9]{8})(?=[0-9])");

    /** The order of the files in a directory or an archive. Runs of digits compare as numbers, so {@code day=9} precedes {@code day=10}. */
    public static final Comparator<String> NAME_ORDER = Comparator.comparing(
                    (String name) -> AFTER_DATE.matcher(name).replaceAll("~").getBytes(UTF_8),
                    TagNames::compareNaturally)
            .thenComparing(TagNames.ORDER);

    private static final byte[] ZIP_MAGIC = {'P', 'K', 3, 4};

    private final List<Source> sources = new ArrayList<>();
    private final List<List<Source>> sourcesByArgument = new ArrayList<>();
    private final List<Path> pipeCopies = new ArrayList<>();
    private final List<ZipFile> archives = new ArrayList<>();
    private final CommitLogs commitLogs = new CommitLogs();
    private final JobOutput jobOutput = new JobOutput();

    /** The real paths of the sources of a sum, each with the name of its zip entry. */
    private final Set<Map.Entry<Path, String>> summedFiles = new HashSet<>();

    private final Consumer<String> warnings;
    private final ImportSettings settings;
    private @Nullable Source firstEmptyPart;

    public SourceList(ImportSettings settings, Consumer<String> warnings) {
        this.settings = settings;
        this.warnings = warnings;
    }

    /** An input that has only empty parts is one empty table. */
    public List<Source> getSources() {
        return sources.isEmpty() && firstEmptyPart != null ? List.of(firstEmptyPart) : sources;
    }

    /** Returns the sources of each argument that has any. */
    public List<List<Source>> getSourcesByArgument() {
        return sources.isEmpty() ? List.of(getSources()) : sourcesByArgument;
    }

    /**
     * Adds the arguments of a command. Several may be the entries of a directory, which a shell pattern expands to. Several sources
     * are read more than once, so a pipe among them is copied to a temporary file.
     */
    public void addPaths(List<Path> paths) throws IOException {
        for (Path path : paths) {
            int startIndex = sources.size();
            JobOutput.checkNotTemporary(String.valueOf(path.getFileName()), path.toString());
            if (paths.size() == 1 || !Files.exists(path) || !isMetadata(path)) {
                add(path, false);
            }
            sourcesByArgument.add(new ArrayList<>(sources.subList(startIndex, sources.size())));
        }
        commitLogs.checkAllCommitted();
        boolean hasSeveralSources = sources.size() > 1;
        Set<String> fileNames = sources.stream().map(Source::fileName).collect(Collectors.toSet());
        sources.clear();
        for (List<Source> argumentSources : sourcesByArgument) {
            argumentSources.removeIf(
                    source -> (hasSeveralSources || source.isPart()) && skipManifest(source, fileNames));
            for (int index = 0; index < argumentSources.size(); index++) {
                if (hasSeveralSources && !argumentSources.get(index).isRepeatable()) {
                    argumentSources.set(index, copyPipe(argumentSources.get(index)));
                }
            }
            sources.addAll(argumentSources);
        }
        sourcesByArgument.removeIf(List::isEmpty);
        if (sources.size() > 1 && settings.columns().rules().hasSums()) {
            SourceCopies.checkNoCopies(sources, settings.columns());
        }
    }

    private boolean skipManifest(Source source, Set<String> fileNames) {
        boolean isManifest = source.isRepeatable() && Manifests.isManifest(source, fileNames);
        if (isManifest) {
            warnings.accept("skipping " + source.location() + ", which describes the export");
        }
        return isManifest;
    }

    private Source copyPipe(Source pipe) throws IOException {
        Path copy = Files.createTempFile("orthant-import", ".pipe");
        copy.toFile().deleteOnExit();
        pipeCopies.add(copy);
        try (InputStream input = pipe.opener().open();
                OutputStream output = Files.newOutputStream(copy)) {
            Source.countBytes(input, _ -> {}).transferTo(output);
        } catch (IOException e) {
            throw Source.createReadError(pipe.location(), e);
        }
        return Source.ofFile(pipe.location(), "", copy, false);
    }

    private static boolean isMetadata(Path path) {
        return JobOutput.isMetadata(path.getFileName() + (Files.isDirectory(path) ? "/" : ""));
    }

    /** Names of one length have fields of a fixed width, such as hexadecimal counters or UUIDs, which sort as text. */
    private static <T> List<T> sortByName(List<T> files, Function<? super T, String> getName) {
        boolean haveOneLength =
                files.stream().map(getName).map(String::length).distinct().count() == 1;
        return files.stream()
                .sorted(Comparator.comparing(getName, haveOneLength ? TagNames.ORDER : NAME_ORDER))
                .toList();
    }

    private void add(Path path, boolean isInDirectory) throws IOException {
        if (Source.isStandardInput(path)) {
            sources.add(Source.ofPipe(path));
        } else if (Files.isDirectory(path)) {
            try (Stream<Path> files = Files.walk(path, FileVisitOption.FOLLOW_LINKS)) {
                for (Path file : sortByName(
                        files.sorted()
                                .filter(file -> isDataFile(
                                        path.relativize(file).toString(), Files.isDirectory(file), file.toString()))
                                .toList(),
                        Path::toString)) {
                    add(file, true);
                }
            }
        } else if (!Files.exists(path)) {
            throw new NoSuchFileException(path.toString());
        } else if (!Files.isRegularFile(path)) {
            sources.add(Source.ofPipe(path));
        } else if (isZip(path)) {
            addArchive(path);
        } else {
            Set<Path> absolutePaths = SymbolicLinks.listPaths(path);
            String fileName = String.valueOf(path.getFileName());
            boolean isPart = isInDirectory || JobOutput.isPartName(fileName);
            for (Path absolutePath : absolutePaths) {
                JobOutput.checkNotInTable(absolutePath, describeLocation(path.toString(), absolutePath.toString()));
                commitLogs.inspectFile(absolutePath, path.toString());
                jobOutput.checkJobHasFinished(absolutePath, isPart);
            }
            addFile(
                    absolutePaths.stream().map(Path::toString).toList(),
                    Map.entry(path.toRealPath(), ""),
                    Source.ofFile(path.toString(), fileName, path, isPart));
        }
    }

    /** Checks {@code absolutePaths}, because the argument may name a partition, a file in it or a link to these, instead of the table. */
    private void addFile(List<String> absolutePaths, Map.Entry<Path, String> identity, Source source) {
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
        // Only a sum changes if it reads a file again. Otherwise a second name may give a second tag.
        if (settings.columns().rules().hasSums() && !summedFiles.add(identity)) {
            warnings.accept("skipping " + source.location() + ", since another path to this file is in the input");
            return;
        }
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
        for (Path copy : pipeCopies) {
            Files.deleteIfExists(copy);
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
        List<? extends ZipEntry> entries = sortByName(
                archive.stream()
                        .filter(entry -> isDataFile(entry.getName(), entry.isDirectory(), path + ":" + entry.getName()))
                        .toList(),
                ZipEntry::getName);
        Set<String> names = new HashSet<>();
        for (ZipEntry entry : entries) {
            // ZipFile opens an entry by its name.
            if (!names.add(entry.getName())) {
                throw new IllegalArgumentException(
                        path + " has two entries named " + entry.getName() + "; create the archive anew");
            }
        }
        Path realPath = path.toRealPath();
        commitLogs.inspectArchive(path, archive, entries);
        entries.forEach(entry -> addFile(
                absolutePaths.stream()
                        .map(absolutePath -> absolutePath + "/" + entry.getName())
                        .toList(),
                Map.entry(realPath, entry.getName()),
                new Source(
                        path + ":" + entry.getName(),
                        entry.getName().substring(entry.getName().lastIndexOf('/') + 1),
                        entry.getSize(),
                        true,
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

    private boolean isDataFile(String relativePath, boolean isDirectory, String location) {
        if (isDirectory) {
            JobOutput.checkNotTemporary(relativePath, location);
            return false;
        }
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
