package io.orthant.benchmarks.peers;

import io.orthant.benchmarks.workload.Query;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Evaluates with a Roaring library as an expert would: in buckets that keep intermediate results in the cache, smallest
 * group first, in place, and with a last step that only counts.
 */
final class LibraryEngine<B> implements Engine {
    /** The operations of a Roaring library on its bitmap type. Methods with {@code InPlace} change the first argument. */
    interface Library<B> {
        B convert(RoaringBitmap bitmap);

        long getByteCount(B bitmap);

        B or(B left, B right);

        B orMany(List<B> bitmaps);

        B and(B left, B right);

        void orInPlace(B left, B right);

        void andInPlace(B left, B right);

        void andNotInPlace(B left, B right);

        long count(B bitmap);

        long countOr(B left, B right);

        long countAnd(B left, B right);

        long countAndNot(B left, B right);

        void free(B bitmap);
    }

    private final String name;
    private final Library<B> library;
    private final int bucketCount;
    private final Map<Integer, List<B>> buckets = new HashMap<>();
    private final Map<Integer, Long> cardinalities = new HashMap<>();
    private final double bytesPerPair;
    /** The intermediate results of the current bucket. */
    private final List<B> temporaries = new ArrayList<>();

    LibraryEngine(String name, Library<B> library, int bucketBits, PeerData data) {
        this.name = name;
        this.library = library;
        bucketCount = data.getBucketCount(bucketBits);
        data.tags().forEach((rank, members) -> {
            cardinalities.put(rank, members.getLongCardinality());
            buckets.put(
                    rank,
                    IntStream.range(0, bucketCount)
                            .mapToObj(bucket -> library.convert(data.getBucket(rank, bucketBits, bucket)))
                            .toList());
        });
        long byteCount = buckets.values().stream()
                .flatMap(List::stream)
                .mapToLong(library::getByteCount)
                .sum();
        bytesPerPair = (double) byteCount / (double) data.getPairCount();
    }

    @Override
    public String getName() {
        return name;
    }

    @Override
    public Map<String, ToLongFunction<Query>> getStrategies() {
        return Map.of(
                "multi-way OR", query -> count(query, true, false),
                "pairwise OR", query -> count(query, false, false),
                "distributed AND", query -> count(query, true, true));
    }

    @Override
    public double getBytesPerPair() {
        return bytesPerPair;
    }

    private long count(Query query, boolean isMultiWay, boolean isDistributed) {
        List<List<List<B>>> groups = Arrays.stream(query.groups())
                .sorted(Comparator.comparingLong(group ->
                        Arrays.stream(group).mapToLong(this::getCardinality).sum()))
                .map(this::listTags)
                .toList();
        List<List<B>> excluded = listTags(query.excluded());
        long count = 0;
        for (int bucket = 0; bucket < bucketCount; bucket++) {
            count += countBucket(groups, selectBucket(excluded, bucket), bucket, isMultiWay, isDistributed);
            temporaries.forEach(library::free);
            temporaries.clear();
        }
        return count;
    }

    private long countBucket(
            List<List<List<B>>> groups, List<B> excluded, int bucket, boolean isMultiWay, boolean isDistributed) {
        List<B> first = selectBucket(groups.getFirst(), bucket);
        if (groups.size() == 1 && excluded.isEmpty() && first.size() > 1) {
            return isMultiWay
                    ? library.count(unite(first, true))
                    : library.countOr(unite(first.subList(0, first.size() - 1), false), first.getLast());
        }
        B result = unite(first, isMultiWay);
        boolean isTemporary = first.size() > 1;
        for (int index = 1; index < groups.size(); index++) {
            List<B> group = selectBucket(groups.get(index), bucket);
            if (isDistributed) {
                for (int position = 0; position < group.size(); position++) {
                    group.set(position, register(library.and(result, group.get(position))));
                }
                result = unite(group, isMultiWay);
            } else if (index == groups.size() - 1 && excluded.isEmpty()) {
                return library.countAnd(result, unite(group, isMultiWay));
            } else if (isTemporary) {
                library.andInPlace(result, unite(group, isMultiWay));
            } else {
                result = register(library.and(result, unite(group, isMultiWay)));
            }
            isTemporary = true;
        }
        if (excluded.isEmpty()) {
            return library.count(result);
        }
        if (!isDistributed || !isTemporary) {
            return library.countAndNot(result, unite(excluded, isMultiWay));
        }
        for (B tag : excluded.subList(0, excluded.size() - 1)) {
            library.andNotInPlace(result, tag);
        }
        return library.countAndNot(result, excluded.getLast());
    }

    private B unite(List<B> bitmaps, boolean isMultiWay) {
        if (bitmaps.size() == 1) {
            return bitmaps.getFirst();
        }
        if (isMultiWay) {
            return register(library.orMany(bitmaps));
        }
        B union = register(library.or(bitmaps.get(0), bitmaps.get(1)));
        for (int index = 2; index < bitmaps.size(); index++) {
            library.orInPlace(union, bitmaps.get(index));
        }
        return union;
    }

    private B register(B temporary) {
        temporaries.add(temporary);
        return temporary;
    }

    /** Returns the buckets of each tag, largest tag first, so that a union becomes a bitset early. */
    private List<List<B>> listTags(int[] ranks) {
        return Arrays.stream(ranks)
                .boxed()
                .sorted(Comparator.comparingLong(this::getCardinality).reversed())
                .map(rank -> Objects.requireNonNull(buckets.get(rank)))
                .toList();
    }

    private List<B> selectBucket(List<List<B>> tags, int bucket) {
        List<B> bitmaps = new ArrayList<>(tags.size());
        for (List<B> tag : tags) {
            bitmaps.add(tag.get(bucket));
        }
        return bitmaps;
    }

    private long getCardinality(int rank) {
        return Objects.requireNonNull(cardinalities.get(rank));
    }
}
