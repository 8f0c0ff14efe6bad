package io.orthant.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import io.orthant.server.replica.Cursors.Cursor;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class CursorsTest extends ReplicaHostFixture {
    @Test
    void cursorStaysInTheFirstRangeAcrossASplitAndARestart() {
        Cursor cursor = new Cursor(7, "two words");
        addUsers(0, 1);
        assertThat(propose(0, new Write(IdInterval.ALL, "leader", 1, Cursors.createUpdate("consumer", cursor))))
                .isEqualTo(Outcome.DONE);
        split(1);
        simulation.runFor(Duration.ofSeconds(1));
        List.of("n1", "n2", "n3").forEach(this::restartNode);
        simulation.runFor(Duration.ofSeconds(3));

        assertThat(readCursor(0)).isEqualTo(cursor);
        assertThat(readCursor(CHUNK_SIZE)).isEqualTo(Cursor.ABSENT);
    }

    private Cursor readCursor(long userId) {
        return Cursors.readCursor(
                hosts.get("n2").findReplicaContaining(userId).getView().metadata(), "consumer");
    }
}
