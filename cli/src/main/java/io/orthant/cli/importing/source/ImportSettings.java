package io.orthant.cli.importing.source;

import io.orthant.bitmap.ids.RoaringLayout;
import io.orthant.client.api.ImportFormat;
import io.orthant.client.api.ImportParameters;
import io.orthant.client.api.TableColumns;
import io.orthant.server.ingest.format.TableImportReader;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Decides the format and the tag of each source.
 *
 * @param format null detects it from the content
 * @param tag null takes the tag of a bitmap or an ID list from {@code tagPrefix} and the file name
 */
public record ImportSettings(
        @Nullable ImportFormat format,
        @Nullable String tag,
        String tagPrefix,
        TableColumns columns,
        boolean replaces,
        boolean allowsEmpty,
        boolean allowsShrink,
        int parallelism) {
    private static final String BUNDLE_MAGIC = "ORB1";
    private static final Pattern ROW_PARAMETER = Pattern.compile("\"[^\"]*\"|mode=replace|(with the same )?increment_id"
            + "|\\b(tag_columns|value_columns|upsert|list_separator|tag_template|sum_column|count_rows|time_zone)\\b");

    public ImportSettings {
        if (parallelism < 1 || parallelism > 256) {
            throw new IllegalArgumentException("--parallelism must be from 1 to 256, but is " + parallelism);
        }
        if (columns.hasTagColumns() && (tag != null || !tagPrefix.isEmpty())) {
            throw new IllegalArgumentException("--tag-columns names the tags, so it excludes --tag and --tag-prefix");
        }
        if (columns.namesTags() && (tag != null || !tagPrefix.isEmpty())) {
            throw new IllegalArgumentException("--value-columns and --tag-template exclude --tag and --tag-prefix");
        }
        if (tag != null && !tagPrefix.isEmpty()) {
            throw new IllegalArgumentException("--tag and --tag-prefix exclude each other");
        }
    }

    public ImportSettings(
            @Nullable ImportFormat format,
            @Nullable String tag,
            String tagPrefix,
            TableColumns columns,
            boolean replaces,
            boolean allowsEmpty,
            int parallelism) {
        this(format, tag, tagPrefix, columns, replaces, allowsEmpty, false, parallelism);
    }

    /** Peeks at {@code content} without consuming it. */
    public ImportParameters chooseParameters(Source source, BufferedInputStream content) throws IOException {
        ImportFormat sourceFormat = format != null ? format : detectFormat(content);
        String sourceTag = derivesTag(source, sourceFormat) ? deriveTag(source) : tag;
        return new ImportParameters(sourceFormat, sourceTag, replaces, allowsEmpty, columns, allowsShrink);
    }

    private boolean derivesTag(Source source, ImportFormat sourceFormat) {
        boolean needsTag = switch (sourceFormat) {
            case IDS, ROARING32, ROARING64 -> true;
            case CSV -> format == null && source.isZipEntry() && !source.hasTableExtension();
            case BUNDLE, PARTS -> false;
        };
        return tag == null && !columns.namesTags() && (needsTag || !tagPrefix.isEmpty());
    }

    /** Returns whether a source has no content and names no tag. An empty list that names its tag creates or empties that. */
    boolean isEmptyPart(Source source) {
        return !derivesTag(source, format != null ? format : ImportFormat.CSV) && source.isEmpty();
    }

    /** Text is sent as CSV, which covers ID lists; only the user may state that an ambiguous line is a list of IDs. */
    private static ImportFormat detectFormat(BufferedInputStream content) throws IOException {
        content.mark(RoaringLayout.HEADER_BYTES);
        byte[] header = content.readNBytes(RoaringLayout.HEADER_BYTES);
        content.reset();
        RoaringLayout layout = RoaringLayout.detectLayout(header);
        if (layout != null) {
            return layout == RoaringLayout.PORTABLE_32 ? ImportFormat.ROARING32 : ImportFormat.ROARING64;
        }
        return new String(header, StandardCharsets.US_ASCII).startsWith(BUNDLE_MAGIC)
                ? ImportFormat.BUNDLE
                : ImportFormat.CSV;
    }

    /** Returns whether a source certainly has no removals. */
    public boolean isAddOnly(Source source) {
        if (!source.isRepeatable()) {
            return false;
        }
        try (BufferedInputStream content = source.openContent(columns, _ -> {})) {
            ImportParameters parameters = chooseParameters(source, content);
            return switch (parameters.format()) {
                case CSV, IDS -> TableImportReader.isAddOnly(content, parameters.tag() != null, columns);
                case ROARING32, ROARING64, BUNDLE -> true;
                case PARTS -> false;
            };
        } catch (IOException _) {
            return false; // The check or the upload reports the error.
        }
    }

    /** Returns the error of a parser with the command's options instead of the request's parameters. */
    public String translateError(String detail) {
        String translated = (columns.rules().isEmpty()
                        ? detail.replace("list_separator with tag_columns", "--list-separator with --tag-columns")
                        : translateRowOptions(detail))
                .replace("allow_empty=true", "--allow-empty")
                .replace("allow_shrink=true", "--allow-shrink")
                .replace("allow_mixed_ids=true", "--allow-mixed-ids")
                .replace("name the tag or the tag columns in the request", "pass --tag or --tag-columns")
                .replace("set the format to ids", "pass --format ids");
        return tag == null && columns.idColumn() == null && detail.contains("found no header")
                ? translated + "; for a list of IDs, pass --tag; for other columns, --id-column and --tag-columns"
                : translated;
    }

    /** Replaces the names of the parameters for profiles and events by those of the options, outside quoted values. */
    public static String translateRowOptions(String detail) {
        return ROW_PARAMETER.matcher(detail).replaceAll(match -> switch (match.group()) {
            case "sum_column" -> "--sum";
            case "mode=replace" -> "--replace";
            case "with the same increment_id" -> "with the same options and input";
            case "increment_id" -> "--increment";
            case String text when text.startsWith("\"") -> Matcher.quoteReplacement(text);
            default -> "--" + match.group().replace('_', '-');
        });
    }

    public ImportSettings withColumns(TableColumns otherColumns) {
        return new ImportSettings(
                format, tag, tagPrefix, otherColumns, replaces, allowsEmpty, allowsShrink, parallelism);
    }

    /** Returns whether a repeatable source is CSV, Parquet or a list of IDs. */
    public boolean isTable(Source source) {
        ImportFormat sourceFormat = readFormat(source);
        return sourceFormat == ImportFormat.CSV || sourceFormat == ImportFormat.IDS;
    }

    /** Refuses a repeatable source whose tag would contain U+FFFD, which the JVM substitutes for each undecodable byte of a name. */
    void checkFileName(Source source) {
        if (source.getStem().indexOf('\uFFFD') >= 0 && derivesTag(source, readFormat(source))) {
            throw new IllegalArgumentException("the file name of " + source.location() + " is not valid "
                    + System.getProperty("sun.jnu.encoding") + " text or contains U+FFFD, so it cannot name a tag;"
                    + " rename the file, or set LC_ALL to an installed locale with its encoding; nothing was imported");
        }
    }

    private ImportFormat readFormat(Source source) {
        try (BufferedInputStream content = source.openContent(columns, _ -> {})) {
            return chooseParameters(source, content).format();
        } catch (IOException e) {
            throw Source.createReadError(source.location(), e);
        }
    }

    private String deriveTag(Source source) {
        if (source.getStem().isEmpty()) {
            throw new IllegalArgumentException(
                    source.location() + " has no file name to take the tag from; pass --tag");
        }
        return tagPrefix + source.getStem();
    }
}
