package io.orthant.cli.command.admin;

import io.orthant.client.BundleWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/** The demo's seeded, invented shop customers. Interests depend on age, so that breakdowns show differences. */
final class SampleData {
    static final int USER_COUNT = 2_000_000;

    private static final List<String> AGES = List.of("18-24", "25-34", "35-44", "45-54", "55-plus");
    private static final List<String> COUNTRIES = List.of("US", "DE", "JP", "BR", "IN", "FR");
    private static final int VISIT_DAYS = 7;

    private final Map<String, RoaringBitmap> usersByTag = new HashMap<>();

    SampleData() {
        SplittableRandom random = new SplittableRandom(1);
        List<String> ageTags = AGES.stream().map(age -> "age:" + age).toList();
        List<String> countryTags =
                COUNTRIES.stream().map(code -> "country:" + code).toList();
        List<String> visitTags = IntStream.rangeClosed(1, VISIT_DAYS)
                .mapToObj(day -> "visited:2027-03-0" + day)
                .toList();
        for (int userId = 0; userId < USER_COUNT; userId++) {
            int age = random.nextInt(AGES.size());
            boolean likesSports = random.nextDouble() < 0.5 - 0.08 * age;
            boolean hasChurned = random.nextDouble() < 0.12;
            // The smaller of two draws makes the first countries the largest.
            int country = random.nextInt(COUNTRIES.size());
            country = Math.min(country, random.nextInt(COUNTRIES.size()));
            addIf(true, ageTags.get(age), userId);
            addIf(true, countryTags.get(country), userId);
            addIf(likesSports, "sports", userId);
            addIf(hasChurned, "churned", userId);
            addIf(random.nextDouble() < 0.15 + 0.07 * age, "travel", userId);
            addIf(random.nextDouble() < 0.08 + 0.03 * age, "autos", userId);
            addIf(random.nextDouble() < (likesSports ? 0.3 : 0.05), "bought shoes", userId);
            for (String visitTag : visitTags) {
                addIf(random.nextDouble() < (hasChurned ? 0.01 : 0.1), visitTag, userId);
            }
        }
    }

    byte[] toBundle() throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        BundleWriter bundle = new BundleWriter(bytes);
        for (Map.Entry<String, RoaringBitmap> entry : usersByTag.entrySet()) {
            bundle.write(entry.getKey(), entry.getValue());
        }
        bundle.finish();
        return bytes.toByteArray();
    }

    boolean hasTag(int userId, String tag) {
        RoaringBitmap members = usersByTag.get(tag);
        return members != null && members.contains(userId);
    }

    /** Returns an age within the user's age group. */
    int drawAge(int userId, SplittableRandom random) {
        int group = IntStream.range(0, AGES.size())
                .filter(index -> hasTag(userId, "age:" + AGES.get(index)))
                .findFirst()
                .orElseThrow();
        return random.nextInt(Math.max(18, 15 + 10 * group), 25 + 10 * group);
    }

    private void addIf(boolean isMember, String tag, int userId) {
        if (isMember) {
            usersByTag.computeIfAbsent(tag, name -> new RoaringBitmap()).add(userId);
        }
    }
}
