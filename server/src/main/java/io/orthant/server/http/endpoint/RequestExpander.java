package io.orthant.server.http.endpoint;

import static io.orthant.server.http.parameter.Fields.EXPRESSION;
import static io.orthant.server.http.parameter.Fields.EXPRESSIONS;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.orthant.client.api.QueryResponse;
import io.orthant.server.coordinator.definitions.DefinitionCoordinator;
import io.orthant.server.coordinator.definitions.Expansion;
import io.orthant.server.coordinator.read.context.ReadOptions;
import io.orthant.server.http.exchange.OperandMemory;
import io.orthant.server.http.exchange.Request;
import io.orthant.server.http.exchange.Response;
import io.orthant.server.http.parameter.Fields;
import io.orthant.server.http.parameter.Parameters;
import io.orthant.server.http.parameter.ReportFields;
import io.orthant.server.security.Role;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Expands the definitions and relative dates in a request's {@code expression} or {@code expressions}, applies the token's
 * restrictions to the result, and adds {@code today} to the response. One instance serves one request.
 */
final class RequestExpander {
    private record DatedResponse(@JsonUnwrapped Object response, String today) {}

    private final DefinitionCoordinator definitions;
    private final Request request;
    private final List<String> texts;

    /** Changes to the date of the last expansion. */
    private volatile @Nullable LocalDate today;

    RequestExpander(DefinitionCoordinator definitions, Request request, @Nullable LocalDate defaultToday) {
        this(definitions, request, listTexts(request), defaultToday);
    }

    RequestExpander(
            DefinitionCoordinator definitions, Request request, List<String> texts, @Nullable LocalDate defaultToday) {
        this.definitions = definitions;
        this.request = request;
        this.texts = texts;
        String date = request.getParameters().find(Fields.TODAY);
        today = date == null ? defaultToday : LocalDate.parse(date);
    }

    RequestExpander(DefinitionCoordinator definitions, Request request) {
        this(definitions, request, null);
    }

    /** See {@link DefinitionCoordinator#runQuery}. */
    <T> CompletableFuture<?> runQuery(ReadOptions options, Function<Expansion, CompletableFuture<T>> query) {
        CompletableFuture<?> result =
                definitions.runQuery(texts, today, options, expansion -> query.apply(acceptExpansion(expansion)));
        Parameters parameters = request.getParameters();
        // Asynchronous, because a large table must stay off the node's event loop.
        return parameters.find(ReportFields.FORMAT) == ReportFields.Format.CSV
                ? result.thenApplyAsync(
                        response -> CsvResponses.createResult((QueryResponse) response, parameters, today))
                : result.thenApply(this::addToday);
    }

    /** See {@link DefinitionCoordinator#runAfterExpansion}. */
    <T> CompletableFuture<?> runAfterExpansion(ReadOptions options, Function<Expansion, CompletableFuture<T>> action) {
        return definitions
                .runAfterExpansion(texts, today, options, expansion -> action.apply(acceptExpansion(expansion)))
                .thenApply(this::addToday);
    }

    private static List<String> listTexts(Request request) {
        Parameters parameters = request.getParameters();
        String base = parameters.find(ReportFields.BASE);
        if (base != null) {
            return List.of(parameters.require(EXPRESSION), base);
        }
        return Objects.requireNonNull(request.getEndpoint()).fields().contains(EXPRESSIONS)
                ? parameters.require(EXPRESSIONS)
                : List.of(parameters.require(EXPRESSION));
    }

    private Expansion acceptExpansion(Expansion expansion) {
        today = expansion.today();
        if (!expansion.expressions().equals(texts)) {
            OperandMemory.reserveMemory(request, expansion.expressions(), 0);
        }
        if (!Objects.requireNonNull(request.getPrincipal()).hasRole(Role.EXPORT)) {
            SampleRestriction.checkExpressions(expansion.expressions());
        }
        return expansion;
    }

    private Object addToday(Object response) {
        LocalDate date = today;
        if (date == null) {
            return response;
        }
        if (response instanceof Response.Streamed streamed) {
            Map<String, String> headers = new HashMap<>(streamed.headers());
            headers.put("orthant-today", date.toString());
            return new Response.Streamed(streamed.contentType(), headers, streamed.stream());
        }
        return new DatedResponse(response, date.toString());
    }
}
