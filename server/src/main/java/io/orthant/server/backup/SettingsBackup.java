package io.orthant.server.backup;

import io.orthant.bitmap.IdInterval;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.client.api.RetentionRule;
import io.orthant.server.coordinator.definitions.DefinitionCoordinator;
import io.orthant.server.coordinator.read.context.ReadOptions;
import io.orthant.server.coordinator.retention.RetentionRules;
import io.orthant.server.coordinator.write.WriteCoordinator;
import io.orthant.server.placement.cluster.CommandOptions;
import io.orthant.server.replica.definitions.Catalog;
import io.orthant.server.replica.range.RestoreStep;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Reads and restores what a backup holds beside the ranges' data: the definitions, the time zone and the retention rules. It blocks. */
record SettingsBackup(
        DefinitionCoordinator definitions, RetentionRules rules, WriteCoordinator writes, Duration timeout) {
    static final Duration CONTROLLER_TIMEOUT = Duration.ofSeconds(3);

    /** Returns null if no definition and no time zone was ever set. */
    @Nullable
    CatalogCopy readCatalog() {
        Catalog catalog = definitions
                .readCatalog(new ReadOptions(IdInterval.ALL, true, timeout.toMillis()))
                .join();
        return catalog.getVersion() == 0 ? null : CatalogCopy.of(catalog);
    }

    /** A backup must succeed while the controller is down. It then has the rules as this node last heard of them. */
    List<RetentionRule> readRules() {
        return rules.fetchRules(CONTROLLER_TIMEOUT)
                .exceptionally(_ -> rules.listKnownRules())
                .join();
    }

    /** Stages the catalog in the ranges that {@code epoch} has closed, so that it appears together with the data. */
    void loadCatalog(CatalogCopy catalog, long epoch) {
        String update = definitions
                .planRestore(catalog.toStoredDefinitions(), catalog.timeZone(), timeout.toMillis())
                .join();
        writes.applyRestoreStep(epoch, new RestoreStep.LoadDefinitions(update), timeout)
                .join();
    }

    /** It follows the commit, since the rules of an abandoned restore would drop the tags of whatever the cluster holds next. */
    void restoreRules(List<RetentionRule> restoredRules) {
        try {
            for (RetentionRule rule : restoredRules) {
                rules.setRule(rule.prefix(), rule.maxIdleSeconds(), CommandOptions.ofTimeout(timeout))
                        .join();
            }
        } catch (CompletionException e) {
            OrthantException error = OrthantException.from(e);
            throw new OrthantException(
                    ErrorCode.CONFLICT,
                    "the data is restored, but not all retention rules: " + error.getDetail()
                            + "; set those of the backup's manifest.json with orthant retention set",
                    error);
        }
    }
}
