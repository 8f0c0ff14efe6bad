package io.orthant.server.http.endpoint;

import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.client.api.StreamChange;
import io.orthant.client.api.StreamSegment;
import io.orthant.client.api.StreamsResponse;
import io.orthant.server.coordinator.streams.StreamCoordinator;
import io.orthant.server.coordinator.write.protocol.TagScope;
import io.orthant.server.coordinator.write.protocol.WriteOptions;
import io.orthant.server.http.exchange.Endpoint;
import io.orthant.server.http.exchange.Request;
import io.orthant.server.http.parameter.Field;
import io.orthant.server.http.parameter.Parameters;
import io.orthant.server.http.parameter.StreamChangesReader;
import io.orthant.server.http.parameter.Updates;
import io.orthant.server.security.Role;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** {@code /v1/streams}: the positions of streams, and the updates that advance them. Each tag prefix has its own streams. */
record StreamEndpoint(StreamCoordinator streams, Field<Updates> updatesField) {
    Endpoint createEndpoint() {
        return Endpoint.ofApi(
                "/streams",
                Role.WRITE,
                Endpoint.Input.BULK_JSON,
                List.of(StreamChangesReader.CHANGES, updatesField, StreamChangesReader.FROM_STREAM),
                Endpoint.Execution.INLINE,
                this::changeStreams);
    }

    private CompletableFuture<?> changeStreams(Request request) {
        TagScope scope = WriteEndpoints.getScope(request);
        String namespace = scope.getNamespace();
        List<StreamChange> changes = request.getParameters().require(StreamChangesReader.CHANGES).stream()
                .map(change -> change.withStream(namespace + change.stream()))
                .toList();
        UpdateBatch batch = findBatch(request, scope);
        if (batch != null && (changes.size() > 1 || changes.getFirst().op() != StreamChange.Op.ADVANCE)) {
            throw Parameters.createError("with \"updates\", the only change must be an advance");
        }
        WriteOptions options =
                new WriteOptions(null, 0, request.getTimeout(QueryEndpoints.DEFAULT_TIMEOUT), request.getTrace());
        String fromStream = request.getParameters().find(StreamChangesReader.FROM_STREAM);
        if (fromStream == null) {
            return streams.changeStreams(changes, batch, options, request.getClientId())
                    .thenApply(reply -> new StreamsResponse(
                            removeNamespace(reply.result(), namespace),
                            Overflows.listOverflows(reply.overflows(), Overflows.disclosesPairs(request))));
        }
        if (changes.stream().anyMatch(change -> change.op() != StreamChange.Op.READ)) {
            throw Parameters.createError("with \"from_stream\", every change must be a read");
        }
        List<String> prefixes = changes.stream().map(StreamChange::stream).toList();
        return streams.readPage(prefixes, namespace + fromStream, options, request.getClientId())
                .thenApply(page -> new StreamsResponse(
                        removeNamespace(page.segments(), namespace),
                        null,
                        page.nextStream() == null ? null : page.nextStream().substring(namespace.length())));
    }

    private @Nullable UpdateBatch findBatch(Request request, TagScope scope) {
        Updates updates = request.getParameters().find(updatesField);
        if (updates == null || updates.batch().isEmpty()) {
            return null;
        }
        scope.checkBatch(updates.batch());
        return scope.allowsNewUsers() ? updates.batch() : streams.requireKnownUsers(updates.batch());
    }

    private static List<StreamSegment> removeNamespace(List<StreamSegment> segments, String namespace) {
        return segments.stream()
                .map(segment -> new StreamSegment(
                        segment.stream().substring(namespace.length()),
                        segment.fromId(),
                        segment.toId(),
                        segment.position()))
                .toList();
    }
}
