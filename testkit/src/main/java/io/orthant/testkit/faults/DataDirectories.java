package io.orthant.testkit.faults;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Copies and damages data directories without knowing their format. */
final class DataDirectories {
    private static final int MAX_DAMAGE_PROBES = 200;

    private DataDirectories() {}

    /** Makes the content of {@code target} equal to that of {@code source}. Files that both have keep their inodes. */
    static void copyContent(Path source, Path target) throws IOException {
        Files.createDirectories(target);
        for (Path file : listFiles(target)) {
            if (!Files.exists(source.resolve(target.relativize(file)))) {
                Files.delete(file);
            }
        }
        for (Path file : listFiles(source)) {
            Path copy = target.resolve(source.relativize(file));
            Files.createDirectories(copy.getParent());
            try (var output = Files.newOutputStream(copy)) {
                Files.copy(file, output);
            }
        }
    }

    /** Flips a bit of a nonzero byte in about a third of the files, and returns where. */
    static List<String> damageFiles(Path directory, RandomGenerator random) throws IOException {
        List<String> damage = new ArrayList<>();
        for (Path file : listFiles(directory)) {
            if (random.nextInt(3) == 0) {
                long offset = flipBit(file, random);
                if (offset >= 0) {
                    damage.add(directory.relativize(file) + "@" + offset);
                }
            }
        }
        return damage;
    }

    /** Skips zeros, since most of a preallocated log is unused. */
    private static long flipBit(Path file, RandomGenerator random) throws IOException {
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            for (int probe = 0; probe < MAX_DAMAGE_PROBES && channel.size() > 0; probe++) {
                long offset = random.nextLong(channel.size());
                ByteBuffer value = ByteBuffer.allocate(1);
                channel.read(value, offset);
                if (value.get(0) != 0) {
                    channel.write(ByteBuffer.wrap(new byte[] {(byte) (value.get(0) ^ 1 << random.nextInt(8))}), offset);
                    return offset;
                }
            }
        }
        return -1;
    }

    private static List<Path> listFiles(Path directory) throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            return paths.filter(Files::isRegularFile).sorted().toList();
        }
    }
}
