package io.orthant.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PartitionFetchBytesTest {
    @ParameterizedTest
    @CsvSource({"256, 1, 1024", "256, 32, 1024", "256, 256, 128", "256, 10000, 64", "65536, 1, 1024"})
    void fetchesOfAllPartitionsShareAnEighthOfTheHeap(long heapMebibytes, int partitionCount, int expectedKibibytes) {
        assertThat(KafkaIngest.computePartitionFetchBytes(heapMebibytes << 20, partitionCount))
                .isEqualTo(expectedKibibytes << 10);
    }
}
