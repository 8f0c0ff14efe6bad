package io.orthant.testkit.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.cli.cluster.LocalClusterOptions;
import io.orthant.server.ExpectedToFail;
import io.orthant.testkit.cluster.TestCluster;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.roaringbitmap.RoaringBitmap;

/** A token that adds only known users uploads unknown ones. Ranges never merge, so the upload must create none. */
class UnknownUserImportTest {
    private static TestCluster cluster;
    private static HttpClient http;
    private static ApiClient partner;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = TestCluster.builder(directory)
                .nodeCount(1)
                .withOptions(LocalClusterOptions::withSecurity)
                .start();
        http = HttpClient.newBuilder()
                .sslContext(SecurityTest.createContext(cluster.getLauncher().getSecurityDirectory(), null))
                .build();
        String token = cluster.getClient().getAdmin().createToken("partner", List.of("write"), "partner/");
        partner = new ApiClient(http, cluster.getUrl("n1"), token);
    }

    @AfterAll
    static void stopCluster() throws IOException {
        http.close();
        cluster.close();
    }

    @Test
    void additionCreatesNoRange() {
        assertImportCreatesNoRange("tag=partner/added", 1L << 30);
    }

    @Test
    @ExpectedToFail(reason = "a replace splits ranges by the size of its input", message = "ranges after the import")
    void replaceCreatesNoRange() {
        assertImportCreatesNoRange("tag=partner/replaced&mode=replace", 1L << 31);
    }

    private static void assertImportCreatesNoRange(String parameters, long firstId) {
        RoaringBitmap userIds = RoaringBitmap.bitmapOfRange(firstId, firstId + (1L << 29));
        ByteBuffer body = ByteBuffer.allocate(userIds.serializedSizeInBytes());
        userIds.serialize(body);
        int rangeCount = cluster.getClient().getRanges().size();

        partner.send("POST", "/v1/import?format=roaring32&" + parameters, body.array())
                .expectSuccess();

        assertThat(cluster.getClient().getRanges())
                .as("ranges after the import")
                .hasSize(rangeCount);
    }
}
