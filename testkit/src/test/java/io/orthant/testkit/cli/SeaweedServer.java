package io.orthant.testkit.cli;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.orthant.cli.cluster.Ports;
import io.orthant.server.storage.S3Storage;
import io.orthant.server.storage.Storage;
import io.orthant.testkit.cluster.Waits;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;

/**
 * An S3 server on loopback that checks signatures, with one bucket.
 * Every client gets its endpoint, region and credentials from here.
 */
final class SeaweedServer implements AutoCloseable {
    static final String BUCKET = "orthant";

    /** Where {@code .ci/run} installs it. */
    private static final Path PROGRAM = Path.of(
            Objects.requireNonNullElse(System.getenv("XDG_CACHE_HOME"), System.getenv("HOME") + "/.cache"),
            "orthant-ci/seaweedfs/bin/weed");

    private static final String HOST = "127.0.0.1";
    private static final String ACCESS_KEY = "test-access-key";
    private static final String SECRET_KEY = "test-secret-key";
    private static final List<String> SERVICES = List.of("s3", "master", "volume", "filer");

    private final int port = Ports.findFreeBlock(2 * SERVICES.size());
    private final Process process;
    private final S3Client client;

    SeaweedServer(Path directory) throws IOException {
        assumeTrue(Files.isExecutable(PROGRAM), "SeaweedFS is not installed; .ci/run installs it");
        Path identities = Files.writeString(
                Files.createDirectories(directory).resolve("s3.json"), """
                {"identities": [{"name": "test", "credentials": [{"accessKey": "%s", "secretKey": "%s"}],
                  "actions": ["Admin", "Read", "Write", "List"]}]}
                """.formatted(ACCESS_KEY, SECRET_KEY));
        List<String> command = new ArrayList<>(List.of(
                PROGRAM.toString(),
                "-logdir=" + directory,
                "server",
                "-s3",
                "-ip=" + HOST,
                "-ip.bind=" + HOST,
                "-master.telemetry=false",
                "-master.peers=none",
                "-master.volumeSizeLimitMB=64",
                "-volume.max=64",
                "-volume.minFreeSpace=0",
                "-s3.port.iceberg=0",
                "-s3.config=" + identities,
                "-s3.localSocket=" + directory.resolve("s3.sock"),
                "-filer.localSocket=" + directory.resolve("filer.sock"),
                "-dir=" + directory));
        for (int index = 0; index < SERVICES.size(); index++) {
            command.add("-" + SERVICES.get(index) + ".port=" + (port + 2 * index));
            command.add("-" + SERVICES.get(index) + ".port.grpc=" + (port + 2 * index + 1));
        }
        process = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("output.log").toFile())
                .start();
        client = createBuilder(port).build();
        try {
            Waits.waitUntil("SeaweedFS stores an object", Duration.ofMinutes(1), this::tryFirstWrite);
        } catch (RuntimeException | AssertionError e) {
            close();
            throw e;
        }
    }

    int getPort() {
        return port;
    }

    S3Client getClient() {
        return client;
    }

    /** @param endpointPort that of this server, or of a proxy for it */
    static Storage openStorage(String prefix, int endpointPort) {
        return new S3Storage("s3://" + BUCKET + "/" + prefix, () -> createBuilder(endpointPort));
    }

    /** Returns the variables for a node or a command. The endpoint has a host name, which has no subdomain for the bucket. */
    static Map<String, String> createEnvironment(int endpointPort) {
        return Map.of(
                "AWS_ENDPOINT_URL",
                "http://localhost:" + endpointPort,
                "AWS_REGION",
                Region.US_EAST_1.id(),
                "AWS_ACCESS_KEY_ID",
                ACCESS_KEY,
                "AWS_SECRET_ACCESS_KEY",
                SECRET_KEY,
                "AWS_EC2_METADATA_DISABLED",
                "true");
    }

    @Override
    public void close() {
        client.close();
        process.destroyForcibly().onExit().join();
    }

    private boolean tryFirstWrite() {
        try {
            if (client.listBuckets().buckets().isEmpty()) {
                client.createBucket(request -> request.bucket(BUCKET));
            }
            client.putObject(request -> request.bucket(BUCKET).key("first"), RequestBody.fromBytes(new byte[100_000]));
            return true;
        } catch (SdkException _) {
            return false;
        }
    }

    private static S3ClientBuilder createBuilder(int endpointPort) {
        return S3Client.builder()
                .endpointOverride(URI.create("http://" + HOST + ":" + endpointPort))
                .region(Region.US_EAST_1)
                .credentialsProvider(
                        StaticCredentialsProvider.create(AwsBasicCredentials.create(ACCESS_KEY, SECRET_KEY)));
    }
}
