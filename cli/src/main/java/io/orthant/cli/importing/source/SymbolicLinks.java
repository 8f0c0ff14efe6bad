package io.orthant.cli.importing.source;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.Set;

/** Follows links one at a time, because the real path omits the directories that hold the links, such as that of a table. */
final class SymbolicLinks {
    /** The limit of Linux. */
    private static final int MAX_LINK_COUNT = 40;

    private SymbolicLinks() {}

    /** Returns the absolute paths that lead to {@code file}: as it is spelled, and after the replacement of each further link. */
    static Set<Path> listPaths(Path file) throws IOException {
        Set<Path> paths = new LinkedHashSet<>();
        Path path = getLogicalWorkingDirectory().resolve(file);
        for (int linkCount = 0; linkCount <= MAX_LINK_COUNT; linkCount++) {
            Path link = path.getRoot();
            int nameCount = 0;
            boolean isLink = false;
            while (!isLink && nameCount < path.getNameCount()) {
                link = link.resolve(path.getName(nameCount++)).normalize();
                isLink = Files.isSymbolicLink(link);
            }
            // The parent of a link's target need not be that of the link.
            if (!isLink || path.normalize().startsWith(link)) {
                paths.add(path.normalize());
            }
            if (!isLink) {
                return paths;
            }
            Path target = link.resolveSibling(Files.readSymbolicLink(link));
            path = nameCount < path.getNameCount()
                    ? target.resolve(path.subpath(nameCount, path.getNameCount()))
                    : target;
        }
        throw new IOException(file + ": too many levels of symbolic links");
    }

    /** Only the shell's variable keeps the links by which the user has entered the directory. */
    private static Path getLogicalWorkingDirectory() throws IOException {
        Path physical = Path.of("").toAbsolutePath();
        Path logical = physical.resolve(System.getenv().getOrDefault("PWD", ""));
        return Files.isDirectory(logical) && Files.isSameFile(logical, physical) ? logical : physical;
    }
}
