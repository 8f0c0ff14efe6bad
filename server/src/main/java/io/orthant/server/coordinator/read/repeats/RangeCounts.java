package io.orthant.server.coordinator.read.repeats;

import io.orthant.bitmap.evaluation.Evaluator;
import io.orthant.bitmap.evaluation.Plan;
import io.orthant.bitmap.evaluation.StoredSets;
import io.orthant.bitmap.memory.MemoryAccount;
import io.orthant.bitmap.storage.EditPosition;
import io.orthant.bitmap.storage.RangeVersion;
import io.orthant.server.coordinator.read.protocol.Message;
import io.orthant.server.coordinator.read.repeats.CountHistory.StoredCount;
import io.orthant.server.replica.range.ReadView;
import java.util.Arrays;
import java.util.OptionalLong;

/** Reads and stores the counts of a whole range on one leased version. One thread at a time may use it. */
public final class RangeCounts {
    private final CountExchange exchange;
    private final ReadView view;
    private final int replicaIndex;
    private final long startNanos;
    private final EditPosition position;
    private final int dictionaryEpoch;
    private long[] sharedWords = {};
    private int sharedWordCount;

    RangeCounts(CountExchange exchange, ReadView view, int replicaIndex, long startNanos) {
        this.startNanos = startNanos;
        this.exchange = exchange;
        this.view = view;
        this.replicaIndex = replicaIndex;
        position = view.data().getEditPosition();
        dictionaryEpoch = view.data().getTagDictionary().getEpoch();
    }

    /** Returns the count on this version and stores it, unless it needs a scan. */
    public OptionalLong computeCount(CountHistory history, Plan plan, StoredSets storedSets, MemoryAccount memory) {
        StoredCount stored = history.findCount(replicaIndex);
        OptionalLong change = stored == null ? OptionalLong.empty() : computeChange(stored, plan, storedSets, memory);
        if (stored == null || change.isEmpty()) {
            return OptionalLong.empty();
        }
        long count = stored.count() + change.getAsLong();
        storeCount(history, count);
        return OptionalLong.of(count);
    }

    public void storeCount(CountHistory history, long count) {
        history.storeCount(replicaIndex, new StoredCount(position, dictionaryEpoch, count));
        if (history.takeSharingTurn(startNanos)) {
            if (sharedWordCount == sharedWords.length) {
                sharedWords =
                        Arrays.copyOf(sharedWords, 2 * sharedWordCount + 16 * Message.RangeCounts.WORDS_PER_COUNT);
            }
            sharedWords[sharedWordCount++] = history.key.high();
            sharedWords[sharedWordCount++] = history.key.low();
            sharedWords[sharedWordCount++] = count;
        }
    }

    /** Queues the stored counts of repeated expressions for the range's other replicas. It must be the last call. */
    public void shareCounts() {
        if (sharedWordCount > 0) {
            exchange.queueCounts(view.descriptor(), view.appliedIndex(), Arrays.copyOf(sharedWords, sharedWordCount));
        }
    }

    private OptionalLong computeChange(StoredCount stored, Plan plan, StoredSets storedSets, MemoryAccount memory) {
        if (stored.position().equals(position)) {
            return OptionalLong.of(0);
        }
        RangeVersion version = view.data();
        OptionalLong change = Evaluator.computeCountChange(plan, version, stored.position(), storedSets, memory);
        // A later dictionary may have forgotten a dropped tag of the plan, whose edits were then not read.
        return stored.dictionaryEpoch() == version.getTagDictionary().getEpoch() ? change : OptionalLong.empty();
    }
}
