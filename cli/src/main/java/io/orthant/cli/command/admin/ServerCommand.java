package io.orthant.cli.command.admin;

import io.orthant.server.http.HttpOptions;
import io.orthant.server.node.Node;
import io.orthant.server.node.NodeOptions;
import io.orthant.server.placement.cluster.PlacementOptions;
import io.orthant.server.security.SecurityOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "server", description = "Run one node in the foreground.", sortOptions = false)
public final class ServerCommand implements Callable<Integer> {
    @Option(names = "--node-id", required = true, paramLabel = "ID", description = "This node's permanent name.")
    private String nodeId = "";

    @Option(names = "--data-dir", required = true, paramLabel = "DIR", description = "This node's files.")
    private Path dataDirectory = Path.of("");

    @Option(
            names = "--anchor-dir",
            paramLabel = "DIR",
            description =
                    "Holds the proof that --data-dir is current, so it must never be restored or copied with it. On a host"
                            + " directory it outlives a container, and on a second device a reboot. Default: /dev/shm.")
    private @Nullable Path anchorDirectory;

    @Option(
            names = "--http",
            paramLabel = "HOST:PORT",
            description = "Where clients connect. Default: ${DEFAULT-VALUE}.")
    private String httpAddress = "127.0.0.1:7700";

    @Option(
            names = "--listen",
            paramLabel = "HOST:PORT",
            description = "Where other nodes connect. Default: ${DEFAULT-VALUE}.")
    private String nodeAddress = "127.0.0.1:7701";

    @Option(
            names = "--advertise-url",
            paramLabel = "URL",
            description = "The URL told to clients. Default: from --http.")
    private @Nullable String advertisedUrl;

    @Option(
            names = "--advertise",
            paramLabel = "HOST:PORT",
            description = "The address told to other nodes. Default: --listen.")
    private @Nullable String advertisedAddress;

    @Option(
            names = "--seeds",
            split = ",",
            paramLabel = "HOST:PORT",
            description = "The --listen addresses of some nodes of the cluster.")
    private List<String> seedAddresses = new ArrayList<>();

    @Option(
            names = "--zone",
            paramLabel = "NAME",
            description = "The failure domain. A range's replicas go to different zones.")
    private String zone = "";

    @Option(
            names = "--security-dir",
            paramLabel = "DIR",
            description = "This host's directory from 'orthant certificates'. Turns on TLS and tokens.")
    private @Nullable Path securityDirectory;

    @Option(
            names = "--insecure",
            description =
                    "Listen beyond loopback without TLS or tokens. Anyone who reaches the node can read and delete all data.")
    private boolean allowsInsecure;

    @Option(
            names = "--slow-query-threshold",
            paramLabel = "DURATION",
            description = "Log requests that take this long. Default: 1s.")
    private Duration slowQueryThreshold = HttpOptions.DEFAULT_SLOW_QUERY_THRESHOLD;

    @Option(
            names = "--backup-dir",
            paramLabel = "DIR",
            description =
                    "The shared directory, or the s3://BUCKET/PREFIX, that holds backups. Default: backups are off.")
    private @Nullable String backupLocation;

    /** Declared only for its error message. */
    @Option(names = "--accept-data-loss", arity = "0..1", hidden = true)
    private @Nullable String removedDataLossOption;

    @Option(
            names = "--range-bytes",
            paramLabel = "N",
            description = "The size above which a range splits. Default: 160 to 640 MiB, by the number of tags.")
    private long rangeBytes = PlacementOptions.DEFAULT_RANGE_BYTES;

    @Option(names = "--manual-placement", description = "Turn off automatic splits and balancing. Repair still runs.")
    private boolean isPlacementManual;

    @Option(
            names = "--warm-up",
            paramLabel = "SECONDS",
            defaultValue = "${env:ORTHANT_WARM_UP:-60}",
            description =
                    "The longest time to run on temporary data before serving, so that the first requests are fast."
                            + " 0 suits tests. Default: ORTHANT_WARM_UP, or 60.")
    private int warmUpSeconds;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (removedDataLossOption != null) {
            throw new IllegalArgumentException(
                    "--accept-data-loss was removed. Start the node without it, and run 'orthant recover'; see docs/runbook.md");
        }
        Node node = Node.start(
                new NodeOptions(
                        nodeId,
                        dataDirectory,
                        anchorDirectory,
                        httpAddress,
                        advertisedUrl,
                        nodeAddress,
                        advertisedAddress,
                        seedAddresses,
                        zone,
                        new SecurityOptions(securityDirectory, allowsInsecure),
                        slowQueryThreshold,
                        backupLocation,
                        rangeBytes,
                        !isPlacementManual),
                Duration.ofSeconds(warmUpSeconds));
        Runtime.getRuntime().addShutdownHook(new Thread(node::close, "shutdown"));
        node.awaitClose();
        return 0;
    }
}
