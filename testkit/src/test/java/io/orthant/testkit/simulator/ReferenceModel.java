package io.orthant.testkit.simulator;

import io.orthant.bitmap.IdInterval;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The states that each cell may have, given what the clients have sent and been told. It knows nothing of ranges or
 * logs. A read must match, in every cell, one state that was possible between its start and its end (I2 to I5), and
 * one version of each shared tag in all cells.
 */
final class ReferenceModel {
    /** The possible states of the shared cells while their tags have these versions. */
    record SharedStates(List<Integer> versionsByTag, List<Set<CellState>> statesByChunk) {
        static final SharedStates EMPTY = new SharedStates(
                Collections.nCopies(Users.TAGS_PER_PRODUCER, 0),
                Collections.nCopies(Users.CHUNK_COUNT, Set.of(CellState.EMPTY)));
    }

    /** The states that a read in progress may observe. */
    final class Read {
        private final List<Set<CellState>> statesByCell = new ArrayList<>(ReferenceModel.this.statesByCell);
        private final List<List<SharedStates>> sharedHistory = new ArrayList<>(List.of(sharedStates));

        /** Ends the read, so that later writes no longer count. */
        void close() {
            reads.remove(this);
        }

        /** Checks counts that come from one version of each range. */
        void checkCounts(List<ModelExpression> expressions, IdInterval interval, long[] counts) {
            checkTotals(expressions.stream().map(Measure::ofCount).toList(), interval, counts);
        }

        /** Like {@link #checkCounts}, for sums over any weights of the users. */
        void checkTotals(List<Measure> measures, IdInterval interval, long[] totals) {
            requireMatch(
                    measures.stream().map(Measure::users).toList(),
                    states -> findTotalsMismatch(states, measures, interval, totals));
        }

        /** Checks that {@code expression} may have selected a user. */
        void checkNotEmpty(ModelExpression expression, IdInterval interval) {
            requireMatch(
                    List.of(expression),
                    states -> IntStream.range(0, Users.CELL_COUNT)
                                    .anyMatch(cell -> states.get(cell).stream()
                                            .anyMatch(state -> (Users.getUserMask(cell, interval)
                                                            & expression
                                                                    .meaning()
                                                                    .selectUsers(Users.getProducer(cell), state))
                                                    != 0))
                            ? null
                            : expression + " in " + interval + " had no user");
        }

        void checkUserIds(ModelExpression expression, IdInterval interval, long[] userIds) {
            if (!Arrays.equals(
                    userIds, Arrays.stream(userIds).sorted().distinct().toArray())) {
                throw new Violation(
                        Violation.Check.ANSWER, "IDs are not strictly ascending: " + Arrays.toString(userIds));
            }
            int[] usersByCell = new int[Users.CELL_COUNT];
            for (int cell = 0; cell < Users.CELL_COUNT; cell++) {
                for (int user = 0; user < Users.USERS_PER_CELL; user++) {
                    usersByCell[cell] |= Arrays.binarySearch(userIds, Users.getUserId(cell, user)) >= 0 ? 1 << user : 0;
                }
            }
            if (Arrays.stream(usersByCell).map(Integer::bitCount).sum() != userIds.length) {
                throw new Violation(Violation.Check.ANSWER, "IDs that were never added: " + Arrays.toString(userIds));
            }
            requireMatch(List.of(expression), states -> findUsersMismatch(states, expression, interval, usersByCell));
        }

        /** Requires a match for one combination of versions of the shared tags that {@code expressions} read. */
        private void requireMatch(
                List<ModelExpression> expressions, Function<List<Set<CellState>>, @Nullable String> mismatchFinder) {
            if (!checksResults) {
                return;
            }
            List<Integer> readTags = expressions.stream()
                    .flatMap(expression -> expression.listReadTags(Users.SHARED_PRODUCER).stream())
                    .distinct()
                    .toList();
            Map<List<Integer>, List<Set<CellState>>> statesByVersions = new LinkedHashMap<>();
            sharedHistory.stream()
                    .flatMap(List::stream)
                    .forEach(shared -> statesByVersions.merge(
                            readTags.stream().map(shared.versionsByTag::get).toList(),
                            shared.statesByChunk,
                            ReferenceModel::uniteChunkStates));
            Function<List<Set<CellState>>, @Nullable String> sharedMismatchFinder =
                    statesByChunk -> mismatchFinder.apply(Stream.concat(statesByCell.stream(), statesByChunk.stream())
                            .toList());
            if (statesByVersions.values().stream().anyMatch(states -> sharedMismatchFinder.apply(states) == null)) {
                return;
            }
            String mismatch = sharedMismatchFinder.apply(statesByVersions.values().stream()
                    .reduce(ReferenceModel::uniteChunkStates)
                    .orElseThrow());
            if (mismatch != null) {
                throw new Violation(Violation.Check.ANSWER, mismatch);
            }
            throw new Violation(
                    Violation.Check.MIXED_TAG,
                    "only a mixture of tag versions gives this result:\n  "
                            + statesByVersions.values().stream()
                                    .map(sharedMismatchFinder)
                                    .collect(Collectors.joining("\n  ")));
        }

        private static @Nullable String findTotalsMismatch(
                List<Set<CellState>> statesByCell, List<Measure> measures, IdInterval interval, long[] counts) {
            List<List<List<Integer>>> choicesByCell = new ArrayList<>();
            for (int cell = 0; cell < Users.CELL_COUNT; cell++) {
                int mask = Users.getUserMask(cell, interval);
                Set<List<Integer>> choices = new LinkedHashSet<>();
                for (CellState state : statesByCell.get(cell)) {
                    List<Integer> cellCounts = new ArrayList<>(measures.size());
                    for (Measure measure : measures) {
                        cellCounts.add(measure.computeTotal(Users.getProducer(cell), state, mask));
                    }
                    choices.add(cellCounts);
                }
                choicesByCell.add(List.copyOf(choices));
            }
            SumSearch search = new SumSearch(choicesByCell, measures.size());
            return counts.length == measures.size() && search.canReach(counts)
                    ? null
                    : measures + " in " + interval + " counted " + Arrays.toString(counts)
                            + ", which no choice of cell states gives; " + search.describeBounds();
        }

        private static @Nullable String findUsersMismatch(
                List<Set<CellState>> statesByCell, ModelExpression expression, IdInterval interval, int[] usersByCell) {
            for (int cell = 0; cell < Users.CELL_COUNT; cell++) {
                int mask = Users.getUserMask(cell, interval);
                int producer = Users.getProducer(cell);
                int actualUsers = usersByCell[cell];
                if (statesByCell.get(cell).stream()
                        .noneMatch(
                                state -> (mask & expression.meaning().selectUsers(producer, state)) == actualUsers)) {
                    return expression + " in " + interval + " returned users 0x" + Integer.toHexString(actualUsers)
                            + " of producer " + producer + " near ID " + Users.getUserId(cell, 0)
                            + "; possible states: " + statesByCell.get(cell);
                }
            }
            return null;
        }
    }

    /** The cells of the sequential producers. The sets are never modified, so reads share them. */
    private final List<Set<CellState>> statesByCell =
            new ArrayList<>(Collections.nCopies(Users.PRODUCER_COUNT * Users.CHUNK_COUNT, Set.of(CellState.EMPTY)));

    private List<SharedStates> sharedStates = List.of(SharedStates.EMPTY);

    private final List<Read> reads = new ArrayList<>();
    private boolean checksResults = true;

    static Set<CellState> uniteStates(Set<CellState> first, Set<CellState> second) {
        if (first.containsAll(second)) {
            return first;
        }
        Set<CellState> union = new HashSet<>(first);
        union.addAll(second);
        return union;
    }

    static List<Set<CellState>> uniteChunkStates(List<Set<CellState>> first, List<Set<CellState>> second) {
        return IntStream.range(0, Users.CHUNK_COUNT)
                .mapToObj(chunk -> uniteStates(first.get(chunk), second.get(chunk)))
                .toList();
    }

    void setSharedStates(List<SharedStates> sharedStates) {
        this.sharedStates = sharedStates;
        reads.forEach(read -> read.sharedHistory.add(sharedStates));
    }

    /** Accepts all later results, because a recovery is about to lose acknowledged writes. */
    void stopChecks() {
        checksResults = false;
    }

    /** Returns whether {@code error} says that a lossy recovery has kept an operation on whole tags in some ranges only. */
    boolean isLostOperation(@Nullable OrthantException error) {
        return !checksResults && error != null && error.getCode() == ErrorCode.CONFLICT;
    }

    Read openRead() {
        Read read = new Read();
        reads.add(read);
        return read;
    }

    Set<CellState> getStates(int cell) {
        return statesByCell.get(cell);
    }

    void setStates(int cell, Set<CellState> states) {
        statesByCell.set(cell, states);
        for (Read read : reads) {
            read.statesByCell.set(cell, uniteStates(read.statesByCell.get(cell), states));
        }
    }
}
