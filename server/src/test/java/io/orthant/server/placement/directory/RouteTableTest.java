package io.orthant.server.placement.directory;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import io.orthant.raft.Configuration;
import io.orthant.raft.Member;
import io.orthant.server.placement.cluster.Route;
import io.orthant.server.replica.TestMembers;
import io.orthant.server.replica.range.RangeDescriptor;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class RouteTableTest {
    private static final long CHUNK = 1 << IdInterval.CHUNK_BITS;

    private static RouteTable createTable() {
        return new RouteTable(new AtomicLong()::incrementAndGet);
    }

    private static RangeDescriptor createDescriptor(IdInterval interval, long generation) {
        List<Member> members = List.of(
                TestMembers.createVoter(1, "a"),
                TestMembers.createVoter(2, "b"),
                TestMembers.createVoter(3, "g" + generation));
        return new RangeDescriptor(interval, new Configuration(generation, members, 4));
    }

    @Test
    void anyOrderOfDescriptorsGivesTheNewestAndAlwaysTiles() {
        for (int seed = 0; seed < 200; seed++) {
            java.util.Random random = new java.util.Random(seed);
            List<RangeDescriptor> current = new ArrayList<>(List.of(createDescriptor(IdInterval.ALL, 1)));
            List<RangeDescriptor> history = new ArrayList<>(current);
            for (int step = 0; step < 30; step++) {
                int index = random.nextInt(current.size());
                RangeDescriptor parent = current.remove(index);
                IdInterval bounds = parent.interval();
                long atId = bounds.firstId() + random.nextLong(1, 64) * CHUNK;
                List<IdInterval> parts = bounds.contains(atId)
                        ? List.of(new IdInterval(bounds.firstId(), atId - 1), new IdInterval(atId, bounds.lastId()))
                        : List.of(bounds);
                List<RangeDescriptor> children = parts.stream()
                        .map(part -> createDescriptor(part, parent.getGeneration() + 1))
                        .toList();
                current.addAll(index, children);
                history.addAll(children);
            }
            Collections.shuffle(history, random);
            RouteTable table = createTable();
            for (RangeDescriptor descriptor : history) {
                table.learnRoute(descriptor, null, 0);
                long nextId = 0;
                for (Route route : table.getRoutes(IdInterval.ALL)) {
                    assertThat(route.getInterval().firstId()).isEqualTo(nextId);
                    nextId = route.getInterval().lastId() + 1;
                }
                assertThat(nextId - 1).isEqualTo(Long.MAX_VALUE);
            }
            assertThat(table.getRoutes(IdInterval.ALL))
                    .extracting(Route::descriptor)
                    .isEqualTo(current);
        }
    }

    @Test
    void leaderOfAnOlderTermOrGenerationIsIgnored() {
        RouteTable table = createTable();
        table.learnRoute(createDescriptor(IdInterval.ALL, 5), "a", 7);
        List<Route> routes = table.getRoutes(IdInterval.ALL);

        table.learnRoute(createDescriptor(IdInterval.ALL, 5), "b", 6);
        table.learnRoute(createDescriptor(IdInterval.ALL, 4), "b", RouteTable.UNKNOWN_TERM);
        table.learnRoute(createDescriptor(IdInterval.ALL, 5), null, RouteTable.UNKNOWN_TERM);
        assertThat(table.getRoutes(IdInterval.ALL)).isSameAs(routes);

        table.learnRoute(createDescriptor(IdInterval.ALL, 5), "b", RouteTable.UNKNOWN_TERM);
        assertThat(table.getRoutes(IdInterval.ALL))
                .extracting(Route::leaderNodeId)
                .containsExactly("b");
    }

    @Test
    void guessesAreNotPassedOn() {
        RouteTable table = createTable();
        RangeDescriptor middle = createDescriptor(new IdInterval(CHUNK, 2 * CHUNK - 1), 3);

        table.learnRoute(middle, "a", 1);

        assertThat(table.getRoutes(IdInterval.ALL)).hasSize(3);
        assertThat(table.getRecordsAfter(0))
                .extracting(record -> record.route().descriptor())
                .containsExactly(middle);
    }
}
