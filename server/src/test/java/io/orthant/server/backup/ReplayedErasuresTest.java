package io.orthant.server.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.client.api.StreamPosition;
import io.orthant.client.api.StreamSegment;
import io.orthant.server.ExpectedToFail;
import io.orthant.server.replica.erasures.Erasure;
import io.orthant.server.replica.erasures.ErasureSource;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ReplayedErasuresTest {
    /** The backup is at offset 50, and at 80 for the users from 10 on. */
    private final ReplayedErasures replayed = new ReplayedErasures(List.of(
            new StreamSegment("a", 0, 10L, new StreamPosition(1, 50, "")),
            new StreamSegment("a", 10, null, new StreamPosition(1, 80, ""))));

    @Test
    void backupIncludesABatchForTheUsersWhosePositionHasPassedIt() {
        assertThat(omitIncludedUsers(new ErasureSource("a", 1, 40, 50), 9, 10)).isEmpty();
        assertThat(omitIncludedUsers(new ErasureSource("a", 1, 40, 51), 9, 10)).containsExactly(9);
        assertThat(omitIncludedUsers(new ErasureSource("a", 2, 40, 50), 9, 10)).containsExactly(9, 10);
        assertThat(omitIncludedUsers(new ErasureSource("b", 1, 40, 50), 9, 10)).containsExactly(9, 10);
    }

    @Test
    void batchAcrossThePositionOrAfterASeekIsIncludedOnlyForAKnownDeletion() {
        replayed.addErasure(createDeletion(1), new ErasureSource("a", 1, 10, 20));
        replayed.addErasure(createDeletion(2), new ErasureSource("a", 1, 20, 30));
        replayed.addErasure(createDeletion(3), new ErasureSource("a", 1, 45, 55));

        assertThat(omitIncludedUsers(new ErasureSource("a", 1, 20, 99), 1, 2, 3, 4))
                .containsExactly(1, 3, 4);
        assertThat(omitIncludedUsers(new ErasureSource("a", 2, 0, 20), 1, 2, 3, 4))
                .containsExactly(2, 3, 4);
    }

    /** The user is deleted at offset 15, and again at offset 90, which only the replay has read. */
    @Test
    @ExpectedToFail(reason = "a batch does not record the offset of each deletion", message = "could not find")
    void secondDeletionInABatchAcrossThePositionApplies() {
        replayed.addErasure(createDeletion(1), new ErasureSource("a", 1, 10, 20));

        assertThat(omitIncludedUsers(new ErasureSource("a", 1, 0, 99), 1)).containsExactly(1);
    }

    private long[] omitIncludedUsers(ErasureSource source, long... userIds) {
        return replayed.omitIncludedUsers(createDeletion(userIds), source).toArray();
    }

    private static Erasure createDeletion(long... userIds) {
        return new Erasure(1, Erasure.Kind.DELETE, IdSet.of(userIds).toBytes(), Map.of());
    }
}
