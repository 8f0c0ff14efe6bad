package io.orthant.testkit.faults;

import io.orthant.client.BundleWriter;
import io.orthant.client.OrthantClient;
import io.orthant.client.api.ImportFormat;
import io.orthant.client.api.QueryOptions;
import io.orthant.client.api.TagCount;
import io.orthant.client.api.TagSelection;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ThreadLocalRandom;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Reads tags that never change and that partition the first IDs, so that a user counted twice or missed shows. */
final class ConstantWorkload {
    /** The size of the union of the {@code dimension_033} data set. */
    static final int USER_COUNT = 3_866_847;

    private static final String PREFIX = "constant:";
    private static final String UNION = "ANY(" + PREFIX + "*)";
    private static final int SYNTHETIC_TAG_COUNT = 24;
    private static final int MAX_LISTED_USERS = 150_000;

    private final Caller caller;

    ConstantWorkload(Caller caller) {
        this.caller = caller;
    }

    /** Imports the zip file of {@code dimension_033}, or without one a random partition of the same IDs. */
    static void loadData(OrthantClient client, @Nullable Path zipFile) throws IOException {
        ByteArrayOutputStream bundle = new ByteArrayOutputStream();
        BundleWriter writer = new BundleWriter(bundle);
        int index = 0;
        for (RoaringBitmap members : zipFile == null ? createPartition() : readPartition(zipFile)) {
            writer.write(PREFIX + index++, members);
        }
        writer.finish();
        client.importData(ImportFormat.BUNDLE, null, false, bundle.toByteArray());
    }

    boolean countUnion() {
        return caller.recordInvariant("the union of the constant tags", USER_COUNT, client -> client.count(UNION));
    }

    void readOnce() {
        RandomGenerator random = ThreadLocalRandom.current();
        long fromId = random.nextInt(USER_COUNT);
        long toId = Math.min(USER_COUNT, fromId + random.nextInt(MAX_LISTED_USERS));
        switch (random.nextInt(8)) {
            case 0 ->
                caller.recordInvariant(
                        "the union of the constant tags from " + fromId,
                        USER_COUNT - fromId,
                        client -> client.count(UNION, QueryOptions.DEFAULT.withInterval(fromId, null))
                                .count());
            case 1 ->
                caller.recordInvariant(
                        "the first wrong index in the listing of [" + fromId + ", " + toId + ")",
                        -1,
                        client -> (long) Arrays.mismatch(
                                IdReads.readUserIds(client, UNION, QueryOptions.DEFAULT.withInterval(fromId, toId)),
                                LongStream.range(fromId, toId).toArray()));
            case 2 ->
                caller.recordInvariant(
                        "the sum of the breakdown by constant tag",
                        USER_COUNT,
                        client -> client
                                .getBreakdown(
                                        "ALL", TagSelection.ofPrefix(PREFIX).withTop(1_000), QueryOptions.DEFAULT)
                                .tags()
                                .stream()
                                .mapToLong(TagCount::count)
                                .sum());
            default -> countUnion();
        }
    }

    private static List<RoaringBitmap> createPartition() {
        List<RoaringBitmap> tags =
                Stream.generate(RoaringBitmap::new).limit(SYNTHETIC_TAG_COUNT).toList();
        RandomGenerator random = new SplittableRandom(0);
        for (int userId = 0; userId < USER_COUNT; userId++) {
            // Each tag is half as dense as the previous one, which gives every encoding.
            tags.get(Math.min(SYNTHETIC_TAG_COUNT - 1, Long.numberOfTrailingZeros(random.nextLong())))
                    .add(userId);
        }
        return tags;
    }

    private static List<RoaringBitmap> readPartition(Path zipFile) throws IOException {
        List<RoaringBitmap> tags = new ArrayList<>();
        try (ZipFile zip = new ZipFile(zipFile.toFile())) {
            for (ZipEntry entry : zip.stream().toList()) {
                String text = new String(zip.getInputStream(entry).readAllBytes(), StandardCharsets.US_ASCII);
                tags.add(RoaringBitmap.bitmapOf(Arrays.stream(text.strip().split(","))
                        .mapToInt(Integer::parseInt)
                        .toArray()));
            }
        }
        return tags;
    }
}
