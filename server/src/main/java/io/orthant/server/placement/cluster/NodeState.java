package io.orthant.server.placement.cluster;

/** A node's state as the controller last published it. Only a hint: it lags by seconds. */
public enum NodeState {
    UP,
    /** Up, and handing over its replicas at an operator's request. */
    DRAINING,
    /** Up and without replicas; it receives none until it is resumed. */
    DRAINED,
    /** Has not reported for a few seconds. It keeps its replicas. */
    DOWN,
    /** Has not reported for so long that its replicas are replaced. */
    DEAD;

    public boolean isRunning() {
        return this != DOWN && this != DEAD;
    }
}
