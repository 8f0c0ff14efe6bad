package io.orthant.testkit.simulator;

/** A number of a result: the sum of the weights of {@code users}, whose text must name every tag that the weights read. */
record Measure(String label, ModelExpression users, Weight weight) {
    interface Weight {
        int getWeight(int producer, CellState state, int user);
    }

    static Measure ofCount(ModelExpression users) {
        return new Measure("", users, (_, _, _) -> 1);
    }

    /** {@code mask} has a bit for each user of the cell that lies in the query's interval. */
    int computeTotal(int producer, CellState state, int mask) {
        int total = 0;
        for (int bits = mask & users.meaning().selectUsers(producer, state); bits != 0; bits &= bits - 1) {
            total += weight.getWeight(producer, state, Integer.numberOfTrailingZeros(bits));
        }
        return total;
    }

    @Override
    public String toString() {
        return label + users;
    }
}
