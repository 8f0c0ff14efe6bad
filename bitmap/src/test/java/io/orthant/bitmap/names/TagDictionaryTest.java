package io.orthant.bitmap.names;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.expression.Expression;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TagDictionaryTest {
    private final TagDictionary dictionary = new TagDictionary();

    @Test
    void selectionsAndListingsEqualAModelThroughCreationsDropsAndEpochs() {
        SplittableRandom random = new SplittableRandom(1);
        long emptyBytes = dictionary.getReferencedBytes();
        int firstEpoch = dictionary.getEpoch();
        TreeMap<String, Integer> model = new TreeMap<>();
        for (int round = 0; round < 150; round++) {
            for (int step = random.nextInt(1 << random.nextInt(13)); step >= 0; step--) {
                String name = "p" + random.nextInt(3) + ":" + random.nextInt(3000);
                if (model.containsKey(name)) {
                    releaseId(model.remove(name));
                } else {
                    model.put(name, retainName(name));
                }
            }
            if (random.nextInt(4) == 0) {
                dictionary.maintainNames();
            }
            String prefix = "p" + random.nextInt(3) + ":";
            int first = 500 * random.nextInt(4);
            List<Integer> expectedIds =
                    List.copyOf(model.subMap(prefix, prefix + "~").values());
            assertThat(selectReferencedIds(new Expression.Pattern(prefix)))
                    .isEqualTo(expectedIds.stream().sorted().toList());
            assertThat(selectReferencedIds(new Expression.TagRange(prefix + first, prefix + (first + 700))))
                    .isEqualTo(IntStream.rangeClosed(first, first + 700)
                            .mapToObj(number -> model.get(prefix + number))
                            .filter(tagId -> tagId != null)
                            .sorted()
                            .toList());
            assertThat(dictionary
                            .streamIds(prefix.getBytes(UTF_8), new byte[0])
                            .filter(this::isReferenced)
                            .boxed()
                            .toList())
                    .isEqualTo(expectedIds);
            assertThat(dictionary.getReferencedBytes() - emptyBytes)
                    .isEqualTo(model.keySet().stream()
                            .mapToLong(name -> TagDictionary.NAME_OVERHEAD_BYTES + name.length())
                            .sum());
        }
        assertThat(dictionary.getEpoch()).isNotEqualTo(firstEpoch);
    }

    @Test
    void separatesNamesWithEqualHashes() {
        SplittableRandom random = new SplittableRandom(1);
        Map<Integer, String> namesByHash = new HashMap<>();
        String first = null;
        String second = "";
        while (first == null) {
            second = "tag" + random.nextLong();
            first = namesByHash.put(NameTable.computeHash(second.getBytes(UTF_8), 0, second.length()), second);
        }
        int firstId = retainName(first);
        assertThat(dictionary.findId(second.getBytes(UTF_8))).isEqualTo(TagDictionary.NO_TAG);
        assertThat(retainName(second)).isNotEqualTo(firstId);
        assertThat(dictionary.findId(first.getBytes(UTF_8))).isEqualTo(firstId);
    }

    @Test
    void aSelectionKeepsItsInstanceUntilANewNameMatches() {
        Expression.Pattern pattern = new Expression.Pattern("a");
        int firstId = retainName("a1");
        TagSelection selection = dictionary.selectTags(pattern);
        retainName("b1");
        assertThat(dictionary.selectTags(pattern)).isSameAs(selection);
        int secondId = retainName("a2");
        assertThat(dictionary.selectTags(pattern).toIds()).containsExactly(firstId, secondId);
        assertThat(dictionary.selectTags(new Expression.Pattern("")).getTagCount())
                .isEqualTo(3);
    }

    @Test
    void aPinKeepsTheNamesThatItLookedUpBeforeOrAfterTheMarks() {
        IntStream.range(0, 2000).forEach(index -> releaseId(retainName("t" + index)));
        TagDictionary.Pin oldPin = dictionary.pinIds();
        int oldId = oldPin.provideId("t1".getBytes(UTF_8));
        dictionary.maintainNames();
        assertThat(dictionary.getNameCount()).isEqualTo(2002);
        try (TagDictionary.Pin newPin = dictionary.pinIds()) {
            int newId = newPin.provideId("t2".getBytes(UTF_8));
            dictionary.retainIds(0, 1L << oldId);
            oldPin.close();
            dictionary.maintainNames();
            assertThat(dictionary.getNameCount()).isEqualTo(4);
            assertThat(dictionary.getName(oldId)).asString(UTF_8).isEqualTo("t1");
            assertThat(dictionary.getName(newId)).asString(UTF_8).isEqualTo("t2");
        }
    }

    @Test
    void referencedNamesKeepTheirIdsWhileOtherThreadsRemoveNames() {
        try (ExecutorService executor = Executors.newFixedThreadPool(3)) {
            CompletableFuture<?> writers = CompletableFuture.allOf(IntStream.range(0, 3)
                    .mapToObj(seed -> CompletableFuture.runAsync(() -> retainAndReleaseNames(seed), executor))
                    .toArray(CompletableFuture<?>[]::new));
            while (!writers.isDone()) {
                dictionary.maintainNames();
            }
            writers.join();
        }
    }

    private void retainAndReleaseNames(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        for (int step = 0; step < 30_000; step++) {
            String name = "t" + random.nextInt(3000);
            int tagId = retainName(name);
            assertThat(dictionary.findId(name.getBytes(UTF_8))).isEqualTo(tagId);
            assertThat(dictionary.selectTags(new Expression.Pattern(name)).containsTag(tagId))
                    .isTrue();
            releaseId(tagId);
        }
    }

    private List<Integer> selectReferencedIds(Expression.TagMatcher matcher) {
        return Arrays.stream(dictionary.selectTags(matcher).toIds())
                .filter(this::isReferenced)
                .boxed()
                .toList();
    }

    private boolean isReferenced(int tagId) {
        byte[] name = dictionary.getName(tagId);
        return dictionary.isReferenced(name, 0, name.length);
    }

    private int retainName(String name) {
        try (TagDictionary.Pin pin = dictionary.pinIds()) {
            int tagId = pin.provideId(name.getBytes(UTF_8));
            dictionary.retainIds(tagId >>> TagDictionary.PAGE_BITS, 1L << tagId);
            return tagId;
        }
    }

    private void releaseId(int tagId) {
        dictionary.releaseIds(tagId >>> TagDictionary.PAGE_BITS, 1L << tagId);
    }
}
