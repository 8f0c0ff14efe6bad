package io.orthant.benchmarks.check;

import io.orthant.benchmarks.workload.Query;

/**
 * An answer with what its check needs in every chunk. Requests are identified by their position in order of
 * acknowledgement, and operands by their bit in a mask.
 *
 * @param acknowledgedCount the requests acknowledged before the query was sent, which the answer must include
 * @param fromSendIndex in order of sending, the first of the other requests
 * @param toSendIndex the number of requests that were sent before the reply, which the answer may include
 */
record PendingAnswer(
        Answer answer,
        int acknowledgedCount,
        int fromSendIndex,
        int toSendIndex,
        int[] ranks,
        int[] groupMasks,
        int excludedMask) {

    static PendingAnswer create(Answer answer, int acknowledgedCount, int fromSendIndex, int toSendIndex) {
        Query query = answer.query();
        int[] groupMasks = new int[query.groups().length];
        int bit = 0;
        for (int group = 0; group < groupMasks.length; group++) {
            groupMasks[group] = ((1 << query.groups()[group].length) - 1) << bit;
            bit += query.groups()[group].length;
        }
        return new PendingAnswer(
                answer, acknowledgedCount, fromSendIndex, toSendIndex, query.listRanks(), groupMasks, -1 << bit);
    }

    /** Returns the operand's bit, or 0 if the query does not use the tag. */
    int findOperandBit(int rank) {
        for (int index = 0; index < ranks.length; index++) {
            if (ranks[index] == rank) {
                return 1 << index;
            }
        }
        return 0;
    }

    /** Returns 1 if a user matches whose memberships are {@code groupBits} in the groups and {@code excludedBits} in the exclusions. */
    int countUser(int groupBits, int excludedBits) {
        for (int mask : groupMasks) {
            if ((groupBits & mask) == 0) {
                return 0;
            }
        }
        return (excludedBits & excludedMask) == 0 ? 1 : 0;
    }
}
