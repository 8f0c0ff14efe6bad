package io.orthant.testkit.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.cli.cluster.LocalCluster;
import io.orthant.cli.cluster.LocalClusterOptions;
import io.orthant.client.OrthantClient;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StreamsApiTest {
    @AutoClose
    private static LocalCluster cluster;

    @AutoClose
    private static OrthantClient client;

    private static ApiClient api;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster =
                LocalCluster.start(directory, LocalClusterOptions.ofFreePorts(1).withHeap("256m"));
        client = cluster.createClientBuilder().build();
        client.getAdmin().split(65_536);
        api = new ApiClient(HttpClient.newHttpClient(), cluster.getUrls().getFirst(), null);
    }

    @Test
    void oneOfConcurrentAdvancesAppliesAndOnlyInItsRange() {
        api.post("/v1/streams", "{'changes':[{'op':'seek','stream':'s','position':{'epoch':1,'offset':10}}]}")
                .expectJson("{'segments':[]}");

        List<CompletableFuture<ApiClient.Reply>> replies = IntStream.range(0, 8)
                .mapToObj(userId ->
                        "{'changes':[{'op':'advance','stream':'s','position':{'epoch':1,'offset':20,'metadata':'m'},"
                                + "'expected':[{'from_id':0,'offset':10}]}],'updates':[{'op':'add','tag':'a','user_ids':["
                                + userId + "]}]}")
                .map(advance -> CompletableFuture.supplyAsync(() -> api.post("/v1/streams", advance)))
                .toList();

        replies.forEach(
                reply -> reply.join()
                        .expectJson(
                                "{'segments':[{'stream':'s','from_id':0,'to_id':65536,'position':{'epoch':1,'offset':20,'metadata':''}}]}"));
        assertThat(client.count("a")).isOne();
        api.post("/v1/streams", "{'changes':[{'op':'read','stream':'s'}]}")
                .expectJson(
                        "{'segments':[{'stream':'s','from_id':0,'to_id':65536,'position':{'epoch':1,'offset':20,'metadata':'m'}},"
                                + "{'stream':'s','from_id':65536,'position':{'epoch':1,'offset':10,'metadata':''}}]}");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            []                                                               | at least one change
            [{'op':'read','stream':'t'},{'op':'read','stream':'t'}]          | at most one per stream
            [{'op':'seek','stream':'t','position':{'epoch':0}}]              | epoch of at least 1
            [{'op':'seek','stream':'t','position':{'epoch':1,'ofset':1}}]    | changes[0].position.ofset: unknown field
            [{'op':'advance','stream':'t','position':{'epoch':1},'expected':[]}]                         | start with from_id 0
            [{'op':'advance','stream':'t','position':{'epoch':1},'expected':[{'from_id':0,'offset':0},{'from_id':0,'offset':1}]}] | above the previous one
            [{'op':'read','stream':'t'}],'updates':[{'op':'add','tag':'b','user_ids':[1]}]               | must be an advance
            """)
    void refusesAnInvalidChange(String changes, String detail) {
        api.post("/v1/streams", "{'changes':" + changes + "}").expectProblem(400, "invalid_request", detail);
    }
}
