package io.orthant.cli.command.query;

import io.orthant.bitmap.expression.TagNames;
import io.orthant.cli.command.support.ConnectionOptions;
import io.orthant.cli.command.support.QueryArguments;
import io.orthant.cli.command.support.QueryWarnings;
import io.orthant.cli.command.support.Terminal;
import io.orthant.client.OrthantClient;
import io.orthant.client.api.ExplainResponse;
import io.orthant.client.api.Json;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "explain",
        description = "Show the tags that an expression matches, and the estimated cost and the class of its count.")
public final class ExplainCommand implements Callable<Integer> {
    @Parameters(arity = "1..*", paramLabel = "EXPRESSION")
    private List<String> words = List.of();

    @Option(names = "--json", description = "Print the API's response.")
    private boolean isJson;

    @Mixin
    private QueryArguments query = new QueryArguments();

    @Mixin
    private ConnectionOptions connection = new ConnectionOptions();

    @Override
    public Integer call() throws IOException {
        try (OrthantClient client = connection.connect()) {
            ExplainResponse response = client.explain(String.join(" ", words), query.toOptions());
            QueryWarnings.printWarnings(response);
            Terminal.openWriter()
                    .append(isJson ? Json.MAPPER.writeValueAsString(response) + "\n" : formatExplanation(response))
                    .flush();
        }
        return 0;
    }

    private static String formatExplanation(ExplainResponse response) {
        StringBuilder text = new StringBuilder(String.format(
                Locale.ROOT,
                "expression: %s\nclass: %s\nestimated CPU time: %.1f ms in all, at most %.1f ms per range\nranges: %d\n",
                // A control character in a definition could drive the terminal.
                response.expression().replaceAll("\\p{Cc}", " "),
                response.costClass(),
                response.estimatedCpuMs(),
                response.maxRangeCpuMs(),
                response.rangeCount()));
        for (ExplainResponse.Operand operand : response.operands()) {
            int tagCount = operand.tags().size();
            text.append(operand.operand())
                    .append(": ")
                    .append(operand.truncated() ? "over " : "")
                    .append(tagCount)
                    .append(tagCount == 1 ? " tag\n" : " tags\n");
            operand.tags().stream()
                    .map(TagNames::quote)
                    .filter(tag -> !tag.equals(operand.operand()))
                    .forEach(tag -> text.append("  ").append(tag).append('\n'));
        }
        return text.toString();
    }
}
