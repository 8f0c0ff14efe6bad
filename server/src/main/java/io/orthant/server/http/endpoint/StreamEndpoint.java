package io.orthant.server.http.endpoint;

import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.client.api.StreamChange;
import io.orthant.client.api.StreamSegment;
import io.orthant.client.api.StreamsResponse;
import io.orthant.server.coordinator.write.WriteCoordinator;
import io.orthant.server.coordinator.write.protocol.TagScope;
import io.orthant.server.coordinator.write.protocol.WriteOptions;
import io.orthant.server.http.exchange.Endpoint;
import io.orthant.server.http.exchange.Request;
import io.orthant.server.http.parameter.Field;
import io.orthant.server.http.parameter.Parameters;
import io.orthant.server.http.parameter.StreamChangesReader;
import io.orthant.server.http.parameter.Updates;
import io.orthant.server.ingest.batch.IdScheme;
import io.orthant.server.security.Role;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** {@code /v1/streams}: the positions of streams, and the updates that advance them. Each tag prefix has its own streams. */
record StreamEndpoint(WriteCoordinator writes, Field<Updates> updatesField, Supplier<IdScheme> idScheme) {
    Endpoint createEndpoint() {
        return Endpoint.ofApi(
                "/streams",
                Role.WRITE,
                Endpoint.Input.BULK_JSON,
                List.of(StreamChangesReader.CHANGES, updatesField),
                Endpoint.Execution.INLINE,
                this::changeStreams);
    }

    private CompletableFuture<?> changeStreams(Request request) {
        TagScope scope = WriteEndpoints.getScope(request);
        String namespace = scope.getNamespace();
        List<StreamChange> changes = request.getParameters().require(StreamChangesReader.CHANGES).stream()
                .map(change -> change.withStream(namespace + change.stream()))
                .toList();
        Updates updates = request.getParameters().find(updatesField);
        UpdateBatch batch = updates == null || updates.batch().isEmpty() ? null : scope.restrictBatch(updates.batch());
        if (batch != null && (changes.size() > 1 || changes.getFirst().op() != StreamChange.Op.ADVANCE)) {
            throw Parameters.createError("with \"updates\", the only change must be an advance");
        }
        WriteOptions options =
                new WriteOptions(null, 0, request.getTimeout(QueryEndpoints.DEFAULT_TIMEOUT), request.getTrace());
        return writes.changeStreams(changes, batch, options)
                .thenApply(reply -> new StreamsResponse(
                        reply.result().stream()
                                .map(segment -> new StreamSegment(
                                        segment.stream().substring(namespace.length()),
                                        segment.fromId(),
                                        segment.toId(),
                                        segment.position()))
                                .toList(),
                        Overflows.listOverflows(reply.overflows(), idScheme)));
    }
}
