package io.orthant.cli.command.support;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.server.http.endpoint.ResultTable;
import java.io.IOException;
import java.io.StringWriter;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TableOutputTest {
    @Test
    void keepsSpreadsheetFormulasAsText() throws IOException {
        StringWriter output = new StringWriter();
        List<List<Object>> rows = Stream.of("=1+1", "+a", "-a", "@a", " =a", "a;=b", "a-b=c", "a,\"b\"")
                .map(tag -> List.<Object>of(tag, 1_000L))
                .toList();

        new ResultTable(List.of("tag", "=count"), rows).writeCsv(output);

        assertThat(output.toString().lines())
                .containsExactly(
                        "tag,'=count",
                        "'=1+1,1000",
                        "'+a,1000",
                        "'-a,1000",
                        "'@a,1000",
                        "' =a,1000",
                        "a;'=b,1000",
                        "a-b=c,1000",
                        "\"a,\"\"b\"\"\",1000");
    }

    @Test
    void alignsNumbersAndReplacesControlCharacters() throws IOException {
        StringWriter output = new StringWriter();

        TableOutput.writeTable(
                output, List.of("tag", "count"), List.of(List.of("a\u001B[2J", 1_234_567L), List.of("b", 5L)));

        assertThat(output.toString().lines())
                .containsExactly("tag        count", "a\uFFFD[2J  1,234,567", "b              5");
    }
}
