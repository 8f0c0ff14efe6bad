package io.orthant.benchmarks.load;

import io.orthant.benchmarks.check.RequestTimes;
import io.orthant.benchmarks.workload.DataGenerator;
import io.orthant.benchmarks.workload.Dataset;
import io.orthant.benchmarks.workload.IdKind;
import io.orthant.benchmarks.workload.UpdateGenerator;
import io.orthant.benchmarks.workload.UpdatePairs;
import io.orthant.client.OrthantClient;
import io.orthant.client.api.Update;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Sends update requests and keeps their times for the checker. */
final class UpdateStream {
    private static final int RESEND_THREAD_COUNT = 8;

    private final OrthantClient client;
    private final ClientGroup group;
    private final UpdateGenerator generator;
    private final IdKind idKind;
    private final String[] tagNames;
    private final Queue<RequestTimes> acknowledged = new ConcurrentLinkedQueue<>();
    /** By request index: the time of the first attempt, or empty for a request that was never sent. */
    private final Map<Long, Optional<Long>> unacknowledged = new ConcurrentHashMap<>();

    UpdateStream(OrthantClient client, ClientGroup group, DataGenerator data) {
        this.client = client;
        this.group = group;
        generator = new UpdateGenerator(data);
        idKind = data.getDataset().idKind();
        tagNames = new String[data.getDataset().tagCount() + 1];
        Arrays.setAll(tagNames, Dataset::getTagName);
    }

    OpenLoopSender.Request prepareRequest(long requestIndex) {
        List<Update> updates = createUpdates(requestIndex);
        unacknowledged.put(requestIndex, Optional.empty());
        return () -> {
            long sentNanos = group.getNanos();
            unacknowledged.put(requestIndex, Optional.of(sentNanos));
            return client.updateAsync(updates).thenRun(() -> recordAcknowledgement(requestIndex, sentNanos));
        };
    }

    /** Marks a request that an aborted run may have sent. */
    void addUnfinishedRequest(long requestIndex) {
        unacknowledged.put(requestIndex, Optional.of(group.getNanos()));
    }

    /** Sends all failed requests until they succeed, so that the data is known exactly again. */
    void resendFailedRequests() {
        List<Map.Entry<Long, Optional<Long>>> failed = List.copyOf(unacknowledged.entrySet());
        ParallelTasks.forEachIndex("resend", RESEND_THREAD_COUNT, failed.size(), index -> {
            long requestIndex = failed.get(index).getKey();
            long sentNanos = failed.get(index).getValue().orElseGet(group::getNanos);
            List<Update> updates = createUpdates(requestIndex);
            Retries.callWithRetries(() -> client.update(updates));
            recordAcknowledgement(requestIndex, sentNanos);
        });
    }

    Collection<RequestTimes> getRequestTimes() {
        return acknowledged;
    }

    private void recordAcknowledgement(long requestIndex, long sentNanos) {
        acknowledged.add(new RequestTimes(requestIndex, sentNanos, group.getNanos()));
        unacknowledged.remove(requestIndex);
    }

    /** Groups the request's pairs by tag and operation. */
    private List<Update> createUpdates(long requestIndex) {
        UpdatePairs pairs = generator.generateRequest(requestIndex);
        long[] keys = new long[pairs.getPairCount()];
        Arrays.setAll(keys, index -> (2L * pairs.ranks()[index] + (pairs.isRemove()[index] ? 1 : 0)) << 32 | index);
        Arrays.sort(keys);
        List<Update> updates = new ArrayList<>();
        int from = 0;
        for (int to = 1; to <= keys.length; to++) {
            if (to == keys.length || keys[to] >> 32 != keys[from] >> 32) {
                long[] userIndexes = new long[to - from];
                for (int index = from; index < to; index++) {
                    userIndexes[index - from] = pairs.userIds()[(int) keys[index]];
                }
                int pair = (int) keys[from];
                Update.Op operation = pairs.isRemove()[pair] ? Update.Op.REMOVE : Update.Op.ADD;
                updates.add(createUpdate(operation, tagNames[pairs.ranks()[pair]], userIndexes));
                from = to;
            }
        }
        return updates;
    }

    /** May overwrite {@code userIndexes}. */
    private Update createUpdate(Update.Op operation, String tag, long[] userIndexes) {
        if (idKind == IdKind.STRING) {
            return new Update(
                    operation,
                    tag,
                    Arrays.stream(userIndexes).mapToObj(idKind::toText).toList());
        }
        Arrays.setAll(userIndexes, index -> idKind.toInteger(userIndexes[index]));
        return new Update(operation, tag, userIndexes);
    }
}
