package io.orthant.benchmarks.peers;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.orthant.benchmarks.workload.DataGenerator;
import io.orthant.benchmarks.workload.Dataset;
import io.orthant.benchmarks.workload.UpdateGenerator;
import io.orthant.benchmarks.workload.UpdatePairs;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.roaringbitmap.RoaringBitmap;

/**
 * The data of a run: tags ranked from 1 by decreasing density, and updates that follow the first load.
 *
 * @param name identifies the first load
 */
record TagSource(String name, int tagCount, int chunkCount, Reader reader, List<UpdatePairs> updates) {
    interface Reader {
        /** Returns a new bitmap with the members of the first load in {@code [fromChunk, toChunk)}. */
        RoaringBitmap readMembers(int rank, int fromChunk, int toChunk);
    }

    private static final ThreadLocal<char[]> SCRATCH = ThreadLocal.withInitial(() -> new char[Dataset.CHUNK_SIZE]);

    static TagSource generate(Dataset dataset, int updateRequestCount) {
        DataGenerator data = new DataGenerator(dataset);
        UpdateGenerator updates = new UpdateGenerator(data);
        return new TagSource(
                "%d-users-%d-tags-density-%s-seed-%d"
                        .formatted(dataset.userCount(), dataset.tagCount(), dataset.densityFactor(), dataset.seed()),
                dataset.tagCount(),
                (int) Math.ceilDiv(updates.getUserCountAfter(updateRequestCount), Dataset.CHUNK_SIZE),
                (rank, fromChunk, toChunk) -> data.generateBitmap(rank, fromChunk, toChunk, SCRATCH.get()),
                IntStream.range(0, updateRequestCount)
                        .parallel()
                        .mapToObj(updates::generateRequest)
                        .toList());
    }

    /** Reads an archive of RoaringBitmap's real data sets, in which each entry lists the IDs of one set. */
    static TagSource readArchive(Path archive) throws IOException {
        List<RoaringBitmap> sets = new ArrayList<>();
        try (ZipFile zip = new ZipFile(archive.toFile())) {
            for (ZipEntry entry : Collections.list(zip.entries())) {
                String text = new String(zip.getInputStream(entry).readAllBytes(), US_ASCII);
                sets.add(RoaringBitmap.bitmapOf(Arrays.stream(text.strip().split(","))
                        .mapToInt(Integer::parseInt)
                        .toArray()));
            }
        }
        sets.sort(Comparator.comparingInt(RoaringBitmap::getCardinality).reversed());
        int lastId = sets.stream().mapToInt(RoaringBitmap::last).max().orElseThrow();
        return new TagSource(
                archive.getFileName().toString(),
                sets.size(),
                lastId / Dataset.CHUNK_SIZE + 1,
                (rank, fromChunk, toChunk) -> sets.get(rank - 1)
                        .selectRange((long) fromChunk << Dataset.CHUNK_BITS, (long) toChunk << Dataset.CHUNK_BITS),
                List.of());
    }

    /** Returns the members of the tags of {@code ranks} after the updates. */
    Map<Integer, RoaringBitmap> readFinalMembers(Set<Integer> ranks) {
        Map<Integer, RoaringBitmap> members = new ConcurrentHashMap<>();
        ranks.parallelStream().forEach(rank -> members.put(rank, reader.readMembers(rank, 0, chunkCount)));
        for (UpdatePairs pairs : updates) {
            for (int index = 0; index < pairs.getPairCount(); index++) {
                RoaringBitmap tag = members.get(pairs.ranks()[index]);
                if (tag != null && pairs.isRemove()[index]) {
                    tag.remove((int) pairs.userIds()[index]);
                } else if (tag != null) {
                    tag.add((int) pairs.userIds()[index]);
                }
            }
        }
        return new TreeMap<>(members);
    }
}
