package io.orthant.cli.importing.prefix;

import io.orthant.bitmap.expression.TagInterval;
import io.orthant.bitmap.expression.TagNames;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.ids.ValueUpdates;
import io.orthant.cli.importing.prefix.PairSorter.Size;
import io.orthant.cli.importing.source.ImportSettings;
import io.orthant.client.OrthantClient;
import io.orthant.client.OrthantException;
import io.orthant.client.api.IdType;
import io.orthant.client.api.ImportFormat;
import io.orthant.client.api.ImportParameters;
import io.orthant.client.api.ImportResponse;
import io.orthant.client.api.QueryOptions;
import io.orthant.client.api.ReplacedPrefix;
import io.orthant.client.api.TagCount;
import io.orthant.client.api.TagsResponse;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Makes an input the whole content of a prefix. It first sorts the input by tag into a temporary file, so nothing changes unless all of the
 * input is valid. Then it cuts the prefix into <em>parts</em>, which are adjacent intervals of names, and replaces each with one request.
 * A node thus holds a second copy only of the parts in flight, and a failed request repeats only its part.
 */
public final class PrefixReplace implements Closeable {
    /** A part holds its locks for about a second. It is larger only if one tag is, or if there would be over {@link #MAX_PART_COUNT}. */
    private static final long PART_PAIR_COUNT = 4 << 20;

    /** The same for sparse and string IDs. */
    private static final long PART_BYTES = 32 << 20;

    /** Every part takes three log entries and two records in every range. */
    private static final int MAX_PART_COUNT = 1000;

    /** Bounds the switch in a range, which its updates wait for, and the staged names. */
    private static final int MAX_PART_TAG_COUNT = 2000;

    private static final int LISTED_TAG_COUNT = 2000;

    /** Gives the share of unknown users to within half a percent, and fits one request. */
    private static final int MAX_SAMPLE_COUNT = 50_000;

    private static final QueryOptions QUERY = new QueryOptions(0, null, true, Duration.ofMinutes(1), null);

    /** Sends a request until it has succeeded. */
    public interface Uploader {
        ImportResponse uploadPart(String description, ImportParameters parameters, BodyOpener body)
                throws InterruptedException;
    }

    /** Opens the body of a request anew for each attempt. */
    public interface BodyOpener {
        InputStream openBody() throws IOException;
    }

    /** The parts that have switched. The totals are 0 while the input is being read. */
    public record Progress(int tagCount, int totalTagCount, long pairCount, long totalPairCount) {}

    private record Part(ReplacedPrefix bounds, TagInterval tags, int tagCount, long pairCount) {}

    private interface PartAction {
        void visitPart(Part part) throws IOException, InterruptedException;
    }

    private final OrthantClient client;
    private final ImportSettings settings;
    private final String prefix;
    private final SpoolFile file = new SpoolFile();
    private final PairSorter sorter;
    private final AtomicInteger tagCount = new AtomicInteger();
    private final AtomicLong pairCount = new AtomicLong();
    private volatile List<Part> parts = List.of();

    public PrefixReplace(OrthantClient client, ImportSettings settings, String prefix) throws IOException {
        this.client = client;
        this.settings = settings;
        this.prefix = prefix;
        sorter = new PairSorter(file, Runtime.getRuntime().maxMemory() / 2, settings.parallelism());
    }

    /** Returns the normalized {@code prefix}, or throws if a replace must not have it. */
    public static String parsePrefix(String prefix) {
        if (prefix.isEmpty()) {
            throw new IllegalArgumentException("--replace-prefix is empty, which would replace all tags");
        }
        return TagNames.normalizePrefix(prefix);
    }

    /** Takes a batch of the input that {@code location} names. Several threads may call it at once. */
    public void addBatch(String location, UpdateBatch batch) {
        for (UpdateBatch.Cursor update = batch.openCursor(); update.next(); ) {
            String tag = update.getTag();
            if (!tag.startsWith(prefix)) {
                throw createRefusal(location + ": the tag " + TagNames.describe(tag)
                        + " does not start with the prefix " + TagNames.describe(prefix) + " of --replace-prefix");
            }
            if (update.getKind() != UpdateBatch.Kind.ADD) {
                throw createRefusal(location + ": a row of the tag " + TagNames.describe(tag)
                        + " is no addition, and --replace-prefix takes only the final members");
            }
        }
        try {
            sorter.addBatch(batch);
        } catch (IOException e) {
            throw createSpoolError(e);
        }
    }

    /** Call it once, after the last batch. */
    public void replaceParts(Uploader uploader) throws InterruptedException {
        List<Part> planned;
        try {
            planned = planParts(sorter.finishSorting());
        } catch (IOException e) {
            throw createSpoolError(e);
        }
        if (!settings.allowsEmpty() && planned.stream().allMatch(part -> part.pairCount == 0)) {
            throw createRefusal("the input is empty or adds no user, as after a failed export;"
                    + " to empty the tags of the prefix, pass --allow-empty");
        }
        parts = planned;
        if (!settings.allowsEmpty() && !settings.allowsShrink()) {
            checkShrinkage();
        }
        boolean hasStringIds = client.getIdType() == IdType.STRING;
        Long replaceId =
                uploadPart(uploader, planned.getFirst(), null, hasStringIds).replaceId();
        visitParts(planned.subList(1, planned.size()), part -> uploadPart(uploader, part, replaceId, hasStringIds));
    }

    /** With the {@code replaceId} of the first part, the cluster refuses the part once another replace of the prefix has begun. */
    private ImportResponse uploadPart(Uploader uploader, Part part, @Nullable Long replaceId, boolean hasStringIds)
            throws InterruptedException {
        ReplacedPrefix bounds = new ReplacedPrefix(prefix, part.bounds.fromTag(), part.bounds.toTag(), replaceId);
        ImportResponse response = uploader.uploadPart(
                "the tags " + TagNames.describe(part.tags.toString()),
                ImportParameters.ofPrefix(ImportFormat.BUNDLE, bounds, true, true),
                () -> new PartBody(file.new MergingReader(part.tags), hasStringIds));
        tagCount.addAndGet(part.tagCount);
        pairCount.addAndGet(part.pairCount);
        return response;
    }

    /** Any thread may call it. */
    public Progress getProgress() {
        return new Progress(
                tagCount.get(),
                parts.stream().mapToInt(Part::tagCount).sum(),
                pairCount.get(),
                parts.stream().mapToLong(Part::pairCount).sum());
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    /** The parts cover the whole prefix, so they also empty the tags that the input lacks. */
    private List<Part> planParts(NavigableMap<String, Size> sizesByTag) {
        Size total = sizesByTag.values().stream().reduce(Size.ZERO, Size::plus);
        long maxPairCount = Math.max(PART_PAIR_COUNT, total.pairCount() / MAX_PART_COUNT);
        long maxBytes = Math.max(PART_BYTES, total.byteCount() / MAX_PART_COUNT);
        List<Part> planned = new ArrayList<>();
        String fromTag = null;
        Size size = Size.ZERO;
        int partTagCount = 0;
        for (Map.Entry<String, Size> entry : sizesByTag.entrySet()) {
            if (size.pairCount() >= maxPairCount
                    || size.byteCount() >= maxBytes
                    || partTagCount == MAX_PART_TAG_COUNT) {
                planned.add(createPart(fromTag, entry.getKey(), partTagCount, size));
                fromTag = entry.getKey();
                size = Size.ZERO;
                partTagCount = 0;
            }
            size = size.plus(entry.getValue());
            partTagCount++;
        }
        planned.add(createPart(fromTag, null, partTagCount, size));
        return planned;
    }

    private Part createPart(@Nullable String fromTag, @Nullable String toTag, int partTagCount, Size size) {
        TagInterval tags = Objects.requireNonNull(TagInterval.ofPrefix(prefix).findPart(fromTag, toTag));
        return new Part(new ReplacedPrefix(prefix, fromTag, toTag), tags, partTagCount, size.pairCount());
    }

    /** Returns a lower bound if a minimum audience size withholds the sizes of some tags. */
    private long countCurrentPairs() {
        long count = 0;
        boolean isWithheld = false;
        for (String fromTag = prefix; fromTag != null; ) {
            TagsResponse page = client.listTags(prefix, fromTag, LISTED_TAG_COUNT);
            for (TagCount tag : page.tags()) {
                count += Objects.requireNonNullElse(tag.disclosedCount(), 0L);
                isWithheld |= tag.disclosedCount() == null;
            }
            fromTag = page.nextTag();
        }
        Long userCount = isWithheld
                ? client.count("ANY(" + TagNames.quote(prefix) + "*)", QUERY).disclosedCount()
                : null;
        return userCount == null ? count : Math.max(count, userCount);
    }

    /** Rows may repeat, so it counts the pairs in the sorted file. It reads all of them only if the token skips unknown users. */
    private void checkShrinkage() throws InterruptedException {
        long currentCount = countCurrentPairs();
        boolean skipsUnknownUsers = currentCount > 0 && !client.getIdentity().allowNewUsers();
        long sampleInterval = Math.max(1, Math.ceilDiv(getProgress().totalPairCount(), MAX_SAMPLE_COUNT));
        AtomicLong inputCount = new AtomicLong();
        Queue<String> sampledUsers = new ConcurrentLinkedQueue<>();
        visitParts(parts, part -> {
            if (skipsUnknownUsers || 2 * inputCount.get() < currentCount) {
                SpoolFile.MergingReader reader = file.new MergingReader(part.tags);
                DistinctPairCounter counter = new DistinctPairCounter();
                SplittableRandom random =
                        new SplittableRandom(part.tags.toString().hashCode());
                for (SpoolFile.Entry entry = reader.readEntry(); entry != null; entry = reader.readEntry()) {
                    inputCount.addAndGet(counter.addEntry(entry));
                    if (skipsUnknownUsers) {
                        ValueUpdates.listIds(entry.userIds().openCursor()).stream()
                                .filter(_ -> random.nextLong(sampleInterval) == 0)
                                .forEach(userId -> sampledUsers.add(userId.toString()));
                    }
                }
            }
        });
        long newCount = Math.round(inputCount.get() * measureKnownShare(List.copyOf(sampledUsers)));
        if (2 * newCount < currentCount) {
            throw createRefusal("the replace would shrink the tags of the prefix " + TagNames.describe(prefix)
                    + " from " + currentCount + " to " + newCount + " members, which is less than half, "
                    + (newCount < inputCount.get()
                            ? "since this token skips the unknown users among the " + inputCount + " pairs of the input"
                            : "as after a failed export or with a file of only the changed rows")
                    + "; if the input is complete, pass --allow-shrink");
        }
    }

    /** Returns 1 for no users. A user counts as often as it occurs. */
    private double measureKnownShare(List<String> userIds) {
        if (userIds.isEmpty()) {
            return 1;
        }
        Set<String> unknownUsers =
                Set.copyOf(client.findUnknownUsers(userIds.stream().distinct().toList()));
        return (double) userIds.stream()
                        .filter(userId -> !unknownUsers.contains(userId))
                        .count()
                / userIds.size();
    }

    /** Visits in parallel. After a failure, the running actions end and no other starts. */
    private void visitParts(List<Part> visited, PartAction action) throws InterruptedException {
        Queue<Part> queue = new ConcurrentLinkedQueue<>(visited);
        Callable<Boolean> worker = () -> {
            try {
                for (Part part = queue.poll(); part != null; part = queue.poll()) {
                    action.visitPart(part);
                }
                return true;
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            } finally {
                queue.clear();
            }
        };
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            for (Future<Boolean> result : threads.invokeAll(Collections.nCopies(settings.parallelism(), worker))) {
                result.get();
            }
        } catch (ExecutionException e) {
            throw e.getCause() instanceof RuntimeException unchecked ? unchecked : OrthantException.from(e);
        }
    }

    private static IllegalArgumentException createRefusal(String problem) {
        return new IllegalArgumentException(problem + "; nothing was imported");
    }

    private static IllegalArgumentException createSpoolError(IOException cause) {
        return new IllegalArgumentException(
                "cannot sort the input in " + System.getProperty("java.io.tmpdir") + ": " + cause.getMessage()
                        + "; free space there, or name another directory with -Djava.io.tmpdir in ORTHANT_JAVA_OPTS;"
                        + " nothing was imported",
                cause);
    }
}
