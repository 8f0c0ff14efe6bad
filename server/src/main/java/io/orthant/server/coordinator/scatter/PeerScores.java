package io.orthant.server.coordinator.scatter;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.orthant.server.runtime.EventLoop;
import java.util.HashMap;
import java.util.Map;

/**
 * Estimates how many times as long as a typical node each peer takes to evaluate, from its latency, which includes
 * its backlog. Without news a score returns to 1, so an avoided node gets work again. Only the event loop may call it.
 */
public final class PeerScores {
    /** Added to both sides of a ratio of latencies, so that the jitter of an idle cluster moves no work. */
    private static final double JITTER_NANOS = (double) MILLISECONDS.toNanos(10);

    /** About as long as a garbage collection or a checkpoint slows a small machine. */
    private static final double DECAY_NANOS = (double) MILLISECONDS.toNanos(500);

    private static final double SAMPLE_WEIGHT = 0.25;
    private static final double MAX_SLOWDOWN = 64;

    private static final class Score {
        double slowdown = 1;

        long updateNanos;
    }

    private final EventLoop loop;
    private final Map<String, Score> scoresByNodeId = new HashMap<>();

    PeerScores(EventLoop loop) {
        this.loop = loop;
    }

    public double getScore(String nodeId) {
        return getDecayedScore(nodeId).slowdown;
    }

    public void recordLatency(String nodeId, long latencyNanos, long typicalNanos) {
        Score score = getDecayedScore(nodeId);
        score.slowdown += (computeRatio(latencyNanos, typicalNanos) - score.slowdown) * SAMPLE_WEIGHT;
    }

    /** Records that a hedge, though sent much later, finished first, so that the node's latency stays unknown. */
    public void recordLostHedge(String nodeId) {
        Score score = getDecayedScore(nodeId);
        score.slowdown = Math.min(MAX_SLOWDOWN, 2 * score.slowdown);
    }

    private static double computeRatio(long nanos, long typicalNanos) {
        return Math.min(MAX_SLOWDOWN, ((double) nanos + JITTER_NANOS) / ((double) typicalNanos + JITTER_NANOS));
    }

    private Score getDecayedScore(String nodeId) {
        long now = loop.getNanoTime();
        Score score = scoresByNodeId.get(nodeId);
        if (score == null) {
            score = new Score();
            scoresByNodeId.put(nodeId, score);
        } else {
            double weight = StrictMath.exp((double) (score.updateNanos - now) / DECAY_NANOS);
            score.slowdown = StrictMath.pow(score.slowdown, weight);
        }
        score.updateNanos = now;
        return score;
    }
}
