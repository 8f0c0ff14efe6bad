package io.orthant.testkit.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.orthant.client.api.Json;
import io.orthant.server.backup.BackupCoordinator;
import io.orthant.server.http.HttpServer;
import io.orthant.server.http.NodeServices;
import io.orthant.server.http.endpoint.ConsoleEndpoints;
import io.orthant.server.http.exchange.Endpoint;
import io.orthant.server.http.parameter.Field;
import io.orthant.server.node.NodeCore;
import io.orthant.server.node.WireFormat;
import io.orthant.server.placement.cluster.PlacementOptions;
import io.orthant.server.runtime.Environment;
import io.orthant.server.simulated.SimulatedProcess;
import io.orthant.server.simulated.Simulation;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Compares the operations; {@link ApiClient} checks every response of the end-to-end tests against its schema. */
class OpenApiTest {
    @Test
    void describesEveryEndpointWithItsRoleAndFields() throws IOException {
        List<String> served = listEndpoints().stream()
                .filter(endpoint -> !ConsoleEndpoints.listEndpoints().stream()
                        .map(Endpoint::path)
                        .toList()
                        .contains(endpoint.path()))
                .map(endpoint -> endpoint.getName() + " "
                        + (endpoint.role() == null ? "" : endpoint.role().getWireName()) + " "
                        + endpoint.fields().stream().map(Field::name).sorted().toList())
                .toList();
        assertThat(OpenApi.listOperations())
                .map(operation -> operation.getName() + " " + operation.getRole() + " " + operation.listFieldNames())
                .containsExactlyInAnyOrderElementsOf(served);
    }

    @Test
    void detectsResponseThatDiffersFromItsSchema() throws IOException {
        for (String body : List.of("{}", "{\"count\": -1}", "{\"count\": 1, \"extra\": 1}")) {
            assertThat(OpenApi.findViolations("POST", "/v1/count", 200, Json.MAPPER.readTree(body)))
                    .as(body)
                    .hasSize(1);
        }
    }

    /** CI runs the generated Python client. These rules keep the Java and TypeScript clients right too. */
    @Test
    void avoidsSchemasThatGeneratorsMisread() {
        assertThat(OpenApi.DOCUMENT.findValues("oneOf")).isEmpty();
        assertThat(OpenApi.DOCUMENT.findParents("allOf")).noneMatch(schema -> schema.has("properties"));
        assertThat(OpenApi.DOCUMENT.findValues("content"))
                .allSatisfy(content -> assertThat(content).allMatch(mediaType -> mediaType.has("schema")));
        // The Java client rejects a null in a required field whose type is a class.
        assertThat(OpenApi.DOCUMENT.findValues("required"))
                .allSatisfy(names ->
                        assertThat(names).map(JsonNode::asText).noneMatch(Set.of("to_id", "next_id")::contains));
        // The Java client sends an unset array as an empty one unless it is nullable, and that selects no tag.
        assertThat(OpenApi.listOperations())
                .map(operation -> operation.listBodyFields().get("tags"))
                .filteredOn(Objects::nonNull)
                .isNotEmpty()
                .allSatisfy(field ->
                        assertThat(field.get("type")).map(JsonNode::asText).contains("null"));
    }

    private static List<Endpoint> listEndpoints() throws IOException {
        SimulatedProcess process =
                new Simulation(1, WireFormat.CODEC).addMachine("n1").startProcess();
        Environment environment = process.getEnvironment();
        PlacementOptions placement =
                new PlacementOptions("n1:1", "http://n1", "", List.of(), PlacementOptions.DEFAULT_RANGE_BYTES, true);
        NodeCore core = new NodeCore(environment, process.getTransport(), new NodeCore.Options(placement, false, null));
        BackupCoordinator backups = new BackupCoordinator(
                environment,
                process.getTransport(),
                core.getView(),
                core.getAdmin(),
                core.getQueries(),
                core.getWrites(),
                core.getDefinitions(),
                core.getReplicas(),
                null);
        return HttpServer.listEndpoints(
                new NodeServices(
                        core.getView(),
                        core.getAdmin(),
                        core.getTokens(),
                        core.getQueries(),
                        core.getWrites(),
                        core.getTagOperations(),
                        core.getDefinitions(),
                        null,
                        backups,
                        core.getRecovery(),
                        core.getVoterReporter()),
                new PrometheusMeterRegistry(PrometheusConfig.DEFAULT));
    }
}
