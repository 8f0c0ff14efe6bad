package io.orthant.cli.command.support;

import io.orthant.server.http.endpoint.ResultTable;
import io.orthant.server.http.exchange.IdEncoding;
import java.io.IOException;
import java.io.Writer;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import picocli.CommandLine.Option;

/** Prints a result as an aligned table, CSV or JSON. A cell is a {@link Long}, a {@link BigDecimal} or text. */
public final class TableOutput {
    enum Format {
        TABLE,
        CSV,
        JSON
    }

    @Option(
            names = "--format",
            paramLabel = "FORMAT",
            description = "table, csv or json. Default: table on a terminal, otherwise csv.")
    private Format format = Terminal.isInteractive() ? Format.TABLE : Format.CSV;

    public void print(Object response, ResultTable table) throws IOException {
        print(response, table.header(), table.rows());
    }

    /** Prints {@code response} if the format is JSON, and otherwise {@code header} and {@code rows}. */
    public void print(Object response, List<String> header, List<? extends List<?>> rows) throws IOException {
        Writer output = Terminal.openWriter();
        switch (format) {
            case TABLE -> writeTable(output, header, rows);
            case CSV -> new ResultTable(header, rows).writeCsv(output);
            case JSON ->
                output.append(IdEncoding.INTEROPERABLE.getWriter().writeValueAsString(response))
                        .append('\n');
        }
        output.flush();
    }

    /** Prints rows; as JSON, they are objects in an array called {@code name}. */
    public void printRecords(String name, List<String> header, List<List<String>> rows) throws IOException {
        List<Map<String, String>> records = rows.stream()
                .map(row -> IntStream.range(0, header.size()).boxed().collect(Collectors.toMap(header::get, row::get)))
                .toList();
        print(Map.of(name, records), header, rows);
    }

    public static void writeTable(Writer output, List<String> header, List<? extends List<?>> rows) throws IOException {
        List<List<String>> lines = new ResultTable(header, rows)
                .streamLines()
                .map(row -> row.stream().map(TableOutput::formatCell).toList())
                .toList();
        int[] widths = new int[header.size()];
        Arrays.setAll(
                widths,
                column -> lines.stream()
                        .mapToInt(line -> line.get(column).length())
                        .max()
                        .orElse(0));
        for (List<String> line : lines) {
            StringBuilder text = new StringBuilder();
            for (int column = 0; column < widths.length; column++) {
                String padding = " ".repeat(widths[column] - line.get(column).length());
                boolean isNumeric = !rows.isEmpty() && rows.getFirst().get(column) instanceof Number;
                text.append(isNumeric ? padding + line.get(column) : line.get(column) + padding)
                        .append("  ");
            }
            output.append(text.toString().stripTrailing()).append('\n');
        }
    }

    private static String formatCell(Object cell) {
        if (cell instanceof BigDecimal decimal) {
            return decimal.toPlainString();
        }
        // A control character in a name could drive the terminal.
        return cell instanceof Long number
                ? Terminal.formatNumber(number)
                : cell.toString().replaceAll("\\p{Cc}", "\uFFFD");
    }
}
