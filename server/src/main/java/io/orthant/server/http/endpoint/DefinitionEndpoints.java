package io.orthant.server.http.endpoint;

import io.orthant.bitmap.expression.TagNames;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.client.api.DefineRequest;
import io.orthant.client.api.Definition;
import io.orthant.client.api.DefinitionsResponse;
import io.orthant.client.api.TimeZoneResponse;
import io.orthant.server.backup.CatalogCopy;
import io.orthant.server.coordinator.definitions.DefinitionCondition;
import io.orthant.server.coordinator.definitions.DefinitionCoordinator;
import io.orthant.server.coordinator.definitions.VisibleDefinitions;
import io.orthant.server.coordinator.read.context.ReadScope;
import io.orthant.server.http.exchange.Endpoint;
import io.orthant.server.http.exchange.Endpoint.Execution;
import io.orthant.server.http.exchange.Endpoint.Input;
import io.orthant.server.http.exchange.Request;
import io.orthant.server.http.parameter.Field;
import io.orthant.server.http.parameter.Fields;
import io.orthant.server.http.parameter.Parameters;
import io.orthant.server.replica.definitions.Catalog;
import io.orthant.server.security.Role;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Lists and changes the named definitions and the cluster's time zone. */
public final class DefinitionEndpoints {
    private static final int MAX_DESCRIPTION_LENGTH = 2_000;

    /** A definition's record, and its other fields as JSON. */
    private static final int RESPONSE_BYTES_PER_DEFINITION = 400;

    private static final Field<String> NAME = Field.ofTag("name");
    private static final Field<String> DESCRIPTION = Field.ofText("description");
    private static final Field<String> IF_EXPRESSION = Field.ofText("if_expression");
    private static final Field<String> IF_DESCRIPTION = Field.ofText("if_description");
    private static final Field<String> TIME_ZONE = Field.ofText("time_zone");

    private final DefinitionCoordinator definitions;

    public DefinitionEndpoints(DefinitionCoordinator definitions) {
        this.definitions = definitions;
    }

    public List<Endpoint> listEndpoints() {
        return List.of(
                Endpoint.ofApi(
                        "/definitions",
                        Role.COUNT,
                        Input.QUERY_STRING,
                        List.of(Fields.PREFIX),
                        Execution.BLOCKING,
                        this::listDefinitions),
                WriteEndpoints.createWrite(
                        "/definitions",
                        Input.JSON,
                        Execution.AUDITED,
                        this::putDefinition,
                        NAME,
                        Fields.EXPRESSION,
                        DESCRIPTION,
                        Fields.ALLOW_UNKNOWN_TAGS,
                        Fields.IF_ABSENT,
                        IF_EXPRESSION,
                        IF_DESCRIPTION),
                WriteEndpoints.createWrite(
                        "/definitions/delete",
                        Input.JSON,
                        Execution.AUDITED,
                        request -> definitions.deleteDefinition(
                                requireName(request),
                                getCondition(request),
                                getReadScope(request),
                                WriteEndpoints.getWriteOptions(request)),
                        NAME,
                        IF_EXPRESSION,
                        IF_DESCRIPTION),
                Endpoint.ofApi(
                        "/time-zone", Role.COUNT, Input.QUERY_STRING, List.of(), Execution.INLINE, this::getTimeZone),
                Endpoint.ofApi(
                        "/time-zone",
                        Role.ADMIN,
                        Input.JSON,
                        List.of(TIME_ZONE, Fields.PRODUCER_ID, Fields.SEQUENCE),
                        Execution.AUDITED,
                        this::setTimeZone));
    }

    private CompletableFuture<?> listDefinitions(Request request) {
        Catalog catalog = readCatalog(request).join();
        VisibleDefinitions visible =
                new VisibleDefinitions(catalog, getReadScope(request), definitions.getToday(catalog));
        List<Definition> listed =
                CatalogCopy.listDefinitions(catalog, request.getParameters().getOrDefault(Fields.PREFIX, "")).stream()
                        .filter(definition -> visible.isVisible(definition.name()))
                        .toList();
        request.reserveMemory(listed.stream()
                .mapToLong(definition -> RESPONSE_BYTES_PER_DEFINITION
                        + 2L
                                * (definition.expression().length()
                                        + definition.description().length()))
                .sum());
        return CompletableFuture.completedFuture(new DefinitionsResponse(listed));
    }

    private CompletableFuture<?> putDefinition(Request request) {
        Parameters parameters = request.getParameters();
        String name = requireName(request);
        if (name.startsWith("@")) {
            throw Parameters.createError(
                    "name: " + TagNames.describe(name) + " starts with \"@\", which only an expression needs");
        }
        String description = parameters.find(DESCRIPTION);
        if (description != null && description.length() > MAX_DESCRIPTION_LENGTH) {
            throw new OrthantException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "description has " + description.length() + " characters; the limit is " + MAX_DESCRIPTION_LENGTH);
        }
        return definitions.putDefinition(
                new DefineRequest(
                        name,
                        parameters.require(Fields.EXPRESSION),
                        description,
                        parameters.getOrDefault(Fields.ALLOW_UNKNOWN_TAGS, false),
                        parameters.getOrDefault(Fields.IF_ABSENT, false)),
                getCondition(request),
                Objects.requireNonNull(request.getPrincipal()).name(),
                getReadScope(request),
                WriteEndpoints.getWriteOptions(request));
    }

    private static DefinitionCondition getCondition(Request request) {
        return new DefinitionCondition(
                request.getParameters().find(IF_EXPRESSION),
                request.getParameters().find(IF_DESCRIPTION));
    }

    /** Returns the name of the definition that the request changes, if its token may. */
    private static String requireName(Request request) {
        String name = request.getParameters().require(NAME);
        WriteEndpoints.getScope(request).checkDefinition(name);
        return name;
    }

    private CompletableFuture<?> getTimeZone(Request request) {
        return readCatalog(request)
                .thenApply(catalog -> new TimeZoneResponse(
                        catalog.getTimeZone(), definitions.getToday(catalog).toString()));
    }

    private CompletableFuture<?> setTimeZone(Request request) {
        String text = request.getParameters().require(TIME_ZONE);
        ZoneId timeZone;
        try {
            timeZone = ZoneId.of(text);
        } catch (DateTimeException e) {
            throw Parameters.createError("time_zone: " + TagNames.describe(text)
                    + " is not a time zone such as UTC, Europe/Berlin or America/New_York");
        }
        return definitions.setTimeZone(timeZone, WriteEndpoints.getWriteOptions(request));
    }

    private CompletableFuture<Catalog> readCatalog(Request request) {
        return definitions.readCatalog(QueryEndpoints.getReadOptions(request));
    }

    private static ReadScope getReadScope(Request request) {
        return QueryEndpoints.getReadOptions(request).scope();
    }
}
