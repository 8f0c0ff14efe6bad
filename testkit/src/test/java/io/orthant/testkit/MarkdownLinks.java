package io.orthant.testkit;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Checks the relative links of the manual and the journal, with the anchors that GitHub derives from headings. */
public final class MarkdownLinks {
    private static final Pattern CODE_BLOCK = Pattern.compile("(?ms)^ *```.*?^ *```");
    private static final Pattern CODE_SPAN = Pattern.compile("`[^`\n]*`");
    private static final Pattern RELATIVE_LINK = Pattern.compile("]\\((?!\\w+:)([^)#\\s]*)(?:#([^)\\s]*))?\\)");
    private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.*)");

    private MarkdownLinks() {}

    /** Returns "FILE: LINK" for each link whose file or anchor is missing, in the checkout or release archive at {@code root}. */
    public static List<String> findBrokenLinks(Path root) throws IOException {
        List<String> brokenLinks = new ArrayList<>();
        for (Path page : listPages(root)) {
            String text = CODE_SPAN.matcher(readWithoutCodeBlocks(page)).replaceAll("");
            for (MatchResult link : RELATIVE_LINK.matcher(text).results().toList()) {
                Path target = link.group(1).isEmpty() ? page : page.resolveSibling(link.group(1));
                String anchor = link.group(2);
                if (!Files.exists(target)
                        || (anchor != null && !listAnchors(target).contains(anchor))) {
                    brokenLinks.add(root.relativize(page) + ": " + link.group().substring(1));
                }
            }
        }
        return brokenLinks;
    }

    private static List<Path> listPages(Path root) throws IOException {
        List<Path> pages = new ArrayList<>(List.of(root.resolve("README.md"), root.resolve("CHANGELOG.md")));
        for (String directory : List.of("docs", "journal")) {
            try (Stream<Path> files = Files.walk(root.resolve(directory))) {
                files.filter(file -> file.toString().endsWith(".md")).forEach(pages::add);
            }
        }
        return pages;
    }

    /** A repeated heading gets the suffix "-1", "-2" and so on. */
    private static Set<String> listAnchors(Path page) throws IOException {
        Set<String> anchors = new HashSet<>();
        HEADING.matcher(readWithoutCodeBlocks(page)).results().forEach(heading -> {
            String slug = RELATIVE_LINK
                    .matcher(heading.group(1).strip())
                    .replaceAll("")
                    .toLowerCase(Locale.ROOT)
                    .replaceAll("[^\\p{L}\\p{N}_ -]", "")
                    .replace(' ', '-');
            String anchor = slug;
            for (int suffix = 1; !anchors.add(anchor); suffix++) {
                anchor = slug + "-" + suffix;
            }
        });
        return anchors;
    }

    private static String readWithoutCodeBlocks(Path page) throws IOException {
        return CODE_BLOCK.matcher(Files.readString(page)).replaceAll("");
    }
}
