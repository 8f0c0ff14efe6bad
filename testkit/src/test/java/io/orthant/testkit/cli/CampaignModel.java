package io.orthant.testkit.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.LocalDate;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** The users of {@code tables/users} as plain sets. It follows docs/expressions.md and shares no code with the product. */
final class CampaignModel {
    static final LocalDate FIRST_DAY = LocalDate.parse("2026-12-10");
    static final LocalDate LAST_DAY = FIRST_DAY.plusDays(29);
    private static final int USER_COUNT = 3000;

    private final Map<LocalDate, Set<Integer>> visitorsByDay = new TreeMap<>();
    private final Set<Integer> deletedUsers = new HashSet<>();

    CampaignModel() {
        Random random = new Random(20);
        for (LocalDate day : listDays()) {
            visitorsByDay.put(
                    day, Set.copyOf(random.ints(200, 0, USER_COUNT).boxed().toList()));
        }
    }

    static List<LocalDate> listDays() {
        return FIRST_DAY.datesUntil(LAST_DAY.plusDays(1)).toList();
    }

    static String formatUserId(int user) {
        return "user-" + user + "@example.com";
    }

    static int getAge(int user) {
        return 18 + user % 50;
    }

    static boolean hasOptedOut(int user) {
        return user % 7 == 0;
    }

    /** Returns whether the user is in {@code SAMPLE(0, percent, salt)}. */
    static boolean isSampled(int user, int percent, String salt) {
        long keys = hashText(salt);
        long position = hashText(formatUserId(user)) & Long.MAX_VALUE;
        long hash =
                mixBits(mixBits((position % 4294967296L) ^ (keys >>> 32)) ^ (position >> 32) ^ (keys & 0xFFFFFFFFL));
        return (hash * 1_000_000) >> 32 < percent * 10_000L;
    }

    long countVisits(int user, LocalDate firstDay, LocalDate lastDay) {
        return firstDay.datesUntil(lastDay.plusDays(1))
                .filter(day -> visitorsByDay.getOrDefault(day, Set.of()).contains(user))
                .count();
    }

    IntStream selectUsers(IntPredicate condition) {
        return IntStream.range(0, USER_COUNT)
                .filter(user -> !deletedUsers.contains(user))
                .filter(condition);
    }

    List<String> listUserIds(IntPredicate condition) {
        return selectUsers(condition).mapToObj(CampaignModel::formatUserId).toList();
    }

    void deleteUser(int user) {
        deletedUsers.add(user);
    }

    void dropDay(LocalDate day) {
        visitorsByDay.remove(day);
    }

    private static long mixBits(long value) {
        long first = (value ^ (value >> 16)) * 569420461 % 4294967296L;
        long second = (first ^ (first >> 15)) * 1935289751 % 4294967296L;
        return second ^ (second >> 15);
    }

    private static long hashText(String text) {
        try {
            return ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(text.getBytes(UTF_8)))
                    .getLong();
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError(e);
        }
    }
}
