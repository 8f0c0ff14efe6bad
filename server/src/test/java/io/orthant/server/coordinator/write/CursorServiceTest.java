package io.orthant.server.coordinator.write;

import static io.orthant.server.coordinator.write.FakeCluster.implementPartly;
import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import io.orthant.raft.Configuration;
import io.orthant.raft.Member;
import io.orthant.server.coordinator.write.WriteMessages.CursorReply;
import io.orthant.server.coordinator.write.WriteMessages.CursorRequest;
import io.orthant.server.replica.Cursors.Cursor;
import io.orthant.server.replica.LocalReplica;
import io.orthant.server.replica.LocalReplicas;
import io.orthant.server.replica.Outcome;
import io.orthant.server.replica.RangeDescriptor;
import io.orthant.server.replica.ReadView;
import io.orthant.server.replica.Write;
import io.orthant.server.transport.Transport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CursorServiceTest {
    @Test
    @SuppressWarnings("unchecked")
    void creationsInFlightCountAgainstTheLimit() {
        Map<String, String> metadata = new HashMap<>();
        for (int index = 1; index < CursorService.MAX_CURSOR_COUNT; index++) {
            metadata.put("cursor/" + index, "1 value");
        }
        RangeDescriptor descriptor =
                new RangeDescriptor(IdInterval.ALL, new Configuration(1, List.of(new Member(1, "n1", true)), 2));
        ReadView view = new ReadView(descriptor, 1, 1, null, metadata, null, null, 0);
        List<LocalReplica.WriteCallback> callbacks = new ArrayList<>();
        List<Transport.Handler<CursorRequest>> handlers = new ArrayList<>();
        List<CursorReply> replies = new ArrayList<>();
        LocalReplica replica = implementPartly(
                LocalReplica.class,
                Map.of(
                        "getView", _ -> view,
                        "getLeaderNodeId", _ -> "n1",
                        "proposeWrite", arguments -> callbacks.add((LocalReplica.WriteCallback) arguments[1])));
        Transport transport = implementPartly(
                Transport.class,
                Map.of(
                        "register", arguments -> handlers.add((Transport.Handler<CursorRequest>) arguments[1]),
                        "send", arguments -> replies.add((CursorReply) arguments[2])));
        new CursorService(
                        transport, implementPartly(LocalReplicas.class, Map.of("findReplicaContaining", _ -> replica)))
                .start();

        for (String producerId : List.of("first", "second")) {
            handlers.getFirst().handleMessage("n1", new CursorRequest(1, producerId, new Cursor(1, "value"), null));
        }
        callbacks.forEach(callback -> callback.onOutcome(Outcome.NOT_LEADER, 0));
        handlers.getFirst().handleMessage("n1", new CursorRequest(1, "third", new Cursor(1, "value"), null));
        callbacks.getLast().onOutcome(Outcome.DONE, 0);

        assertThat(replies).map(CursorReply::exceedsLimit).containsExactly(false, true, false);
    }

    @Test
    @SuppressWarnings("unchecked")
    void sequencesAscendAcrossLeadersAlsoAfterAnAcceptedLoss() {
        RangeDescriptor descriptor =
                new RangeDescriptor(IdInterval.ALL, new Configuration(1, List.of(new Member(1, "n1", true)), 2));
        List<Long> sequences = new ArrayList<>();
        for (long term : List.of(1L, 9L, (1L << 45) + (1 << 23), (1L << 45) + (1 << 24), (1L << 45) + (1 << 24) + 1)) {
            ReadView view = new ReadView(descriptor, 10 + 2 * sequences.size(), term, null, Map.of(), null, null, 0);
            List<Transport.Handler<CursorRequest>> handlers = new ArrayList<>();
            LocalReplica replica = implementPartly(
                    LocalReplica.class,
                    Map.of(
                            "getView",
                            _ -> view,
                            "proposeWrite",
                            arguments -> sequences.add(((Write) arguments[0]).sequence())));
            Transport transport = implementPartly(
                    Transport.class,
                    Map.of("register", arguments -> handlers.add((Transport.Handler<CursorRequest>) arguments[1])));
            new CursorService(
                            transport,
                            implementPartly(LocalReplicas.class, Map.of("findReplicaContaining", _ -> replica)))
                    .start();

            handlers.getFirst().handleMessage("n1", new CursorRequest(1, "first", new Cursor(1, "value"), null));
        }

        assertThat(sequences).hasSize(5).isSorted().doesNotHaveDuplicates();
    }
}
