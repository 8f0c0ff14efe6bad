package io.orthant.cli.importing;

import io.netty.util.collection.LongObjectHashMap;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.cli.importing.source.Source;
import io.orthant.cli.importing.source.SourceList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Refuses profiles whose result depends on an order that a shell pattern may have chosen: it expands {@code day=*} to {@code day=10
 * day=9}, and a user's last row decides.
 */
final class ArgumentOrderCheck {
    private static final int PARTITION_GROWTH_FACTOR = 4;

    private final List<Source> sources;
    private final BiConsumer<Source, Consumer<UpdateBatch>> reader;
    private final long maxUserCount;

    /** @param reader passes the updates of a source to the consumer */
    ArgumentOrderCheck(List<Source> sources, BiConsumer<Source, Consumer<UpdateBatch>> reader, long maxHeapBytes) {
        this.sources = sources;
        this.reader = reader;
        maxUserCount = Math.max(1, maxHeapBytes / RemovedPairs.PAIR_BYTES);
    }

    /** @throws IllegalArgumentException if a longer number precedes a shorter one, and a user has rows in two files that are out of order */
    void checkOrder() {
        // Such names have fields of a fixed width, as hexadecimal counters do, and sort as text.
        if (sources.stream()
                        .map(source -> source.location().length())
                        .distinct()
                        .count()
                == 1) {
            return;
        }
        if (IntStream.range(1, sources.size())
                .noneMatch(index -> hasLongerNumber(
                        sources.get(index - 1).location(), sources.get(index).location()))) {
            return;
        }
        int partitionCount = 1;
        while (!checkPartitions(partitionCount)) {
            partitionCount *= PARTITION_GROWTH_FACTOR;
        }
    }

    /** Returns whether the first difference is a number that is greater in {@code first}, and has more digits there. */
    private static boolean hasLongerNumber(String first, String second) {
        int index = Arrays.mismatch(first.toCharArray(), second.toCharArray());
        return SourceList.NAME_ORDER.compare(first, second) > 0
                && countDigits(first, index) > countDigits(second, index);
    }

    private static long countDigits(String text, int startIndex) {
        return text.chars().skip(startIndex).takeWhile(Character::isDigit).count();
    }

    private boolean checkPartitions(int partitionCount) {
        return IntStream.range(0, partitionCount).allMatch(index -> checkPartition(index, partitionCount));
    }

    /** Returns false if the partition has over {@link #maxUserCount} users. */
    private boolean checkPartition(int partitionIndex, int partitionCount) {
        LongObjectHashMap<Source> lastSources = new LongObjectHashMap<>();
        for (Source source : sources) {
            reader.accept(source, batch -> {
                for (UpdateBatch.Cursor update = batch.openCursor(); update.next(); ) {
                    for (IdSet.Cursor userIds = update.getIds(); userIds.next(); ) {
                        IdSet.Cursor chunk = userIds;
                        chunk.forEachId(userId -> {
                            long key = RemovedPairs.computeKey(userId);
                            if (lastSources.size() > maxUserCount
                                    || RemovedPairs.computePartition(key, partitionCount) != partitionIndex) {
                                return;
                            }
                            Source earlier = lastSources.put(key, source);
                            if (earlier != null && isOutOfOrder(earlier, source)) {
                                throw createError(earlier, source, RemovedPairs.describeUser(chunk, userId));
                            }
                        });
                    }
                }
            });
            if (lastSources.size() > maxUserCount) {
                return false;
            }
        }
        return true;
    }

    private static boolean isOutOfOrder(Source earlier, Source later) {
        return !earlier.location().equals(later.location())
                && SourceList.NAME_ORDER.compare(earlier.location(), later.location()) > 0;
    }

    private static IllegalArgumentException createError(Source earlier, Source later, String user) {
        return new IllegalArgumentException(
                "the user " + user + " has rows in " + earlier.location() + " and "
                        + later.location()
                        + ", and the last row decides, but the arguments are not in the order of their numbers,"
                        + " as after a shell pattern; pass their directory or, to keep this order, --in-order; nothing was imported");
    }
}
