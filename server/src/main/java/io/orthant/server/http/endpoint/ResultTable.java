package io.orthant.server.http.endpoint;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import io.orthant.bitmap.expression.TagNames;
import io.orthant.client.api.AggregateResponse;
import io.orthant.client.api.BreakdownResponse;
import io.orthant.client.api.CountsResponse;
import io.orthant.client.api.CrosstabResponse;
import io.orthant.client.api.Disclosure;
import io.orthant.client.api.OverlapResponse;
import io.orthant.client.api.TagCount;
import java.io.IOException;
import java.io.Writer;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A result as rows, which the API and the command line write alike. A cell is a {@link Long}, a {@link BigDecimal} or text, such as "fewer than 100". */
public record ResultTable(List<String> header, List<? extends List<?>> rows) {
    /**
     * The start of a cell that a spreadsheet would evaluate. In some locales it starts a cell after each semicolon or
     * tab, and then ignores quotes that began earlier.
     */
    private static final Pattern FORMULA_START = Pattern.compile("(?<=^|[;\\t\\r\\n])(?=[\\s\"]*[-=+@])");

    public static ResultTable ofCounts(CountsResponse response, List<String> expressions) {
        return new ResultTable(
                List.of("expression", "count"),
                IntStream.range(0, expressions.size())
                        .mapToObj(index -> List.<Object>of(
                                expressions.get(index),
                                toCell(response.disclosedCounts().get(index), response.minAudienceSize())))
                        .toList());
    }

    public static ResultTable ofOverlap(OverlapResponse response, List<String> expressions) {
        return new ResultTable(
                Stream.concat(Stream.of("expression"), expressions.stream()).toList(),
                IntStream.range(0, expressions.size())
                        .mapToObj(index -> Stream.<Object>concat(
                                        Stream.of(expressions.get(index)),
                                        response.disclosedCounts().get(index).stream()
                                                .map(count -> toCell(count, response.minAudienceSize())))
                                .toList())
                        .toList());
    }

    public static ResultTable ofTags(List<TagCount> tags, @Nullable Long minAudienceSize) {
        return new ResultTable(
                List.of("tag", "count"),
                tags.stream()
                        .map(tag -> List.<Object>of(tag.tag(), toCell(tag.disclosedCount(), minAudienceSize)))
                        .toList());
    }

    public static ResultTable ofBreakdown(BreakdownResponse response) {
        if (response.baseCount() == null) {
            return ofTags(response.tags(), response.minAudienceSize());
        }
        return new ResultTable(
                List.of("tag", "count", "base_count", "index"),
                response.tags().stream()
                        .map(tag -> List.<Object>of(
                                tag.tag(),
                                toCell(tag.disclosedCount(), response.minAudienceSize()),
                                toCell(tag.baseCount(), response.minAudienceSize()),
                                tag.index() == null ? "" : BigDecimal.valueOf(tag.index())))
                        .toList());
    }

    /** Has the histogram if the request had {@code bounds}, and otherwise the totals. */
    public static ResultTable ofAggregate(AggregateResponse response, List<BigDecimal> bounds) {
        List<@Nullable Long> histogram = response.disclosedHistogram();
        if (histogram == null) {
            List<Object> row = new ArrayList<>(List.of(toCell(response.disclosedCount(), response.minAudienceSize())));
            row.add(toSumCell(response.disclosedSum(), response.minAudienceSize()));
            Stream.of(response.minimum(), response.maximum(), response.mean())
                    .forEach(text -> row.add(text == null ? "" : new BigDecimal(text)));
            return new ResultTable(List.of("count", "sum", "minimum", "maximum", "mean"), List.of(row));
        }
        return new ResultTable(
                List.of("from", "below", "count"),
                IntStream.range(0, histogram.size())
                        .mapToObj(bucket -> List.<Object>of(
                                bucket == 0 ? "" : bounds.get(bucket - 1),
                                bucket == bounds.size() ? "" : bounds.get(bucket),
                                toCell(histogram.get(bucket), response.minAudienceSize())))
                        .toList());
    }

    public static ResultTable ofCrosstab(CrosstabResponse response) {
        List<@Nullable String> sums = response.sums();
        List<String> header = new ArrayList<>(
                List.of("first", "second", "third").subList(0, response.labels().size()));
        header.addAll(sums == null ? List.of("count") : List.of("count", "sum"));
        List<List<Object>> rows = new ArrayList<>();
        for (int cell = 0; cell < response.disclosedCounts().size(); cell++) {
            List<Object> row =
                    new ArrayList<>(List.of(toCell(response.disclosedCounts().get(cell), response.minAudienceSize())));
            int quotient = cell;
            for (List<String> labels : response.labels().reversed()) {
                row.addFirst(labels.get(quotient % labels.size()));
                quotient /= labels.size();
            }
            if (sums != null) {
                row.add(toSumCell(sums.get(cell), response.minAudienceSize()));
            }
            rows.add(row);
        }
        return new ResultTable(header, rows);
    }

    /** Returns {@code count}, or the text for one that is withheld. */
    public static Object toCell(@Nullable Long count, @Nullable Long minAudienceSize) {
        return count == null ? Disclosure.describeWithheld(minAudienceSize) : count;
    }

    private static Object toSumCell(@Nullable String sum, @Nullable Long minAudienceSize) {
        return sum == null ? Disclosure.describeWithheld(minAudienceSize) + " users" : new BigDecimal(sum);
    }

    /** Returns the header and then the rows. */
    public Stream<List<?>> streamLines() {
        return Stream.concat(Stream.of(header), rows.stream());
    }

    /** Puts an apostrophe before text that a spreadsheet would take for a formula. */
    public void writeCsv(Writer output) throws IOException {
        CsvWriter csv = CsvWriter.builder().lineDelimiter(LineDelimiter.LF).build(output);
        // A crosstab repeats its labels in every row.
        Map<String, String> escapedByLongText = new HashMap<>();
        streamLines()
                .forEach(row -> csv.writeRecord(row.stream()
                        .map(cell -> cell instanceof BigDecimal number
                                ? number.toPlainString()
                                : cell instanceof String text && text.length() > TagNames.MAX_UTF8_BYTES
                                        ? escapedByLongText.computeIfAbsent(text, ResultTable::escapeFormulas)
                                        : escapeFormulas(cell.toString()))
                        .toList()));
        csv.flush();
    }

    private static String escapeFormulas(String text) {
        return FORMULA_START.matcher(text).replaceAll("'");
    }
}
