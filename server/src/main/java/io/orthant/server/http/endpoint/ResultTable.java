package io.orthant.server.http.endpoint;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import io.orthant.client.api.AggregateResponse;
import io.orthant.client.api.BreakdownResponse;
import io.orthant.client.api.CountsResponse;
import io.orthant.client.api.CrosstabResponse;
import io.orthant.client.api.OverlapResponse;
import io.orthant.client.api.TagCount;
import java.io.IOException;
import java.io.Writer;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** A result as rows, which the API and the command line write alike. A cell is a {@link Long}, a {@link BigDecimal} or text. */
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
                        .mapToObj(index -> List.<Object>of(expressions.get(index), response.counts()[index]))
                        .toList());
    }

    public static ResultTable ofOverlap(OverlapResponse response, List<String> expressions) {
        return new ResultTable(
                Stream.concat(Stream.of("expression"), expressions.stream()).toList(),
                IntStream.range(0, expressions.size())
                        .mapToObj(index -> Stream.<Object>concat(
                                        Stream.of(expressions.get(index)),
                                        LongStream.of(response.counts()[index]).boxed())
                                .toList())
                        .toList());
    }

    public static ResultTable ofTags(List<TagCount> tags) {
        return new ResultTable(
                List.of("tag", "count"),
                tags.stream()
                        .map(tag -> List.<Object>of(tag.tag(), tag.count()))
                        .toList());
    }

    public static ResultTable ofBreakdown(BreakdownResponse response) {
        if (response.baseCount() == null) {
            return ofTags(response.tags());
        }
        return new ResultTable(
                List.of("tag", "count", "base_count", "index"),
                response.tags().stream()
                        .map(tag -> List.<Object>of(
                                tag.tag(),
                                tag.count(),
                                Objects.requireNonNull(tag.baseCount()),
                                tag.index() == null ? "" : BigDecimal.valueOf(tag.index())))
                        .toList());
    }

    /** Has the histogram if the request had {@code bounds}, and otherwise the totals. */
    public static ResultTable ofAggregate(AggregateResponse response, List<BigDecimal> bounds) {
        long[] histogram = response.histogram();
        if (histogram == null) {
            List<Object> row = new ArrayList<>(List.of(response.count()));
            Stream.of(response.sum(), response.minimum(), response.maximum(), response.mean())
                    .forEach(text -> row.add(text == null ? "" : new BigDecimal(text)));
            return new ResultTable(List.of("count", "sum", "minimum", "maximum", "mean"), List.of(row));
        }
        return new ResultTable(
                List.of("from", "below", "count"),
                IntStream.range(0, histogram.length)
                        .mapToObj(bucket -> List.<Object>of(
                                bucket == 0 ? "" : bounds.get(bucket - 1),
                                bucket == bounds.size() ? "" : bounds.get(bucket),
                                histogram[bucket]))
                        .toList());
    }

    public static ResultTable ofCrosstab(CrosstabResponse response) {
        List<String> sums = response.sums();
        List<String> header = new ArrayList<>(
                List.of("first", "second", "third").subList(0, response.labels().size()));
        header.addAll(sums == null ? List.of("count") : List.of("count", "sum"));
        List<List<Object>> rows = new ArrayList<>();
        for (int cell = 0; cell < response.counts().length; cell++) {
            List<Object> row = new ArrayList<>(List.of(response.counts()[cell]));
            int quotient = cell;
            for (List<String> labels : response.labels().reversed()) {
                row.addFirst(labels.get(quotient % labels.size()));
                quotient /= labels.size();
            }
            if (sums != null) {
                row.add(new BigDecimal(sums.get(cell)));
            }
            rows.add(row);
        }
        return new ResultTable(header, rows);
    }

    /** Returns the header and then the rows. */
    public Stream<List<?>> streamLines() {
        return Stream.concat(Stream.of(header), rows.stream());
    }

    /** Puts an apostrophe before text that a spreadsheet would take for a formula. */
    public void writeCsv(Writer output) throws IOException {
        CsvWriter csv = CsvWriter.builder().lineDelimiter(LineDelimiter.LF).build(output);
        streamLines()
                .forEach(row -> csv.writeRecord(row.stream()
                        .map(cell -> cell instanceof BigDecimal number
                                ? number.toPlainString()
                                : FORMULA_START.matcher(cell.toString()).replaceAll("'"))
                        .toList()));
        csv.flush();
    }
}
