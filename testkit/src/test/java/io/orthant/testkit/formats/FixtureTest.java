package io.orthant.testkit.formats;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.client.api.IdType;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Opens the data directories and backups of the releases after 0.1.0. docs/testing.md says how to add a release. */
class FixtureTest {
    private static final Path FIXTURE_DIRECTORY = Path.of("src/test/resources/fixtures");
    private static final String NAME_PROPERTY = "orthant.fixtureName";

    @TempDir
    private Path directory;

    @ParameterizedTest
    @EnumSource
    void opensEveryDataDirectory(IdType idType) throws IOException {
        FixtureContent content = new FixtureContent(idType);
        for (Path release : Archives.listFiles(FIXTURE_DIRECTORY)) {
            Archives.openDataDirectory(
                    getDataArchive(release, idType), directory.resolve(release.getFileName()), client -> {
                        content.checkClusterState(client);
                        content.checkUsers(client);
                    });
        }
    }

    @ParameterizedTest
    @EnumSource
    void restoresEveryBackup(IdType idType) throws IOException {
        for (Path release : Archives.listFiles(FIXTURE_DIRECTORY)) {
            Archives.restoreBackup(
                    getBackupArchive(release, idType),
                    directory.resolve(release.getFileName()),
                    idType,
                    new FixtureContent(idType)::checkUsers);
        }
    }

    @ParameterizedTest
    @EnumSource
    @EnabledIfSystemProperty(named = NAME_PROPERTY, matches = ".+")
    void writesNewFixtures(IdType idType) throws IOException {
        Path release = FIXTURE_DIRECTORY.resolve(System.getProperty(NAME_PROPERTY));
        assertThat(getDataArchive(release, idType))
                .as("a fixture never changes")
                .doesNotExist();
        Archives.writeArchives(
                getDataArchive(release, idType),
                getBackupArchive(release, idType),
                directory,
                idType,
                new FixtureContent(idType)::writeContent);
        assertThat(Archives.listFiles(directory.resolve("n1")))
                .as("a base file for each of three ranges, and a delta file")
                .filteredOn(file -> file.getFileName().toString().matches("segment-\\d.*"))
                .hasSizeGreaterThanOrEqualTo(4);
    }

    private static Path getDataArchive(Path release, IdType idType) {
        return release.resolve(idType.getWireName() + "-data-directory.zip");
    }

    private static Path getBackupArchive(Path release, IdType idType) {
        return release.resolve(idType.getWireName() + "-backup.zip");
    }
}
