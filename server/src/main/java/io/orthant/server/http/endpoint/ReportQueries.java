package io.orthant.server.http.endpoint;

import static io.orthant.server.http.parameter.Fields.EXPRESSION;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.expression.ExpressionParser;
import io.orthant.bitmap.expression.TagNames;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.client.api.Dimension;
import io.orthant.client.api.Dimension.NamedExpression;
import io.orthant.server.coordinator.definitions.DefinitionCoordinator;
import io.orthant.server.coordinator.definitions.Expansion;
import io.orthant.server.coordinator.read.QueryCoordinator;
import io.orthant.server.coordinator.read.context.ReadOptions;
import io.orthant.server.coordinator.read.report.Reports;
import io.orthant.server.http.exchange.OperandMemory;
import io.orthant.server.http.exchange.Request;
import io.orthant.server.http.parameter.Field;
import io.orthant.server.http.parameter.Fields;
import io.orthant.server.http.parameter.Parameters;
import io.orthant.server.http.parameter.ReportFields;
import io.orthant.server.ingest.batch.IdScheme;
import io.orthant.server.placement.cluster.ClusterView;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** The handlers of aggregates, crosstabs and lookups. */
final class ReportQueries {
    /** Makes {@code value} an expression, which is expanded and checked for unknown tags like any other. */
    private static final String COMPARISON_SUFFIX = " >= 0";

    /** A count and a sum, as numbers and as text. */
    private static final int RESPONSE_BYTES_PER_CELL = 128;

    final Field<IdSet> userIdField;

    private final QueryCoordinator queries;
    private final DefinitionCoordinator definitions;
    private final Reports reports;

    ReportQueries(QueryCoordinator queries, DefinitionCoordinator definitions, ClusterView view) {
        this.queries = queries;
        this.definitions = definitions;
        reports = new Reports(queries, view);
        userIdField = ReportFields.createUserId(() -> IdScheme.of(view.getIdType()));
    }

    CompletableFuture<?> computeAggregate(Request request, ReadOptions options) {
        Parameters parameters = request.getParameters();
        return runQuery(
                request,
                List.of(parameters.require(EXPRESSION), createComparison(parameters.require(ReportFields.VALUE))),
                options,
                expansion -> reports.computeAggregate(
                        expansion.getExpression(),
                        checkQuantity(expansion.expressions().getLast()),
                        parameters.getOrDefault(ReportFields.BOUNDS, List.of()),
                        expansion.options()));
    }

    CompletableFuture<?> computeCrosstab(Request request, ReadOptions options) {
        String audience = request.getParameters().require(EXPRESSION);
        List<Dimension> dimensions = request.getParameters().require(ReportFields.DIMENSIONS);
        if (dimensions.size() < 2 || dimensions.size() > 3) {
            throw Parameters.createError("\"dimensions\" must have 2 or 3 elements, but has " + dimensions.size());
        }
        long startNanos = System.nanoTime();
        List<CompletableFuture<List<NamedExpression>>> axes = dimensions.stream()
                .map(dimension -> listExpressions(request, dimension, options))
                .toList();
        // Asynchronous, because parsing must stay off the node's event loop.
        return CompletableFuture.allOf(axes.toArray(CompletableFuture[]::new)).thenComposeAsync(_ -> {
            long remainingMillis =
                    options.timeoutMillis() - TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
            return crossAxes(
                    request,
                    audience,
                    axes.stream().map(CompletableFuture::join).toList(),
                    options.withTimeoutMillis(Math.max(1, remainingMillis)));
        });
    }

    CompletableFuture<?> lookUpUser(Request request) {
        Parameters parameters = request.getParameters();
        IdSet user = parameters.require(userIdField);
        String expression = parameters.find(EXPRESSION);
        long position = user.toArray()[0];
        return runQuery(
                request,
                List.of(Objects.requireNonNullElse(expression, "ALL")),
                QueryEndpoints.getReadOptions(request).withInterval(new IdInterval(position, position)),
                expansion -> reports.lookUpUser(
                        user,
                        parameters.getOrDefault(Fields.PREFIX, ""),
                        expression == null ? null : expansion.getExpression(),
                        expansion.options()));
    }

    private CompletableFuture<?> crossAxes(
            Request request, String audience, List<List<NamedExpression>> axes, ReadOptions options) {
        String value = request.getParameters().find(ReportFields.VALUE);
        List<String> texts = new ArrayList<>(List.of(audience));
        axes.forEach(axis -> axis.forEach(named -> texts.add(named.expression())));
        if (value != null) {
            texts.add(createComparison(value));
        }
        List<List<String>> labels = axes.stream()
                .map(axis -> axis.stream().map(NamedExpression::name).toList())
                .toList();
        int cellCount = Reports.countCells(labels);
        request.reserveMemory((long) cellCount * RESPONSE_BYTES_PER_CELL);
        return runQuery(request, texts, options, expansion -> {
            if (value != null) {
                checkQuantity(expansion.expressions().getLast());
            }
            return reports.computeCrosstab(expansion.expressions(), labels, value != null, expansion.options());
        });
    }

    private CompletableFuture<List<NamedExpression>> listExpressions(
            Request request, Dimension dimension, ReadOptions options) {
        String prefix = dimension.prefix();
        if (prefix == null) {
            return CompletableFuture.completedFuture(Objects.requireNonNull(dimension.expressions()));
        }
        return request.cancelOnDisconnect(queries.listTags(prefix, null, Reports.MAX_LABEL_COUNT, options))
                .thenApply(page -> {
                    if (page.tags().isEmpty()) {
                        throw new OrthantException(
                                ErrorCode.UNKNOWN_TAG, "no tag has the prefix " + TagNames.describe(prefix));
                    }
                    if (page.nextTag() != null) {
                        throw new OrthantException(
                                ErrorCode.LIMIT_EXCEEDED,
                                "over " + Reports.MAX_LABEL_COUNT + " tags have the prefix "
                                        + TagNames.describe(prefix));
                    }
                    return page.tags().stream()
                            .map(tag -> new NamedExpression(tag.tag(), TagNames.quote(tag.tag())))
                            .toList();
                });
    }

    private <T> CompletableFuture<?> runQuery(
            Request request, List<String> texts, ReadOptions options, Function<Expansion, CompletableFuture<T>> query) {
        OperandMemory.reserveMemory(request, texts.subList(1, texts.size()), 0);
        return new RequestExpander(definitions, request, texts, null)
                .runQuery(options, expansion -> request.cancelOnDisconnect(query.apply(expansion)));
    }

    private static String createComparison(String value) {
        if (value.strip().startsWith("@")) {
            throw Parameters.createError("value must be a tag or SUM(...), but the definition "
                    + TagNames.describe(value) + " stands for users");
        }
        return value + COMPARISON_SUFFIX;
    }

    /** Returns {@code comparison}, and throws unless its left side is a tag or a sum. */
    private static String checkQuantity(String comparison) {
        ExpressionParser.parseQuantity(comparison.substring(0, comparison.length() - COMPARISON_SUFFIX.length()));
        return comparison;
    }
}
