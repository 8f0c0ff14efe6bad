package io.orthant.server.runtime;

/** One number per node and cluster that outlives its process, but not a reboot of its machine. Only the event loop may call it. */
public interface MachineMemory {
    /** Switches to the number of that cluster, which no start without a cluster, or in another one, overwrites. May block briefly. */
    void selectCluster(long clusterId);

    /** Returns the last stored value, or 0 if none was stored since the reboot. */
    long loadValue();

    /** Never blocks. */
    void storeValue(long value);
}
