package io.orthant.server.coordinator.retention;

import io.micrometer.core.instrument.Counter;
import io.orthant.bitmap.expression.TagNames;
import io.orthant.bitmap.expression.TagSet;
import io.orthant.client.OrthantException;
import io.orthant.client.api.RetentionRule;
import io.orthant.server.coordinator.read.QueryCoordinator;
import io.orthant.server.coordinator.read.breakdown.IdleTimes;
import io.orthant.server.coordinator.tags.TagCoordinator;
import io.orthant.server.coordinator.write.protocol.WriteOptions;
import io.orthant.server.replica.range.LocalReplica;
import io.orthant.server.replica.range.LocalReplicas;
import io.orthant.server.replica.range.RangeDescriptor;
import io.orthant.server.replica.tags.TagOperation;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * On the leader of the first range, scans the tags of one rule at a time and drops the idle ones. A scan only selects
 * candidates, which {@link TagCoordinator#dropIdleTags} checks again, so two nodes may run it at once. Runs on the event loop.
 */
public final class RetentionEnforcer {
    private static final Logger LOGGER = LoggerFactory.getLogger(RetentionEnforcer.class);
    private static final long POLL_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** The bounds of the pause after a rule's scan, which otherwise lasts until its next tag can expire. */
    private static final long MIN_PAUSE_SECONDS = 5;

    private static final long MAX_PAUSE_SECONDS = 600;

    /** A drop is sent once a page has brought the candidates to this number. */
    private static final int TARGET_DROP_SIZE = 2000;

    /** Every range logs and records each name of a drop, while a page may have different names from each range. */
    private static final int MAX_DROP_BYTES = 32 << 10;

    private static final Duration STEP_TIMEOUT = Duration.ofSeconds(10);

    private final EventLoop loop;
    private final LocalReplicas replicas;
    private final RetentionRules rules;
    private final QueryCoordinator queries;
    private final TagCoordinator tagOperations;
    private final Counter dropCounter;

    /** Has an entry for each of {@link #scheduledRules}. */
    private final Map<RetentionRule, Long> dueNanosByRule = new HashMap<>();

    private List<RetentionRule> scheduledRules = List.of();
    private boolean isScanning;

    public RetentionEnforcer(
            Environment environment,
            LocalReplicas replicas,
            RetentionRules rules,
            QueryCoordinator queries,
            TagCoordinator tagOperations) {
        this.loop = environment.loop();
        this.replicas = replicas;
        this.rules = rules;
        this.queries = queries;
        this.tagOperations = tagOperations;
        dropCounter = Counter.builder("orthant.retention.dropped.tags")
                .description("Tags that this node has dropped under a retention rule")
                .register(environment.metrics());
    }

    public void start() {
        loop.repeat(POLL_PERIOD_NANOS, this::startDueScan);
    }

    private void startDueScan() {
        if (isScanning) {
            return;
        }
        long nowNanos = loop.getNanoTime();
        List<RetentionRule> knownRules = findLeadingReplica() == null ? List.of() : rules.listKnownRules();
        if (!knownRules.equals(scheduledRules)) {
            scheduledRules = knownRules;
            dueNanosByRule.clear();
            knownRules.forEach(rule -> dueNanosByRule.put(rule, nowNanos));
        }
        scheduledRules.stream()
                .min(Comparator.comparingLong(rule -> dueNanosByRule.getOrDefault(rule, nowNanos) - nowNanos))
                .filter(rule -> dueNanosByRule.getOrDefault(rule, nowNanos) - nowNanos <= 0)
                .ifPresent(rule -> new Scan(rule).start());
    }

    private @Nullable LocalReplica findLeadingReplica() {
        LocalReplica replica = replicas.findReplica(RangeDescriptor.toRangeId(0));
        return replica != null && replica.isLeader() ? replica : null;
    }

    /** A long replace would otherwise keep all other candidates waiting for its lock. */
    private boolean isLocked(String tag) {
        LocalReplica replica = findLeadingReplica();
        return replica != null
                && replica.getView().tagRegistry().openOperations().values().stream()
                        .anyMatch(open -> open.begin().operation().targets().contains(tag));
    }

    /** Returns {@code rule} and the rules of longer prefixes, which take tags from it. */
    private static List<RetentionRule> listNestedRules(RetentionRule rule, List<RetentionRule> allRules) {
        return allRules.stream()
                .filter(other -> other.prefix().startsWith(rule.prefix()))
                .toList();
    }

    /** One pass over the tags of a rule. */
    private final class Scan {
        private final RetentionRule rule;
        private final List<RetentionRule> nestedRules;
        private final NavigableSet<String> candidates = new TreeSet<>();
        private final long startNanos = loop.getNanoTime();

        /** From the start of this scan to the earliest expiry of a tag that it keeps, or that does not exist yet. */
        private long remainingSeconds;

        Scan(RetentionRule rule) {
            this.rule = rule;
            nestedRules = listNestedRules(rule, scheduledRules);
            remainingSeconds = Math.min(rule.maxIdleSeconds(), MAX_PAUSE_SECONDS);
        }

        void start() {
            isScanning = true;
            var _ = scanPages(rule.prefix()).whenCompleteAsync((_, failure) -> finish(failure), loop);
        }

        private CompletableFuture<Void> scanPages(String fromTag) {
            return queries.readIdleTimes(rule.prefix(), fromTag, STEP_TIMEOUT.toMillis())
                    .thenComposeAsync(this::handlePage, loop);
        }

        private CompletableFuture<Void> handlePage(IdleTimes page) {
            page.secondsByTag().forEach(this::examineTag);
            String nextTag = page.nextTag();
            return nextTag == null
                    ? dropCandidates(1)
                    : dropCandidates(TARGET_DROP_SIZE).thenCompose(_ -> scanPages(nextTag));
        }

        private void examineTag(String tag, long idleSeconds) {
            if (nestedRules.stream().anyMatch(other -> !other.equals(rule) && tag.startsWith(other.prefix()))) {
                return;
            }
            if (idleSeconds >= rule.maxIdleSeconds()) {
                candidates.add(tag);
            } else {
                remainingSeconds = Math.min(remainingSeconds, rule.maxIdleSeconds() - idleSeconds);
            }
        }

        /** Runs one drop after another while at least {@code minCandidateCount} candidates remain. */
        private CompletableFuture<Void> dropCandidates(int minCandidateCount) {
            TagSet targets = candidates.size() < minCandidateCount ? TagSet.EMPTY : takeTargets();
            if (targets.names().isEmpty()) {
                return CompletableFuture.allOf();
            }
            return tagOperations
                    .dropIdleTags(
                            targets, rule.maxIdleSeconds(), this::confirmRules, WriteOptions.withTimeout(STEP_TIMEOUT))
                    .thenAcceptAsync(isDropped -> recordDrop(targets.names(), isDropped), loop)
                    .thenComposeAsync(_ -> dropCandidates(minCandidateCount), loop);
        }

        /** Removes the candidates of the next drop. The locked ones among them are left to the next scan. */
        private TagSet takeTargets() {
            List<String> names = new ArrayList<>();
            long byteCount = 0;
            while (!candidates.isEmpty()) {
                String tag = candidates.first();
                if (isLocked(tag)) {
                    remainingSeconds = 0;
                } else {
                    byteCount += TagOperation.estimateEncodedBytes(List.of(tag));
                    if (byteCount > MAX_DROP_BYTES) {
                        break;
                    }
                    names.add(tag);
                }
                candidates.remove(tag);
            }
            return new TagSet(names, List.of());
        }

        /** This node's copy of the rules may be seconds old, or any age if it is cut off from the controller. */
        private CompletableFuture<Boolean> confirmRules() {
            return rules.fetchRules(STEP_TIMEOUT.dividedBy(2))
                    .thenApply(
                            currentRules -> listNestedRules(rule, currentRules).equals(nestedRules));
        }

        private void recordDrop(List<String> tags, boolean isDropped) {
            if (isDropped) {
                dropCounter.increment(tags.size());
                LOGGER.info(
                        "The retention rule of {} dropped {} tags after {} s, from {} to {}",
                        TagNames.describe(rule.prefix()),
                        tags.size(),
                        rule.maxIdleSeconds(),
                        TagNames.describe(tags.getFirst()),
                        TagNames.describe(tags.getLast()));
            } else {
                remainingSeconds = 0;
            }
        }

        private void finish(@Nullable Throwable failure) {
            if (failure != null) {
                LOGGER.warn(
                        "Cannot apply the retention rule of {} now: {}",
                        TagNames.describe(rule.prefix()),
                        OrthantException.from(failure).getMessage());
                remainingSeconds = 0;
            }
            long nowNanos = loop.getNanoTime();
            long pauseNanos = TimeUnit.SECONDS.toNanos(remainingSeconds) - (nowNanos - startNanos);
            dueNanosByRule.put(rule, nowNanos + Math.max(pauseNanos, TimeUnit.SECONDS.toNanos(MIN_PAUSE_SECONDS)));
            isScanning = false;
            startDueScan();
        }
    }
}
