package io.orthant.testkit.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.cli.cluster.LocalCluster;
import io.orthant.cli.cluster.LocalClusterOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the first script of docs/import.md as it is written there. */
class DailyJobTest {
    /** The script calls {@code orthant} and {@code date}. The fixed day keeps the test independent of the clock. */
    private static final String FUNCTIONS = """
            orthant() { "$ORTHANT" "$@"; }
            date() { echo 2027-01-09; }
            """;

    private static final String WAREHOUSE_EXPORTS = """
            mkdir orders segments
            printf '%s\\n' user_id,gender,country,age 1,f,DE,31 2,m,DE,45 3,f,DE,28 4,m,FR,50 > profiles.csv
            printf '%s\\n' user_id,ts,amount {1,3,4},2027-01-09T10:00Z,150 > orders/part-00000.csv
            printf '%s\\n' user_id,ts,amount {1,2,3,4},2027-01-09T11:00Z,100.5 > orders/part-00001.csv
            printf '%s\\n' user_id,ts,section {1,1,2},2027-01-09T12:00Z,sports > views.csv
            printf '%s\\n' user_id,tag {1,2,3},partner:golf > segments/part-00000.csv
            seq 4 > visitors.txt
            echo 3 > erasures.txt
            """;

    @Test
    void repeatingTheJobChangesNothing(@TempDir Path directory) throws IOException {
        String script =
                Files.readString(Shell.CHECKOUT.resolve("docs/import.md")).split("```(sh)?\n", 3)[1];
        try (LocalCluster cluster = LocalCluster.start(
                directory.resolve("cluster"), LocalClusterOptions.ofFreePorts(1).withHeap("256m"))) {
            Shell shell = new Shell(directory, Shell.CHECKOUT);
            shell.setVariable("ORTHANT_URL", String.join(",", cluster.getUrls()));
            shell.runScript(WAREHOUSE_EXPORTS);

            for (int runIndex = 0; runIndex < 2; runIndex++) {
                assertThat(shell.runScript(FUNCTIONS + script))
                        .contains("with 1 tag and 3 pairs from 1 file in")
                        .endsWith("\n1\n");
                assertThat(shell.runOrthant("count", "ALL")).isEqualTo("3\n");
                assertThat(shell.runOrthant("user", 1).lines())
                        .containsExactly(
                                "tag,value",
                                "age,31",
                                "country:DE,1",
                                "gender:f,1",
                                "partner:golf,1",
                                "spend:2027-01-09,250.5",
                                "visited:2027-01-09,1",
                                "visits:sports:2027-01-09,2");
            }
        }
    }
}
