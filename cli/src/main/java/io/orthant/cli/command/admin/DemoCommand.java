package io.orthant.cli.command.admin;

import io.orthant.cli.cluster.LocalCluster;
import io.orthant.cli.cluster.LocalClusterOptions;
import io.orthant.cli.cluster.Ports;
import io.orthant.cli.command.support.TableOutput;
import io.orthant.cli.command.support.Terminal;
import io.orthant.client.OrthantClient;
import io.orthant.client.api.ImportFormat;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "demo", description = "Start a local three-node cluster, load sample data and run sample counts.")
public final class DemoCommand implements Callable<Integer> {
    private static final int NODE_COUNT = 3;
    private static final List<String> EXPRESSIONS = List.of(
            "ALL",
            "(sports AND travel) BUT NOT churned",
            "\"bought shoes\" AND country:DE",
            "ANY(visited:2027-03-*) AND AT_LEAST(2, sports, travel, autos)",
            "@" + SampleTables.DEFINITION);

    @Option(
            names = "--data-dir",
            paramLabel = "DIR",
            description = "The cluster's directory. Default: ${DEFAULT-VALUE}.")
    private Path directory = Path.of("orthant-demo");

    @Option(
            names = "--base-port",
            paramLabel = "P",
            description = "The first of six ports. Default: 7700 if it is free.")
    private @Nullable Integer basePort;

    @Override
    public Integer call() throws IOException {
        Path marker = directory.resolve("demo");
        if (LocalCluster.exists(directory) && !Files.exists(marker)) {
            throw new IllegalArgumentException(
                    directory + " holds a cluster that is not a demo; pass another --data-dir");
        }
        Files.write(Files.createDirectories(directory).resolve(marker.getFileName()), new byte[0]);
        System.out.println("Starting " + NODE_COUNT + " nodes in " + directory + " ...");
        CompletableFuture<SampleData> data = CompletableFuture.supplyAsync(SampleData::new);
        LocalCluster cluster = LocalCluster.start(
                directory,
                new LocalClusterOptions(
                        NODE_COUNT,
                        chooseBasePort(),
                        null,
                        false,
                        true,
                        // One user gains more from a short start than from compiled code.
                        index -> List.of("--warm-up", "0"),
                        ClusterCommand.getJvmOptions()));
        try (OrthantClient client = cluster.createClientBuilder().build()) {
            long pairCount = client.importData(
                    ImportFormat.BUNDLE, null, false, data.join().toBundle());
            System.out.println("Loaded " + Terminal.formatNumber(pairCount) + " (tag, user) pairs of "
                    + Terminal.formatNumber(SampleData.USER_COUNT) + " sample users.");
            new SampleTables(
                            data.join(),
                            LocalDate.now(ZoneId.of(client.getTimeZone().timeZone())))
                    .loadTables(client, directory);
            System.out.println("Loaded profiles.csv, orders.csv and views.csv of "
                    + Terminal.formatNumber(SampleTables.CUSTOMER_COUNT) + " of them from " + directory
                    + ", and defined @" + SampleTables.DEFINITION + " as:\n" + SampleTables.QUESTION.indent(2));
            Writer output = Terminal.openWriter();
            TableOutput.writeTable(
                    output,
                    List.of("count", "expression"),
                    EXPRESSIONS.stream()
                            .map(expression -> List.<Object>of(client.count(expression), expression))
                            .toList());
            output.flush();
        }
        printNextSteps(cluster.getUrls().getFirst());
        return 0;
    }

    private int chooseBasePort() {
        if (basePort != null) {
            return basePort;
        }
        return Ports.areFree(LocalClusterOptions.DEFAULT_BASE_PORT, 2 * NODE_COUNT)
                ? LocalClusterOptions.DEFAULT_BASE_PORT
                : Ports.findFreeBlock(2 * NODE_COUNT);
    }

    private void printNextSteps(String url) {
        String program = quoteForShell(System.getProperty("orthant.program", "orthant"));
        String urlOption = url.endsWith(":" + LocalClusterOptions.DEFAULT_BASE_PORT) ? "" : " --url " + url;
        System.out.printf("""

                The cluster keeps running. The web console is at %2$s/ and these work too:
                  %1$s count 'sports AND NOT churned'%3$s
                  %1$s breakdown sports --prefix age:%3$s
                  %1$s crosstab @target --by country: --by-expressions 'age < 30; age >= 30' --value 'SUM(spend:*)'%3$s
                  %1$s user 7 --explain @target%3$s
                  %1$s export 'travel AND country:JP' --output audience.txt%3$s
                  curl %2$s/v1/count -H 'Content-Type: application/json' -d '{"expression": "sports AND travel"}'
                Stop it with:
                  %1$s cluster stop --data-dir %4$s
                """, program, url, urlOption, quoteForShell(directory.toString()));
    }

    private static String quoteForShell(String word) {
        return word.matches("[\\w./-]+") ? word : "'" + word.replace("'", "'\\''") + "'";
    }
}
