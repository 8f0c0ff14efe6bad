package io.orthant.server.coordinator.scatter;

import io.orthant.server.placement.ClusterView;
import io.orthant.server.runtime.Environment;
import io.orthant.server.transport.Transport;

/** The state that all coordinators of a node share. Only the event loop may call its components. */
public record Scatter(
        Ticker ticker,
        FailureDetector detector,
        PeerScores scores,
        HedgeBudget hedgeBudget,
        Grid grid,
        StageTimers timers) {
    public static Scatter create(Environment environment, Transport transport, ClusterView view, FanOut fanOut) {
        Ticker ticker = new Ticker(environment.loop());
        FailureDetector detector = new FailureDetector(environment, transport, ticker);
        return new Scatter(
                ticker,
                detector,
                new PeerScores(environment.loop()),
                new HedgeBudget(),
                new Grid(environment, view, detector, fanOut),
                new StageTimers(environment.metrics()));
    }

    /** Registers the message handlers. */
    public void start() {
        detector.start();
    }
}
