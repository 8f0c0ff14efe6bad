package io.orthant.server.backup;

import io.orthant.bitmap.IdInterval;
import io.orthant.client.api.RetentionRule;
import io.orthant.server.coordinator.definitions.DefinitionCoordinator;
import io.orthant.server.coordinator.read.context.ReadOptions;
import io.orthant.server.coordinator.retention.RetentionRules;
import io.orthant.server.coordinator.write.WriteCoordinator;
import io.orthant.server.replica.definitions.Catalog;
import io.orthant.server.replica.range.RestoreStep;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads what a backup holds beside the ranges' data, and restores the definitions and the time zone. It blocks. */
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
}
