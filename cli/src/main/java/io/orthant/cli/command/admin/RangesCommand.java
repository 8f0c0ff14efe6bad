package io.orthant.cli.command.admin;

import io.orthant.cli.command.support.ConnectionOptions;
import io.orthant.cli.command.support.TableOutput;
import io.orthant.client.OrthantClient;
import io.orthant.client.api.RangeInfo;
import io.orthant.client.api.RangesResponse;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "ranges", description = "List the ranges and their replicas.")
public final class RangesCommand implements Callable<Integer> {
    @Mixin
    private TableOutput output = new TableOutput();

    @Mixin
    private ConnectionOptions connection = new ConnectionOptions();

    @Override
    public Integer call() throws IOException {
        try (OrthantClient client = connection.connect()) {
            List<RangeInfo> ranges = client.getRanges();
            output.print(
                    new RangesResponse(ranges),
                    List.of(
                            "range_id",
                            "from_id",
                            "to_id",
                            "leader",
                            "replicas",
                            "in_sync_replicas",
                            "stored_bytes",
                            "updates_per_second"),
                    ranges.stream()
                            .map(range -> List.<Object>of(
                                    range.rangeId(),
                                    Long.toString(range.fromId()),
                                    Objects.toString(range.toId(), ""),
                                    Objects.toString(range.leader(), ""),
                                    String.join(" ", range.replicas()),
                                    String.join(" ", range.inSyncReplicas()),
                                    Objects.<Object>requireNonNullElse(range.storedBytes(), ""),
                                    range.updatesPerSecond() == null ? "" : Math.round(range.updatesPerSecond())))
                            .toList());
        }
        return 0;
    }
}
