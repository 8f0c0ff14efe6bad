package io.orthant.cli.command.admin;

import io.orthant.cli.command.support.ConnectionOptions;
import io.orthant.cli.command.support.TableOutput;
import io.orthant.cli.command.support.Terminal;
import io.orthant.client.AdminClient;
import io.orthant.client.api.RecoveryResponse;
import io.orthant.client.api.RecoveryResponse.Range;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "recover",
        description = {
            "Continue from the remaining nodes after ranges have lost their majority.",
            "Prints the plan, and changes nothing without --confirm. See docs/runbook.md."
        })
public final class RecoverCommand implements Runnable {
    @Option(
            names = "--exclude",
            split = ",",
            paramLabel = "NODE_ID",
            description = "The nodes that cannot take part. Each can rejoin only on an empty data directory.")
    private List<String> excludedNodeIds = List.of();

    @Option(
            names = "--allow-empty-ranges",
            split = ",",
            paramLabel = "RANGE_ID",
            description = "The ranges that start without users, because no remaining node has them.")
    private List<String> emptyRangeIds = List.of();

    @Option(
            names = "--confirm",
            description = "Run the plan. All ranges pause, and the remaining nodes continue with a new cluster ID.")
    private boolean isConfirmed;

    @Mixin
    private ConnectionOptions connection = new ConnectionOptions();

    @Override
    public void run() {
        // Discovery could lead to a node that is to be excluded.
        connection.runAdminOperation(true, this::recover);
    }

    private void recover(AdminClient admin) {
        RecoveryResponse plan = admin.recover(excludedNodeIds, emptyRangeIds, isConfirmed);
        try {
            Writer output = Terminal.openWriter();
            writePlan(output, plan);
            String clusterId = plan.clusterId();
            if (clusterId == null) {
                output.append("Nothing was changed. To run this plan, repeat the command with --confirm.\n");
            } else {
                output.append("The cluster's new ID is " + clusterId + ". Waiting until all ranges serve...\n")
                        .flush();
                admin.awaitRecovery(clusterId);
                output.append("All ranges serve.\n");
            }
            output.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void writePlan(Writer output, RecoveryResponse plan) throws IOException {
        // The ranges that need a decision come last, next to the summary.
        TableOutput.writeTable(
                output,
                List.of("range_id", "from_id", "to_id", "source", "replicas", "acknowledged_writes"),
                plan.ranges().stream()
                        .sorted(Comparator.comparing(range -> !range.complete()))
                        .map(range -> List.of(
                                range.rangeId(),
                                Long.toString(range.fromId()),
                                Objects.toString(range.toId(), ""),
                                Objects.toString(range.sourceNodeId(), "none"),
                                String.join(" ", range.replicas()),
                                describeWrites(range)))
                        .toList());
        output.append("\nNodes that take part: " + String.join(", ", plan.nodeIds()) + "\n");
        if (!excludedNodeIds.isEmpty()) {
            output.append("Nodes that are excluded, and can rejoin only on an empty data directory: "
                    + String.join(", ", excludedNodeIds) + "\n");
        }
        long incompleteCount =
                plan.ranges().stream().filter(range -> !range.complete()).count();
        output.append(
                incompleteCount == 0
                        ? "No acknowledged write is lost, unless a remaining disk was rolled back unnoticed.\n"
                        : "Ranges that can lose acknowledged writes: " + incompleteCount + " of "
                                + plan.ranges().size() + ".\n");
        if (!plan.incompleteTags().isEmpty()) {
            output.append("\nSome ranges lack the last save, replace or drop of these tags. Repeat it afterwards.\n");
            TableOutput.writeTable(
                    output,
                    List.of("tag"),
                    plan.incompleteTags().stream().map(List::of).toList());
        }
    }

    private static String describeWrites(Range range) {
        if (range.complete()) {
            return "all kept";
        }
        return range.sourceNodeId() == null ? "ALL LOST" : "SOME MAY BE LOST";
    }
}
