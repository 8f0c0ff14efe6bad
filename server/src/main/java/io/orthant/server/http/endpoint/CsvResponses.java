package io.orthant.server.http.endpoint;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.orthant.bitmap.Decimals;
import io.orthant.client.api.AggregateResponse;
import io.orthant.client.api.BreakdownResponse;
import io.orthant.client.api.CountResponse;
import io.orthant.client.api.CountsResponse;
import io.orthant.client.api.CrosstabResponse;
import io.orthant.client.api.OverlapResponse;
import io.orthant.client.api.QueryResponse;
import io.orthant.server.http.exchange.EncodableResult;
import io.orthant.server.http.parameter.Fields;
import io.orthant.server.http.parameter.Parameters;
import io.orthant.server.http.parameter.ReportFields;
import java.io.OutputStreamWriter;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Encodes counts and reports for {@code format=csv}. The warnings of a JSON response become headers with their numbers. */
final class CsvResponses {
    private CsvResponses() {}

    static EncodableResult createResult(QueryResponse result, Parameters parameters, @Nullable LocalDate today) {
        Map<String, String> headers = new HashMap<>();
        if (today != null) {
            headers.put("orthant-today", today.toString());
        }
        putSize(headers, "orthant-missing-day-count", result.missingDays());
        putSize(headers, "orthant-unknown-tag-count", result.unknownTags());
        putSize(headers, "orthant-unverified-tag-count", result.unverifiedTags());
        ResultTable table = createTable(result, parameters);
        return new EncodableResult(
                "text/csv; charset=utf-8",
                headers,
                result,
                output -> table.writeCsv(new OutputStreamWriter(output, UTF_8)));
    }

    private static void putSize(Map<String, String> headers, String name, @Nullable List<String> list) {
        if (list != null) {
            headers.put(name, Integer.toString(list.size()));
        }
    }

    private static ResultTable createTable(QueryResponse result, Parameters parameters) {
        return switch (result) {
            case CountResponse count ->
                new ResultTable(
                        List.of("count"),
                        List.of(List.of(ResultTable.toCell(count.disclosedCount(), count.minAudienceSize()))));
            case CountsResponse counts -> ResultTable.ofCounts(counts, parameters.require(Fields.EXPRESSIONS));
            case OverlapResponse overlap -> ResultTable.ofOverlap(overlap, parameters.require(Fields.EXPRESSIONS));
            case BreakdownResponse breakdown -> ResultTable.ofBreakdown(breakdown);
            case CrosstabResponse crosstab -> ResultTable.ofCrosstab(crosstab);
            case AggregateResponse aggregate ->
                ResultTable.ofAggregate(
                        aggregate,
                        parameters.getOrDefault(ReportFields.BOUNDS, List.of()).stream()
                                .map(millionths -> new BigDecimal(Decimals.format(millionths)))
                                .toList());
            default -> throw new IllegalArgumentException(result.getClass() + " has no table");
        };
    }
}
