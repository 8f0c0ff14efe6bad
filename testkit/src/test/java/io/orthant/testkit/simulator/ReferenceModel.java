package io.orthant.testkit.simulator;

import io.orthant.bitmap.IdInterval;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The states that each cell may have, given what the clients have sent and been told. It knows nothing of ranges or
 * logs. A read must match, in every cell, one state that was possible between its start and its end (I2 to I5).
 */
final class ReferenceModel {
    /** The states that a read in progress may observe. */
    final class Read {
        private final List<Set<CellState>> statesByCell = new ArrayList<>(ReferenceModel.this.statesByCell);

        /** Ends the read, so that later writes no longer count. */
        void close() {
            reads.remove(this);
        }

        /** Checks counts that come from one version of each range. */
        void checkCounts(List<ModelExpression> expressions, IdInterval interval, long[] counts) {
            List<List<List<Integer>>> choicesByCell = new ArrayList<>();
            for (int cell = 0; cell < Users.CELL_COUNT; cell++) {
                int mask = Users.getUserMask(cell, interval);
                Set<List<Integer>> choices = new LinkedHashSet<>();
                for (CellState state : statesByCell.get(cell)) {
                    List<Integer> cellCounts = new ArrayList<>(expressions.size());
                    for (ModelExpression expression : expressions) {
                        cellCounts.add(Integer.bitCount(
                                mask & expression.meaning().selectUsers(Users.getProducer(cell), state)));
                    }
                    choices.add(cellCounts);
                }
                choicesByCell.add(List.copyOf(choices));
            }
            SumSearch search = new SumSearch(choicesByCell, expressions.size());
            if (counts.length != expressions.size() || !search.canReach(counts)) {
                throw new Violation(
                        Violation.Check.ANSWER,
                        expressions + " in " + interval + " counted " + Arrays.toString(counts)
                                + ", which no choice of " + "cell states gives; " + search.describeBounds());
            }
        }

        void checkUserIds(ModelExpression expression, IdInterval interval, long[] userIds) {
            if (!Arrays.equals(
                    userIds, Arrays.stream(userIds).sorted().distinct().toArray())) {
                throw new Violation(
                        Violation.Check.ANSWER, "IDs are not strictly ascending: " + Arrays.toString(userIds));
            }
            int matchedCount = 0;
            for (int cell = 0; cell < Users.CELL_COUNT; cell++) {
                int actualUsers = 0;
                for (int user = 0; user < Users.USERS_PER_CELL; user++) {
                    actualUsers |= Arrays.binarySearch(userIds, Users.getUserId(cell, user)) >= 0 ? 1 << user : 0;
                }
                checkCell(expression, interval, cell, actualUsers);
                matchedCount += Integer.bitCount(actualUsers);
            }
            if (matchedCount != userIds.length) {
                throw new Violation(Violation.Check.ANSWER, "IDs that were never added: " + Arrays.toString(userIds));
            }
        }

        private void checkCell(ModelExpression expression, IdInterval interval, int cell, int actualUsers) {
            int mask = Users.getUserMask(cell, interval);
            for (CellState state : statesByCell.get(cell)) {
                if ((mask & expression.meaning().selectUsers(Users.getProducer(cell), state)) == actualUsers) {
                    return;
                }
            }
            throw new Violation(
                    Violation.Check.ANSWER,
                    expression + " in " + interval + " returned users 0x" + Integer.toHexString(actualUsers)
                            + " of producer "
                            + Users.getProducer(cell) + " near ID " + Users.getUserId(cell, 0) + "; possible states: "
                            + statesByCell.get(cell));
        }
    }

    /** The sets are never modified, so reads share them. */
    private final List<Set<CellState>> statesByCell =
            new ArrayList<>(Collections.nCopies(Users.CELL_COUNT, Set.of(CellState.EMPTY)));

    private final List<Read> reads = new ArrayList<>();

    static Set<CellState> uniteStates(Set<CellState> first, Set<CellState> second) {
        if (first.containsAll(second)) {
            return first;
        }
        Set<CellState> union = new HashSet<>(first);
        union.addAll(second);
        return union;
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
