package io.orthant.testkit.limits;

import static io.orthant.testkit.limits.CheckedRequest.encodeJson;
import static io.orthant.testkit.limits.CheckedRequest.encodePaddedJson;
import static io.orthant.testkit.limits.CheckedRequest.expectJson;
import static io.orthant.testkit.limits.CheckedRequest.expectLimitExceeded;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.roaringbitmap.BitSetUtil;
import org.roaringbitmap.FastAggregation;
import org.roaringbitmap.RoaringBitmap;

/** Tags that never change, and reads of them at the limits of docs/api.md and docs/expressions.md. */
final class LimitReads {
    static final int MAX_OPERAND_COUNT = 10_000;
    static final int MAX_USER_ID_COUNT = 1_000_000;
    static final int MAX_BODY_BYTES = 8 << 20;
    static final int TIMEOUT_MILLIS = 60_000;

    private static final int MAX_TAG_COUNT = 100_000;
    private static final int MAX_COUNTS_EXPRESSION_COUNT = 1_024;
    private static final int MAX_OVERLAP_EXPRESSION_COUNT = 64;
    private static final int MAX_NESTING_DEPTH = 64;
    private static final int DENSE_TAG_COUNT = 6;

    /** An expression or a tag name, and its users. */
    record Audience(String text, RoaringBitmap users) {}

    private record TagCount(String tag, long count) {}

    private final SplittableRandom random;
    private final int userCount;
    private final List<Audience> denseTags;
    private final List<Audience> sparseTags;

    /** Their 100 characters make 10,000 operands nearly 2^20 characters long. */
    private final List<Audience> longNameTags;

    LimitReads(long seed, int userCount) {
        this.userCount = userCount;
        random = new SplittableRandom(seed);
        denseTags = IntStream.range(0, DENSE_TAG_COUNT)
                .mapToObj(index -> new Audience(
                        "d" + index,
                        BitSetUtil.bitmapOf(BitSet.valueOf(
                                random.longs(userCount / Long.SIZE).toArray()))))
                .toList();
        sparseTags = createSparseTags("s%05d", MAX_TAG_COUNT);
        longNameTags = createSparseTags("l%099d", MAX_OPERAND_COUNT);
    }

    List<CheckedRequest> createImports() {
        List<CheckedRequest> imports = new ArrayList<>();
        for (Audience tag : denseTags) {
            ByteBuffer body = ByteBuffer.allocate(tag.users().serializedSizeInBytes());
            tag.users().serialize(body);
            imports.add(expectJson(
                    "import of a dense tag",
                    "/v1/import?format=roaring32&tag=" + tag.text(),
                    body.array(),
                    Map.of("update_count", tag.users().getCardinality())));
        }
        List<String> rows = Stream.concat(sparseTags.stream(), longNameTags.stream())
                .flatMap(tag -> tag.users().stream().mapToObj(userId -> userId + "," + tag.text() + "\n"))
                .toList();
        imports.add(expectJson(
                "import of the sparse tags",
                "/v1/import?format=csv",
                ("user_id,tag\n" + String.join("", rows)).getBytes(UTF_8),
                Map.of("update_count", rows.size())));
        return imports;
    }

    /** Returns an expression with the most operands and nearly the most characters. */
    Audience createWidestUnion() {
        return new Audience(
                joinTexts(longNameTags, " OR "),
                FastAggregation.or(longNameTags.stream().map(Audience::users).iterator()));
    }

    List<CheckedRequest> createReads() {
        Audience widest = createWidestUnion();
        List<Audience> shortNameTags = sparseTags.subList(0, MAX_OPERAND_COUNT - DENSE_TAG_COUNT);
        List<Audience> mixedTags =
                Stream.concat(denseTags.stream(), shortNameTags.stream()).toList();
        Audience dense = new Audience(
                "d0 OR d1",
                RoaringBitmap.or(denseTags.get(0).users(), denseTags.get(1).users()));
        return List.of(
                createCount("widest union", widest),
                createCount("widest threshold", createThreshold(3, mixedTags)),
                createCount("plain threshold", createThreshold(2, denseTags.subList(0, 3))),
                createCount("deepest nesting", createNestedThresholds()),
                createCount(
                        "threshold of a pattern",
                        new Audience(
                                "AT_LEAST(2, s*)",
                                createThreshold(2, sparseTags).users())),
                expectJson(
                        "longest body",
                        "/v1/count",
                        encodePaddedJson(Map.of("expression", dense.text()), MAX_BODY_BYTES),
                        Map.of("count", dense.users().getCardinality())),
                createCounts(),
                createOverlap(),
                createBreakdown(
                        dense, "tags", sparseTags.stream().map(Audience::text).toList()),
                createBreakdown(dense, "prefix", "s"),
                createListing(),
                createPage(dense),
                createExport(
                        "export", "d0", denseTags.getFirst().users().stream().asLongStream()),
                createExport(
                        "widest export", widest.text(), widest.users().stream().asLongStream()),
                expectLimitExceeded(
                        "one operand too many", "/v1/count", createQuery("expression", widest.text() + " OR d0")),
                expectLimitExceeded(
                        "one expression too many",
                        "/v1/counts",
                        createQuery("expressions", Collections.nCopies(MAX_COUNTS_EXPRESSION_COUNT + 1, "d0"))));
    }

    /** Returns reads that together cover every imported tag. */
    List<CheckedRequest> createDataChecks() {
        List<CheckedRequest> checks = new ArrayList<>();
        denseTags.forEach(tag -> checks.add(createCount("count of " + tag.text(), tag)));
        checks.add(createCount(
                "count of the long names",
                new Audience("ANY(l*)", createWidestUnion().users())));
        checks.add(createListing());
        return checks;
    }

    /** Returns a text export whose response must list {@code userIds}, which are ascending. */
    static CheckedRequest createExport(String name, String expression, LongStream userIds) {
        byte[] expected = formatLines(userIds);
        return new CheckedRequest(
                name,
                "/v1/export",
                encodeJson(Map.of("expression", expression, "format", "text", "timeout_ms", TIMEOUT_MILLIS)),
                200,
                response -> assertThat(Arrays.mismatch(response, expected))
                        .as("%s: offset of the first wrong byte", name)
                        .isEqualTo(-1));
    }

    static byte[] formatLines(LongStream userIds) {
        StringBuilder lines = new StringBuilder();
        userIds.forEach(userId -> lines.append(userId).append('\n'));
        return lines.toString().getBytes(UTF_8);
    }

    private List<Audience> createSparseTags(String nameFormat, int tagCount) {
        return IntStream.range(0, tagCount)
                .mapToObj(index -> new Audience(
                        nameFormat.formatted(index),
                        RoaringBitmap.bitmapOf(
                                random.ints(1 + random.nextInt(3), 0, userCount).toArray())))
                .toList();
    }

    private Audience createThreshold(int threshold, List<Audience> operands) {
        byte[] counts = new byte[userCount];
        operands.forEach(operand -> operand.users().forEach((int userId) -> counts[userId]++));
        BitSet users = new BitSet(userCount);
        IntStream.range(0, userCount)
                .filter(userId -> counts[userId] >= threshold)
                .forEach(users::set);
        return new Audience("AT_LEAST(" + threshold + "," + joinTexts(operands, ",") + ")", BitSetUtil.bitmapOf(users));
    }

    private Audience createNestedThresholds() {
        Audience nested = denseTags.getFirst();
        for (int depth = 0; depth < MAX_NESTING_DEPTH; depth++) {
            Audience first = selectRandomTag(denseTags);
            Audience second = selectRandomTag(denseTags);
            nested = new Audience(
                    "AT_LEAST(2," + joinTexts(List.of(first, second, nested), ",") + ")",
                    RoaringBitmap.or(
                            RoaringBitmap.and(first.users(), second.users()),
                            RoaringBitmap.and(nested.users(), RoaringBitmap.or(first.users(), second.users()))));
        }
        return nested;
    }

    /** Returns the users of one dense tag who are in any of {@code unionSize} sparse tags. */
    private Audience createIntersection(int unionSize) {
        Audience dense = selectRandomTag(denseTags);
        List<Audience> tags = Stream.generate(() -> selectRandomTag(sparseTags))
                .limit(unionSize)
                .toList();
        return new Audience(
                dense.text() + " AND ANY(" + joinTexts(tags, ",") + ")",
                RoaringBitmap.and(
                        dense.users(),
                        FastAggregation.or(tags.stream().map(Audience::users).iterator())));
    }

    private CheckedRequest createCounts() {
        List<Audience> audiences = Stream.generate(() -> createIntersection(144))
                .limit(MAX_COUNTS_EXPRESSION_COUNT)
                .toList();
        return expectJson(
                "most counts",
                "/v1/counts",
                createQuery(
                        "expressions", audiences.stream().map(Audience::text).toList()),
                Map.of(
                        "counts",
                        audiences.stream()
                                .map(audience -> audience.users().getCardinality())
                                .toList()));
    }

    private CheckedRequest createOverlap() {
        List<Audience> audiences = Stream.generate(() -> createIntersection(2_300))
                .limit(MAX_OVERLAP_EXPRESSION_COUNT)
                .toList();
        List<List<Integer>> matrix = audiences.stream()
                .map(row -> audiences.stream()
                        .map(column -> RoaringBitmap.andCardinality(row.users(), column.users()))
                        .toList())
                .toList();
        return expectJson(
                "largest overlap",
                "/v1/overlap",
                createQuery(
                        "expressions", audiences.stream().map(Audience::text).toList()),
                Map.of("counts", matrix));
    }

    private CheckedRequest createBreakdown(Audience audience, String selectorField, Object selector) {
        List<TagCount> counts = sparseTags.stream()
                .map(tag -> new TagCount(tag.text(), RoaringBitmap.andCardinality(audience.users(), tag.users())))
                .sorted(Comparator.comparingLong(TagCount::count).reversed())
                .toList();
        return expectJson(
                "breakdown by " + selectorField,
                "/v1/breakdown",
                encodeJson(
                        Map.of("expression", audience.text(), selectorField, selector, "timeout_ms", TIMEOUT_MILLIS)),
                Map.of("count", audience.users().getCardinality(), "tags", counts));
    }

    private CheckedRequest createListing() {
        Map<String, Object> expected = new HashMap<>();
        expected.put(
                "tags",
                sparseTags.stream()
                        .map(tag -> new TagCount(tag.text(), tag.users().getCardinality()))
                        .toList());
        expected.put("next_tag", null);
        return expectJson(
                "longest listing",
                "/v1/tags?prefix=s&limit=" + MAX_TAG_COUNT + "&timeout_ms=" + TIMEOUT_MILLIS,
                new byte[0],
                expected);
    }

    private static CheckedRequest createPage(Audience audience) {
        return expectJson(
                "largest page",
                "/v1/users",
                encodeJson(Map.of(
                        "expression", audience.text(), "limit", MAX_USER_ID_COUNT, "timeout_ms", TIMEOUT_MILLIS)),
                Map.of(
                        "user_ids", audience.users().limit(MAX_USER_ID_COUNT).toArray(),
                        "next_id", audience.users().select(MAX_USER_ID_COUNT)));
    }

    private Audience selectRandomTag(List<Audience> tags) {
        return tags.get(random.nextInt(tags.size()));
    }

    private static CheckedRequest createCount(String name, Audience audience) {
        return expectJson(
                name,
                "/v1/count",
                createQuery("expression", audience.text()),
                Map.of("count", audience.users().getCardinality()));
    }

    private static byte[] createQuery(String field, Object value) {
        return encodeJson(Map.of(field, value, "timeout_ms", TIMEOUT_MILLIS));
    }

    private static String joinTexts(List<Audience> audiences, String delimiter) {
        return audiences.stream().map(Audience::text).collect(Collectors.joining(delimiter));
    }
}
