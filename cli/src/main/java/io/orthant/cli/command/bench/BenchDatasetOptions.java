package io.orthant.cli.command.bench;

import io.orthant.benchmarks.load.ClientGroup;
import io.orthant.benchmarks.load.DatasetLoader;
import io.orthant.benchmarks.workload.Dataset;
import io.orthant.benchmarks.workload.IdKind;
import io.orthant.benchmarks.workload.Profile;
import io.orthant.client.OrthantClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;

/** The options that choose a data set, and its import. */
final class BenchDatasetOptions {
    @Option(
            names = "--profile",
            converter = ProfileConverter.class,
            description =
                    "small, local (default), full, wide, heavy, many-tags, many-users, analyst-local, analyst-quarter"
                            + " or analyst-full.")
    Profile profile = Profile.LOCAL;

    @Option(names = "--data-seed", description = "Selects the data and the updates (default: ${DEFAULT-VALUE}).")
    long seed = 1;

    @Option(names = "--users", description = "Overrides the profile's number of users.")
    @Nullable
    Long userCount;

    @Option(names = "--tags", description = "Overrides the profile's number of tags.")
    @Nullable
    Integer tagCount;

    @Option(names = "--ids", description = "dense (default), snowflake, hashed or string.")
    IdKind idKind = IdKind.DENSE;

    @Option(
            names = "--import-threads",
            description = "Bundles in flight from this machine (default: ${DEFAULT-VALUE}).")
    int threadCount = 8;

    Dataset createDataset() {
        Dataset defaults = profile.createDataset(seed);
        return new Dataset(
                seed,
                Objects.requireNonNullElse(userCount, defaults.userCount()),
                Objects.requireNonNullElse(tagCount, defaults.tagCount()),
                defaults.densityFactor(),
                idKind,
                defaults.workload());
    }

    /** Loads the data that runs query, or with {@code tagPrefix} a copy that they ignore. */
    void importDataset(OrthantClient client, ClientGroup group, @Nullable String tagPrefix, PrintWriter output)
            throws IOException {
        Dataset dataset = createDataset();
        DatasetLoader loader = new DatasetLoader(client, group, dataset);
        long startNanos = System.nanoTime();
        long pairCount =
                tagPrefix == null ? loader.loadDataset(threadCount) : loader.importCopy(tagPrefix, threadCount);
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        output.printf(
                Locale.ROOT,
                "loaded %d pairs (%d users, %d tags) in %.1f s, %.1f million pairs/s, into %d ranges%n",
                pairCount,
                dataset.userCount(),
                dataset.tagCount(),
                seconds,
                pairCount / seconds / 1e6,
                client.getRanges().size());
        output.flush();
    }

    static final class ProfileConverter implements ITypeConverter<Profile> {
        @Override
        public Profile convert(String name) {
            return Profile.valueOf(name.toUpperCase(Locale.ROOT).replace('-', '_'));
        }
    }
}
