package io.orthant.cli.command.write;

import io.orthant.cli.importing.source.ImportSettings;
import io.orthant.client.api.RowRules;
import io.orthant.client.api.TableColumns;
import io.orthant.server.ingest.format.RowMapping;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that turn the columns of a row, or the fields of a record, into updates. */
final class RowOptions {
    @Option(names = "--id-column", paramLabel = "COLUMN", description = "The column of user IDs. Default: user_id.")
    private @Nullable String idColumn;

    @Option(
            names = "--tag-columns",
            paramLabel = "A,B",
            description = "Make a tag column:value from each value of these columns.")
    private @Nullable String tagColumns;

    @Option(names = "--upsert", description = "Also remove each row's user from the other tags of --tag-columns.")
    private boolean upserts;

    @Option(names = "--list-separator", paramLabel = "TEXT", description = "Split the values of --tag-columns here.")
    private @Nullable String listSeparator;

    @Option(
            names = "--value-columns",
            paramLabel = "A,B",
            description = "Make each of these columns a tag with numbers as values. An empty cell removes the user.")
    private @Nullable String valueColumns;

    @Option(
            names = "--tag-template",
            paramLabel = "TEMPLATE",
            description = "Build each row's tag from columns, as in 'visits:{section}:{ts:date}'.")
    private @Nullable String tagTemplate;

    @Option(names = "--sum", paramLabel = "COLUMN", description = "Add up this column for each user and tag.")
    private @Nullable String sumColumn;

    @Option(names = "--count-rows", description = "Count the rows of each user and tag.")
    private boolean countsRows;

    @Option(names = "--time-zone", paramLabel = "ZONE", description = "The zone of :date. Default: the cluster's.")
    private @Nullable String timeZone;

    /** @throws IllegalArgumentException if the options contradict each other */
    TableColumns createColumns() {
        TableColumns columns = TableColumns.parse(idColumn, tagColumns)
                .withRules(new RowRules(
                        TableColumns.parseNames(valueColumns),
                        upserts,
                        listSeparator,
                        tagTemplate,
                        sumColumn,
                        countsRows,
                        timeZone,
                        null));
        try {
            if (!columns.rules().isEmpty()) {
                RowMapping _ = new RowMapping(columns);
            }
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(ImportSettings.translateRowOptions(String.valueOf(e.getMessage())), e);
        }
        return columns;
    }
}
