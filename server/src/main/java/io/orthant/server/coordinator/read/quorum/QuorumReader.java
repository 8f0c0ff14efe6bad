package io.orthant.server.coordinator.read.quorum;

import io.micrometer.core.instrument.Counter;
import io.orthant.server.coordinator.read.rpc.RpcClient;
import io.orthant.server.coordinator.scatter.Scatter;
import io.orthant.server.coordinator.scatter.Ticker;
import io.orthant.server.placement.ClusterView;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.EventLoop;

/** Runs batches directly against the replicas. Only the event loop may call it. */
public final class QuorumReader {
    final EventLoop loop;
    final ClusterView view;
    final Ticker ticker;
    final Hop hop;
    final Counter retryCounter;
    final Counter followerCounter;
    private final Scatter scatter;

    public QuorumReader(Environment environment, ClusterView view, Scatter scatter, RpcClient rpc) {
        this.view = view;
        this.scatter = scatter;
        loop = environment.loop();
        ticker = scatter.ticker();
        hop = new Hop(scatter, rpc, environment.metrics(), true);
        retryCounter = environment.metrics().counter("orthant.read.range.retries");
        followerCounter = environment.metrics().counter("orthant.read.follower.evaluations");
    }

    /** Starts a round for {@code batch}, and returns the number of messages that this took. */
    public int startBatch(Batch batch) {
        return new Round(this, batch).start();
    }

    EvaluatorChoice createChoice() {
        return new EvaluatorChoice(scatter.detector()::checkHealth, scatter.scores()::getScore);
    }
}
