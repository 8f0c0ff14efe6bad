package io.orthant.server.runtime;

/** One number per node that outlives its process, but not a reboot of its machine. Only the event loop may call it. */
public interface MachineMemory {
    /** Returns the last stored value, or 0 if none was stored since the reboot. */
    long loadValue();

    /** Never blocks. */
    void storeValue(long value);
}
