package io.orthant.raft;

/**
 * Names the holder of a vote. Both IDs are random, and 0 stands for an unknown one.
 *
 * @param storeId changes when the replica's files are known to have lost state: the disk is empty, damaged or rolled back
 * @param incarnationId changes whenever a starting process cannot prove that its disk is current, as after a reboot
 */
public record Identity(long storeId, long incarnationId) {
    /** Equals the identity of no replica. */
    public static final Identity UNKNOWN = new Identity(0, 0);

    public Identity withStoreId(long newStoreId) {
        return new Identity(newStoreId, incarnationId);
    }

    public Identity withIncarnationId(long newIncarnationId) {
        return new Identity(storeId, newIncarnationId);
    }
}
