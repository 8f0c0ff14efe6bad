package io.orthant.server.backup;

import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.client.api.RetentionRule;
import io.orthant.server.coordinator.retention.RetentionRules;
import io.orthant.server.placement.cluster.ClusterAdmin;
import io.orthant.server.placement.cluster.ClusterView;
import io.orthant.server.placement.cluster.CommandOptions;
import io.orthant.server.replica.range.LocalReplica;
import io.orthant.server.replica.range.LocalReplicas;
import io.orthant.server.replica.range.RangeDescriptor;
import io.orthant.server.replica.range.RestoreFence;
import io.orthant.server.runtime.EventLoop;
import io.orthant.server.storage.Storage;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sets the retention rules of a backup. That follows the restore's commit, since the rules of an abandoned restore would drop the tags of
 * whatever the cluster holds next. The cluster's metadata names the backup meanwhile, so the leader of the first range can finish it.
 */
record RuleRestore(
        EventLoop loop,
        LocalReplicas replicas,
        ClusterView view,
        ClusterAdmin admin,
        @Nullable Storage storage,
        Duration timeout) {
    private static final Logger LOGGER = LoggerFactory.getLogger(RuleRestore.class);
    private static final Duration POLL_PERIOD = Duration.ofSeconds(1);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(10);

    /** In this time a restore that still runs has usually set the rules itself. */
    private static final Duration TAKEOVER_DELAY = Duration.ofSeconds(2);

    /** A stored format: the value is the restore's epoch in decimal, a space and the backup's name. */
    private static final String METADATA_KEY = "backup/pending-rules";

    void start() {
        if (storage != null) {
            schedulePoll(POLL_PERIOD);
        }
    }

    /** Precedes the commit, and blocks. The data must be restored even without the controller, whose absence {@link #setRules} reports. */
    void announceRules(List<RetentionRule> rules, String name, long epoch) {
        if (!rules.isEmpty()) {
            var _ = admin.updateMetadata(METADATA_KEY, () -> epoch + " " + name, timeout)
                    .handle((_, _) -> true)
                    .join();
        }
    }

    /** It blocks. */
    void setRules(List<RetentionRule> rules) {
        try {
            setRulesWhile(rules, () -> true);
        } catch (CompletionException e) {
            OrthantException error = OrthantException.from(e);
            throw new OrthantException(
                    ErrorCode.CONFLICT,
                    "the data is restored, but not all retention rules: " + error.getDetail()
                            + "; compare orthant retention list with the backup's manifest.json",
                    error);
        }
    }

    /** Sets the rules of a restore that has committed and was interrupted, if there is one. It blocks. */
    void finishInterruptedRules(Supplier<List<RestoreFence>> fences) {
        String text = view.getMetadata().get(METADATA_KEY);
        if (text != null && fences.get().stream().anyMatch(fence -> isCommitted(text, fence))) {
            finishRules(text);
        }
    }

    private static boolean isCommitted(String text, RestoreFence fence) {
        return text.startsWith(fence.restoredEpoch() + " ");
    }

    /** A longer prefix comes first, since it may exempt tags from the rule of a shorter one. */
    private void setRulesWhile(List<RetentionRule> rules, BooleanSupplier condition) {
        List<RetentionRule> ordered = rules.stream()
                .sorted(Comparator.comparingInt(rule -> -rule.prefix().length()))
                .toList();
        for (RetentionRule rule : ordered) {
            if (!condition.getAsBoolean()) {
                return;
            }
            new RetentionRules(view, admin)
                    .setRule(rule.prefix(), rule.maxIdleSeconds(), CommandOptions.ofTimeout(timeout))
                    .join();
        }
        if (!rules.isEmpty()) {
            admin.updateMetadata(METADATA_KEY, () -> null, timeout).join();
        }
    }

    private void schedulePoll(Duration delay) {
        loop.schedule(delay.toNanos(), () -> {
            String text = view.getMetadata().get(METADATA_KEY);
            LocalReplica replica = text == null ? null : replicas.findReplica(RangeDescriptor.toRangeId(0));
            RestoreFence fence = replica == null || !replica.isLeader()
                    ? null
                    : replica.getView().attributes().fence();
            if (text == null || fence == null || !isCommitted(text, fence)) {
                schedulePoll(POLL_PERIOD);
                return;
            }
            Thread.startVirtualThread(() -> {
                LockSupport.parkNanos(TAKEOVER_DELAY.toNanos());
                finishRules(text);
                loop.execute(() -> schedulePoll(RETRY_DELAY));
            });
        });
    }

    /** It stops once the restore itself has finished, after which an operator may change the rules. */
    private void finishRules(String text) {
        String name = text.substring(text.indexOf(' ') + 1);
        try {
            setRulesWhile(
                    new BackupDirectory(storage, name).readManifest().retentionRules(),
                    () -> text.equals(view.getMetadata().get(METADATA_KEY)));
        } catch (IOException | RuntimeException e) {
            LOGGER.warn("Cannot set the retention rules of the restored backup {}: {}", name, e.toString());
        }
    }
}
