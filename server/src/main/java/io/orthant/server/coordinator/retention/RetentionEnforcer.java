package io.orthant.server.coordinator.retention;

import io.micrometer.core.instrument.Counter;
import io.orthant.bitmap.expression.TagInterval;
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
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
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

    /** A <em>run</em> of idle tags, which has no other tag between them, is dropped as one interval from this length on. */
    private static final int MIN_RUN_LENGTH = 16;

    /** Every update of a range is compared with each interval of a staged drop. */
    private static final int MAX_INTERVAL_COUNT = 64;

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
    private boolean isLocked(TagSet tags) {
        LocalReplica replica = findLeadingReplica();
        return replica != null
                && replica.getView().tagRegistry().openOperations().values().stream()
                        .anyMatch(open -> open.begin().operation().targets().overlaps(tags));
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
        private final TagSet nestedTags;
        private final long startNanos = loop.getNanoTime();

        /** Says of each candidate whether the tag before it is one too. */
        private final NavigableMap<String, Boolean> candidates = new TreeMap<>(TagNames.ORDER);

        private String previousTag = "";

        /** From the start of this scan to the earliest expiry of a tag that it keeps, or that does not exist yet. */
        private long remainingSeconds;

        Scan(RetentionRule rule) {
            this.rule = rule;
            nestedRules = listNestedRules(rule, scheduledRules);
            nestedTags = new TagSet(
                    List.of(),
                    nestedRules.stream()
                            .filter(other -> !other.equals(rule))
                            .map(RetentionRule::prefix)
                            .toList());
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
            for (String tag :
                    page.secondsByTag().keySet().stream().sorted(TagNames.ORDER).toList()) {
                examineTag(tag, Objects.requireNonNull(page.secondsByTag().get(tag)));
                previousTag = tag;
            }
            String nextTag = page.nextTag();
            return nextTag == null
                    ? dropCandidates(1)
                    : dropCandidates(TARGET_DROP_SIZE).thenCompose(_ -> scanPages(nextTag));
        }

        private void examineTag(String tag, long idleSeconds) {
            if (nestedTags.contains(tag)) {
                return;
            }
            if (idleSeconds >= rule.maxIdleSeconds()) {
                candidates.put(tag, candidates.containsKey(previousTag));
            } else {
                remainingSeconds = Math.min(remainingSeconds, rule.maxIdleSeconds() - idleSeconds);
            }
        }

        /** Runs one drop after another while at least {@code minCandidateCount} candidates remain. */
        private CompletableFuture<Void> dropCandidates(int minCandidateCount) {
            List<String> tags = new ArrayList<>();
            TagSet targets = candidates.size() < minCandidateCount ? TagSet.EMPTY : takeTargets(tags);
            if (tags.isEmpty()) {
                return CompletableFuture.allOf();
            }
            return tagOperations
                    .dropIdleTags(
                            targets, rule.maxIdleSeconds(), this::confirmRules, WriteOptions.withTimeout(STEP_TIMEOUT))
                    .thenAcceptAsync(isDropped -> recordDrop(tags, isDropped), loop)
                    .thenComposeAsync(_ -> dropCandidates(minCandidateCount), loop);
        }

        /** Moves the candidates of the next drop to {@code tags}. The locked ones among them are left to the next scan. */
        private TagSet takeTargets(List<String> tags) {
            List<String> names = new ArrayList<>();
            List<TagInterval> intervals = new ArrayList<>();
            long byteCount = 0;
            while (!candidates.isEmpty() && intervals.size() < MAX_INTERVAL_COUNT) {
                List<String> run = listFirstRun();
                boolean isInterval = run.size() >= MIN_RUN_LENGTH;
                if (run.isEmpty()) {
                    remainingSeconds = 0;
                    candidates.pollFirstEntry();
                    continue;
                }
                byteCount +=
                        TagOperation.estimateEncodedBytes(isInterval ? List.of(run.getFirst(), run.getLast()) : run);
                if (byteCount > MAX_DROP_BYTES) {
                    break;
                }
                if (isInterval) {
                    intervals.add(encloseTags(run.getFirst(), run.getLast()));
                } else {
                    names.addAll(run);
                }
                tags.addAll(run);
                run.forEach(candidates::remove);
            }
            return new TagSet(names, List.of(), intervals);
        }

        /**
         * Returns no tag if the first candidate is locked. A tag that is created inside the run's interval later is active, and so prevents
         * the drop, unless it is idle by then; hence the interval must not touch another rule.
         */
        private List<String> listFirstRun() {
            List<String> run = new ArrayList<>();
            for (Map.Entry<String, Boolean> candidate : candidates.entrySet()) {
                TagSet added = TagSet.ofInterval(
                        encloseTags(run.isEmpty() ? candidate.getKey() : run.getLast(), candidate.getKey()));
                if ((!run.isEmpty() && !candidate.getValue()) || isLocked(added) || nestedTags.overlaps(added)) {
                    break;
                }
                run.add(candidate.getKey());
            }
            return run;
        }

        private static TagInterval encloseTags(String firstTag, String lastTag) {
            return new TagInterval(firstTag, TagInterval.ofName(lastTag).toName());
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
