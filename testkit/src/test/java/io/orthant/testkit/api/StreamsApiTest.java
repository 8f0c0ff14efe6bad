package io.orthant.testkit.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.cli.cluster.LocalCluster;
import io.orthant.cli.cluster.LocalClusterOptions;
import io.orthant.client.OrthantClient;
import io.orthant.client.api.StreamChange;
import io.orthant.client.api.StreamPosition;
import io.orthant.client.api.StreamSegment;
import io.orthant.client.api.Update;
import java.io.IOException;
import java.math.BigDecimal;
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

    /** The positions take 11 MB in the two ranges, and a page 4 MiB. */
    @Test
    void readsManyStreamsInPages() {
        int streamCount = 5000;
        String prefix = "p".repeat(480);
        List<String> streams = IntStream.range(0, streamCount)
                .mapToObj(index -> prefix + (streamCount + index))
                .toList();
        StreamPosition position = new StreamPosition(1, 0, "m".repeat(512));
        client.changeStreamsAsync(
                        streams.stream()
                                .map(stream -> StreamChange.ofSeek(stream, position))
                                .toList(),
                        List.of())
                .join();
        List<StreamSegment> expected = streams.stream()
                .map(stream -> new StreamSegment(stream, 0, null, position))
                .toList();
        List<StreamChange> reads = List.of(StreamChange.ofRead("pp"), StreamChange.ofRead("p"));

        assertThat(client.changeStreamsAsync(reads, List.of()).join().segments())
                .isEqualTo(expected);

        List<StreamChange> mixed = List.of(StreamChange.ofRead("p"), StreamChange.ofDelete(streams.getFirst(), 1));
        assertThat(client.changeStreamsAsync(mixed, List.of()).join().segments())
                .isEqualTo(expected.subList(1, streamCount));
        api.post("/v1/streams", "{'changes':[{'op':'read','stream':'p'}],'from_stream':'q'}")
                .expectJson("{'segments':[]}");
    }

    @Test
    void repeatedAdvanceOfARecreatedStreamHasNoEarlierOverflow() {
        StreamChange seek = StreamChange.ofSeek("recreated", new StreamPosition(1, 0, ""));
        List<StreamChange> advance = List.of(new StreamChange(
                StreamChange.Op.ADVANCE,
                "recreated",
                new StreamPosition(1, 10, ""),
                List.of(new StreamChange.ExpectedOffset(0, 0))));
        client.update(List.of(Update.put("spend", new long[] {1}, List.of(new BigDecimal("999999999999")))));
        client.changeStreamsAsync(List.of(seek), List.of()).join();
        assertThat(client.changeStreamsAsync(
                                advance, List.of(Update.increment("spend", new long[] {1}, List.of(BigDecimal.TEN))))
                        .join()
                        .overflows())
                .hasSize(1);
        client.changeStreamsAsync(List.of(StreamChange.ofDelete("recreated", 1)), List.of())
                .join();
        client.changeStreamsAsync(List.of(seek), List.of()).join();

        for (int attemptIndex = 0; attemptIndex < 2; attemptIndex++) {
            assertThat(client.changeStreamsAsync(
                                    advance,
                                    List.of(Update.increment("spend", new long[] {2}, List.of(BigDecimal.TEN))))
                            .join()
                            .overflows())
                    .isNull();
        }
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
            [{'op':'delete','stream':'t','position':{'epoch':1}}],'from_stream':''                       | must be a read
            """)
    void refusesAnInvalidChange(String changes, String detail) {
        api.post("/v1/streams", "{'changes':" + changes + "}").expectProblem(400, "invalid_request", detail);
    }
}
