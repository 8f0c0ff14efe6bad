package io.orthant.server.replica.maintenance;

import io.orthant.bitmap.segment.CorruptSegmentException;
import io.orthant.bitmap.segment.SegmentFile;
import io.orthant.bitmap.storage.UnreadableTagException;
import io.orthant.raft.Configuration;
import io.orthant.raft.Member;
import io.orthant.server.replica.group.Replica;
import io.orthant.server.replica.group.ReplicaRegistry;
import io.orthant.server.replica.protocol.ReplicaMessages.StateDigestReport;
import io.orthant.server.replica.range.RangeDescriptor;
import io.orthant.server.replica.state.RangeState;
import io.orthant.server.replica.store.SegmentFiles;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.EventLoop;
import io.orthant.server.runtime.Workers.Priority;
import io.orthant.server.transport.Transport;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds damage in the background: verifies the files' checksums, and compares replicas by content at one log index. */
public final class IntegrityChecker {
    private static final Logger LOGGER = LoggerFactory.getLogger(IntegrityChecker.class);

    /** 16 MB/s. No answer depends on the scrub: it only finds damage before a second replica has some too. */
    private static final long SCRUB_NANOS_PER_BYTE = 64;

    private static final long MIN_SCRUB_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    /** A digest decodes a whole range, so each node starts at most one comparison in this period. */
    private static final long COMPARISON_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(60);

    /** 2 MB/s. A digest takes about 12 ns per byte of files on every replica, and updates copy what they edit meanwhile. */
    private static final long COMPARISON_NANOS_PER_BYTE = 512;

    /** More would only queue up when a follower catches up over several comparisons. */
    private static final int MAX_RUNNING_DIGEST_COUNT = 2;

    private record Comparison(long index, Map<Integer, Long> digests) {}

    private final ReplicaRegistry host;
    private final Environment environment;
    private final Map<Long, Comparison> comparisons = new HashMap<>();
    private int runningDigestCount;
    private long comparedRangeId;
    private long remainingPausePeriods;

    public IntegrityChecker(ReplicaRegistry host, Environment environment) {
        this.host = host;
        this.environment = environment;
        host.registerHandler(StateDigestReport.class, (_, report) -> handleReport(report));
    }

    public void start() {
        EventLoop loop = environment.loop();
        loop.schedule(MIN_SCRUB_PAUSE_NANOS, () -> scrubFileAfter(""));
        // A random phase, so that the nodes of a cluster do not all compare at once.
        loop.schedule(environment.random().nextLong(COMPARISON_PERIOD_NANOS), () -> {
            startComparison();
            loop.repeat(COMPARISON_PERIOD_NANOS, this::startComparison);
        });
    }

    public void computeDigest(Replica replica, long index, RangeState.Result.DigestDue due) {
        if (runningDigestCount >= MAX_RUNNING_DIGEST_COUNT) {
            return;
        }
        runningDigestCount++;
        due.version().retain();
        environment.workers().execute(Priority.BACKGROUND, () -> {
            long digest;
            try {
                digest = due.computeDigest();
            } catch (UnreadableTagException e) {
                environment.loop().execute(() -> runningDigestCount--);
                return;
            } finally {
                due.version().release();
            }
            environment.loop().execute(() -> {
                runningDigestCount--;
                StateDigestReport report = new StateDigestReport(
                        replica.getRangeId(), index, replica.getRaft().getReplicaId(), digest);
                for (Member member : replica.getDescriptor().configuration().members()) {
                    host.getTransport().send(member.nodeId(), Transport.Lane.REPLICATION, report);
                }
            });
        });
    }

    /** Each replica judges only itself: it is rebuilt if a majority of the voters agrees on another digest. */
    private void handleReport(StateDigestReport report) {
        Replica replica = host.findReplica(report.rangeId());
        if (replica == null) {
            return;
        }
        Comparison comparison = comparisons.merge(
                report.rangeId(),
                new Comparison(report.index(), new TreeMap<>()),
                (known, added) -> known.index() >= added.index() ? known : added);
        if (comparison.index() != report.index()) {
            return;
        }
        Map<Integer, Long> digests = comparison.digests();
        digests.put(report.replicaId(), report.digest());
        Long ownDigest = digests.get(replica.getRaft().getReplicaId());
        Configuration configuration = replica.getDescriptor().configuration();
        if (ownDigest == null || Set.copyOf(digests.values()).size() == 1) {
            return;
        }
        environment.metrics().counter("orthant.replica.digest.mismatches").increment();
        LOGGER.error("Replicas of range {} differ at index {}: {}", report.rangeId(), report.index(), digests);
        for (Long digest : digests.values()) {
            if (!digest.equals(ownDigest)
                    && configuration.hasQuorum(voter -> digest.equals(digests.get(voter.replicaId())))) {
                comparisons.remove(report.rangeId());
                host.discardReplica(replica, "its content differs from that of the majority");
                return;
            }
        }
    }

    private void startComparison() {
        comparisons.keySet().removeIf(rangeId -> host.findReplica(rangeId) == null);
        if (remainingPausePeriods > 0) {
            remainingPausePeriods--;
            return;
        }
        host.getReplicas().stream()
                .filter(replica -> replica.isLeader()
                        && replica.getRangeId() != RangeDescriptor.SYSTEM_RANGE_ID
                        && replica.getDescriptor().configuration().getVoterCount() > 1)
                .min(Comparator.comparing(replica -> replica.getRangeId() <= comparedRangeId))
                .ifPresent(replica -> {
                    comparedRangeId = replica.getRangeId();
                    remainingPausePeriods = replica.getApplier().getSummary().fileBytes()
                            * COMPARISON_NANOS_PER_BYTE
                            / COMPARISON_PERIOD_NANOS;
                    replica.proposeDigestComparison();
                });
    }

    private void scrubFileAfter(String previousName) {
        EventLoop loop = environment.loop();
        SegmentFiles segmentFiles = host.getStore().getSegmentFiles();
        SegmentFile file = segmentFiles.findNextFile(previousName);
        if (file == null) {
            loop.schedule(MIN_SCRUB_PAUSE_NANOS, () -> scrubFileAfter(""));
            return;
        }
        String name = file.getName();
        long pauseNanos = Math.max(MIN_SCRUB_PAUSE_NANOS, file.getByteCount() * SCRUB_NANOS_PER_BYTE);
        file.retain();
        environment.workers().execute(Priority.BACKGROUND, () -> {
            try {
                file.verifyChecksums();
            } catch (CorruptSegmentException e) {
                segmentFiles.reportDamage(e);
            } finally {
                file.release();
            }
            loop.execute(() -> loop.schedule(pauseNanos, () -> scrubFileAfter(name)));
        });
    }
}
