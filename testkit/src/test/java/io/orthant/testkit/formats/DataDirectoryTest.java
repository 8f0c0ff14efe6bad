package io.orthant.testkit.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.client.OrthantClient;
import io.orthant.client.api.IdType;
import io.orthant.client.api.QueryOptions;
import io.orthant.client.api.Update;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Opens the data directories and the backups of release 0.1.0 and of the builds before it. */
class DataDirectoryTest {
    @TempDir
    private Path directory;

    @Test
    void opensEveryArchivedDataDirectory() throws IOException {
        for (Path archive : Archives.listFiles(Path.of("src/test/resources/data-directories"))) {
            Archives.openDataDirectory(
                    archive, directory.resolve(archive.getFileName()), DataDirectoryTest::checkContent);
        }
    }

    @Test
    void restoresEveryArchivedBackup() throws IOException {
        for (Path archive : Archives.listFiles(Path.of("src/test/resources/backups"))) {
            Archives.restoreBackup(
                    archive, directory.resolve(archive.getFileName()), IdType.INTEGER, DataDirectoryTest::checkTags);
        }
    }

    private static void checkContent(OrthantClient client) {
        assertThat(client.getRanges()).hasSize(2);
        checkTags(client);
        assertThatThrownBy(client.updateAsync(List.of(Update.add("empty", 1)), "archived", 6)::join)
                .hasMessageContaining("conflict");
    }

    private static void checkTags(OrthantClient client) {
        assertThat(client.countAll(List.of("ALL", "run", "dense", "saved", "empty"), QueryOptions.DEFAULT)
                        .counts())
                .containsExactly(75_005, 69_999, 4_999, 4_999, 0);
        assertThat(client.listUsers("\"naïve tag\"", 10, QueryOptions.DEFAULT).userIds())
                .containsExactly(5, 1L << 40, Long.MAX_VALUE);
        assertThatThrownBy(() -> client.count("dropped")).hasMessageContaining("unknown_tag");
    }
}
