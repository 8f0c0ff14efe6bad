package io.orthant.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.raft.RaftMessage.Append;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A follower that is short of memory drops appends with entries, and still answers heartbeats. */
class SendWindowTest {
    private static final int ENTRY_BYTES = 8 << 10;
    private static final int TICKS_PER_SECOND = 20;

    private final TestGroup group = new TestGroup();
    private long maxAcceptedBytes;
    private long droppedBytes;
    private long lastIndex;

    @BeforeEach
    void appendBacklog() {
        Leader leader = group.elect(1);
        group.dropFilter = packet -> {
            long byteCount = packet.recipientId() == 3 && packet.message() instanceof Append append
                    ? (long) append.entries().size() * ENTRY_BYTES
                    : 0;
            droppedBytes += byteCount > maxAcceptedBytes ? byteCount : 0;
            return byteCount > maxAcceptedBytes;
        };
        for (int entryCount = 0; entryCount < 1_000; entryCount++) {
            lastIndex = leader.append(null, new byte[ENTRY_BYTES]);
        }
        group.runTicks(2 * TICKS_PER_SECOND);
        droppedBytes = 0;
    }

    @Test
    void leaderRepeatsOneEntryPerHeartbeatWhileTheFollowerDropsAll() {
        group.runTicks(10 * RaftNode.HEARTBEAT_TICKS);

        assertThat(droppedBytes).isBetween((long) ENTRY_BYTES, 10L * ENTRY_BYTES);
    }

    @Test
    void followerCatchesUpWithinAHeartbeatOnceItAcceptsEntries() {
        maxAcceptedBytes = Long.MAX_VALUE;

        group.runTicks(RaftNode.HEARTBEAT_TICKS);

        assertThat(group.getNode(3).getLog().getLastIndex()).isEqualTo(lastIndex);
    }

    @Test
    void followerAdvancesWhileItDropsOnlyLargeAppends() {
        maxAcceptedBytes = 64 << 10;

        group.runTicks(TICKS_PER_SECOND);

        assertThat(group.getNode(3).getLog().getLastIndex()).isGreaterThan(50);
    }
}
